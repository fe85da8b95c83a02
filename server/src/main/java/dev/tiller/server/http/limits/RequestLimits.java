package dev.tiller.server.http.limits;

import java.time.Duration;

/**
 * What one server admits.
 *
 * @param bufferedBytes the memory of the small bodies of the requests in flight, and again of the
 *     large ones, raw and parsed
 * @param unsentBytes the memory of the complete responses that clients have not received yet
 * @param bodyTimeout the time from a request's authentication to the end of its body, and the time
 *     in which a client must receive each chunk of a streamed response
 */
public record RequestLimits(
    int requestsPerSecondPerToken,
    int unknownTokensPerSecond,
    int requestsInFlight,
    long bufferedBytes,
    long unsentBytes,
    Duration bodyTimeout) {
  public static final RequestLimits DEFAULT =
      new RequestLimits(20_000, 1000, 10_000, 48 << 20, 32 << 20, Duration.ofSeconds(30));

  /**
   * A client that receives nothing for this long loses its response if another needs the memory.
   */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);
}
