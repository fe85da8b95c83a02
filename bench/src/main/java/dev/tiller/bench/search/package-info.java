/** A seeded search for workloads in which one step takes much CPU time. */
@NullMarked
package dev.tiller.bench.search;

import org.jspecify.annotations.NullMarked;
