package dev.tiller.server.replica;

import dev.tiller.core.controller.Results;
import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Entry;
import dev.tiller.protocol.wire.Decision;
import dev.tiller.protocol.wire.Decisions;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.protocol.wire.ForwardedCommands;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.replica.ServerEnvironment.Component;
import dev.tiller.server.replica.ServerEnvironment.Stage;
import dev.tiller.server.tracing.Hop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the commands that this server accepts to the leader, and releases each result once this
 * server has applied the entry that it depends on. If that entry does not apply, or the leader
 * changes, it forwards the command again.
 */
final class CommandForwarder {
  private static final int MAX_MESSAGE_BYTES = 512 * 1024;
  private static final int TERM_HISTORY_LENGTH = 1 << 12;

  /** Gets a result on the replica's executor. */
  interface Completion {
    /** {@code sequence} is that of the entry that the result depends on, or 0. */
    void acceptResult(CommandResult result, long sequence);
  }

  private static final class Pending {
    final ForwardedCommand message;
    final Completion completion;
    final long acceptedNanos;
    boolean queued;
    boolean sent;
    long sentNanos;
    long decidedNanos;
    @Nullable Decisions decisions;

    Pending(ForwardedCommand message, Completion completion, long acceptedNanos) {
      this.message = message;
      this.completion = completion;
      this.acceptedNanos = acceptedNanos;
    }
  }

  private final NodeContext context;
  private final CoalescedTask flushTask;
  private final Map<Long, Pending> pendingById = new LinkedHashMap<>();
  private final List<Pending> unsent = new ArrayList<>();
  // In the order of their entries.
  private final ArrayDeque<Decisions> unapplied = new ArrayDeque<>();
  private final long[] appliedSequences = new long[TERM_HISTORY_LENGTH];
  private final long[] appliedTerms = new long[TERM_HISTORY_LENGTH];
  private ChainHead head = ChainHead.getDefaultInstance();
  private long lastRequestId;
  private int leaderId;
  private long leaderTerm;

  CommandForwarder(NodeContext context) {
    this.context = context;
    this.flushTask =
        new CoalescedTask(context.environment().getExecutor(Component.REPLICA), this::flush);
    this.lastRequestId = context.random().nextLong();
  }

  /** Renewals, reports and read barriers go ahead of users' changes. */
  static boolean isUrgent(Command command) {
    return command.hasWorkerBatch() || command.hasReadBarrier();
  }

  /** A batch from the gateway is retried without limit. Every other command times out. */
  void forwardCommand(Command command, long acceptedSequence, Completion completion) {
    ForwardedCommand message =
        ForwardedCommand.newBuilder()
            .setRequestId(++lastRequestId)
            .setCommand(command)
            .setAcceptedSequence(acceptedSequence)
            .build();
    Pending pending = new Pending(message, completion, context.readNanos());
    pendingById.put(lastRequestId, pending);
    queueCommand(pending);
  }

  void setLeader(int newLeaderId, long newTerm) {
    leaderId = newLeaderId;
    leaderTerm = newTerm;
    unapplied.clear();
    for (Pending pending : List.copyOf(pendingById.values())) {
      Command command = pending.message.getCommand();
      if (command.hasTransferLeader()
          && pending.sent
          && command.getTransferLeader().getServerId() == 0) {
        completeCommand(pending, Results.APPLIED, 0);
      } else {
        queueCommand(pending);
      }
    }
  }

  /** The leader accepts no further command from a server that it has removed. */
  void confirmOwnRemoval() {
    for (Pending pending : List.copyOf(pendingById.values())) {
      Command command = pending.message.getCommand();
      if (MembershipChanges.isMembershipCommand(command)) {
        completeCommand(
            pending,
            command.getRemoveServer().getServerId() == context.serverId()
                ? Results.APPLIED
                : Results.createError(Code.OUTCOME_UNKNOWN, "this server is no longer a member"),
            0);
      }
    }
  }

  /** A server that was removed without learning of it only sees that its peers fall silent. */
  void abandonMembershipCommands() {
    for (Pending pending : List.copyOf(pendingById.values())) {
      if (MembershipChanges.isMembershipCommand(pending.message.getCommand())) {
        completeCommand(
            pending, Results.createError(Code.OUTCOME_UNKNOWN, "this server has no quorum"), 0);
      }
    }
  }

  void handleDecisions(Decisions decisions) {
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

  void recordAppliedEntry(Entry entry) {
    int position = (int) (entry.getSequence() % TERM_HISTORY_LENGTH);
    appliedSequences[position] = entry.getSequence();
    appliedTerms[position] = entry.getTerm();
  }

  /** Releases the results that the published state at {@code newHead} has confirmed. */
  void advanceHead(ChainHead newHead) {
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
      if (pending != null && applied) {
        recordLatencies(pending);
        completeCommand(pending, decision.getResult(), decisions.getSequence());
      } else if (pending != null && pending.decisions == decisions) {
        queueCommand(pending);
      }
    }
  }

  private void recordLatencies(Pending pending) {
    if (pending.message.getCommand().hasIdempotencyKey()) {
      ServerEnvironment environment = context.environment();
      environment.recordLatency(Stage.DECISION, pending.decidedNanos - pending.acceptedNanos);
      environment.recordLatency(Stage.DECISION_APPLY, context.readNanos() - pending.decidedNanos);
    }
  }

  /** Returns for how long the gateway's oldest batch has waited to apply, or 0. */
  long getBatchWaitNanos(long nowNanos) {
    for (Pending pending : pendingById.values()) {
      if (pending.message.getCommand().hasWorkerBatch()) {
        return nowNanos - pending.acceptedNanos;
      }
    }
    return 0;
  }

  /** Times commands out, and resends those whose message or decision was lost. */
  void handleTimers(long nowNanos) {
    List<Pending> expired = new ArrayList<>();
    for (Pending pending : pendingById.values()) {
      Command command = pending.message.getCommand();
      long timeoutNanos =
          MembershipChanges.isMembershipCommand(command)
              ? Timeouts.MEMBERSHIP_COMMAND_NANOS
              : Timeouts.COMMAND_NANOS;
      long resendNanos = isUrgent(command) ? Timeouts.RESEND_NANOS : Timeouts.RETRY_NANOS;
      if (!command.hasWorkerBatch() && nowNanos - pending.acceptedNanos >= timeoutNanos) {
        expired.add(pending);
      } else if (pending.decisions == null && nowNanos - pending.sentNanos >= resendNanos) {
        queueCommand(pending);
      }
    }
    for (Pending pending : expired) {
      Code code = pending.sent ? Code.OUTCOME_UNKNOWN : Code.UNAVAILABLE;
      completeCommand(
          pending,
          Results.createError(code, "no leader and quorum confirmed the request in time"),
          0);
    }
  }

  private void completeCommand(Pending pending, CommandResult result, long sequence) {
    pendingById.remove(pending.message.getRequestId());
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

  private void flush() {
    long nowNanos = context.readNanos();
    ForwardedCommands.Builder batch = ForwardedCommands.newBuilder().setTerm(leaderTerm);
    int batchBytes = 0;
    for (Pending pending : unsent) {
      pending.queued = false;
      if (!pendingById.containsKey(pending.message.getRequestId())) {
        continue;
      }
      Hop.FORWARDED.recordCommand(pending.message.getCommand());
      pending.sent = true;
      pending.sentNanos = nowNanos;
      batch.addCommands(pending.message);
      batchBytes += leaderId == context.serverId() ? 0 : pending.message.getSerializedSize();
      if (batchBytes >= MAX_MESSAGE_BYTES) {
        context.sendMessage(leaderId, PeerMessage.newBuilder().setCommands(batch));
        batch.clearCommands();
        batchBytes = 0;
      }
    }
    unsent.clear();
    if (batch.getCommandsCount() > 0) {
      context.sendMessage(leaderId, PeerMessage.newBuilder().setCommands(batch));
    }
  }
}
