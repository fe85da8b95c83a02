package dev.tiller.server.http.messages;

import java.util.Map;

/** An encoded response body. A handler returns one for anything but JSON. */
@SuppressWarnings("ArrayRecordComponent") // Only written to a response; never compared.
public record Content(String mediaType, byte[] body, Map<String, String> headers) {
  public static final String JSON = "application/json";
  public static final String PROBLEM_JSON = "application/problem+json";
  public static final String TEXT = "text/plain; charset=utf-8";
  public static final String BINARY = "application/octet-stream";

  public Content(String mediaType, byte[] body) {
    this(mediaType, body, Map.of());
  }
}
