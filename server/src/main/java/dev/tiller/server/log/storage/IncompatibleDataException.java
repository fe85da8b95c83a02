package dev.tiller.server.log.storage;

import java.io.IOException;

/** The data directory is undamaged, but this server must not use it. A retry does not help. */
public final class IncompatibleDataException extends IOException {
  private static final long serialVersionUID = 1;

  public IncompatibleDataException(String message) {
    super(message);
  }
}
