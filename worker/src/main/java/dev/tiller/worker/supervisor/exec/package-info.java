/** Runs health checks and users' commands in a running task. */
@NullMarked
package dev.tiller.worker.supervisor.exec;

import org.jspecify.annotations.NullMarked;
