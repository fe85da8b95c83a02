/** What a write needs beside its command: idempotency, expiry, preconditions and audit. */
@NullMarked
package dev.tiller.server.http.writes;

import org.jspecify.annotations.NullMarked;
