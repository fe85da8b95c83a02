package dev.tiller.server.leader;

import dev.tiller.client.TokenBucket;
import dev.tiller.core.controller.Controller;
import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.SealedEntry;
import dev.tiller.core.leases.Epochs;
import dev.tiller.core.leases.PromiseTermChanges;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.ServerIdentity;
import dev.tiller.core.model.TermMark;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.protocol.wire.Decision;
import dev.tiller.protocol.wire.Decisions;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.protocol.wire.ForwardedCommands;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.protocol.wire.Plans;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.admission.QueuedCommand;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.context.ServerEnvironment.Stage;
import dev.tiller.server.health.PeerTable;
import dev.tiller.server.tracing.Hop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One term as leader: feeds the controller, and proposes its entries. */
public final class Leadership {
  /** A replication round costs far more CPU than its contents. See journal/batching.md. */
  private static final long ENTRY_INTERVAL_NANOS = 1_000_000;

  private static final int ENTRY_BURST_COUNT = 4;

  /** While this many entries are in flight, decisions collect in the open entry. */
  private static final int MAX_PARTIAL_ENTRIES_IN_FLIGHT = 8;

  private static final int MAX_ENTRIES_IN_FLIGHT = 16;

  /** About 10 ms of work for the servers, and enough for 25,000 starts a second at 20 ms each. */
  private static final int MAX_BULK_ORDER_COUNT = 512;

  /** An entry that has not applied by now may have been dropped; the next one reveals that. */
  private static final long PROPOSAL_TIMEOUT_NANOS = 200_000_000;

  private final NodeContext context;
  private final PeerTable peers;
  private final long epoch;
  private final long lastKeptSequence;
  private final Supplier<ClusterState> published;
  private final ProposedState proposed;
  private final CaughtUpPlanners planners;
  private final Controller controller;
  private final MembershipChanges membershipChanges;
  private final CoalescedTask roundTask;
  private final TokenBucket entryPacer;
  private final TokenBucket holdPacer;
  private final EntryEncoder encoder;
  private final LatenessCheck lateness = new LatenessCheck();
  private final CommandRounds commandRounds;
  private final LargeTransferAnnouncer transferAnnouncer;
  private final Map<Integer, Decisions.Builder> decisionsByOrigin = new TreeMap<>();
  private final ArrayDeque<Proposal> inFlight = new ArrayDeque<>();
  private boolean mustPropose = true;
  private long proposedNanos;
  private boolean ended;

  /**
   * @param needsEpoch whether {@code applied} may lack entries on which workers have acted
   * @param published supplies the latest state that another replica has computed too
   */
  public Leadership(
      NodeContext context,
      PeerTable peers,
      long term,
      long epoch,
      ClusterState applied,
      boolean needsEpoch,
      Supplier<ClusterState> published) {
    this.published = published;
    this.context = context;
    this.epoch = epoch;
    this.lastKeptSequence = needsEpoch ? applied.getSequence() : -1;
    this.peers = peers;
    this.proposed = new ProposedState(applied, context.serverId(), term);
    proposed.deferHashes();
    proposed.setBounds(context.environment().getHistoryBounds());
    this.encoder =
        new EntryEncoder(
            context.environment().getExecutor(Component.ENCODER),
            bytes -> context.getLog().proposeEntry(term, bytes));
    setTime();
    this.roundTask =
        new CoalescedTask(context.environment().getExecutor(Component.REPLICA), this::runRound);
    this.planners =
        new CaughtUpPlanners(context, peers, term, applied.getSequence(), roundTask::scheduleRun);
    this.controller =
        new Controller(
            proposed,
            planners,
            context.random().split(),
            context.counters().controller,
            new StepTimer(context.environment()));
    controller.limitBulkOrders(MAX_BULK_ORDER_COUNT);
    context
        .environment()
        .getMinPartitionedCost()
        .ifPresent(minCost ->
            controller.partitionRounds(context.environment().getPartitionMapper(), minCost));
    recordHistory();
    // No decision may see a state below FeatureLevels.MIN_WRITTEN.
    if (FeatureLevels.getLevel(applied) < FeatureLevels.MIN_WRITTEN) {
      controller.recordClusterInfo(
          applied.getClusterInfo().getMembersList(), FeatureLevels.MIN_WRITTEN);
    }
    this.commandRounds =
        new CommandRounds(
            proposed, controller, lateness, context.counters().shares, this::addDecision);
    this.transferAnnouncer = new LargeTransferAnnouncer(context, peers);
    this.membershipChanges = new MembershipChanges(context, peers, lateness, proposed, term);
    this.holdPacer = new TokenBucket(Timeouts.RETRY_NANOS, 1, context.readNanos());
    this.entryPacer = new TokenBucket(ENTRY_INTERVAL_NANOS, ENTRY_BURST_COUNT, context.readNanos());
    roundTask.scheduleRun();
  }

  public long getTerm() {
    return proposed.getTerm();
  }

  public Controller getController() {
    return controller;
  }

  /**
   * Sets the ages beyond which a user's command and a batch's renewals have no effect. No client
   * relies on {@code batchLimit}, so it may grow on a slow cluster.
   */
  public void setAgeLimits(AgeLimit commandLimit, AgeLimit batchLimit) {
    lateness.setLimits(commandLimit, batchLimit);
  }

  public void endTerm() {
    ended = true;
  }

  public void acceptCommands(int originId, ForwardedCommands commands) {
    if (commands.getTerm() != getTerm()) {
      return;
    }
    long nowNanos = context.readNanos();
    for (ForwardedCommand message : commands.getCommandsList()) {
      if (Commands.isMembershipCommand(message.getCommand())) {
        membershipChanges.executeCommand(originId, message);
      } else {
        commandRounds.addCommand(new QueuedCommand(originId, message, nowNanos));
      }
    }
    roundTask.scheduleRun();
  }

  public void acceptPlans(Plans plans) {
    if (plans.getTerm() == getTerm()) {
      plans.getPlansList().forEach(controller::addPlan);
      roundTask.scheduleRun();
    }
  }

  public void commitTransaction(Function<ClusterState, Transaction> function) {
    proposed.commitTransaction(function.apply(proposed.getState()));
    roundTask.scheduleRun();
  }

  public void handleTimers(Supplier<List<Attestation>> attestations) {
    setTime();
    if (!proposed.isEntryFull()) {
      controller.recordClusterInfo(peers.getMembers(), getCommonFeatureLevel());
      PromiseTermChanges.recordTerms(
          proposed,
          listVoters(),
          context.environment().getMaxLeaseMillis(),
          this::isTermStoredByAllMembers);
      restartHoldIfDue();
      controller.handleTimers(attestations);
    }
    if (!inFlight.isEmpty() && context.readNanos() - proposedNanos > PROPOSAL_TIMEOUT_NANOS) {
      proposeEntry();
    }
    roundTask.scheduleRun();
  }

  private List<ServerIdentity> listVoters() {
    List<ServerIdentity> voters = new ArrayList<>();
    for (Member member : peers.getMembers()) {
      Peer peer = context.getLog().findPeer(member.getId());
      if (member.getVoter() && peer != null) {
        voters.add(
            ServerIdentity.newBuilder()
                .setId(peer.getId())
                .setIncarnation(peer.getIncarnation())
                .build());
      }
    }
    return voters;
  }

  /**
   * Returns whether each member's disk has this term's mark, and with it this server's max_lease.
   */
  private boolean isTermStoredByAllMembers() {
    List<TermMark> marks = proposed.getState().getClusterInfo().getTermMarksList();
    long minMatchIndex = context.getLog().getStatus().minMatchIndex();
    boolean hasStoredAppliedEntry = peers.getPeers().isEmpty();
    for (PeerTable.Peer peer : peers.getPeers()) {
      hasStoredAppliedEntry |=
          peer.status != null
              && !marks.isEmpty()
              && peer.status.getHead().getSequence() >= marks.getLast().getFirstSequence()
              && peer.status.getAppliedIndex() <= minMatchIndex;
    }
    return hasStoredAppliedEntry;
  }

  private void restartHoldIfDue() {
    long nowNanos = context.readNanos();
    boolean isForkedLeaderHeard =
        context.getLog().getStatus().hearsForkedLeader()
            || peers.countPeers(PeerStatus::getHearsForkedLeader, nowNanos) > 0;
    if (isForkedLeaderHeard && holdPacer.tryAcquire(nowNanos)) {
      Epochs.restartHold(proposed);
    }
  }

  private int getCommonFeatureLevel() {
    int level = FeatureLevels.SUPPORTED;
    for (PeerTable.Peer peer : peers.getPeers()) {
      level = Math.min(level, peer.status == null ? 0 : peer.status.getSupportedFeatureLevel());
    }
    return level;
  }

  /**
   * Returns the outcome that was computed when {@code bytes} was proposed, or null if it is not the
   * next entry of this leader's chain.
   */
  public @Nullable PredictedEntry takePredictedOutcome(byte[] bytes, ClusterState applied) {
    Proposal next = inFlight.peek();
    PredictedEntry predicted = next == null ? null : next.predictOutcome(bytes, applied);
    if (next == null || predicted == null) {
      return null;
    }
    inFlight.remove();
    long nowNanos = context.readNanos();
    context.environment().recordLatency(Stage.COMMIT, nowNanos - next.proposedNanos);
    planners.recordAppliedSequence(predicted.summary().sequence(), nowNanos);
    roundTask.scheduleRun();
    return predicted;
  }

  /**
   * Resets the proposed state if {@code outcome}, which was not predicted, breaks the chain in
   * flight.
   */
  public void handleUnpredictedOutcome(EntryApplier.Outcome outcome) {
    boolean breaksChain =
        switch (outcome) {
          case EntryApplier.Applied _ -> true;
          // If the entry was one of the chain, its successor is skipped, which reveals that.
          case EntryApplier.Rejected _ -> false;
          case EntryApplier.Skipped skipped ->
              skipped.term() == getTerm()
                  && !inFlight.isEmpty()
                  && skipped.sequence() >= inFlight.element().getDraft().getSequence();
        };
    if (!breaksChain) {
      return;
    }
    Entry openEntry = proposed.sealDraft().getDraft();
    proposed.restartAt(outcome.state());
    recordHistory();
    sendDecisions(openEntry);
    inFlight.forEach(proposal -> controller.retryEntry(proposal.getDraft()));
    controller.retryEntry(openEntry);
    inFlight.clear();
    // Once a later entry applies, each server forwards the commands of the dropped ones again.
    mustPropose = true;
    roundTask.scheduleRun();
  }

  /**
   * Applies a change that is outside the log to the proposed state and to every predicted state.
   */
  public void transformStates(UnaryOperator<ClusterState> function) {
    proposed.transformState(function);
    inFlight.forEach(proposal -> proposal.transformState(function));
    roundTask.scheduleRun();
  }

  private void runRound() {
    if (ended) {
      return;
    }
    setTime();
    boolean moreWork = true;
    if (!proposed.isEntryFull()) {
      moreWork =
          commandRounds.runRound(
              inFlight.isEmpty()
                  ? proposed.getSequence()
                  : inFlight.element().getDraft().getSequence(),
              this::isAppliedByFollowers);
    }
    transferAnnouncer.announceIfDue(commandRounds.getLargeByteCount());
    mustPropose |= inFlight.isEmpty() && commandRounds.needsLatencyProbe();
    int limit = proposed.isEntryFull() ? MAX_ENTRIES_IN_FLIGHT : MAX_PARTIAL_ENTRIES_IN_FLIGHT;
    if (countEntriesInFlight() < limit
        && (mustPropose || proposed.hasTransactions() || !decisionsByOrigin.isEmpty())
        && (proposed.isEntryFull() || entryPacer.tryAcquire(context.readNanos()))) {
      proposeEntry();
      // Bulk work may have waited for the next entry.
      moreWork = true;
    }
    if (moreWork && !proposed.isEntryFull()) {
      roundTask.scheduleRun();
    }
  }

  /** A partitioned round may fill an entry several times, and then it counts as several. */
  private int countEntriesInFlight() {
    int count = 0;
    for (Proposal proposal : inFlight) {
      count += Math.max(1, proposal.byteCount / ProposedState.FULL_ENTRY_BYTES);
    }
    return count;
  }

  private boolean isAppliedByFollowers(long sequence) {
    long nowNanos = context.readNanos();
    return peers.getPeers().stream()
        .allMatch(peer -> peer.head.getSequence() >= sequence || !peer.isResponsive(nowNanos));
  }

  private void addDecision(QueuedCommand queued, CommandResult result) {
    decisionsByOrigin
        .computeIfAbsent(queued.originId(), _ -> Decisions.newBuilder())
        .addDecisions(
            Decision.newBuilder().setRequestId(queued.message().getRequestId()).setResult(result));
  }

  private void proposeEntry() {
    mustPropose = false;
    proposedNanos = context.readNanos();
    int byteCount = proposed.getEntryBytes();
    commandRounds.recordProposal();
    SealedEntry sealed = proposed.sealDraft().withConfirmedSequence(published.get().getSequence());
    Entry entry = sealed.getDraft();
    Proposal proposal = new Proposal(sealed, proposed.getState(), proposedNanos, byteCount);
    inFlight.add(proposal);
    Hop.PROPOSED.recordNumbers(proposed.getState().getLastTaskId(), entry.getSequence());
    encoder.encodeProposal(proposal);
    sendDecisions(entry);
  }

  private void sendDecisions(Entry entry) {
    decisionsByOrigin.forEach((originId, decisions) ->
        context.sendMessage(
            originId,
            PeerMessage.newBuilder()
                .setDecisions(decisions.setTerm(getTerm()).setSequence(entry.getSequence()))));
    decisionsByOrigin.clear();
  }

  private void recordHistory() {
    int maxLeaseMillis = context.environment().getMaxLeaseMillis();
    Epochs.beginEpochAfter(proposed, lastKeptSequence, epoch, maxLeaseMillis);
    controller.recordHistory(epoch, maxLeaseMillis);
  }

  private void setTime() {
    long nowNanos = context.readNanos();
    proposed.setTime(
        nowNanos, peers.correctLeaderWallMillis(context.environment().readWallMillis(), nowNanos));
  }
}
