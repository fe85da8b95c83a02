package dev.tiller.bench.loop;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.core.controller.Controller;
import dev.tiller.core.controller.partition.PartitionedRounds;
import dev.tiller.core.controller.partition.SubmittedCommand;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.SealedEntry;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.EarlyPlan;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Plan;
import dev.tiller.core.placement.search.PlannerPool;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.collections.ListMapper;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The controller with its input and output queues, and a simulated clock. */
final class LoopLeader implements PlannerPool {
  record ForwardedCommand(Command command, @Nullable EarlyPlan earlyPlan) {}

  static final int ROUND_MS = 2;

  private static final List<Integer> SERVER_IDS = List.of(1, 2, 3, 4, 5);
  private static final int FOLLOWER_ID = 2;
  private static final int TIMER_INTERVAL_MS = 3 * ROUND_MS;
  private static final long STATE_BUDGET_BYTES = 64L << 30;

  final Queue<Command> workerBatches = new ArrayDeque<>();
  final Queue<ForwardedCommand> commands = new ArrayDeque<>();
  final List<Plan> plans = new ArrayList<>();
  final List<Evaluation> evaluations = new ArrayList<>();

  /** Each runs on a planner's thread, and returns its continuation on the leader's. */
  final List<Supplier<Runnable>> plannerTasks = new ArrayList<>();

  final List<Runnable> continuations = new ArrayList<>();

  final ControllerCounters counters = new ControllerCounters(_ -> {});

  private final ProposedState proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
  private final Controller controller;
  private long nowMs = 1_800_000_000_000L;

  /** With an empty {@code mapper}, no round is partitioned. */
  LoopLeader(long seed, Optional<ListMapper> mapper) {
    proposed.deferHashes();
    proposed.setTime(getNowNanos(), nowMs);
    controller = new Controller(proposed, this, new SplittableRandom(seed), counters);
    mapper.ifPresent(
        threads -> controller.partitionRounds(threads, PartitionedRounds.DEFAULT_MIN_COST));
    controller.recordHistory(0, Leases.DEFAULT_MAX_LEASE_MILLIS);
    controller.recordClusterInfo(
        SERVER_IDS.stream()
            .map(id -> Member.newBuilder().setId(id).setVoter(true).build())
            .toList(),
        FeatureLevels.SUPPORTED);
    controller.recordStateBudget(STATE_BUDGET_BYTES);
  }

  /** Decides the queued inputs until the entry is full. This is the measured work of the leader. */
  SealedEntry decideRound() {
    long acceptedSequence = proposed.getState().getSequence();
    nowMs += ROUND_MS;
    proposed.setTime(getNowNanos(), nowMs);
    if (nowMs % TIMER_INTERVAL_MS == 0) {
      controller.handleTimers(List::of);
    }
    continuations.forEach(Runnable::run);
    continuations.clear();
    plans.forEach(controller::addPlan);
    plans.clear();
    boolean hasMoreWork = true;
    while (hasMoreWork && !proposed.isEntryFull()) {
      while (!workerBatches.isEmpty() && controller.acceptsWorkerBatch()) {
        submitCommand(new ForwardedCommand(workerBatches.remove(), null), acceptedSequence);
      }
      while (!commands.isEmpty() && controller.acceptsCommand()) {
        submitCommand(commands.remove(), acceptedSequence);
      }
      hasMoreWork = controller.scheduleJobs() || !workerBatches.isEmpty() || !commands.isEmpty();
    }
    return proposed.sealDraft();
  }

  private void submitCommand(ForwardedCommand forwarded, long acceptedSequence) {
    controller.submitCommand(
        new SubmittedCommand(
            forwarded.command(),
            FOLLOWER_ID,
            acceptedSequence,
            () -> false,
            (result, _) -> checkResult(forwarded, result)));
  }

  private void checkResult(ForwardedCommand forwarded, CommandResult result) {
    boolean isApplied = result.getCode() == CommandResult.Code.APPLIED;
    checkState(
        isApplied || result.getCode() == CommandResult.Code.UNCHANGED,
        "command=%s was refused: %s",
        forwarded.command().getKindCase(),
        result);
    if (isApplied && forwarded.earlyPlan() != null) {
      controller.addEarlyPlan(FOLLOWER_ID, forwarded.earlyPlan());
    }
  }

  ClusterState getState() {
    return proposed.getState();
  }

  long getNowNanos() {
    return nowMs * 1_000_000;
  }

  int getQueuedJobCount() {
    return controller.getQueuedJobCount();
  }

  int getBlockedJobCount() {
    return controller.getBlockedJobCount();
  }

  @Override
  public List<Integer> getCaughtUpServerIds() {
    return SERVER_IDS;
  }

  @Override
  public void sendEvaluations(int serverId, List<Evaluation> sent) {
    evaluations.addAll(sent);
  }

  @Override
  public <T> void runLocally(Supplier<T> task, Consumer<T> onDone) {
    plannerTasks.add(() -> {
      T result = task.get();
      return () -> onDone.accept(result);
    });
  }
}
