/** Judges which servers are fit to serve and to lead. */
@NullMarked
package dev.tiller.server.health;

import org.jspecify.annotations.NullMarked;
