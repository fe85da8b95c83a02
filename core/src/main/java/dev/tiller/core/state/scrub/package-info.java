/** Checks a state's records for damage, and rebuilds the derived ones. */
@NullMarked
package dev.tiller.core.state.scrub;

import org.jspecify.annotations.NullMarked;
