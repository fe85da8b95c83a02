/** The records of releases, and their effects. */
@NullMarked
package dev.tiller.core.state.releases;

import org.jspecify.annotations.NullMarked;
