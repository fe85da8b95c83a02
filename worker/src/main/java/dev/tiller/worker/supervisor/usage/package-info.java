/** Measures the CPU and memory that tasks use. */
@NullMarked
package dev.tiller.worker.supervisor.usage;

import org.jspecify.annotations.NullMarked;
