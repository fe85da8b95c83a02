/** The work that waits for the leader's thread, and the accounting of its steps. */
@NullMarked
package dev.tiller.core.controller.queue;

import org.jspecify.annotations.NullMarked;
