package dev.tiller.server.leader;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Hashes and serializes proposals, and passes them on in order. Large ones go through another
 * thread, which leaves the leader's thread to decide the next. See journal/leader-capacity.md.
 */
final class EntryEncoder {
  /** A smaller entry takes less time to encode than a sleeping thread takes to wake. */
  static final int MIN_OFFLOADED_BYTES = 3 << 10;

  private final Executor executor;
  private final Consumer<byte[]> onEncoded;
  private final AtomicInteger offloadedCount = new AtomicInteger();

  /** {@code executor} must be serial. */
  EntryEncoder(Executor executor, Consumer<byte[]> onEncoded) {
    this.executor = executor;
    this.onEncoded = onEncoded;
  }

  void encodeProposal(Proposal proposal) {
    if (proposal.byteCount < MIN_OFFLOADED_BYTES && offloadedCount.get() == 0) {
      onEncoded.accept(proposal.encodeEntry());
      return;
    }
    offloadedCount.incrementAndGet();
    executor.execute(() -> {
      onEncoded.accept(proposal.encodeEntry());
      offloadedCount.decrementAndGet();
    });
  }
}
