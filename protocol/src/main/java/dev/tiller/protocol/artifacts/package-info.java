/** Derives the kind and name of an artifact from its URL. */
@NullMarked
package dev.tiller.protocol.artifacts;

import org.jspecify.annotations.NullMarked;
