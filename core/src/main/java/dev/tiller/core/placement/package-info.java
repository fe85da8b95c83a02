/** Finds workers for slots: dispatches evaluations, checks plans and keeps the blocked jobs. */
@NullMarked
package dev.tiller.core.placement;

import org.jspecify.annotations.NullMarked;
