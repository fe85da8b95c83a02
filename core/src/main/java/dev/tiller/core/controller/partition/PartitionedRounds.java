package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.controller.commands.KeyRetention;
import dev.tiller.core.controller.queue.SharedJobQueue;
import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.placement.Placer;
import dev.tiller.core.placement.reservation.QueuedPlan;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.collections.ListMapper;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Collects job steps in the order of their turns, and then runs them together: by partition if they
 * are many, and serially if they are few or need more than their partition.
 */
public final class PartitionedRounds {
  /** Fewer steps take less time serially than other threads take to wake and join. */
  public static final int DEFAULT_MIN_COST = Work.MILLISECOND * 3 / 2;

  /** By the steps' low estimates. On several threads, such a round takes a few milliseconds. */
  private static final int MAX_COST = 8 * Work.MILLISECOND;

  /** Leaves room for the steps of the fair queue, which reports precede. */
  private static final int MAX_REPORT_COST = MAX_COST * 2 / 3;

  /** One busy job or partition delays the others by no more than a serial round does. */
  private static final int MAX_COST_PER_PARTITION = Work.MILLISECOND;

  /** A plan that was put back this often is checked at its turn. */
  private static final int MAX_RETURN_COUNT = 2;

  private static final int MAX_COMMAND_BYTES = 512 << 10;

  /** A larger command is decided at once, so that flow control sees its bytes before the next. */
  public static final int LARGE_COMMAND_BYTES = 16 << 10;

  private final SharedComponents shared;
  private final ProposedState proposed;
  private final Consumer<SubmittedCommand> decideSerially;
  private final int minCost;
  private final StepCosts costs = new StepCosts();
  private final ForkJoinRound forkJoin;

  private List<JobStep> turns = new ArrayList<>();
  private ReportStep reports;
  // The commands that must run serially, and have not because the round or the entry was full.
  private final ArrayDeque<JobStep> serialSteps = new ArrayDeque<>();
  // Of the undecided commands.
  private final Map<IdempotencyKey, CommandStep> commandsByKey = new HashMap<>();
  private final Set<String> commandJobNames = new HashSet<>();
  private final int[] costsByPartition = new int[JobPartitions.COUNT];
  private int turnCost;
  private int commandByteCount;
  private boolean isFull;
  private long lastNumber;

  /** A round whose steps are estimated to cost at most {@code minCost} is serial. */
  public PartitionedRounds(
      SharedComponents shared,
      KeyRetention keyRetention,
      Consumer<SubmittedCommand> decideSerially,
      ListMapper mapper,
      int minCost) {
    this.shared = shared;
    this.proposed = shared.proposed();
    this.decideSerially = decideSerially;
    this.minCost = minCost;
    this.forkJoin = new ForkJoinRound(shared, mapper, keyRetention, costs);
    this.reports = new ReportStep(decideSerially);
  }

  public boolean hasSteps() {
    return !turns.isEmpty() || !reports.batch.isEmpty() || !serialSteps.isEmpty();
  }

  /** Returns whether another step should get its turn before {@link #runSteps}. */
  public boolean acceptsStep() {
    return !isFull && serialSteps.isEmpty() && turnCost + getReportCost() < MAX_COST;
  }

  public boolean acceptsReports() {
    return getReportCost() < MAX_REPORT_COST;
  }

  private int getReportCost() {
    return ReportStep.COST_PER_REPORT * reports.getReportCount();
  }

  /** Returns whether a command with {@code key} has been added, and is not decided yet. */
  public boolean isUndecided(IdempotencyKey key) {
    return !commandsByKey.isEmpty() && commandsByKey.containsKey(key);
  }

  /** The caller must call {@link #runSteps} before it seals the open entry. */
  public void addCommand(SubmittedCommand submitted) {
    if (submitted.command().hasWorkerBatch()) {
      addWorkerBatch(submitted);
    } else {
      addUserCommand(submitted);
    }
  }

  /** Only the reports wait. A volume report may depend on them, so its batch does not wait. */
  private void addWorkerBatch(SubmittedCommand submitted) {
    WorkerBatch batch = submitted.command().getWorkerBatch();
    if (batch.getReportsCount() == 0 || batch.getVolumeReportsCount() > 0) {
      decideSerially.accept(submitted);
      return;
    }
    batch.getReportsList().forEach(reports::addReports);
    shared.bulkWindow().recordReports(batch);
    Command remainder =
        submitted.command().toBuilder().setWorkerBatch(batch.toBuilder().clearReports()).build();
    decideSerially.accept(
        new SubmittedCommand(
            remainder,
            submitted.originId(),
            submitted.acceptedSequence(),
            submitted.isLate(),
            submitted.onDecided()));
  }

  /**
   * A command keeps its order after the undecided ones of its job, of its key and of its
   * predecessor's key. Its client cannot have seen the result of any other, so those are
   * concurrent.
   */
  private void addUserCommand(SubmittedCommand submitted) {
    Command command = submitted.command();
    Flow flow = Commands.getFlow(proposed.getState(), command);
    var step = new CommandStep(submitted, flow, decideSerially);
    CommandStep predecessor =
        command.hasPredecessorKey() ? commandsByKey.get(command.getPredecessorKey()) : null;
    boolean isCopy = command.hasIdempotencyKey() && isUndecided(command.getIdempotencyKey());
    step.followsPredecessor = predecessor != null && predecessor.jobName.equals(step.jobName);
    step.isSerial =
        step.jobName.isEmpty()
            || isCopy
            || (predecessor != null && !step.followsPredecessor)
            || command.getSerializedSize() >= LARGE_COMMAND_BYTES
            || submitted.isLate().getAsBoolean();
    if (step.isSerial
        && !isCopy
        && predecessor == null
        && !commandJobNames.contains(step.jobName)) {
      decideSerially.accept(submitted);
      return;
    }
    commandByteCount += command.getSerializedSize();
    isFull |=
        commandByteCount >= MAX_COMMAND_BYTES || command.getSerializedSize() >= LARGE_COMMAND_BYTES;
    indexCommand(step);
    addTurn(step, flow);
  }

  private void indexCommand(CommandStep step) {
    if (step.submitted.command().hasIdempotencyKey()) {
      commandsByKey.putIfAbsent(step.submitted.command().getIdempotencyKey(), step);
    }
    if (!step.jobName.isEmpty()) {
      commandJobNames.add(step.jobName);
    }
  }

  /** Returns false if the caller must take the step of {@code item} itself. */
  public boolean offerItem(Flow flow, WorkQueue.Item item) {
    if (item instanceof SharedJobQueue.DirtyJob job
        && !job.isBulk()
        && !shared.placements().isSystemJob(job.name())) {
      // The job stays dirty until its pass has run.
      addTurn(new PassStep(job.name(), flow, /* hasTurn= */ true), flow);
      return true;
    }
    // A plan that must be serial waits only for reports, which may spare its victims.
    if (item instanceof QueuedPlan queued
        && !queued.isBulk()
        && queued.returnCount < MAX_RETURN_COUNT
        && (Placer.isPartitionable(queued) || !reports.batch.isEmpty())) {
      addTurn(new PlanStep(queued, flow), flow);
      return true;
    }
    return false;
  }

  private void addTurn(JobStep step, Flow flow) {
    step.number = ++lastNumber;
    turns.add(step);
    turnCost += step.estimatedCost;
    int partition = JobPartitions.getIndex(step.jobName);
    costsByPartition[partition] += step.estimatedCost;
    isFull |= costsByPartition[partition] >= MAX_COST_PER_PARTITION;
    shared.work().reserveCost(flow, step.estimatedCost);
  }

  /**
   * Runs the collected steps. All reports are recorded in the open entry, which also has their
   * batches' results. The other serial steps run while {@code mayContinue} allows it.
   *
   * @param handleWorkerChanges runs before each pass, or each round of them
   */
  public void runSteps(BooleanSupplier mayContinue, Runnable handleWorkerChanges) {
    List<JobStep> steps = turns;
    // A command that is collected while others wait must not overtake one of its job.
    boolean isPartitioned =
        turnCost + getReportCost() > minCost && (steps.isEmpty() || serialSteps.isEmpty());
    if (isPartitioned) {
      handleWorkerChanges.run();
      var _ = shared.steps().runStep(StepKind.WORKER_CHANGES, shared.placer()::pollWorkerChanges);
      steps = forkJoin.runRound(reports, turns);
    } else if (!reports.batch.isEmpty()) {
      steps.addFirst(reports);
    }
    clearTurns();
    List<JobStep> returnedSteps = new ArrayList<>();
    for (JobStep step : steps) {
      if (step instanceof ReportStep) {
        shared.counters().repeatedSteps.add(isPartitioned ? 1 : 0);
        step.runSerially(shared);
      } else if (isPartitioned && step instanceof PlanStep plan && plan.awaitsNextRound()) {
        returnedSteps.add(plan);
      } else {
        shared.counters().repeatedSteps.add(isPartitioned ? 1 : 0);
        serialSteps.add(step);
      }
    }

    long startWork = proposed.getWork();
    while (!serialSteps.isEmpty()
        && !proposed.isEntryFull()
        && proposed.getWork() - startWork < Work.MILLISECOND
        && mayContinue.getAsBoolean()) {
      handleWorkerChanges.run();
      JobStep step = serialSteps.remove();
      long startCost = shared.work().readOwnCost();
      step.runSerially(shared);
      costs.addCost(step, shared.work().readOwnCost() - startCost);
    }
    returnedSteps.addAll(serialSteps);
    returnSteps(returnedSteps);
    costs.settleCosts(shared.work());
  }

  /** Only commands keep other flows waiting, because they must keep their order. */
  private void returnSteps(List<JobStep> steps) {
    serialSteps.clear();
    for (JobStep step : steps.reversed()) {
      if (step.returnToQueue(shared)) {
        costs.addCost(step, 0);
      } else {
        serialSteps.addFirst(step);
      }
    }
    commandsByKey.clear();
    commandJobNames.clear();
    for (JobStep step : serialSteps) {
      indexCommand((CommandStep) step);
    }
  }

  private void clearTurns() {
    turns = new ArrayList<>();
    reports = new ReportStep(decideSerially);
    Arrays.fill(costsByPartition, 0);
    turnCost = 0;
    commandByteCount = 0;
    isFull = false;
  }
}
