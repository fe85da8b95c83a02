/** Downloads, caches and unpacks images and artifacts. */
@NullMarked
package dev.tiller.worker.supervisor.artifacts;

import org.jspecify.annotations.NullMarked;
