/** Finds and prepares the directories of a task's volumes. */
@NullMarked
package dev.tiller.worker.supervisor.volumes;

import org.jspecify.annotations.NullMarked;
