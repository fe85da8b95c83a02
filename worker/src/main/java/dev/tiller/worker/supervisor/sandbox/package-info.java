/** Isolates a task's commands: file systems, users, networks and containers. */
@NullMarked
package dev.tiller.worker.supervisor.sandbox;

import org.jspecify.annotations.NullMarked;
