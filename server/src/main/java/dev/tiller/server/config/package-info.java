/** A server's configuration file and certificate. */
@NullMarked
package dev.tiller.server.config;

import org.jspecify.annotations.NullMarked;
