/** The routes of exported jobs, and the Traefik tags that claim them. */
@NullMarked
package dev.tiller.core.ingress;

import org.jspecify.annotations.NullMarked;
