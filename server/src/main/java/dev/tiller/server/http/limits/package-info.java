/** Bounds and shares the connections, threads and memory that requests use. */
@NullMarked
package dev.tiller.server.http.limits;

import org.jspecify.annotations.NullMarked;
