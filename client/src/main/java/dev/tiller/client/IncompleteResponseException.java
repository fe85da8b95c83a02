package dev.tiller.client;

import java.io.IOException;

/** The body of a streamed response has ended early or stalled. The request can be repeated. */
public final class IncompleteResponseException extends IOException {
  private static final long serialVersionUID = 1;

  IncompleteResponseException(String message) {
    super(message);
  }
}
