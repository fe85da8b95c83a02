/** Flight Recorder events. */
@NullMarked
package dev.tiller.server.tracing;

import org.jspecify.annotations.NullMarked;
