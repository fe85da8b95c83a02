/** Answers evaluations from this server's state. */
@NullMarked
package dev.tiller.server.planning;

import org.jspecify.annotations.NullMarked;
