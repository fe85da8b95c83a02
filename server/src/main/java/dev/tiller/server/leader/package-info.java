/** One term as leader, and the planners that answer it. */
@NullMarked
package dev.tiller.server.leader;

import org.jspecify.annotations.NullMarked;
