/** The parts of requests and responses that routing and its limits share. */
@NullMarked
package dev.tiller.server.http.messages;

import org.jspecify.annotations.NullMarked;
