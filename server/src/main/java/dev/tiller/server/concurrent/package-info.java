/** Scheduling of work on a component's thread, for the replica and the gateway. */
@NullMarked
package dev.tiller.server.concurrent;

import org.jspecify.annotations.NullMarked;
