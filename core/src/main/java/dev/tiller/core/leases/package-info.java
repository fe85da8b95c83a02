/** Ends leases, and holds tasks whose leases may be valid in an earlier history. */
@NullMarked
package dev.tiller.core.leases;

import org.jspecify.annotations.NullMarked;
