/** Sends evaluations to planners, and tracks their answers. */
@NullMarked
package dev.tiller.core.placement.search;

import org.jspecify.annotations.NullMarked;
