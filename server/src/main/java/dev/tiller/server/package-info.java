/** The server process, which wires the parts in the subpackages together. */
@NullMarked
package dev.tiller.server;

import org.jspecify.annotations.NullMarked;
