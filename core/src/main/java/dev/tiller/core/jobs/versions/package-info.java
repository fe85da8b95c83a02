/** Gives a job a new version, and keeps its history. */
@NullMarked
package dev.tiller.core.jobs.versions;

import org.jspecify.annotations.NullMarked;
