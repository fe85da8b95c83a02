/** The serialized form of a state. */
@NullMarked
package dev.tiller.core.state.snapshot;

import org.jspecify.annotations.NullMarked;
