package dev.tiller.server.admission;

import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.EarlyPlan;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.Decision;
import dev.tiller.protocol.wire.Decisions;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.protocol.wire.ForwardedCommands;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.ServerEnvironment;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.context.ServerEnvironment.Stage;
import dev.tiller.server.planning.EarlyPlanner;
import dev.tiller.server.tracing.Hop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the commands that this server accepts to the leader, and releases each result once this
 * server has applied the entry that it depends on. If that entry does not apply, or the leader
 * changes, it forwards the command again.
 *
 * <p>Each copy carries a recent timestamp of the leader, which refuses a late one. A command is
 * reported as OUTCOME_UNKNOWN only once all its copies are late, so it never overwrites a change
 * that its client makes after that answer.
 */
public final class CommandForwarder {
  private static final int MAX_MESSAGE_BYTES = 512 * 1024;
  private static final int TERM_HISTORY_LENGTH = 1 << 12;
  private static final int LARGE_COMMAND_BYTES = 16 * 1024;

  /** Behind more commands, an early plan would be out of date when the leader checks it. */
  private static final int MAX_PENDING_COUNT_FOR_EARLY_PLAN = 128;

  /** Gets a result on the replica's executor. */
  public interface Completion {
    /** {@code sequence} is that of the entry that the result depends on, or 0. */
    void acceptResult(CommandResult result, long sequence);
  }

  private static final class Pending {
    final ForwardedCommand.Builder message;
    final Acceptance acceptance;
    final Completion completion;
    final long receivedNanos;
    long timeoutNanos;
    // Its share of the congestion window, or 0, and since when it holds that.
    int windowBytes;
    long windowNanos;
    String timeoutReason = "no leader and quorum confirmed the request in time";
    boolean queued;
    boolean sent;
    // The leader that got the first copy, once the command is sent.
    int firstLeaderId;
    long sentNanos;
    long decidedNanos;
    @Nullable Decisions decisions;

    Pending(
        ForwardedCommand.Builder message,
        Acceptance acceptance,
        Completion completion,
        long receivedNanos) {
      this.message = message;
      this.acceptance = acceptance;
      this.completion = completion;
      this.receivedNanos = receivedNanos;
      this.timeoutNanos =
          Commands.isMembershipCommand(message.getCommand())
              ? Timeouts.MEMBERSHIP_COMMAND_NANOS
              : Timeouts.COMMAND_NANOS;
    }

    /** Gives a membership command the shorter timeout of other commands. */
    void shortenTimeout(String reason) {
      timeoutNanos = Timeouts.COMMAND_NANOS;
      timeoutReason = reason;
    }
  }

  private final NodeContext context;
  private final CoalescedTask flushTask;
  private final EarlyPlanner earlyPlanner;
  private final Map<Long, Pending> pendingById = new LinkedHashMap<>();
  private final List<Pending> unsent = new ArrayList<>();
  private final CongestionWindow window = new CongestionWindow();
  // In the order of their entries.
  private final ArrayDeque<Decisions> unapplied = new ArrayDeque<>();
  private final long[] appliedSequences = new long[TERM_HISTORY_LENGTH];
  private final long[] appliedTerms = new long[TERM_HISTORY_LENGTH];
  private ChainHead head = ChainHead.getDefaultInstance();
  private long lastRequestId;
  private int leaderId;
  private long leaderTerm;
  // The leader's latest timestamp, and this server's time when it arrived.
  private long leaderNanos;
  private long leaderHeardNanos;

  public CommandForwarder(NodeContext context, Supplier<ClusterState> stateSupplier) {
    this.earlyPlanner = new EarlyPlanner(context, stateSupplier);
    this.context = context;
    this.flushTask =
        new CoalescedTask(context.environment().getExecutor(Component.REPLICA), this::flush);
    this.lastRequestId = context.random().nextLong();
  }

  /** Renewals, reports and read barriers go ahead of users' changes. */
  public static boolean isUrgent(Command command) {
    return command.hasWorkerBatch() || command.hasReadBarrier();
  }

  /** A batch from the gateway is retried without limit. Every other command times out. */
  public void forwardCommand(Command command, Acceptance acceptance, Completion completion) {
    ForwardedCommand.Builder message =
        ForwardedCommand.newBuilder()
            .setRequestId(++lastRequestId)
            .setCommand(command)
            .setAcceptedSequence(acceptance.sequence());
    addEarlyPlan(message);
    Pending pending = new Pending(message, acceptance, completion, context.readNanos());
    pendingById.put(lastRequestId, pending);
    queueCommand(pending);
  }

  private void addEarlyPlan(ForwardedCommand.Builder message) {
    if (leaderId != context.serverId() && pendingById.size() < MAX_PENDING_COUNT_FOR_EARLY_PLAN) {
      EarlyPlan plan = earlyPlanner.createPlan(message.getCommand());
      if (plan != null) {
        message.setEarlyPlan(plan);
      }
    }
  }

  public void setLeader(int newLeaderId, long newTerm) {
    leaderId = newLeaderId;
    leaderTerm = newTerm;
    unapplied.clear();
    if (!unsent.isEmpty()) {
      flushTask.scheduleRun();
    }
    for (Pending pending : List.copyOf(pendingById.values())) {
      if (isCompletedTransfer(pending)) {
        completeCommand(pending, Results.APPLIED, 0);
      } else {
        queueCommand(pending);
      }
    }
  }

  /** The former leader sends no result for a transfer, and its successor would answer UNCHANGED. */
  private boolean isCompletedTransfer(Pending pending) {
    Command command = pending.message.getCommand();
    int targetId = command.getTransferLeader().getServerId();
    return command.hasTransferLeader()
        && pending.sent
        && leaderId != 0
        && leaderId != pending.firstLeaderId
        && (targetId == 0 || targetId == leaderId);
  }

  /** {@code status} is of the leader's term, so the same process checks its timestamp. */
  public void recordLeaderStatus(PeerStatus status, long nowNanos) {
    leaderNanos = status.getSentNanos();
    leaderHeardNanos = nowNanos;
  }

  /** The leader accepts no further command from a server that it has removed. */
  public void confirmOwnRemoval() {
    for (Pending pending : List.copyOf(pendingById.values())) {
      Command command = pending.message.getCommand();
      if (command.getRemoveServer().getServerId() == context.serverId()) {
        completeCommand(pending, Results.APPLIED, 0);
      } else if (Commands.isMembershipCommand(command)) {
        pending.shortenTimeout("this server is no longer a member");
      }
    }
  }

  /** A server that was removed without learning of it only sees that its peers fall silent. */
  public void abandonMembershipCommands() {
    for (Pending pending : pendingById.values()) {
      if (Commands.isMembershipCommand(pending.message.getCommand())) {
        pending.shortenTimeout("this server has no quorum");
      }
    }
  }

  public void handleDecisions(Decisions decisions) {
    if (decisions.getTerm() != leaderTerm && decisions.getSequence() != 0) {
      return;
    }
    long nowNanos = context.readNanos();
    for (Decision decision : decisions.getDecisionsList()) {
      Pending pending = pendingById.get(decision.getRequestId());
      if (pending != null && pending.decisions == null) {
        pending.decisions = decisions;
        pending.decidedNanos = nowNanos;
      }
    }
    if (decisions.getSequence() == 0 || isBehindHead(decisions)) {
      resolveDecisions(decisions);
    } else {
      unapplied.add(decisions);
    }
  }

  public void recordAppliedEntry(long term, long sequence) {
    int position = (int) (sequence % TERM_HISTORY_LENGTH);
    appliedSequences[position] = sequence;
    appliedTerms[position] = term;
  }

  /** Releases the results that the published state at {@code newHead} has confirmed. */
  public void advanceHead(ChainHead newHead) {
    head = newHead;
    while (!unapplied.isEmpty() && isBehindHead(unapplied.element())) {
      resolveDecisions(unapplied.remove());
    }
  }

  private boolean isBehindHead(Decisions decisions) {
    return decisions.getSequence() <= head.getSequence();
  }

  @SuppressWarnings("ReferenceEquality")
  private void resolveDecisions(Decisions decisions) {
    int position = Math.floorMod(decisions.getSequence(), TERM_HISTORY_LENGTH);
    boolean applied =
        decisions.getSequence() == 0
            || (appliedSequences[position] == decisions.getSequence()
                && appliedTerms[position] == decisions.getTerm());
    for (Decision decision : decisions.getDecisionsList()) {
      Pending pending = pendingById.get(decision.getRequestId());
      if (pending != null && applied && awaitsOtherCopies(pending, decision)) {
        pending.decisions = null;
      } else if (pending != null && applied) {
        recordLatencies(pending);
        completeCommand(pending, decision.getResult(), decisions.getSequence());
      } else if (pending != null && pending.decisions == decisions) {
        queueCommand(pending);
      }
    }
  }

  /** One copy can be late, by an old timestamp, while another is not. */
  private boolean awaitsOtherCopies(Pending pending, Decision decision) {
    return decision.getResult().getCode() == Code.OUTCOME_UNKNOWN
        && context.readNanos() - pending.acceptance.nanos() < Timeouts.COMMAND_NANOS;
  }

  private void recordLatencies(Pending pending) {
    if (pending.message.getCommand().hasIdempotencyKey()) {
      ServerEnvironment environment = context.environment();
      environment.recordLatency(Stage.DECISION, pending.decidedNanos - pending.receivedNanos);
      environment.recordLatency(Stage.DECISION_APPLY, context.readNanos() - pending.decidedNanos);
    }
  }

  /** Returns for how long the gateway's oldest batch has waited to apply, or 0. */
  public long getBatchWaitNanos(long nowNanos) {
    for (Pending pending : pendingById.values()) {
      if (pending.message.getCommand().hasWorkerBatch()) {
        return nowNanos - pending.receivedNanos;
      }
    }
    return 0;
  }

  /** Returns for how long the oldest command has waited for its result, or 0. */
  public long getOldestWaitNanos(long nowNanos) {
    return pendingById.isEmpty()
        ? 0
        : nowNanos - pendingById.values().iterator().next().receivedNanos;
  }

  /** Call it when messages to or from the leader may have been lost. */
  public void resendUndecidedCommands() {
    for (Pending pending : pendingById.values()) {
      if (pending.decisions == null) {
        queueCommand(pending);
      }
    }
  }

  /** Times commands out, and resends those whose message or decision was lost. */
  public void handleTimers(AdaptiveTimeouts timeouts, long nowNanos) {
    earlyPlanner.handleTimers();
    // Frequent copies would only lengthen the queue of a leader that is short of CPU.
    long urgentResendNanos =
        Math.min(Timeouts.RETRY_NANOS, timeouts.computeReplicaTimeoutNanos(Timeouts.RESEND_NANOS));
    List<Pending> expired = new ArrayList<>();
    for (Pending pending : pendingById.values()) {
      Command command = pending.message.getCommand();
      long resendNanos = isUrgent(command) ? urgentResendNanos : Timeouts.RETRY_NANOS;
      if (pending.windowBytes > 0) {
        resendNanos = Timeouts.MAX_QUEUE_WAIT_NANOS;
      }
      if (!command.hasWorkerBatch() && hasExpired(pending, timeouts, nowNanos)) {
        expired.add(pending);
      } else if (pending.decisions == null && nowNanos - pending.sentNanos >= resendNanos) {
        queueCommand(pending);
      }
    }
    for (Pending pending : expired) {
      Code code = pending.sent ? Code.OUTCOME_UNKNOWN : Code.UNAVAILABLE;
      completeCommand(pending, Results.createError(code, "%s", pending.timeoutReason), 0);
    }
  }

  private static boolean hasExpired(Pending pending, AdaptiveTimeouts timeouts, long nowNanos) {
    // A barrier is never late, and one that cannot pass in time would show a stalled leader.
    long timeoutNanos =
        pending.message.getCommand().hasReadBarrier()
            ? timeouts.computeProgressTimeoutNanos(pending.timeoutNanos)
            : pending.timeoutNanos;
    return nowNanos - pending.acceptance.nanos() >= timeoutNanos
        || (Commands.isMembershipCommand(pending.message.getCommand())
            && !pending.acceptance.isClientWaiting().getAsBoolean());
  }

  private void completeCommand(Pending pending, CommandResult result, long sequence) {
    pendingById.remove(pending.message.getRequestId());
    if (pending.windowBytes > 0) {
      // The commit takes round trips also on idle links, and the leader limits its bytes itself.
      long endNanos = pending.decisions == null ? context.readNanos() : pending.decidedNanos;
      window.release(pending.windowBytes, endNanos - pending.windowNanos);
      pending.windowBytes = 0;
      flushTask.scheduleRun();
    }
    pending.completion.acceptResult(result, sequence);
  }

  private void queueCommand(Pending pending) {
    pending.decisions = null;
    if (leaderId != 0 && !pending.queued) {
      pending.queued = true;
      unsent.add(pending);
      flushTask.scheduleRun();
    }
  }

  private ForwardedCommand createCopy(Pending pending, long nowNanos) {
    ForwardedCommand.Builder copy = pending.message;
    // The leader checks only an age, so a command with an earlier deadline counts as older.
    long acceptedNanos = pending.acceptance.deadlineNanos() - Timeouts.MAX_COMMAND_DELAY_NANOS;
    if (leaderId == context.serverId()) {
      copy.setLeaderNanos(nowNanos).setWaitedNanos(nowNanos - acceptedNanos);
    } else {
      copy.setLeaderNanos(leaderNanos)
          .setWaitedNanos(Math.max(0, leaderHeardNanos - acceptedNanos));
    }
    return copy.build();
  }

  /** A large command that would arrive late stays unsent, so that it is refused. */
  private boolean tryEnterWindow(Pending pending, long nowNanos) {
    Command command = pending.message.getCommand();
    if (pending.sent || isUrgent(command) || command.getSerializedSize() < LARGE_COMMAND_BYTES) {
      return true;
    }
    if (leaderId == 0
        || nowNanos - pending.acceptance.nanos()
            > Timeouts.MAX_COMMAND_DELAY_NANOS - Timeouts.RETRY_NANOS
        || !window.tryAcquire(command.getSerializedSize())) {
      return false;
    }
    pending.windowBytes = command.getSerializedSize();
    pending.windowNanos = nowNanos;
    return true;
  }

  private void flush() {
    long nowNanos = context.readNanos();
    ForwardedCommands.Builder batch = ForwardedCommands.newBuilder().setTerm(leaderTerm);
    int batchBytes = 0;
    List<Pending> deferred = new ArrayList<>();
    for (Pending pending : unsent) {
      pending.queued = false;
      if (!pendingById.containsKey(pending.message.getRequestId())) {
        continue;
      }
      if (!tryEnterWindow(pending, nowNanos)) {
        pending.queued = true;
        deferred.add(pending);
        continue;
      }
      Hop.FORWARDED.recordCommand(pending.message.getCommand());
      if (!pending.sent) {
        pending.firstLeaderId = leaderId;
      }
      pending.sent = true;
      pending.sentNanos = nowNanos;
      ForwardedCommand copy = createCopy(pending, nowNanos);
      pending.message.clearEarlyPlan();
      batch.addCommands(copy);
      batchBytes += leaderId == context.serverId() ? 0 : copy.getSerializedSize();
      if (batchBytes >= MAX_MESSAGE_BYTES) {
        context.sendMessage(leaderId, PeerMessage.newBuilder().setCommands(batch));
        batch.clearCommands();
        batchBytes = 0;
      }
    }
    unsent.clear();
    unsent.addAll(deferred);
    if (batch.getCommandsCount() > 0) {
      context.sendMessage(leaderId, PeerMessage.newBuilder().setCommands(batch));
    }
  }
}
