/** Decides when a batch job runs: by its schedule, a dispatch or its dependencies. */
@NullMarked
package dev.tiller.core.jobs.schedule;

import org.jspecify.annotations.NullMarked;
