/** The routes of exported jobs, and their configuration for Traefik. */
@NullMarked
package dev.tiller.server.ingress;

import org.jspecify.annotations.NullMarked;
