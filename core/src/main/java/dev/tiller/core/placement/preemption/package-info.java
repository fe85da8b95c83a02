/** Stops tasks of lower priority to free capacity. */
@NullMarked
package dev.tiller.core.placement.preemption;

import org.jspecify.annotations.NullMarked;
