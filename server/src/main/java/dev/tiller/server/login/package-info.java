/** What tokens permit, and the exchange of an OpenID Connect provider's JWTs for tokens. */
@NullMarked
package dev.tiller.server.login;

import org.jspecify.annotations.NullMarked;
