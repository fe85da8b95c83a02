/** Keeps capacity on workers for the jobs that wait for it. */
@NullMarked
package dev.tiller.core.placement.reservation;

import org.jspecify.annotations.NullMarked;
