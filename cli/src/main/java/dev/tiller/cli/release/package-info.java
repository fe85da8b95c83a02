/** {@code tiller apply} and {@code tiller release}. */
@NullMarked
package dev.tiller.cli.release;

import org.jspecify.annotations.NullMarked;
