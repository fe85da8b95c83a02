/** The configuration of exported jobs for Traefik. */
@NullMarked
package dev.tiller.server.ingress;

import org.jspecify.annotations.NullMarked;
