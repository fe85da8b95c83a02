package dev.tiller.protocol.transport;

import dev.tiller.protocol.tls.Identity;

/**
 * Simulates network partitions and delays for fault tests. As with TCP across a real partition,
 * blocked bytes and closes are withheld without an error and arrive in order once the link is
 * unblocked.
 *
 * <p>A transport filters what it sends and what it receives, so a filter in one process isolates
 * that process.
 */
@FunctionalInterface
public interface LinkFilter {
  /** Adds nothing to the I/O path. */
  LinkFilter NONE = (sender, receiver) -> false;

  /**
   * Called on event loops for every read and write. The remote identity is {@link
   * Identity#ANONYMOUS} until the handshake has finished.
   */
  boolean isBlocked(Identity sender, Identity receiver);

  /**
   * Returns how long this transport delays bytes and closes on the link, without reordering them.
   */
  default long getDelayNanos(Identity sender, Identity receiver) {
    return 0;
  }
}
