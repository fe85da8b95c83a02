package dev.tiller.core.state.snapshot;

import java.io.IOException;

/** The records or chunks that a snapshot was to hold, or holds, fail their own checks. */
public final class DamagedStateException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedStateException(String message) {
    super(message);
  }
}
