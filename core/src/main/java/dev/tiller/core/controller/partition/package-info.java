/** Runs the job steps of a round concurrently, by partition. See journal/partitioned-rounds.md. */
@NullMarked
package dev.tiller.core.controller.partition;

import org.jspecify.annotations.NullMarked;
