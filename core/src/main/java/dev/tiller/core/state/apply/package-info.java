/** The total function from a state and a committed entry to the next state. */
@NullMarked
package dev.tiller.core.state.apply;

import org.jspecify.annotations.NullMarked;
