package dev.tiller.bench.loop;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.bench.loop.LoopLeader.ForwardedCommand;
import dev.tiller.bench.trace.TraceJson;
import dev.tiller.core.controller.commands.ExpectedEvaluations;
import dev.tiller.core.decision.SealedEntry;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.EarlyPlan;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.placement.search.EarlyPlans;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Planner;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.jvm.CallerRunsListMapper;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Runs the leader, the encoder, planners, workers and a follower in turn, and times each. */
final class LoopRun {
  /** Like a server's admission, the run sends no change while more jobs than this are queued. */
  private static final int MAX_QUEUED_JOB_COUNT = 200;

  /**
   * The follower applies this many entries at a time, so that it evicts few of the leader's cache
   * lines.
   */
  private static final int APPLY_ENTRY_COUNT = 250;

  private static final int MAX_SETTLE_ROUND_COUNT = 30_000;

  private final CostMeter decideMeter = new CostMeter();
  private final CostMeter encodeMeter = new CostMeter();
  private final CostMeter planMeter = new CostMeter();
  private final CostMeter applyMeter = new CostMeter();
  private final LoopFollower follower = new LoopFollower();
  private final LoopWorkers workers = new LoopWorkers();
  private final List<byte[]> unappliedEntries = new ArrayList<>();
  private final LoopWorkload workload;
  private final int changesPerRound;
  private final LoopLeader leader;
  private final Planner planner;
  private final Planner earlyPlanner;
  private ClusterState leaderState = ClusterState.EMPTY;
  private long entryCount;
  private long logBytes;
  private long evaluationCount;

  LoopRun(LoopWorkload workload, int changesPerRound, long seed, boolean isSerial) {
    this.workload = workload;
    this.changesPerRound = changesPerRound;
    var random = new SplittableRandom(seed);
    leader =
        new LoopLeader(
            random.nextLong(),
            isSerial
                ? Optional.empty()
                : Optional.of(CallerRunsListMapper.createForProcessors("partition")));
    planner = new Planner(random.split(), Effort.UNLIMITED);
    earlyPlanner = new Planner(random.split(), Effort.QUICK);
  }

  /** Registers the workers, and starts the initial jobs. */
  void setUpCluster() {
    leader.commands.add(
        new ForwardedCommand(
            Command.newBuilder()
                .setPutNamespace(Namespace.newBuilder().setName(workload.namespace()))
                .build(),
            null));
    for (WorkerInfo info : workload.workers()) {
      leader.workerBatches.add(
          Command.newBuilder()
              .setWorkerBatch(
                  WorkerBatch.newBuilder()
                      .addRegistrations(
                          Registration.newBuilder()
                              .setInfo(info)
                              .setIncarnation(LoopWorkers.INCARNATION)))
              .build());
    }
    settleCluster();
    sendChanges(workload.initialJobs());
    settleCluster();
  }

  void sendChanges(List<byte[]> changes) {
    for (List<byte[]> group : Lists.partition(changes, changesPerRound)) {
      List<Command> commands = group.stream().map(LoopRun::parseCommand).toList();
      leader.commands.addAll(
          planMeter.measureCall(() ->
              commands.stream()
                  .map(command -> new ForwardedCommand(command, createEarlyPlan(command)))
                  .toList()));
      do {
        runRound();
      } while (leader.commands.size() >= changesPerRound
          || leader.getQueuedJobCount() > MAX_QUEUED_JOB_COUNT);
    }
  }

  /** Sends {@code changes}, and returns the cost of each stage for one of them. */
  ObjectNode measureChanges(List<byte[]> changes) {
    var _ = applyEntries();
    List.of(decideMeter, encodeMeter, planMeter, applyMeter).forEach(CostMeter::resetCosts);
    entryCount = 0;
    logBytes = 0;
    evaluationCount = 0;
    leader.counters.partitionedSteps.reset();
    leader.counters.repeatedSteps.reset();
    int earlierStartCount = workers.getStartCount();
    sendChanges(changes);
    var _ = applyEntries();
    int count = changes.size();
    ObjectNode result = TraceJson.MAPPER.createObjectNode().put("changes", count);
    decideMeter.putCosts(result.putObject("decide"), count);
    applyMeter.putCosts(result.putObject("apply"), count);
    encodeMeter.putCosts(result.putObject("encode"), count);
    planMeter.putCosts(result.putObject("plan"), count);
    return result
        .put("entries", entryCount)
        .put("starts", workers.getStartCount() - earlierStartCount)
        .put("evaluations", evaluationCount)
        .put("partitioned_steps", leader.counters.partitionedSteps.sum())
        .put("repeated_steps", leader.counters.repeatedSteps.sum())
        .put("log_bytes_per_change", logBytes / count);
  }

  /** Lets the rollouts end, adds the final figures to {@code result}, and lists the violations. */
  List<String> checkResult(ObjectNode result) {
    List<String> violations = new ArrayList<>(LoopCheck.listOvercommitments(applyEntries()));
    settleCluster();
    ClusterState state = applyEntries();
    violations.addAll(LoopCheck.listOvercommitments(state));
    state.getIncidents().forEach(incident -> violations.add("incident: " + incident));
    if (state.getDigest() != leaderState.getDigest()) {
      violations.add(
          "the follower has digest=%x, the leader %x"
              .formatted(state.getDigest(), leaderState.getDigest()));
    }
    List<String> unconvergedJobs = LoopCheck.listUnconvergedJobs(state, workload.finalTaskCounts());
    if (unconvergedJobs.size() > leader.getBlockedJobCount()) {
      violations.addAll(unconvergedJobs);
    }
    result
        .put("digest", Long.toHexString(state.getDigest()))
        .put("blocked_jobs", leader.getBlockedJobCount())
        .put("unconverged_jobs", unconvergedJobs.size())
        .put("violations", violations.size());
    return violations;
  }

  /** Runs until nothing has been pending for 100 ms, which exceeds a planner's timeout. */
  private void settleCluster() {
    int idleCount = 0;
    for (int count = 0; idleCount < 50 && count < MAX_SETTLE_ROUND_COUNT; count++) {
      runRound();
      boolean isBusy =
          workers.hasPendingReports()
              || leader.workerBatches.size() > 1
              || !leader.commands.isEmpty()
              || leader.getQueuedJobCount() > 0;
      idleCount = isBusy ? 0 : idleCount + 1;
    }
  }

  private void runRound() {
    SealedEntry sealed = decideMeter.measureCall(leader::decideRound);
    // Planners see the state before this entry, as they do while it commits.
    evaluationCount += leader.evaluations.size();
    leader.plans.addAll(planMeter.measureCall(this::runPlanners));
    byte[] entry = encodeMeter.measureCall(() -> sealed.completeEntry().toByteArray());
    leaderState = sealed.completeState(leader.getState());
    entryCount++;
    logBytes += entry.length;
    leader.workerBatches.addAll(
        workers.advanceRound(sealed.getDraft(), leaderState.getWorkers().size()));
    unappliedEntries.add(entry);
    if (unappliedEntries.size() == APPLY_ENTRY_COUNT) {
      var _ = applyEntries();
    }
  }

  private ClusterState applyEntries() {
    ClusterState state = applyMeter.measureCall(() -> follower.applyEntries(unappliedEntries));
    unappliedEntries.clear();
    return state;
  }

  private List<Plan> runPlanners() {
    leader.plannerTasks.stream().map(Supplier::get).forEach(leader.continuations::add);
    leader.plannerTasks.clear();
    List<Plan> plans =
        leader.evaluations.stream()
            .map(evaluation ->
                Objects.requireNonNull(
                    planner.createPlan(leaderState, evaluation, leader.getNowNanos())))
            .toList();
    leader.evaluations.clear();
    return plans;
  }

  private @Nullable EarlyPlan createEarlyPlan(Command command) {
    Evaluation.Builder evaluation = ExpectedEvaluations.predictEvaluation(leaderState, command);
    if (evaluation == null) {
      return null;
    }
    Plan plan = earlyPlanner.createPlan(leaderState, evaluation.build(), leader.getNowNanos());
    return plan == null || plan.hasShortage()
        ? null
        : EarlyPlan.newBuilder()
            .setJobName(evaluation.getJobName())
            .setEvaluationHash(EarlyPlans.hashEvaluation(evaluation))
            .setPlan(plan)
            .build();
  }

  private static Command parseCommand(byte[] bytes) {
    try {
      return Command.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
