package dev.tiller.simulator;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.EntryApplier;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The committed records, and the reference state that an undamaged replica computes from them. */
final class CommittedLog {
  /** Sees each entry that applies to the reference state. */
  interface Observer {
    void onApplied(Entry entry, ClusterState before, ClusterState after);
  }

  private final EventQueue events;
  private final List<LogRecord> records = new ArrayList<>(List.of(LogRecord.ORIGIN));
  private final List<Observer> observers = new ArrayList<>();
  private final Long2LongMap digestsBySequence = new Long2LongOpenHashMap();
  private final List<String> rejectionReasons = new ArrayList<>();
  private ClusterState state = ClusterState.EMPTY;
  private long lastTerm;

  CommittedLog(EventQueue events) {
    this.events = events;
  }

  void addObserver(Observer observer) {
    observers.add(observer);
  }

  ClusterState getState() {
    return state;
  }

  List<String> getRejectionReasons() {
    return rejectionReasons;
  }

  /** Returns whether the reference state has had the sequence and digest of {@code other}. */
  boolean hasReached(ClusterState other) {
    return digestsBySequence.get(other.getSequence()) == other.getDigest();
  }

  long allocateTerm() {
    return ++lastTerm;
  }

  long getLastTerm() {
    return lastTerm;
  }

  int getLastIndex() {
    return records.size() - 1;
  }

  LogRecord getRecord(int index) {
    return records.get(index);
  }

  /** Commits the log that ends with {@code tail} up to {@code commitIndex}. */
  void commitRecords(LogRecord tail, int commitIndex) {
    var added = new ArrayDeque<LogRecord>();
    LogRecord record = tail;
    for (; record.index >= records.size(); record = record.previous) {
      if (record.index <= commitIndex) {
        added.addFirst(record);
      }
    }
    if (!added.isEmpty() && record.term != records.get(record.index).term) {
      throw new Violation("the model log overwrote the committed index=%d", record.index);
    }
    for (LogRecord next : added) {
      records.add(next);
      if (next.bytes != null) {
        applyRecord(next);
      }
    }
  }

  private void applyRecord(LogRecord record) {
    ClusterState before = state;
    EntryApplier.Outcome outcome = EntryApplier.applyEntry(state, record.bytes);
    state = outcome.state();
    events.recordHistory(Arrays.hashCode(record.bytes));
    switch (outcome) {
      case EntryApplier.Applied(ClusterState after, Entry entry) -> {
        digestsBySequence.put(after.getSequence(), after.getDigest());
        for (Transaction transaction : entry.getTransactionsList()) {
          events.traceLine(() ->
              "index %d sequence %d: %s"
                  .formatted(record.index, entry.getSequence(), formatMessage(transaction)));
        }
        observers.forEach(observer -> observer.onApplied(entry, before, after));
      }
      case EntryApplier.Rejected rejected -> {
        events.traceLine(
            () -> "index %d is rejected: %s".formatted(record.index, rejected.reason()));
        rejectionReasons.add(rejected.reason());
      }
      case EntryApplier.Skipped skipped ->
          events.traceLine(
              () -> "index %d sequence %d is skipped".formatted(record.index, skipped.sequence()));
    }
  }

  static String formatMessage(MessageOrBuilder message) {
    return TextFormat.printer().emittingSingleLine(true).printToString(message);
  }
}
