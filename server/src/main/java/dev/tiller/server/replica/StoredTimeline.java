package dev.tiller.server.replica;

import dev.tiller.server.context.NodeContext;

/** Keeps the {@link ApplyTimeline} across restarts, or a long lease might never expire. */
final class StoredTimeline {
  private static final long SAVE_INTERVAL_NANOS = 5_000_000_000L;

  private final NodeContext context;
  private final ApplyTimeline timeline;
  private long savedNanos;
  private volatile boolean saving;

  StoredTimeline(NodeContext context) {
    this.context = context;
    byte[] bytes = context.environment().readTimeline();
    this.savedNanos = context.environment().readRawNanos();
    this.timeline = ApplyTimeline.decode(bytes, savedNanos);
  }

  /** Its times are those of the raw clock. */
  ApplyTimeline getTimeline() {
    return timeline;
  }

  void recordSequence(long sequence) {
    long nowNanos = context.environment().readRawNanos();
    timeline.recordSequence(sequence, nowNanos);
    if (nowNanos - savedNanos >= SAVE_INTERVAL_NANOS && !saving) {
      savedNanos = nowNanos;
      saving = true;
      byte[] bytes = timeline.encode(nowNanos);
      context.runInBackground(() -> {
        context.environment().writeTimeline(bytes);
        saving = false;
      });
    }
  }
}
