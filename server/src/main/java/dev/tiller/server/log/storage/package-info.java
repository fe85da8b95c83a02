/** The files of a Raft data directory. docs/storage.md describes their formats. */
@NullMarked
package dev.tiller.server.log.storage;

import org.jspecify.annotations.NullMarked;
