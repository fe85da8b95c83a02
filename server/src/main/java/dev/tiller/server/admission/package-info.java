/** Admits requests, and carries them to the leader and back. */
@NullMarked
package dev.tiller.server.admission;

import org.jspecify.annotations.NullMarked;
