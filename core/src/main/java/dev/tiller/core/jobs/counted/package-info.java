/** Rules for the slots of jobs that have a count: services and batch jobs. */
@NullMarked
package dev.tiller.core.jobs.counted;

import org.jspecify.annotations.NullMarked;
