/** Immutable maps that share their structure, and a mapper of lists. */
@NullMarked
package dev.tiller.core.state.collections;

import org.jspecify.annotations.NullMarked;
