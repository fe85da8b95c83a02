/** Moves each job's slots towards its spec. */
@NullMarked
package dev.tiller.core.jobs;

import org.jspecify.annotations.NullMarked;
