/** The replicated log: drives the consensus core on this server's transport and storage. */
@NullMarked
package dev.tiller.server.log.driver;

import org.jspecify.annotations.NullMarked;
