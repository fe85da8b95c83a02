/** Moves a job to a new revision within its availability budget. */
@NullMarked
package dev.tiller.core.jobs.rollout;

import org.jspecify.annotations.NullMarked;
