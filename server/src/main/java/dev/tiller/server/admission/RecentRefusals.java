package dev.tiller.server.admission;

import dev.tiller.server.config.Timeouts;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Ids of refused commands. Each is kept at least until every copy of its command is late. */
final class RecentRefusals {
  private LongSet current = new LongOpenHashSet(0);
  private LongSet previous = new LongOpenHashSet(0);
  private long rotatedNanos;

  void advanceTime(long nowNanos) {
    if (current.isEmpty() && previous.isEmpty()) {
      rotatedNanos = nowNanos;
    } else if (nowNanos - rotatedNanos >= Timeouts.COMMAND_NANOS) {
      rotatedNanos = nowNanos;
      previous = current;
      current = new LongOpenHashSet(0);
    }
  }

  void addId(long id) {
    current.add(id);
  }

  void removeId(long id) {
    current.remove(id);
    previous.remove(id);
  }

  boolean containsId(long id) {
    return current.contains(id) || previous.contains(id);
  }
}
