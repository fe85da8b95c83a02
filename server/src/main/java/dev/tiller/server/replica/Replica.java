package dev.tiller.server.replica;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.RepairJob;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.EntryApplier;
import dev.tiller.core.state.Scrubber;
import dev.tiller.core.state.Snapshot;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.concurrent.Pacer;
import dev.tiller.server.consensus.storage.FileContent;
import dev.tiller.server.replica.ServerEnvironment.Component;
import dev.tiller.server.replica.ServerEnvironment.Stage;
import dev.tiller.server.tracing.Hop;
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
  private final ScrubSchedule scrubSchedule;
  private final SnapshotGate snapshotGate;
  private final StateFetcher fetcher;
  private final IncidentReporter incidents;
  private final CoalescedTask acknowledgeTask;
  private final Pacer acknowledgePacer;
  private ClusterState applied = ClusterState.EMPTY;
  private long appliedIndex;
  // Entries of earlier terms were not predicted from the state that this process holds.
  private long firstLedTerm = Long.MAX_VALUE;
  private @Nullable Leadership leadership;
  private int leaderId;

  Replica(
      NodeContext context, PeerTable peers, CommandForwarder forwarder, StatePublisher publisher) {
    this.context = context;
    this.peers = peers;
    this.forwarder = forwarder;
    this.publisher = publisher;
    this.timeline = new StoredTimeline(context);
    this.snapshotGate = new SnapshotGate(context, peers, divergence);
    this.fetcher = new StateFetcher(context, peers);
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
    return fetcher.getReloadReason();
  }

  private boolean isReloading() {
    return getReloadReason() != null;
  }

  void captureSnapshot(long logIndex, CompletableFuture<FileContent> future) {
    if (isReloading()) {
      future.completeExceptionally(new IOException("the state is being reloaded from a peer"));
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

  void startLeadership(long term, long epoch) {
    firstLedTerm = Math.min(firstLedTerm, term);
    endLeadership();
    leadership = new Leadership(context, peers, term, epoch, applied);
  }

  void endLeadership() {
    if (leadership != null) {
      leadership.endTerm();
      leadership = null;
    }
  }

  void applyEntry(long index, byte[] bytes) {
    if (isReloading()) {
      // The snapshot that ends the reload covers this entry.
      return;
    }
    long startNanos = context.readNanos();
    EntryApplier.Outcome predicted =
        leadership == null ? null : leadership.takePredictedOutcome(bytes, applied);
    EntryApplier.Outcome outcome =
        predicted == null ? EntryApplier.applyEntry(applied, bytes) : predicted;
    applied = outcome.state();
    appliedIndex = index;
    divergence.recordState(index, applied);
    if (predicted == null && leadership != null) {
      leadership.handleUnpredictedOutcome(outcome);
    }
    Hop.APPLIED.recordNumbers(applied.getSequence(), index);
    context.environment().recordLatency(Stage.APPLY, context.readNanos() - startNanos);
    switch (outcome) {
      case EntryApplier.Applied success -> publishEntry(success, bytes);
      case EntryApplier.Skipped _ -> context.counters().skippedEntries.increment();
      case EntryApplier.Rejected rejected -> reportRejection(index, rejected.reason());
    }
  }

  private void publishEntry(EntryApplier.Applied success, byte[] bytes) {
    context.counters().appliedEntries.increment();
    if (!checkFeatureLevel()) {
      return;
    }
    publisher.addEntry(success, bytes);
    if (success.entry().getProposerId() != context.serverId()
        || success.entry().getTerm() < firstLedTerm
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
    if (!isReloading()) {
      publisher.confirmHead(head);
    }
  }

  private void reportRejection(long index, String reason) {
    context.counters().rejectedEntries.increment();
    LOG.warn("rejected the entry at index={}: {}", index, reason);
    incidents.addRejection(index, reason, leadership != null);
  }

  void installSnapshot(Snapshot snapshot) {
    String reloadReason = getReloadReason();
    fetcher.endReload();
    applied = snapshot.state();
    appliedIndex = snapshot.appliedIndex();
    snapshotGate.abandonSnapshot("the state was replaced");
    divergence.clear();
    divergence.recordState(appliedIndex, applied);
    scrubSchedule.discardPass();
    if (checkFeatureLevel()) {
      publisher.replaceState(applied);
    }
    if (reloadReason != null) {
      context.counters().reloads.increment();
      incidents.reportIncident(
          Incident.Kind.REPLICA_RELOADED, "server:" + context.serverId(), reloadReason);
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
    snapshotGate.releaseIfConfirmed();
    incidents.handleTimers(applied, leadership != null, nowNanos);
    scrubSchedule.startPassIfDue(applied, nowNanos);
    fetcher.handleTimers(appliedIndex, nowNanos);
    if (isReloading()) {
      return;
    }
    if (peers.isVoterMajority(divergence::isDisagreeing)) {
      startReload("its digest at index=%d differs from the majority's".formatted(appliedIndex));
    } else {
      timeline.recordSequence(publisher.getState().getSequence(), nowNanos);
    }
  }

  private void startReload(String reason) {
    LOG.error("leaving service to reload the state from a peer: {}", reason);
    endLeadership();
    getTimeline().clear();
    incidents.discardRejections();
    fetcher.startReload(reason);
  }

  private void handleScrubReport(Scrubber.Report report) {
    if (isReloading()) {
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

  void reportIncident(Incident.Kind kind, String subject, String detail) {
    incidents.reportIncident(kind, subject, detail);
  }

  private void submitCommand(Command.Builder command) {
    forwarder.forwardCommand(command.build(), applied.getSequence(), (_, _) -> {});
  }
}
