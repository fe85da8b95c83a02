/** Chooses workers for tasks, victims for preemption, and launch times for schedules. */
@NullMarked
package dev.tiller.core.planner;

import org.jspecify.annotations.NullMarked;
