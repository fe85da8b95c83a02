/** Sends workers their tasks' secrets and rendered templates. */
@NullMarked
package dev.tiller.server.inputs;

import org.jspecify.annotations.NullMarked;
