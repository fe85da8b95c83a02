/** Starts, limits and observes the processes of a task. */
@NullMarked
package dev.tiller.worker.supervisor.process;

import org.jspecify.annotations.NullMarked;
