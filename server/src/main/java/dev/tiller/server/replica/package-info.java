/** Applies the log to this server's state, checks that state and publishes it. */
@NullMarked
package dev.tiller.server.replica;

import org.jspecify.annotations.NullMarked;
