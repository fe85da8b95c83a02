/** Encodes a rendered file as its difference from one that the worker has. */
@NullMarked
package dev.tiller.protocol.inputs;

import org.jspecify.annotations.NullMarked;
