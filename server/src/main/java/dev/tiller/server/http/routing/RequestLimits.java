package dev.tiller.server.http.routing;

import java.time.Duration;

/**
 * What one server admits.
 *
 * @param bufferedBytes the total size of the bodies of the requests in flight
 * @param bodyTimeout the time from a request's authentication to the end of its body, and the time
 *     in which a client must receive each chunk of a streamed response
 */
public record RequestLimits(
    int requestsPerSecondPerToken,
    int unknownTokensPerSecond,
    int requestsInFlight,
    long bufferedBytes,
    Duration bodyTimeout) {
  public static final RequestLimits DEFAULT =
      new RequestLimits(20_000, 1000, 10_000, 64 << 20, Duration.ofSeconds(30));
}
