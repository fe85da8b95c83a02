/**
 * What all decisions of the leader share: its view of the state, its steps and its queue of jobs.
 */
@NullMarked
package dev.tiller.core.decision;

import org.jspecify.annotations.NullMarked;
