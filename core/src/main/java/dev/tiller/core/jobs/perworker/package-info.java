/** Rules for the slots of system jobs, which have one slot for each worker. */
@NullMarked
package dev.tiller.core.jobs.perworker;

import org.jspecify.annotations.NullMarked;
