/** Stores the output of tasks, and masks secrets in text from them. */
@NullMarked
package dev.tiller.worker.supervisor.logs;

import org.jspecify.annotations.NullMarked;
