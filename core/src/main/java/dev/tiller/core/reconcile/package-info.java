/** Moves each job's slots towards its spec. */
@NullMarked
package dev.tiller.core.reconcile;

import org.jspecify.annotations.NullMarked;
