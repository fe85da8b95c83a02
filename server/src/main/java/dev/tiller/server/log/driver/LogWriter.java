package dev.tiller.server.log.driver;

import dev.tiller.raft.Action;
import dev.tiller.raft.model.Entry;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import dev.tiller.server.tracing.Hop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Executes the core's writes in order, one at a time. The appends that arrive during one write
 * share the next sync. All methods run on the consensus thread.
 */
final class LogWriter {
  private final SessionContext context;
  private final boolean isUnverifiedSoleVoter;
  private final Consumer<Action.Write> onCompleted;
  private final ArrayDeque<Action.Write> waiting = new ArrayDeque<>();
  private boolean isWriting;
  private long startNanos;
  private long lastAppendNanos;
  private long previousAppendNanos;

  LogWriter(
      SessionContext context, boolean isUnverifiedSoleVoter, Consumer<Action.Write> onCompleted) {
    this.isUnverifiedSoleVoter = isUnverifiedSoleVoter;
    this.context = context;
    this.onCompleted = onCompleted;
  }

  /** Returns how long the current write has taken, or 0. */
  long getStallNanos(long nowNanos) {
    return isWriting ? nowNanos - startNanos : 0;
  }

  /** A disk that stalls completes a second write quickly as each stall ends, so this spans two. */
  long getRecentWriteNanos(long nowNanos) {
    return Math.max(Math.max(previousAppendNanos, lastAppendNanos), getStallNanos(nowNanos));
  }

  void addWrite(Action.Write write) {
    recordHop(Hop.APPENDED, write);
    waiting.add(write);
  }

  void startNextWrite() {
    if (isWriting || waiting.isEmpty()) {
      return;
    }
    isWriting = true;
    startNanos = context.readNanos();
    Action.Write write = takeMergedWrite();
    context.runOnDisk(
        LogThread.WRITER,
        () -> {
          recordHop(Hop.WRITING, write);
          executeWrite(write);
          recordHop(Hop.WRITTEN, write);
          context.runOnConsensus(() -> {
            isWriting = false;
            if (write instanceof Action.AppendEntries) {
              previousAppendNanos = lastAppendNanos;
              lastAppendNanos = context.readNanos() - startNanos;
            }
            onCompleted.accept(write);
            startNextWrite();
          });
        });
  }

  private static void recordHop(Hop hop, Action.Write write) {
    if (write instanceof Action.AppendEntries append) {
      hop.recordNumbers(append.entries().getLast().getIndex(), 0);
    }
  }

  private Action.Write takeMergedWrite() {
    Action.Write first = waiting.remove();
    if (!(first instanceof Action.AppendEntries append) || waiting.isEmpty()) {
      return first;
    }
    List<Entry> entries = new ArrayList<>(append.entries());
    long sequence = append.sequence();
    while (waiting.peek() instanceof Action.AppendEntries next
        && next.entries().getFirst().getIndex() == entries.getLast().getIndex() + 1) {
      entries.addAll(next.entries());
      sequence = waiting.remove().sequence();
    }
    return new Action.AppendEntries(sequence, entries);
  }

  private void executeWrite(Action.Write write) throws IOException {
    switch (write) {
      case Action.AppendEntries append -> context.storage.getLog().appendEntries(append.entries());
      case Action.SaveHardState save -> context.storage.saveHardState(save.hardState());
      case Action.ResetLog reset ->
          context.storage.getLog().resetToPosition(reset.snapshotPosition());
      case Action.CompleteRecovery _ -> context.storage.markIntact(isUnverifiedSoleVoter);
    }
  }
}
