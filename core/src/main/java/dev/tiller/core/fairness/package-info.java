/** Shares a resource among namespaces by weight, and among the tokens of a namespace equally. */
@NullMarked
package dev.tiller.core.fairness;

import org.jspecify.annotations.NullMarked;
