package dev.tiller.server.replica;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.EntrySummary;
import dev.tiller.server.admission.CommandForwarder;
import dev.tiller.server.tracing.Hop;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes a state visible to reads, results, grants and assignments once two replicas have computed
 * it. A follower that reaches the leader's predicted digest is the second. The leader only repeats
 * its own prediction, so it waits for a follower; otherwise a damaged leader would acknowledge
 * writes that every other server rejects.
 */
public final class StatePublisher {
  private static final class Unconfirmed {
    final EntrySummary summary;
    final byte[] bytes;
    ClusterState state;

    Unconfirmed(ClusterState state, EntrySummary summary, byte[] bytes) {
      this.summary = summary;
      this.bytes = bytes;
      this.state = state;
    }
  }

  private final CommandForwarder forwarder;
  private final ChangeLog changeLog;
  private final StartLatencies startLatencies;
  private final RevocationGuard revocations;
  private final Consumer<ClusterState> onPublished;
  private final ArrayDeque<Unconfirmed> unconfirmed = new ArrayDeque<>();
  private volatile ClusterState published = ClusterState.EMPTY;
  private boolean isSuspended;
  // While publication is suspended: the state that would be published, if that is a later one.
  private @Nullable ClusterState withheld;

  public StatePublisher(
      CommandForwarder forwarder,
      ChangeLog changeLog,
      StartLatencies startLatencies,
      RevocationGuard revocations,
      Consumer<ClusterState> onPublished) {
    this.forwarder = forwarder;
    this.changeLog = changeLog;
    this.startLatencies = startLatencies;
    this.revocations = revocations;
    this.onPublished = onPublished;
  }

  /** Thread-safe. */
  public ClusterState getState() {
    return published;
  }

  void addEntry(ClusterState state, EntrySummary summary, byte[] bytes) {
    unconfirmed.add(new Unconfirmed(state, summary, bytes));
  }

  /** Publishes the entries up to {@code head}, which another replica has reached too. */
  void confirmHead(ChainHead head) {
    Unconfirmed confirmed = null;
    for (Unconfirmed candidate : unconfirmed) {
      ChainHead candidateHead = candidate.state.getHead();
      if (candidateHead.getSequence() > head.getSequence()) {
        break;
      }
      if (candidateHead.getTerm() == head.getTerm()) {
        confirmed = candidate;
      }
    }
    if (confirmed == null) {
      return;
    }
    long sequence = confirmed.state.getSequence();
    if (isSuspended) {
      withheld = confirmed.state;
      unconfirmed.removeIf(entry -> entry.state.getSequence() <= sequence);
      return;
    }
    ClusterState previous = published;
    while (!unconfirmed.isEmpty() && unconfirmed.element().state.getSequence() <= sequence) {
      Unconfirmed next = unconfirmed.remove();
      if (mayRevokeToken(next.summary)) {
        revocations.recordChange(published, confirmed.state);
      }
      if (next.summary.hasPutTokens()) {
        revocations.scheduleWrite();
      }
      recordRemovedWorkers(previous, next.summary);
      previous = next.state;
      forwarder.recordAppliedEntry(next.summary.term(), next.summary.sequence());
      changeLog.appendEntry(next.summary, next.bytes);
      startLatencies.recordEntry(next.summary);
    }
    publishState(confirmed.state);
  }

  private void recordRemovedWorkers(ClusterState previous, EntrySummary entry) {
    for (int workerId : entry.deletedWorkerIds()) {
      WorkerState worker = previous.findWorker(workerId);
      if (worker != null) {
        changeLog
            .getRemovedWorkers()
            .addRemoval(entry.sequence(), workerId, worker.info().getName());
      }
    }
  }

  /** The later deletion of a token that a namespace's removal has revoked changes nothing. */
  private boolean mayRevokeToken(EntrySummary entry) {
    return entry.hasNamespaceRemovals()
        || entry.deletedTokenHashes().stream().anyMatch(hash -> published.findToken(hash) != null);
  }

  boolean isSuspended() {
    return isSuspended;
  }

  /** {@code replacement} takes the position of all entries so far, unless it is null. */
  void suspendPublication(@Nullable ClusterState replacement) {
    isSuspended = true;
    if (replacement != null) {
      unconfirmed.clear();
      withheld = replacement;
    }
  }

  void resumePublication() {
    ClusterState state = withheld;
    isSuspended = false;
    withheld = null;
    if (state != null) {
      publishWithoutEntries(state);
    }
  }

  void replaceState(ClusterState state) {
    suspendPublication(state);
    resumePublication();
  }

  private void publishWithoutEntries(ClusterState state) {
    revocations.recordChange(published, state);
    changeLog.restartAt(state.getSequence());
    publishState(state);
  }

  void transformStates(UnaryOperator<ClusterState> function) {
    unconfirmed.forEach(entry -> entry.state = transformKeepingDigest(entry.state, function));
    publishState(transformKeepingDigest(published, function));
  }

  /** No replica has confirmed a state with another digest, so it must not reach a worker. */
  private static ClusterState transformKeepingDigest(
      ClusterState state, UnaryOperator<ClusterState> function) {
    ClusterState transformed = function.apply(state);
    return transformed.getDigest() == state.getDigest() ? transformed : state;
  }

  private void publishState(ClusterState state) {
    Hop.PUBLISHED.recordNumbers(state.getSequence(), 0);
    published = state;
    onPublished.accept(state);
    forwarder.advanceHead(state.getHead());
  }
}
