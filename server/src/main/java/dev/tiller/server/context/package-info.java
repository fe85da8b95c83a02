/** The clocks, threads, counters and status that the parts of one server share. */
@NullMarked
package dev.tiller.server.context;

import org.jspecify.annotations.NullMarked;
