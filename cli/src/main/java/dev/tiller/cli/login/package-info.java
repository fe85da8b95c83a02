/** The {@code login}, {@code logout} and {@code provider} commands. */
@NullMarked
package dev.tiller.cli.login;

import org.jspecify.annotations.NullMarked;
