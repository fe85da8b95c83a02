/** Keeps leases running while no entry commits. See journal/lease-promises.md. */
@NullMarked
package dev.tiller.server.promises;

import org.jspecify.annotations.NullMarked;
