/** The encryption of secrets, which happens before they reach the log. */
@NullMarked
package dev.tiller.server.secrets;

import org.jspecify.annotations.NullMarked;
