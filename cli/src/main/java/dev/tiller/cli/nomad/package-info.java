/** Converts Nomad's job files to Tiller's. */
@NullMarked
package dev.tiller.cli.nomad;

import org.jspecify.annotations.NullMarked;
