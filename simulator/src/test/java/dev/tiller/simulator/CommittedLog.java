package dev.tiller.simulator;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.scrub.ApplyComparison;
import dev.tiller.core.state.scrub.MergeComparison;
import dev.tiller.core.state.scrub.MutationCheck;
import dev.tiller.core.state.scrub.ReplayComparison;
import dev.tiller.server.log.driver.CommittedEntry;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The committed records, and the reference state that an undamaged replica computes from them. */
final class CommittedLog {
  /** Sees each entry that applies to the reference state. */
  interface Observer {
    void onApplied(Entry entry, ClusterState before, ClusterState after);
  }

  private record Step(Entry entry, ClusterState before, ClusterState after) {}

  private final EventQueue events;
  private final NavigableMap<Long, Step> steps = new TreeMap<>();
  private final NavigableMap<Long, byte[]> records = new TreeMap<>();
  private final Set<Long> leaderTerms = new HashSet<>();
  private final List<Observer> observers = new ArrayList<>();
  private final Long2LongMap digestsBySequence = new Long2LongOpenHashMap();
  private final MergeComparison merges = new MergeComparison();
  private final ReplayComparison replays = new ReplayComparison();
  private final MutationCheck mutations = new MutationCheck();
  private final List<String> rejectionReasons = new ArrayList<>();
  private ClusterState state = ClusterState.EMPTY;
  private long lastTerm;
  private long ignoredTerm = -1;
  private int skippedCount;
  private long lastTaskId;
  private long lastTaskIdAtCut = -1;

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

  /** Returns the latest term that has had a leader. */
  long getLastTerm() {
    return lastTerm;
  }

  int getLeaderCount() {
    return leaderTerms.size();
  }

  Set<Long> getLeaderTerms() {
    return Set.copyOf(leaderTerms);
  }

  int getLastIndex() {
    return records.isEmpty() ? 0 : Math.toIntExact(records.lastKey());
  }

  /** Returns null for an index that holds one of the log's internal entries. */
  byte[] findRecord(long index) {
    return records.get(index);
  }

  void recordLeader(Server server, long term) {
    events.traceLine(() -> server + " leads term " + term);
    if (server.hasLostHistory || !leaderTerms.add(term)) {
      throw new Violation("P5: %s leads term=%d beside another leader", server, term);
    }
    lastTerm = Math.max(lastTerm, term);
  }

  /**
   * Records that {@code server} applies an entry, and checks that all servers apply the same ones.
   *
   * @param previousIndex the last entry that it applied, or 0 if it has since loaded a snapshot
   */
  void recordCommit(Server server, long previousIndex, long index, byte[] bytes) {
    if (previousIndex != 0 && !Objects.equals(records.lowerKey(index), previousIndex)) {
      throw new Violation(
          "P1: %s applies index=%d after index=%d, but another applied index=%d",
          server, index, previousIndex, records.lowerKey(index));
    }
    if (index > getLastIndex()) {
      records.put(index, bytes);
      applyRecord(index, bytes);
    } else if (!Arrays.equals(records.get(index), bytes)) {
      throw new Violation(
          "P1: %s applies another entry than was committed at index=%d", server, index);
    }
  }

  /** Returns the largest task id that has committed, even in a part of the history that was cut. */
  long getLastTaskId() {
    return lastTaskId;
  }

  boolean isCut() {
    return lastTaskIdAtCut >= 0;
  }

  /** Returns the largest task id that a lost part of the history can have named, or -1. */
  long getLastTaskIdAtCut() {
    return lastTaskIdAtCut;
  }

  /** Drops the records after {@code lastIndex}, and shows {@code observer} the remaining ones. */
  void cutHistory(long lastIndex, Observer observer) {
    records.tailMap(lastIndex, false).clear();
    Map<Long, Step> lostSteps = steps.tailMap(lastIndex, false);
    lostSteps.values().forEach(step -> digestsBySequence.remove(step.after().getSequence()));
    lostSteps.clear();
    state = steps.isEmpty() ? ClusterState.EMPTY : steps.lastEntry().getValue().after();
    steps.values().forEach(step -> observer.onApplied(step.entry(), step.before(), step.after()));
    leaderTerms.clear();
    lastTaskIdAtCut = lastTaskId;
    lastTerm = 0;
  }

  /** Makes the reference state ignore the further entries of {@code term}, as the servers do. */
  void ignoreEntriesOfTerm(long term) {
    ignoredTerm = term;
  }

  int getSkippedCount() {
    return skippedCount;
  }

  /** Begins the empty log of a restored cluster. */
  void restartFrom(ClusterState restored) {
    records.clear();
    steps.clear();
    state = restored;
    digestsBySequence.put(state.getSequence(), state.getDigest());
  }

  /** Checks that parallel and serial apply agree on the decodable ones of {@code committed}. */
  static void compareAppliers(ClusterState base, List<CommittedEntry> committed) {
    List<Entry> entries = new ArrayList<>();
    for (CommittedEntry entry : committed) {
      try {
        entries.add(Entry.parseFrom(entry.bytes()));
      } catch (InvalidProtocolBufferException _) {
        // It reaches no applier.
      }
    }
    String difference = ApplyComparison.findDifference(base, entries);
    if (difference != null) {
      throw new Violation("P4: parallel apply differs from serial apply: %s", difference);
    }
  }

  private void applyRecord(long index, byte[] bytes) {
    compareAppliers(state, List.of(new CommittedEntry(index, bytes)));
    ClusterState before = state;
    EntryApplier.Outcome outcome = EntryApplier.applyEntry(state, bytes);
    if (outcome instanceof EntryApplier.Applied applied
        && applied.entry().getTerm() == ignoredTerm) {
      return;
    }
    state = outcome.state();
    skippedCount += outcome instanceof EntryApplier.Skipped ? 1 : 0;
    events.recordHistory(Arrays.hashCode(bytes));
    switch (outcome) {
      case EntryApplier.Applied(ClusterState after, Entry entry) -> {
        requireNone(
            "a merged run differs from serial apply", merges.addEntry(before, entry, after));
        requireNone(
            "a replay differs from the first apply", replays.addEntry(before, entry, after));
        requireNone("the reference state has changed", mutations.addState(after));
        Entry decisions = removeCopiedKeys(entry, before);
        digestsBySequence.put(after.getSequence(), after.getDigest());
        steps.put(index, new Step(decisions, before, after));
        lastTaskId = Math.max(lastTaskId, after.getLastTaskId());
        for (Transaction transaction : entry.getTransactionsList()) {
          events.traceLine(() ->
              "index %d sequence %d: %s"
                  .formatted(index, entry.getSequence(), formatMessage(transaction)));
        }
        observers.forEach(observer -> observer.onApplied(decisions, before, after));
      }
      case EntryApplier.Rejected rejected -> {
        events.traceLine(() -> "index %d is rejected: %s".formatted(index, rejected.reason()));
        rejectionReasons.add(rejected.reason());
      }
      case EntryApplier.Skipped skipped ->
          events.traceLine(
              () -> "index %d sequence %d is skipped".formatted(index, skipped.sequence()));
    }
  }

  /** Fails with {@code difference}, unless that is null. */
  static void requireNone(String description, String difference) {
    if (difference != null) {
      throw new Violation("P4: %s: %s", description, difference);
    }
  }

  /** The copy of a protected key is no decision, which would have another {@code keep_until_ms}. */
  private static Entry removeCopiedKeys(Entry entry, ClusterState before) {
    Predicate<IdempotencyRecord> isCopy =
        record ->
            record.getKeepUntilMs() != 0
                && record.equals(before.findIdempotencyRecord(record.getKey()));
    Entry.Builder decisions = entry.toBuilder().clearTransactions();
    for (Transaction transaction : entry.getTransactionsList()) {
      List<IdempotencyRecord> keys = transaction.getIdempotencyRecordsList();
      if (keys.isEmpty()
          || !keys.stream().allMatch(isCopy)
          || transaction.toBuilder().clearIdempotencyRecords().build().getSerializedSize() > 0) {
        decisions.addTransactions(transaction);
      }
    }
    return decisions.build();
  }

  static String formatMessage(MessageOrBuilder message) {
    return TextFormat.printer().emittingSingleLine(true).printToString(message);
  }
}
