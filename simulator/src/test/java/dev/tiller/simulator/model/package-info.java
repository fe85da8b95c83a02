/** Exhaustive models of lease rules, in discrete time. They run no production code. */
@NullMarked
package dev.tiller.simulator.model;

import org.jspecify.annotations.NullMarked;
