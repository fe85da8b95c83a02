package dev.tiller.server.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.controller.Controller;
import dev.tiller.core.controller.partition.PartitionedRounds;
import dev.tiller.core.controller.partition.SubmittedCommand;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.decision.Work;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.CommandResult;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.server.admission.CommandForwarder;
import dev.tiller.server.admission.CommandQueue;
import dev.tiller.server.admission.QueuedCommand;
import dev.tiller.server.admission.UrgentQueue;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.tracing.Hop;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;

/**
 * Gives the commands that servers forward to the controller. Workers' batches go first in each
 * round. Users' commands take their flow's turns in the {@link WorkQueue}.
 */
final class CommandRounds {
  private static final int URGENT_WORK_PER_ROUND = Work.MILLISECOND;

  /** Behind this many steps for its accepted changes, a flow decides few commands in a turn. */
  private static final int BACKLOG_STEP_COUNT = 64;

  private static final int COST_PER_BACKLOG_TURN = WorkQueue.COST_PER_TURN / 10;

  private static final int LARGE_COMMAND_BYTES = PartitionedRounds.LARGE_COMMAND_BYTES;

  /**
   * Beyond this, a flow that has a large command in flight waits for its commit. The log is first
   * in, first out, so every flow waits behind these bytes.
   */
  private static final int MAX_LARGE_BYTES_IN_FLIGHT = 256 << 10;

  /** With a higher latency, MAX_LARGE_BYTES_IN_FLIGHT grows in proportion to it. */
  private static final long BASE_LATENCY_NANOS = 32_000_000;

  /** Renewals and heartbeats wait behind the large commands in flight. */
  private static final long TARGET_TRANSFER_NANOS = Timeouts.RESEND_NANOS;

  /** After a transfer that took longer, the links may still be busy with the other followers. */
  private static final long SLOW_TRANSFER_NANOS = Timeouts.SUSPICION_NANOS;

  private enum Kind {
    COMMANDS
  }

  /** The bytes that a large command has added to the entry {@code sequence}. */
  private static final class LargeWrite {
    final Flow flow;
    final long sequence;
    final int byteCount;

    /** The bytes of large commands in flight once it was decided, including its own. */
    final int inFlightByteCount;

    /** When its entry was proposed, or until then when it was decided. */
    long proposedNanos;

    /** How long the commit took, or -1 before it. */
    long commitNanos = -1;

    /** The last entry that had been proposed at the commit. */
    long lastSequence;

    LargeWrite(Flow flow, long sequence, int byteCount, long decidedNanos, int inFlightByteCount) {
      this.flow = flow;
      this.sequence = sequence;
      this.byteCount = byteCount;
      this.proposedNanos = decidedNanos;
      this.inFlightByteCount = inFlightByteCount;
    }
  }

  /** A flow's next commands. It is queued while the flow has any. */
  private final class Turn implements WorkQueue.Task {
    private final Flow flow;

    Turn(Flow flow) {
      this.flow = flow;
    }

    @Override
    public void run() {
      boolean hasBacklog = work.countSmallSteps(flow) > BACKLOG_STEP_COUNT;
      long costLimit = readCost() + (hasBacklog ? COST_PER_BACKLOG_TURN : WorkQueue.COST_PER_TURN);
      while (isReady() && readCost() < costLimit && controller.acceptsCommand()) {
        QueuedCommand queued = userCommands.pollCommand(flow);
        if (queued == null) {
          break;
        }
        controller.submitCommand(
            createSubmission(queued, byteCount -> recordBytes(flow, byteCount)));
      }
      if (userCommands.hasReadyCommand(flow)) {
        work.addTask(flow, this);
      } else {
        queuedFlows.remove(flow);
      }
    }

    private long readCost() {
      return Work.readCost(proposed) + work.getReservedCost();
    }

    @Override
    public boolean isReady() {
      if (isLatencyProbeDue && isNextCommandLarge()) {
        return false;
      }
      if (largeWrites.isEmpty() || largeByteCount < largeByteLimit) {
        return true;
      }
      // On slow links, one large command of each flow would outlast the leases.
      return !largeWriteFlows.contains(flow)
          && (largeByteLimit >= MAX_LARGE_BYTES_IN_FLIGHT || !isNextCommandLarge());
    }

    private boolean isNextCommandLarge() {
      return userCommands.getNextCommandBytes(flow) >= LARGE_COMMAND_BYTES;
    }

    @Override
    public Enum<?> getKind() {
      return Kind.COMMANDS;
    }

    @Override
    public boolean isBulk() {
      return false;
    }

    @Override
    public Resource getResource() {
      return Resource.COMMANDS;
    }
  }

  private static final CommandResult OVERLOADED =
      Results.createError(
          CommandResult.Code.OVERLOADED,
          "the token has more writes waiting than its share of the leader can serve");

  private final ProposedState proposed;
  private final Controller controller;
  private final LatenessCheck lateness;
  private final WorkQueue work;
  private final BiConsumer<QueuedCommand, CommandResult> onDecided;
  private final UrgentQueue urgentCommands = new UrgentQueue();
  private final CommandQueue userCommands;
  private final Set<Flow> queuedFlows = new HashSet<>();
  private final ArrayDeque<LargeWrite> largeWrites = new ArrayDeque<>();
  private final Multiset<Flow> largeWriteFlows = HashMultiset.create();
  private final CommitLatency latency = new CommitLatency();
  private int largeByteCount;

  /** Below this, one more large command is expected to transfer within TARGET_TRANSFER_NANOS. */
  private long largeByteLimit;

  /** Large commands wait until an entry without any has measured the latency. */
  private boolean isLatencyProbeDue;

  /** A result that {@code onDecided} gets holds only if the open entry applies. */
  CommandRounds(
      ProposedState proposed,
      Controller controller,
      LatenessCheck lateness,
      ShareMeters meters,
      BiConsumer<QueuedCommand, CommandResult> onDecided) {
    this.proposed = proposed;
    this.controller = controller;
    this.lateness = lateness;
    this.work = controller.getWorkQueue();
    this.onDecided = onDecided;
    this.userCommands =
        new CommandQueue(proposed::getState, controller::isUndecided, meters, this::queueTurn);
  }

  void addCommand(QueuedCommand queued) {
    Hop.QUEUED.recordCommand(queued.message().getCommand());
    if (CommandForwarder.isUrgent(queued.message().getCommand())) {
      urgentCommands.addCommand(queued);
    } else {
      userCommands.addCommand(queued);
    }
  }

  /** Returns the bytes of the large commands that are decided and not yet applied. */
  int getLargeByteCount() {
    return largeByteCount;
  }

  /** Returns whether large commands wait for the commit of an entry, which may be empty. */
  boolean needsLatencyProbe() {
    return isLatencyProbeDue && largeWrites.isEmpty();
  }

  /** Starts the timing of the open entry. The caller seals and proposes it next. */
  void recordProposal() {
    if (largeWrites.isEmpty()) {
      latency.startSample(proposed.getSequence(), proposed.getNowNanos());
    }
    for (LargeWrite write : largeWrites) {
      if (write.sequence >= proposed.getSequence()) {
        write.proposedNanos = proposed.getNowNanos();
      }
    }
  }

  private void queueTurn(Flow flow) {
    if (queuedFlows.add(flow)) {
      work.addTask(flow, new Turn(flow));
    }
  }

  private void recordBytes(Flow flow, int byteCount) {
    if (byteCount >= LARGE_COMMAND_BYTES) {
      largeByteCount += byteCount;
      largeWrites.add(
          new LargeWrite(
              flow, proposed.getSequence(), byteCount, proposed.getNowNanos(), largeByteCount));
      largeWriteFlows.add(flow);
    }
  }

  /**
   * After a slow transfer, a write stays in flight until the followers have applied what was
   * proposed meanwhile, for at most twice the time of the commit. Otherwise the next large command
   * would delay the commit index, and the renewals that have waited behind this one would wait
   * twice.
   */
  private void releaseLargeWrites(long oldestSequence, LongPredicate isAppliedByFollowers) {
    for (LargeWrite write : largeWrites) {
      if (write.sequence < oldestSequence && write.commitNanos < 0) {
        write.commitNanos = proposed.getNowNanos() - write.proposedNanos;
        write.lastSequence = proposed.getSequence() - 1;
      }
    }
    while (!largeWrites.isEmpty() && largeWrites.element().sequence < oldestSequence) {
      LargeWrite write = largeWrites.element();
      long elapsedNanos = proposed.getNowNanos() - write.proposedNanos;
      if (write.commitNanos - latency.getLatencyNanos() >= SLOW_TRANSFER_NANOS
          && elapsedNanos < 3 * write.commitNanos
          && !isAppliedByFollowers.test(write.lastSequence)) {
        return;
      }
      largeWrites.remove();
      largeWriteFlows.remove(write.flow);
      largeByteCount -= write.byteCount;
      largeByteLimit = computeByteLimit(write, elapsedNanos);
      // After a faster commit the limit grows whatever the latency is.
      isLatencyProbeDue |=
          elapsedNanos >= TARGET_TRANSFER_NANOS / 2 && latency.isStale(proposed.getNowNanos());
    }
  }

  /**
   * Beyond MAX_LARGE_BYTES_IN_FLIGHT, the rate is that of the whole commit, so that an overestimate
   * of the latency cannot raise it above what the links have delivered.
   */
  private long computeByteLimit(LargeWrite write, long elapsedNanos) {
    long latencyNanos = latency.getLatencyNanos();
    long targetByteCount =
        write.inFlightByteCount * TARGET_TRANSFER_NANOS / Math.max(1, elapsedNanos - latencyNanos);
    long deliverableByteCount =
        write.inFlightByteCount
            * (latencyNanos + TARGET_TRANSFER_NANOS)
            / Math.max(1, elapsedNanos);
    long longLinkByteLimit =
        Math.min(
            MAX_LARGE_BYTES_IN_FLIGHT * latencyNanos / BASE_LATENCY_NANOS,
            deliverableByteCount - write.byteCount);
    return Math.min(
        Math.max(MAX_LARGE_BYTES_IN_FLIGHT, longLinkByteLimit), targetByteCount - write.byteCount);
  }

  /**
   * Takes one round of steps, and returns whether another may find work. The entries before {@code
   * oldestSequence} are no longer in flight.
   */
  boolean runRound(long oldestSequence, LongPredicate isAppliedByFollowers) {
    if (latency.finishSample(oldestSequence, proposed.getNowNanos())) {
      isLatencyProbeDue = false;
    }
    releaseLargeWrites(oldestSequence, isAppliedByFollowers);
    long workLimit = proposed.getWork() + URGENT_WORK_PER_ROUND;
    while (proposed.getWork() < workLimit && controller.acceptsWorkerBatch()) {
      QueuedCommand queued = urgentCommands.pollCommand(proposed.getNowNanos());
      if (queued == null) {
        break;
      }
      controller.submitCommand(createSubmission(queued, _ -> {}));
    }
    userCommands.advanceTime(proposed.getNowNanos());
    boolean moreWork = controller.scheduleJobs();
    moreWork |= answerRefusals();
    return moreWork || !urgentCommands.isEmpty();
  }

  /**
   * OVERLOADED means "no effect", so a command whose earlier copy has had its turn gets that
   * result. Returns whether such a command awaits the next round.
   */
  private boolean answerRefusals() {
    boolean hasSubmitted = false;
    for (var queued = userCommands.pollRefusal();
        queued != null;
        queued = userCommands.pollRefusal()) {
      var key = queued.message().getCommand().getIdempotencyKey();
      if (proposed.getState().findIdempotencyRecord(key) != null) {
        controller.decideSerially(createSubmission(queued, _ -> {}));
      } else if (controller.isUndecided(key)) {
        controller.submitCommand(createSubmission(queued, _ -> {}));
        hasSubmitted = true;
      } else {
        onDecided.accept(queued, OVERLOADED);
      }
    }
    return hasSubmitted;
  }

  /** {@code onWritten} gets the bytes that the decision adds to the entry. */
  private SubmittedCommand createSubmission(QueuedCommand queued, IntConsumer onWritten) {
    ForwardedCommand message = queued.message();
    return new SubmittedCommand(
        message.getCommand(),
        queued.originId(),
        message.getAcceptedSequence(),
        () -> lateness.isLate(message, proposed.getNowNanos()),
        (result, byteCount) -> {
          if (message.hasEarlyPlan() && result.getCode() == CommandResult.Code.APPLIED) {
            controller.addEarlyPlan(queued.originId(), message.getEarlyPlan());
          }
          Hop.DECIDED.recordCommand(message.getCommand());
          onWritten.accept(byteCount);
          onDecided.accept(queued, result);
        });
  }
}
