package dev.tiller.bench.report;

/**
 * What the clients met on the way to their final responses.
 *
 * @param failedCount calls that a client with the default timeout gave up or would have
 * @param overloadedCount responses with status 429
 * @param unavailableCount responses with status 503
 */
public record ClientCounts(
    long failedCount,
    long retryCount,
    long hedgeCount,
    long overloadedCount,
    long unavailableCount) {
  public ClientCounts minus(ClientCounts earlier) {
    return new ClientCounts(
        failedCount - earlier.failedCount,
        retryCount - earlier.retryCount,
        hedgeCount - earlier.hedgeCount,
        overloadedCount - earlier.overloadedCount,
        unavailableCount - earlier.unavailableCount);
  }
}
