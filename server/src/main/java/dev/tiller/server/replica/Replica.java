package dev.tiller.server.replica;

import com.google.protobuf.ByteString;
import dev.tiller.client.TokenBucket;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.RepairJob;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.apply.ChainTracker;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.apply.EntryInputs;
import dev.tiller.core.state.apply.EntrySummary;
import dev.tiller.core.state.apply.ParallelApplier;
import dev.tiller.core.state.apply.PartitionedEntry;
import dev.tiller.core.state.scrub.RecordHashes;
import dev.tiller.core.state.scrub.Scrubber;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.admission.Acceptance;
import dev.tiller.server.admission.CommandForwarder;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.context.ServerEnvironment.Stage;
import dev.tiller.server.health.PeerTable;
import dev.tiller.server.leader.Leadership;
import dev.tiller.server.leader.PredictedEntry;
import dev.tiller.server.log.driver.CommittedEntry;
import dev.tiller.server.log.storage.SnapshotContent;
import dev.tiller.server.replica.EntryDecoder.DecodedEntry;
import dev.tiller.server.tracing.Hop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the log to this server's state, and keeps that state sound. */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** The leader needs one follower's acknowledgement at once, and the others' for the lag gate. */
  private static final long ACKNOWLEDGE_INTERVAL_NANOS = 6_000_000;

  private static final String DIGEST_MISMATCH = "its records in memory do not sum to their digest";
  private static final String RESTART_ADVICE = "; a restart reloads them from disk";
  private static final String MISSING_ENTRY_ADVICE =
      "; it reloads the state once a majority has that entry. If no server serves, copy their data"
          + " directories, and run the version that wrote the entry. `tiller cluster recover"
          + " --survivors` continues without it and all later writes";

  private final NodeContext context;
  private final PeerTable peers;
  private final CommandForwarder forwarder;
  private final StatePublisher publisher;
  private final DivergenceDetector divergence = new DivergenceDetector();
  private final ChainTracker chain = new ChainTracker();
  private final RecentJobs recentJobs = new RecentJobs();
  private final EntryDecoder decoder;
  private final ParallelApplier applier;
  private final StoredTimeline timeline;
  private final ScrubSchedule scrubSchedule;
  private final SnapshotGate snapshotGate;
  private final RepairGate repairGate;
  private final StateFetcher fetcher;
  private final IncidentReporter incidents;
  private final CoalescedTask acknowledgeTask;
  private final TokenBucket acknowledgePacer;
  private ClusterState applied = ClusterState.EMPTY;
  private long appliedIndex;
  // Entries of earlier terms were not predicted from the state that this process holds.
  private long firstLedTerm = Long.MAX_VALUE;
  private @Nullable Leadership leadership;
  // Of applied. Only a sole voter has them, from its first predicted entry on.
  private @Nullable RecordHashes recordHashes;
  private int leaderId;

  public Replica(
      NodeContext context, PeerTable peers, CommandForwarder forwarder, StatePublisher publisher) {
    this.context = context;
    this.peers = peers;
    this.forwarder = forwarder;
    this.publisher = publisher;
    this.decoder = new EntryDecoder(context.environment().getExecutor(Component.ENCODER));
    this.applier =
        new ParallelApplier(
            context.environment().getPartitionMapper(),
            context.environment().getMinParallelWriteCount());
    this.timeline = new StoredTimeline(context);
    this.fetcher = new StateFetcher(context, peers);
    this.scrubSchedule = new ScrubSchedule(context, this::handleScrubReport);
    this.snapshotGate =
        new SnapshotGate(
            context, peers, divergence, scrubSchedule::requestFullPass, chain::releaseBranchPoints);
    this.repairGate = new RepairGate(context, peers, divergence, publisher);
    this.incidents = new IncidentReporter(context, this::submitCommand);
    this.acknowledgePacer = new TokenBucket(ACKNOWLEDGE_INTERVAL_NANOS, 4, context.readNanos());
    this.acknowledgeTask =
        new CoalescedTask(
            context.environment().getExecutor(Component.REPLICA), this::acknowledgeHead);
  }

  public Snapshot getApplied() {
    return new Snapshot(applied, appliedIndex);
  }

  public DivergenceDetector getDivergence() {
    return divergence;
  }

  /** Attests the highest sequence that had applied {@code elapsedMillis} ago, if there is one. */
  public @Nullable Attestation createAttestation(long elapsedMillis) {
    return timeline
        .getTimeline()
        .createAttestation(context.serverId(), elapsedMillis, context.environment().readRawNanos());
  }

  /** See {@link ApplyTimeline#getAgesBySequence}. Thread-safe. */
  public NavigableMap<Long, Long> getAgesBySequence() {
    return timeline.getTimeline().getAgesBySequence(context.environment().readRawNanos());
  }

  /** Call it only after a read barrier has passed, so that the replay has ended. */
  public void verifyTimeline() {
    timeline.getTimeline().clearIfAhead(publisher.getState().getSequence());
  }

  public @Nullable Leadership getLeadership() {
    return leadership;
  }

  /** Returns why the state is being reloaded from a peer, or null. */
  public @Nullable String getReloadReason() {
    return fetcher.getReloadReason();
  }

  /**
   * For a server that applies no requests: returns what the operator must do if a divergence is the
   * cause, or null.
   */
  public @Nullable String findDivergenceAdvice(long nowNanos) {
    List<Integer> disagreeingIds = divergence.getDisagreeingIds();
    boolean isConfirmed =
        peers.isVoterMajority(
            id -> !disagreeingIds.contains(id) && peers.isResponsive(id, nowNanos));
    return isConfirmed || disagreeingIds.isEmpty()
        ? null
        : "its state differs from that of servers %s, and no majority confirms either%s"
            .formatted(disagreeingIds, DivergenceDetector.ADVICE);
  }

  private boolean isReloading() {
    return getReloadReason() != null;
  }

  /** Returns false if the state must not be compared with a peer's, or count toward a majority. */
  public boolean hasCompleteState() {
    return !isReloading() && chain.getMissingEntryReason() == null;
  }

  /** Returns what the operator must do if the state lacks a confirmed entry, or null. */
  public @Nullable String findMissingEntryAdvice() {
    String reason = chain.getMissingEntryReason();
    return reason == null ? null : reason + MISSING_ENTRY_ADVICE;
  }

  /** Only a forced recovery, which raises {@code epoch}, gives up a confirmed entry. */
  public boolean mayLead(long epoch) {
    return hasCompleteState() || (!isReloading() && epoch != applied.getClusterInfo().getEpoch());
  }

  /** Returns the last entry for which this server counts as one of two replicas. */
  public ChainHead getVerifiedHead() {
    return (publisher.isSuspended() ? publisher.getState() : applied).getHead();
  }

  public void captureSnapshot(long logIndex, CompletableFuture<SnapshotContent> future) {
    if (isReloading()) {
      future.completeExceptionally(new IOException("the state is being reloaded from a peer"));
    } else if (chain.hasOpenBranch()
        || publisher.isSuspended()
        || !applied.getDigestOffset().isZero()) {
      // The snapshot would replace entries that a replay needs to reach the same state.
      future.completeExceptionally(
          new IOException("the state at index=%d disagrees with the log".formatted(appliedIndex)));
    } else {
      snapshotGate.holdSnapshot(getApplied(), logIndex, future);
    }
  }

  /** Thread-safe, but the result is confined to the snapshot thread. */
  SnapshotEncoder getSnapshotEncoder() {
    return snapshotGate.getEncoder();
  }

  public int getLeaderId() {
    return leaderId;
  }

  public void setLeader(int newLeaderId, long term) {
    leaderId = newLeaderId;
    chain.recordLiveTerm(term);
  }

  public Leadership startLeadership(long term, long epoch) {
    firstLedTerm = Math.min(firstLedTerm, term);
    endLeadership();
    adoptRepairBetweenEntries(chain.resolveTail(applied));
    leadership =
        new Leadership(
            context, peers, term, epoch, applied, chain.needsEpoch(), publisher::getState);
    leadership.getController().queueUnsettledJobs(recentJobs.listJobNames());
    return leadership;
  }

  public void endLeadership() {
    recordHashes = null;
    if (leadership != null) {
      leadership.endTerm();
      leadership = null;
    }
  }

  /** Starts to decode an entry that {@link #applyEntries} gets later. On the consensus thread. */
  public void decodeEntryAhead(long index, ByteString bytes) {
    decoder.submitEntry(index, bytes);
  }

  public void applyEntries(List<CommittedEntry> entries) {
    if (isReloading()) {
      // The snapshot that ends the reload covers these entries.
      var _ = decoder.takeEntry(entries.getLast().index());
    } else if (leadership == null) {
      computeOutcomes(entries);
    } else {
      entries.forEach(this::applyOnLeader);
    }
  }

  private void applyOnLeader(CommittedEntry entry) {
    long startNanos = context.readNanos();
    PredictedEntry predicted =
        leadership == null ? null : leadership.takePredictedOutcome(entry.bytes(), applied);
    if (predicted == null) {
      computeOutcomes(List.of(entry));
    } else {
      var _ = decoder.takeEntry(entry.index());
      verifyInputsIfAlone(predicted.outcome());
      trackApplied(
          entry.index(), List.of(predicted.outcome().entry()), predicted.outcome().state());
      setApplied(entry.index(), predicted.outcome().state());
      context.environment().recordLatency(Stage.APPLY, context.readNanos() - startNanos);
      publishEntry(predicted.outcome(), predicted.summary(), entry.bytes());
    }
  }

  private void computeOutcomes(List<CommittedEntry> entries) {
    List<@Nullable DecodedEntry> decoded =
        decoder.takeEntries(entries, context.environment().getPartitionMapper());
    for (int start = 0, end = entries.size(); start < end; ) {
      start += applyUntilRepair(entries.subList(start, end), decoded.subList(start, end));
    }
  }

  /** Returns the number of entries that it has consumed. A repair outdates the later outcomes. */
  private int applyUntilRepair(List<CommittedEntry> entries, List<@Nullable DecodedEntry> decoded) {
    long startNanos = context.readNanos();
    List<ParallelApplier.Batch> batches = new ArrayList<>();
    for (int start = 0; start < entries.size(); ) {
      ClusterState state = batches.isEmpty() ? applied : batches.getLast().outcome().state();
      List<PartitionedEntry> decodable =
          decoded.stream()
              .skip(start)
              .takeWhile(Objects::nonNull)
              .map(DecodedEntry::partitioned)
              .toList();
      if (decodable.isEmpty()) {
        byte[] bytes = entries.get(start++).bytes();
        batches.add(new ParallelApplier.Batch(1, EntryApplier.applyEntry(state, bytes)));
      } else {
        batches.addAll(applier.applyEntries(state, decodable));
        start += decodable.size();
      }
    }
    long nanosPerEntry = (context.readNanos() - startNanos) / entries.size();
    int position = 0;
    for (ParallelApplier.Batch batch : batches) {
      long index = entries.get(position).index();
      DecodedEntry first = decoded.get(position);
      if (batch.outcome() instanceof EntryApplier.Applied) {
        List<Entry> appliedEntries = new ArrayList<>(batch.entryCount());
        decoded
            .subList(position, position + batch.entryCount())
            .forEach(each -> appliedEntries.add(Objects.requireNonNull(each).entry()));
        trackApplied(index, appliedEntries, batch.outcome().state());
      } else if (first != null) {
        ChainTracker.Repair repair = chain.recordUnapplied(applied, index, first.entry());
        if (repair != null) {
          adoptRepair(repair, index);
          setApplied(index, repair.state());
          return position + 1;
        }
      }
      for (int count = 1; count <= batch.entryCount(); count++, position++) {
        context.environment().recordLatency(Stage.APPLY, nanosPerEntry);
        if (count < batch.entryCount()) {
          recordInnerEntry(
              entries.get(position),
              Objects.requireNonNull(decoded.get(position)),
              batch.outcome().state());
        } else {
          adoptOutcome(entries.get(position), decoded.get(position), batch.outcome());
        }
      }
    }
    return position;
  }

  private void trackApplied(long firstIndex, List<Entry> entries, ClusterState stateAfter) {
    if (!chain.recordApplied(applied, entries, stateAfter)) {
      return;
    }
    repairGate.closeGate(firstIndex, null);
    if (!stateAfter.getDigestOffset().isZero()) {
      incidents.addRepair(
          firstIndex,
          Incident.Kind.PRIMARY_REPAIRED,
          "applied the entry, whose digest lacks a rewrite of the audit log by version 0.3.0 or 0.4.0");
    }
  }

  /** A majority must have the resulting state at {@code confirmationIndex} or later. */
  private void adoptRepair(ChainTracker.Repair repair, long confirmationIndex) {
    endLeadership();
    applied = repair.state();
    snapshotGate.abandonSnapshot("the state was repaired");
    divergence.clear();
    timeline.getTimeline().clear();
    incidents.discardRejections();
    incidents.addRepair(repair.index(), repair.kind(), repair.detail());
    repairGate.closeGate(confirmationIndex, applied);
    var _ = checkFeatureLevel();
  }

  /** The peers may make the same repair only at the next entry, so comparisons resume there. */
  private void adoptRepairBetweenEntries(ChainTracker.@Nullable Repair repair) {
    if (repair != null) {
      adoptRepair(repair, appliedIndex + 1);
    }
  }

  /** An entry before the last of its batch has no state, and is published with the batch's. */
  private void recordInnerEntry(
      CommittedEntry committed, DecodedEntry decoded, ClusterState stateAfterBatch) {
    Entry entry = decoded.entry();
    divergence.recordState(committed.index(), EntryApplier.getHeadAfter(entry), entry.getDigest());
    Hop.APPLIED.recordNumbers(entry.getSequence(), committed.index());
    context.counters().appliedEntries.increment();
    queueEntry(stateAfterBatch, entry, decoded.summary(), committed.bytes());
  }

  private void adoptOutcome(
      CommittedEntry entry, @Nullable DecodedEntry decoded, EntryApplier.Outcome outcome) {
    setApplied(entry.index(), outcome.state());
    if (leadership != null) {
      recordHashes = null;
      leadership.handleUnpredictedOutcome(outcome);
    }
    switch (outcome) {
      case EntryApplier.Applied success ->
          publishEntry(success, Objects.requireNonNull(decoded).summary(), entry.bytes());
      case EntryApplier.Skipped _ -> context.counters().skippedEntries.increment();
      case EntryApplier.Rejected rejected -> reportRejection(entry.index(), rejected.reason());
    }
  }

  private void setApplied(long index, ClusterState state) {
    applied = state;
    appliedIndex = index;
    divergence.recordState(index, state);
    Hop.APPLIED.recordNumbers(state.getSequence(), index);
  }

  /**
   * No follower rejects what a sole voter has decided on a damaged record, but the replay of its
   * log would, and would skip all later entries. The exception ends this thread before it publishes
   * any.
   */
  private void verifyInputsIfAlone(EntryApplier.Applied outcome) {
    if (!peers.isVoterMajority(id -> id == context.serverId())) {
      recordHashes = null;
      return;
    }
    if (recordHashes == null) {
      recordHashes = new RecordHashes(applied);
    }
    boolean areIntact =
        recordHashes.verifyEntry(outcome.entry(), outcome.state())
            && EntryInputs.areIntact(applied, outcome.entry());
    if (!areIntact
        // Otherwise only a checksum is damaged.
        && new Scrubber().scrubState(applied, /* fullPass= */ true).digestMismatch()) {
      context.environment().failServer(DIGEST_MISMATCH + RESTART_ADVICE);
      throw new IllegalStateException(DIGEST_MISMATCH);
    }
  }

  private void publishEntry(EntryApplier.Applied success, EntrySummary summary, byte[] bytes) {
    context.counters().appliedEntries.increment();
    if (!checkFeatureLevel()) {
      return;
    }
    queueEntry(success.state(), success.entry(), summary, bytes);
    if (success.entry().getProposerId() != context.serverId()
        || success.entry().getTerm() < firstLedTerm
        || peers.isVoterMajority(id -> id == context.serverId())) {
      publisher.confirmHead(applied.getHead());
      if (peers.isFirstServingFollower(leaderId)
          || acknowledgePacer.tryAcquire(context.readNanos())) {
        acknowledgeTask.scheduleRun();
      }
    } else {
      peers.getPeers().forEach(peer -> publisher.confirmHead(peer.head));
    }
  }

  private void queueEntry(ClusterState state, Entry entry, EntrySummary summary, byte[] bytes) {
    peers.recordLoggedWallMillis(entry.getProposedAtMs());
    recentJobs.recordEntry(summary);
    publisher.addEntry(state, summary, bytes);
  }

  private boolean checkFeatureLevel() {
    int featureLevel = applied.getClusterInfo().getFeatureLevel();
    if (featureLevel > FeatureLevels.SUPPORTED) {
      context
          .environment()
          .failServer(
              "the cluster uses featureLevel=%d, and this build supports up to %d; upgrade it"
                  .formatted(featureLevel, FeatureLevels.SUPPORTED));
    }
    return featureLevel <= FeatureLevels.SUPPORTED;
  }

  private void acknowledgeHead() {
    if (leaderId != 0 && leaderId != context.serverId()) {
      context.sendMessage(leaderId, PeerMessage.newBuilder().setApplied(getVerifiedHead()));
    }
  }

  public void confirmHead(PeerTable.Peer peer, ChainHead head) {
    peer.head = head;
    if (!isReloading()) {
      adoptRepairBetweenEntries(chain.recordPeerHead(applied, peer.id, head));
      publisher.confirmHead(head);
    }
  }

  private void reportRejection(long index, String reason) {
    context.counters().rejectedEntries.increment();
    LOG.warn("rejected the entry at index={}: {}", index, reason);
    incidents.addRejection(index, reason, leadership != null);
  }

  public void installSnapshot(Snapshot snapshot) {
    String reloadReason = fetcher.endReload();
    applied = snapshot.state();
    appliedIndex = snapshot.appliedIndex();
    chain.clear();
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
  public void transformStates(UnaryOperator<ClusterState> function) {
    applied = function.apply(applied);
    if (leadership != null) {
      leadership.transformStates(function);
    }
    publisher.transformStates(function);
  }

  public void handleTimers(long nowNanos) {
    snapshotGate.releaseIfConfirmed();
    getSnapshotEncoder().unmapIfSoleVoter(applied, context::runInBackground);
    incidents.handleTimers(applied, leadership != null, nowNanos);
    scrubSchedule.startPassIfDue(applied, nowNanos);
    fetcher.handleTimers(appliedIndex, nowNanos);
    if (isReloading()) {
      return;
    }
    if (repairGate.openIfConfirmed()) {
      acknowledgeTask.scheduleRun();
    }
    if (peers.isVoterMajority(divergence::isDisagreeing)) {
      startReload("its digest at index=%d differs from the majority's".formatted(appliedIndex));
    } else {
      timeline.recordSequence(publisher.getState().getSequence());
    }
  }

  private void startReload(String reason) {
    LOG.error("leaving service to reload the state from a peer: {}", reason);
    endLeadership();
    timeline.getTimeline().clear();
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
      if (peers.isVoterMajority(id -> id != context.serverId())) {
        startReload(DIGEST_MISMATCH);
      } else {
        context.environment().failServer(DIGEST_MISMATCH + RESTART_ADVICE);
      }
      return;
    }
    rebuildDerivedRecords(report);
    if (leadership != null) {
      for (String name : report.damagedJobNames()) {
        submitCommand(
            Command.newBuilder().setRepairJob(RepairJob.newBuilder().setName(name)), (_, _) -> {});
      }
    }
  }

  private void rebuildDerivedRecords(Scrubber.Report report) {
    if (report.hasDerivedDamage()) {
      transformStates(report::rebuildDerivedRecords);
      incidents.reportRebuilds(report, applied);
    }
  }

  public void reportIncident(Incident.Kind kind, String subject, String detail) {
    incidents.reportIncident(kind, subject, detail);
  }

  private void submitCommand(Command.Builder command, CommandForwarder.Completion completion) {
    forwarder.forwardCommand(
        command.build(), new Acceptance(applied.getSequence(), context.readNanos()), completion);
  }
}
