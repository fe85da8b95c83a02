/** The directories of slot volumes, which the agent keeps. */
@NullMarked
package dev.tiller.worker.volumes;

import org.jspecify.annotations.NullMarked;
