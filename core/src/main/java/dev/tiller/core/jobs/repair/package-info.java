/** Repairs damaged jobs, and finds the work that a former leader left unfinished. */
@NullMarked
package dev.tiller.core.jobs.repair;

import org.jspecify.annotations.NullMarked;
