package dev.tiller.server.replica;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.RepairJob;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.EntryApplier;
import dev.tiller.core.state.Scrubber;
import dev.tiller.core.state.Snapshot;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.StateChunk;
import dev.tiller.protocol.wire.StateRequest;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.concurrent.Pacer;
import dev.tiller.server.consensus.ReplicatedLog.SnapshotWriter;
import dev.tiller.server.replica.ServerEnvironment.Component;
import dev.tiller.server.replica.ServerEnvironment.Stage;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the log to this server's state, and keeps that state sound. */
final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** The leader needs one follower's acknowledgement at once, and the others' for the lag gate. */
  private static final long ACKNOWLEDGE_INTERVAL_NANOS = 6_000_000;

  private final NodeContext context;
  private final PeerTable peers;
  private final CommandForwarder forwarder;
  private final StatePublisher publisher;
  private final DivergenceDetector divergence = new DivergenceDetector();
  private final StoredTimeline timeline;
  private final StateSource stateSource;
  private final ScrubSchedule scrubSchedule;
  private final SnapshotGate snapshotGate;
  private final CatchUpFetch catchUpFetch;
  private final IncidentReporter incidents;
  private final CoalescedTask acknowledgeTask;
  private final Pacer acknowledgePacer;
  private ClusterState applied = ClusterState.EMPTY;
  // Also read by the log's thread.
  private volatile long appliedIndex;
  // The last index that the log has delivered. A state from a peer can be ahead of it.
  private long deliveredIndex;
  private @Nullable Leadership leadership;
  private @Nullable StateReload reload;
  private int leaderId;

  Replica(
      NodeContext context, PeerTable peers, CommandForwarder forwarder, StatePublisher publisher) {
    this.context = context;
    this.peers = peers;
    this.forwarder = forwarder;
    this.publisher = publisher;
    this.timeline = new StoredTimeline(context);
    this.snapshotGate = new SnapshotGate(context, peers, divergence);
    this.stateSource = new StateSource(context, snapshotGate);
    this.catchUpFetch = new CatchUpFetch(context, peers, this::skipToSnapshot);
    this.scrubSchedule = new ScrubSchedule(context, this::handleScrubReport);
    this.incidents = new IncidentReporter(context, this::submitCommand);
    this.acknowledgePacer = new Pacer(ACKNOWLEDGE_INTERVAL_NANOS, 4, context.readNanos());
    this.acknowledgeTask =
        new CoalescedTask(
            context.environment().getExecutor(Component.REPLICA), this::acknowledgeHead);
  }

  Snapshot getApplied() {
    return new Snapshot(applied, appliedIndex);
  }

  /** Thread-safe. */
  long getAppliedIndex() {
    return appliedIndex;
  }

  DivergenceDetector getDivergence() {
    return divergence;
  }

  ApplyTimeline getTimeline() {
    return timeline.getTimeline();
  }

  @Nullable Leadership getLeadership() {
    return leadership;
  }

  /** Returns why the state is being reloaded from a peer, or null. */
  @Nullable String getReloadReason() {
    return reload == null ? null : reload.getReason();
  }

  void captureSnapshot(long logIndex, CompletableFuture<SnapshotWriter> future) {
    if (reload != null) {
      future.completeExceptionally(new IOException("the state is being reloaded from a peer"));
    } else if (appliedIndex > deliveredIndex) {
      // `cluster recover` would reuse the indexes in between, and this server would skip them.
      future.completeExceptionally(new IOException("the state is ahead of the local log"));
    } else {
      snapshotGate.holdSnapshot(getApplied(), logIndex, future);
    }
  }

  int getLeaderId() {
    return leaderId;
  }

  void setLeaderId(int newLeaderId) {
    leaderId = newLeaderId;
  }

  void startLeadership(long term) {
    endLeadership();
    leadership = new Leadership(context, peers, term, applied);
  }

  void endLeadership() {
    if (leadership != null) {
      leadership.endTerm();
      leadership = null;
    }
  }

  /** {@code parsed} is the content of {@code bytes}, if the caller has it. */
  void applyEntry(long index, byte[] bytes, @Nullable Entry parsed) {
    deliveredIndex = Math.max(deliveredIndex, index);
    if (reload != null) {
      reload.bufferEntry(index, bytes);
      return;
    }
    if (index <= appliedIndex) {
      // A state that was reloaded from a peer can be ahead of the local log.
      return;
    }
    long startNanos = context.readNanos();
    EntryApplier.Outcome predicted =
        leadership == null ? null : leadership.takePredictedOutcome(bytes, applied);
    EntryApplier.Outcome outcome = predicted == null ? computeOutcome(bytes, parsed) : predicted;
    applied = outcome.state();
    appliedIndex = index;
    divergence.recordState(index, applied);
    if (predicted == null && leadership != null) {
      leadership.handleUnpredictedOutcome(outcome);
    }
    context.environment().recordLatency(Stage.APPLY, context.readNanos() - startNanos);
    switch (outcome) {
      case EntryApplier.Applied success -> publishEntry(success, bytes);
      case EntryApplier.Skipped _ -> context.counters().skippedEntries.increment();
      case EntryApplier.Rejected rejected -> reportRejection(index, rejected.reason());
    }
  }

  private EntryApplier.Outcome computeOutcome(byte[] bytes, @Nullable Entry parsed) {
    return parsed == null
        ? EntryApplier.applyEntry(applied, bytes)
        : EntryApplier.applyEntry(applied, parsed);
  }

  private void publishEntry(EntryApplier.Applied success, byte[] bytes) {
    context.counters().appliedEntries.increment();
    if (!checkFeatureLevel()) {
      return;
    }
    publisher.addEntry(success, bytes);
    if (success.entry().getProposerId() != context.serverId()
        || peers.isVoterMajority(id -> id == context.serverId())) {
      publisher.confirmHead(applied.getHead());
      if (peers.isFirstServingFollower(leaderId, context.readNanos())
          || acknowledgePacer.tryAcquire(context.readNanos())) {
        acknowledgeTask.scheduleRun();
      }
    } else {
      peers.getPeers().forEach(peer -> publisher.confirmHead(peer.head));
    }
  }

  private boolean checkFeatureLevel() {
    int featureLevel = applied.getClusterInfo().getFeatureLevel();
    if (featureLevel > EntryApplier.SUPPORTED_FEATURE_LEVEL) {
      context
          .environment()
          .failServer(
              "the cluster uses featureLevel=%d, and this build supports up to %d; upgrade it"
                  .formatted(featureLevel, EntryApplier.SUPPORTED_FEATURE_LEVEL));
    }
    return featureLevel <= EntryApplier.SUPPORTED_FEATURE_LEVEL;
  }

  private void acknowledgeHead() {
    if (leaderId != 0 && leaderId != context.serverId()) {
      context.sendMessage(leaderId, PeerMessage.newBuilder().setApplied(applied.getHead()));
    }
  }

  void confirmHead(PeerTable.Peer peer, ChainHead head) {
    peer.head = head;
    if (reload == null) {
      publisher.confirmHead(head);
    }
  }

  private void reportRejection(long index, String reason) {
    context.counters().rejectedEntries.increment();
    LOG.warn("rejected the entry at index={}: {}", index, reason);
    incidents.addRejection(index, reason, leadership != null);
  }

  /** Takes a snapshot that the log has loaded, unless a reloaded state is already ahead of it. */
  void installSnapshot(Snapshot snapshot) {
    deliveredIndex = Math.max(deliveredIndex, snapshot.appliedIndex());
    if (reload != null || snapshot.appliedIndex() >= appliedIndex) {
      replaceState(snapshot);
    }
  }

  private void skipToSnapshot(Snapshot snapshot) {
    if (leadership == null && snapshot.appliedIndex() > appliedIndex) {
      replaceState(snapshot);
    }
  }

  private void replaceState(Snapshot snapshot) {
    reload = null;
    applied = snapshot.state();
    appliedIndex = snapshot.appliedIndex();
    snapshotGate.abandonSnapshot("the state was replaced");
    stateSource.dropTransfers();
    divergence.clear();
    divergence.recordState(appliedIndex, applied);
    scrubSchedule.discardPass();
    if (checkFeatureLevel()) {
      publisher.replaceState(applied);
    }
  }

  /** Changes every state that this server holds, outside the log. */
  void transformStates(UnaryOperator<ClusterState> function) {
    applied = function.apply(applied);
    if (leadership != null) {
      leadership.transformStates(function);
    }
    publisher.transformStates(function);
  }

  void handleTimers(long nowNanos) {
    stateSource.handleTimers(nowNanos);
    snapshotGate.releaseIfConfirmed();
    incidents.handleTimers(applied, leadership != null, nowNanos);
    scrubSchedule.startPassIfDue(applied, nowNanos);
    if (reload != null) {
      reload.handleTimers(nowNanos);
    } else if (peers.isVoterMajority(divergence::isDisagreeing)) {
      startReload("its digest at index=%d differs from the majority's".formatted(appliedIndex));
    } else {
      timeline.recordSequence(publisher.getState().getSequence(), nowNanos);
      catchUpFetch.handleTimers(appliedIndex, nowNanos);
    }
  }

  void serveState(int peerId, StateRequest request) {
    if (reload == null) {
      stateSource.handleRequest(peerId, request, getApplied());
    }
  }

  void receiveState(StateChunk chunk) {
    if (reload != null) {
      reload.handleChunk(chunk);
    } else {
      catchUpFetch.handleChunk(chunk);
    }
  }

  private void startReload(String reason) {
    LOG.error("leaving service to reload the state from a peer: {}", reason);
    endLeadership();
    catchUpFetch.cancelTransfer();
    getTimeline().clear();
    incidents.discardRejections();
    reload = new StateReload(context, peers, reason, appliedIndex, this::finishReload);
  }

  @SuppressWarnings("ReferenceEquality")
  private void finishReload(StateReload finished, Snapshot snapshot) {
    if (reload != finished) {
      return;
    }
    replaceState(snapshot);
    finished.getBufferedEntries().forEach(entry -> applyEntry(entry.index(), entry.bytes(), null));
    context.counters().reloads.increment();
    context.getLog().requestSnapshot();
    incidents.reportIncident(
        Incident.Kind.REPLICA_RELOADED, "server:" + context.serverId(), finished.getReason());
  }

  private void handleScrubReport(Scrubber.Report report) {
    if (reload != null) {
      // A reload waits for a quorum, and a rebuild needs none. Slot lists become assignments, so
      // they must not be rebuilt from damaged primary records.
      rebuildDerivedRecords(report.withoutSlotLists());
      return;
    }
    if (report.digestMismatch()) {
      String reason = "its records in memory do not sum to their digest";
      if (peers.isVoterMajority(id -> id != context.serverId())) {
        startReload(reason);
      } else {
        context.environment().failServer(reason + "; a restart reloads them from disk");
      }
      return;
    }
    rebuildDerivedRecords(report);
    if (leadership != null) {
      for (String name : report.damagedJobNames()) {
        submitCommand(Command.newBuilder().setRepairJob(RepairJob.newBuilder().setName(name)));
      }
    }
  }

  private void rebuildDerivedRecords(Scrubber.Report report) {
    if (report.hasDerivedDamage()) {
      transformStates(report::rebuildDerivedRecords);
      incidents.reportRebuilds(report, applied);
    }
  }

  private void submitCommand(Command.Builder command) {
    forwarder.forwardCommand(command.build(), applied.getSequence(), (_, _) -> {});
  }
}
