package dev.tiller.bench.search;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tiller.core.controller.Controller;
import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Plan;
import dev.tiller.core.placement.search.PlannerPool;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Planner;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.apply.EntryApplier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's controller, a follower's apply and gateway, and a planner on one thread, with a
 * simulated clock. A round is one turn of the leader's loop, and ends with an entry.
 */
final class InProcessCluster {
  /** A cluster at one time, from which any number of workloads can start. */
  record Checkpoint(ClusterState state, long nowMs) {
    static final Checkpoint EMPTY = new Checkpoint(ClusterState.EMPTY, 1_800_000_000_000L);
  }

  /** How the other servers answer evaluations. */
  enum Planners {
    RESPONSIVE,
    SILENT,
    ABSENT
  }

  private static final int LEADER_ID = 1;
  private static final List<Integer> SERVER_IDS = List.of(1, 2, 3, 4, 5);
  private static final List<Member> MEMBERS =
      SERVER_IDS.stream().map(id -> Member.newBuilder().setId(id).setVoter(true).build()).toList();
  private static final int MAX_BATCHES_PER_ROUND = 4;
  private static final int MAX_COMMANDS_PER_ROUND = 64;
  private static final int FLOWS_PER_NAMESPACE = 4;
  private static final int BUSY_ROUND_MS = 2;
  private static final int IDLE_ROUND_MS = 100;

  // Rough costs, which bound a workload and what the planners answer in one round.
  private static final int ROUND_US = 300;
  private static final int ENTRY_BYTES_PER_US = 4;
  private static final int PLAN_US = 30;
  private static final int SURVEY_US = 500;
  private static final int REGEXP_SURVEY_US = 15_000;
  private static final int PLANNING_US_PER_ROUND = 10_000;

  /** A transaction that cannot be refused may end a little beyond the state budget. */
  private static final long MAX_EXCESS_BYTES = 1 << 20;

  final WorkerModel workers;
  Consumer<Command> commandObserver = _ -> {};
  Planners planners = Planners.RESPONSIVE;

  private final StepRecorder recorder;
  private final SplittableRandom random;
  private final Planner planner;
  private final GatewayModel gateway;
  private final Pool pool = new Pool();
  private final ArrayDeque<Command> commands = new ArrayDeque<>();
  private final ArrayDeque<Evaluation> evaluations = new ArrayDeque<>();
  private final NavigableMap<Long, Long> sequencesByTime = new TreeMap<>();
  private final ArrayDeque<Runnable> localTasks = new ArrayDeque<>();
  private ProposedState proposed;
  private Controller controller;

  // The leader's applied state shares its structure with the proposed state; a follower's does not.
  private ClusterState applied;
  private ClusterState followerState;

  private long maxChargeBytes = Long.MAX_VALUE;
  private long nowMs;
  private int droppedEntryCount;
  private long remainingEffortUs;

  InProcessCluster(
      Checkpoint checkpoint,
      long seed,
      StepRecorder recorder,
      Function<String, TaskBehavior> findBehavior) {
    this.recorder = recorder;
    applied = checkpoint.state();
    followerState = applied;
    nowMs = checkpoint.nowMs();
    random = new SplittableRandom(seed);
    planner = new Planner(random.split(), Effort.UNLIMITED);
    workers = new WorkerModel(applied, nowMs, findBehavior);
    gateway = new GatewayModel(recorder, nowMs);
    pool.cluster = this;
    changeLeader();
  }

  ClusterState getState() {
    return applied;
  }

  Checkpoint createCheckpoint() {
    return new Checkpoint(applied, nowMs);
  }

  /**
   * Ends the cluster, and returns the objects of the leader and those of the follower. Neither
   * refers to the other, or to the model of the workers.
   */
  List<Object> detachServers() {
    pool.cluster = null;
    return List.of(List.of(controller, proposed), followerState);
  }

  /** Runs until every submitted command has applied. */
  void decideQueuedCommands() {
    while (!commands.isEmpty()) {
      runRounds(0, 1);
    }
  }

  /** Each namespace has several tokens, and so several flows. */
  void submitCommand(Command.Builder command) {
    String jobName = Commands.getJobName(command.build());
    command
        .getAuditBuilder()
        .setAction(command.getKindCase().name())
        .setTokenName("deployer" + random.nextInt(FLOWS_PER_NAMESPACE))
        .setNamespace(jobName.isEmpty() ? "" : Namespaces.getNamespace(jobName))
        .setSubject(Namespaces.getLocalName(jobName));
    commands.add(
        command
            .setIdempotencyKey(
                IdempotencyKey.newBuilder().setHigh(random.nextLong()).setLow(random.nextLong()))
            .build());
  }

  void changeLeader() {
    evaluations.clear();
    localTasks.clear();
    proposed =
        new ProposedState(
            applied,
            LEADER_ID,
            Math.max(applied.getHead().getTerm(), proposed == null ? 0 : proposed.getTerm()) + 1);
    setTime();
    controller =
        recorder.measureLeaderCall(
            "new_leader",
            () ->
                new Controller(
                    proposed, pool, random.split(), new ControllerCounters(_ -> {}), recorder));
    recordHistory();
  }

  void setStateBudget(long budgetBytes) {
    recorder.measureLeaderAction("state_budget", () -> controller.recordStateBudget(budgetBytes));
  }

  /** The next {@code entryCount} entries do not apply, and their commands are decided again. */
  void dropEntries(int entryCount) {
    droppedEntryCount = entryCount;
  }

  /** Every worker that is not silent renews its lease before the leader notices the new time. */
  void skipTime(long durationMs) {
    nowMs += durationMs;
    workers.advanceTime(nowMs);
    while (workers.hasPendingRenewals()) {
      runRound();
    }
  }

  /**
   * Runs for at least {@code minDurationMs}, and then until no work is ready, but only for about
   * {@code maxEffortMs} of CPU time. That time is estimated, so that a repetition takes equal
   * steps.
   */
  void runRounds(long minDurationMs, long maxEffortMs) {
    long endMs = nowMs + minDurationMs;
    boolean busy = true;
    remainingEffortUs = maxEffortMs * 1_000;
    while (remainingEffortUs > 0 && (busy || nowMs < endMs)) {
      nowMs += busy ? BUSY_ROUND_MS : IDLE_ROUND_MS;
      workers.advanceTime(nowMs);
      setTime();
      recorder.measureLeaderAction(
          "timers_call", () -> controller.handleTimers(this::listAttestations));
      busy = runRound();
    }
  }

  /** Returns whether more work is ready. */
  @CanIgnoreReturnValue
  private boolean runRound() {
    recorder.checkSevereSteps();
    List<Command> decided = new ArrayList<>();
    decideCommands(workers::pollBatch, MAX_BATCHES_PER_ROUND, decided);
    decideCommands(commands::poll, MAX_COMMANDS_PER_ROUND, decided);
    boolean moreWork =
        recorder.measureLeaderCall("schedule_call", controller::scheduleJobs)
            || proposed.isEntryFull();
    List<Plan> plans = new ArrayList<>();
    for (long endUs = remainingEffortUs - PLANNING_US_PER_ROUND;
        remainingEffortUs > endUs && !evaluations.isEmpty(); ) {
      plans.add(createPlan(evaluations.remove()));
    }
    Entry entry = proposed.sealEntry();
    remainingEffortUs -= ROUND_US + entry.getSerializedSize() / ENTRY_BYTES_PER_US;
    if (droppedEntryCount > 0) {
      droppedEntryCount--;
      proposed.restartAt(applied);
      recorder.measureLeaderAction("retry_entry", () -> controller.retryEntry(entry));
      recordHistory();
      decided.reversed().forEach(commands::addFirst);
      moreWork = true;
    } else {
      applyEntry(entry);
    }
    recorder.measureLeaderAction("add_plans", () -> plans.forEach(controller::addPlan));
    moreWork |= !localTasks.isEmpty();
    for (int count = localTasks.size(); count > 0; count--) {
      localTasks.remove().run();
      remainingEffortUs -= SURVEY_US;
    }
    return moreWork
        || !plans.isEmpty()
        || !commands.isEmpty()
        || workers.hasDueReports()
        || workers.hasQueuedBatches()
        || workers.hasPendingRenewals()
        || controller.getQueuedJobCount() > 0;
  }

  private void decideCommands(
      Supplier<@Nullable Command> source, int maxCount, List<Command> decided) {
    for (int count = 0; count < maxCount && !proposed.isEntryFull(); count++) {
      Command command = source.get();
      if (command == null) {
        return;
      }
      decided.add(command);
      commandObserver.accept(command);
      CommandResult result =
          recorder.measureLeaderCall(
              "command_call",
              () -> controller.decideCommand(command, LEADER_ID, applied.getSequence()));
      checkState(
          result.getCode() != CommandResult.Code.INTERNAL_ERROR,
          "command=%s failed: %s",
          command.getKindCase(),
          result.getMessage());
    }
  }

  private Plan createPlan(Evaluation evaluation) {
    Plan plan =
        recorder.measureOtherCall(
            "planner",
            evaluation.getJobName(),
            () -> requireNonNull(planner.createPlan(followerState, evaluation, nowMs * 1_000_000)));
    remainingEffortUs -= PLAN_US;
    if (plan.getWorkerIdsCount() < evaluation.getTaskCount()) {
      boolean matchesRegexp =
          evaluation.getPlacement().getConstraintsList().stream()
              .anyMatch(constraint -> constraint.getOperator() == Constraint.Operator.REGEXP);
      remainingEffortUs -= matchesRegexp ? REGEXP_SURVEY_US : SURVEY_US;
    }
    return plan;
  }

  /** No workload damages the state, so a rejection or an incident is a fault of the controller. */
  private void applyEntry(Entry entry) {
    byte[] bytes = recorder.measureLeaderCall("encode_entry", entry::toByteArray);
    EntryApplier.Outcome outcome =
        recorder.measureApply(
            bytes.length + " bytes", () -> EntryApplier.applyEntry(followerState, bytes));
    checkState(outcome instanceof EntryApplier.Applied, "an entry did not apply: %s", outcome);
    checkCharge(followerState, outcome.state());
    followerState = outcome.state();
    gateway.observeState(followerState, nowMs);
    applied = proposed.getState();
    for (Incident incident : applied.getIncidents()) {
      checkState(
          incident.getKind() == Incident.Kind.DUPLICATE_WORKER,
          "incident kind=%s subject=%s: %s",
          incident.getKind(),
          incident.getSubject(),
          incident.getDetail());
    }
    sequencesByTime.put(nowMs, applied.getSequence());
    workers.observeState(applied);
  }

  /** A budget that is set below the charge permits that charge. */
  private void checkCharge(ClusterState before, ClusterState after) {
    long budgetBytes = after.getClusterInfo().getStateBudgetBytes();
    long chargeBytes = StateBudget.getChargeBytes(after);
    if (budgetBytes != before.getClusterInfo().getStateBudgetBytes()) {
      maxChargeBytes = Math.max(budgetBytes, chargeBytes) + MAX_EXCESS_BYTES;
    }
    checkState(
        chargeBytes <= maxChargeBytes,
        "chargeBytes=%s has grown beyond budgetBytes=%s",
        chargeBytes,
        budgetBytes);
  }

  private List<Attestation> listAttestations() {
    List<Attestation> attestations = new ArrayList<>();
    for (long elapsedMs : controller.getRequestedElapsedMillis()) {
      Map.Entry<Long, Long> newest = sequencesByTime.floorEntry(nowMs - elapsedMs);
      if (newest != null) {
        SERVER_IDS.forEach(id ->
            attestations.add(
                Attestation.newBuilder()
                    .setServerId(id)
                    .setSequence(newest.getValue())
                    .setElapsedMs(nowMs - newest.getKey())
                    .build()));
      }
    }
    return attestations;
  }

  private void recordHistory() {
    controller.recordHistory(0, Leases.DEFAULT_MAX_LEASE_MILLIS);
    controller.recordClusterInfo(MEMBERS, FeatureLevels.SUPPORTED);
  }

  private void setTime() {
    proposed.setTime(nowMs * 1_000_000, nowMs);
  }

  /** Static, so that a detached controller retains nothing of the cluster. */
  private static final class Pool implements PlannerPool {
    @Nullable InProcessCluster cluster;

    @Override
    public List<Integer> getCaughtUpServerIds() {
      return getCluster().planners == Planners.ABSENT ? List.of(LEADER_ID) : SERVER_IDS;
    }

    @Override
    public void sendEvaluations(int serverId, List<Evaluation> sent) {
      if (getCluster().planners == Planners.RESPONSIVE || serverId == LEADER_ID) {
        getCluster().evaluations.addAll(sent);
      }
    }

    @Override
    public <T> void runLocally(Supplier<T> task, Consumer<T> onDone) {
      StepRecorder recorder = getCluster().recorder;
      getCluster()
          .localTasks
          .add(() -> {
            T result = recorder.measureOtherCall("planner_task", "", task);
            recorder.measureLeaderAction("add_task_result", () -> onDone.accept(result));
          });
    }

    private InProcessCluster getCluster() {
      return requireNonNull(cluster);
    }
  }
}
