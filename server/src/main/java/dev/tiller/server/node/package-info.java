/** One server's protocol logic. It does no I/O and starts no thread, so a simulator can run it. */
@NullMarked
package dev.tiller.server.node;

import org.jspecify.annotations.NullMarked;
