package dev.tiller.server.log.storage;

import java.io.IOException;

/** Produces the body of a snapshot. */
@FunctionalInterface
public interface SnapshotContent {
  /** Closing {@code output} is optional, and does not complete the snapshot. */
  void writeTo(SnapshotOutput output) throws IOException;
}
