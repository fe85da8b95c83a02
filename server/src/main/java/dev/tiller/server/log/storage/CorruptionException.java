package dev.tiller.server.log.storage;

import java.io.IOException;

/** Stored bytes differ from those that were written. */
public final class CorruptionException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptionException(String message) {
    super(message);
  }
}
