/** Reads a Nomad job file, in HCL or JSON, as a tree of blocks with evaluated attributes. */
@NullMarked
package dev.tiller.cli.nomad.syntax;

import org.jspecify.annotations.NullMarked;
