/** Measures the leader's loop and a follower's apply in one process, without consensus or I/O. */
@NullMarked
package dev.tiller.bench.loop;

import org.jspecify.annotations.NullMarked;
