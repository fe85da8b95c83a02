package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tiller.core.controller.partition.SubmittedCommand;
import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.controller.queue.StepListener;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.HistoryBounds;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.RestartPolicy;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.placement.search.InlinePlanners;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.scrub.ApplyComparison;
import dev.tiller.core.state.scrub.MergeComparison;
import dev.tiller.core.state.scrub.MutationCheck;
import dev.tiller.core.state.scrub.ReplayComparison;
import dev.tiller.core.state.scrub.Scrubber;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A controller whose entries are applied, from their bytes, by a second replica. */
public final class ControllerFixture {
  public static final List<Member> MEMBERS =
      List.of(createVoter(1), createVoter(2), createVoter(3));

  /** It answers at once. The evaluations of other servers collect in {@link #evaluations}. */
  static final int LOCAL_PLANNER_ID = 1;

  final List<Evaluation> evaluations = new ArrayList<>();
  List<Integer> plannerIds = List.of(LOCAL_PLANNER_ID);
  List<Attestation> attestations = List.of();
  boolean isMatcherStalled;

  /** Whether the next term partitions every round. The build runs the tests with both values. */
  boolean isPartitioned = Boolean.getBoolean("tiller.test.partitionedRounds");

  static final HistoryBounds SMALL_BOUNDS = new HistoryBounds(3, 60_000, 60_000, Long.MAX_VALUE, 0);

  /**
   * Whether to check that no state changes, and that replays from snapshots reach the same ones.
   */
  boolean checksHistory;

  /** For the next term. */
  HistoryBounds bounds = HistoryBounds.DEFAULT;

  ListMapper mapper = ListMapper.SEQUENTIAL;

  /** How long each step seems to take. It moves no other clock. */
  long stepNanos;

  long totalStepNanos;

  /** Task ids have gaps, so the last id is no count. */
  long createdTaskCount;

  final ControllerCounters counters = new ControllerCounters(_ -> {});
  Controller controller;
  ProposedState proposed;
  private ClusterState applied;
  private final MergeComparison merges = new MergeComparison();
  private final ReplayComparison replays = new ReplayComparison();
  private final MutationCheck mutations = new MutationCheck();
  private long term;
  private final int featureLevel;
  private long wallOffsetMillis;
  private long nowMillis = 1_800_000_000_000L;

  public ControllerFixture() {
    this(ClusterState.EMPTY);
  }

  ControllerFixture(ClusterState state) {
    this(state, FeatureLevels.SUPPORTED);
  }

  ControllerFixture(int featureLevel) {
    this(ClusterState.EMPTY, featureLevel);
  }

  private ControllerFixture(ClusterState state, int featureLevel) {
    this.featureLevel = featureLevel;
    applied = state;
    changeLeader();
  }

  private static Member createVoter(int id) {
    return Member.newBuilder().setId(id).setVoter(true).build();
  }

  public static JobSpec.Builder createSpec(String name, int count, int cpuMillis) {
    return JobSpec.newBuilder()
        .setName(name)
        .setCount(count)
        .setPriority(50)
        .setMaxUnavailable(1)
        .setTask(
            TaskTemplate.newBuilder()
                .addCommand("v1")
                .setLeaseMs(Leases.DEFAULT_LEASE_MILLIS)
                .setResources(Resources.newBuilder().setCpuMillis(cpuMillis).setMemoryMib(1)))
        .setUpdate(UpdatePolicy.newBuilder().setProgressDeadlineMs(600_000))
        .setRestart(RestartPolicy.newBuilder().setAttemptsPerWorker(2));
  }

  void changeLeader() {
    startTerm();
    runUntilSettled();
  }

  void startTerm() {
    proposed = new ProposedState(applied, 1, ++term);
    proposed.setBounds(bounds);
    proposed.setTime(nowMillis * 1_000_000, nowMillis + wallOffsetMillis);
    InlinePlanners pool =
        new InlinePlanners(proposed, new Random(term)) {
          @Override
          public List<Integer> getCaughtUpServerIds() {
            return plannerIds;
          }

          @Override
          public void sendEvaluations(int serverId, List<Evaluation> sent) {
            if (serverId == LOCAL_PLANNER_ID) {
              OperationCounter.runUncounted(() -> super.sendEvaluations(serverId, sent));
            } else {
              evaluations.addAll(sent);
            }
          }

          @Override
          public <T> void runLocally(Supplier<T> task, Consumer<T> onDone) {
            if (isMatcherStalled) {
              return;
            }
            List<T> results = new ArrayList<>();
            OperationCounter.runUncounted(() -> results.add(task.get()));
            onDone.accept(results.getFirst());
          }
        };
    StepListener listener =
        new StepListener() {
          @Override
          public void onStepStarted() {}

          @Override
          public void onStepEnded(StepKind kind, String subject) {
            totalStepNanos += stepNanos;
          }

          @Override
          public long getTotalStepNanos() {
            return totalStepNanos;
          }
        };
    controller = new Controller(proposed, pool, new Random(term), counters, listener);
    if (isPartitioned) {
      controller.partitionRounds(mapper, /* minCost= */ 0);
    }
    pool.setPlanReceiver(controller::addPlan);
    controller.recordClusterInfo(MEMBERS, featureLevel);
  }

  public ClusterState getState() {
    return applied;
  }

  public JobState getJob(String name) {
    return applied.findJob(name);
  }

  /** Returns the newest task of each slot that has one. */
  public List<Task> getTasks(String name) {
    return getJob(name).slots().toList().stream().filter(Slot::hasTask).map(Slot::getTask).toList();
  }

  public CommandResult decideCommand(Command.Builder command) {
    Supplier<CommandResult> result = submitCommand(command);
    runUntilSettled();
    return result.get();
  }

  /** Returns the result, which is there once enough rounds have run. */
  Supplier<CommandResult> submitCommand(Command.Builder command) {
    List<CommandResult> results = new ArrayList<>();
    controller.submitCommand(
        new SubmittedCommand(
            command.build(),
            1,
            applied.getSequence(),
            () -> false,
            (result, _) -> results.add(result)));
    return () -> Iterables.getOnlyElement(results);
  }

  public CommandResult putJob(JobSpec.Builder spec) {
    return decideCommand(Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec)));
  }

  CommandResult stopJob(String name, boolean purge) {
    return decideCommand(
        Command.newBuilder().setStopJob(StopJob.newBuilder().setName(name).setPurge(purge)));
  }

  public void registerWorker(String name, int cpuMillis, long incarnation) {
    registerWorker(name, cpuMillis, 1024, incarnation);
  }

  void registerWorker(String name, int cpuMillis, int memoryMib, long incarnation) {
    WorkerInfo.Builder info =
        WorkerInfo.newBuilder()
            .setName(name)
            .setCpuMillis(cpuMillis)
            .setMemoryMib(memoryMib)
            .setFirstPort(20_000)
            .setPortCount(4);
    decideBatch(
        WorkerBatch.newBuilder()
            .addRegistrations(Registration.newBuilder().setInfo(info).setIncarnation(incarnation)));
  }

  void decideBatch(WorkerBatch.Builder batch) {
    decideCommand(Command.newBuilder().setWorkerBatch(batch));
  }

  void reportTask(Task task, StopReason reason) {
    decideBatch(
        WorkerBatch.newBuilder()
            .addReports(
                WorkerReports.newBuilder()
                    .setSession(
                        WorkerSession.newBuilder()
                            .setWorkerId(task.getWorkerId())
                            .setIncarnation(task.getIncarnation()))
                    .addReports(
                        TaskReport.newBuilder()
                            .setTaskId(task.getId())
                            .setHealthy(true)
                            .setReportNumber(1)
                            .setStopReason(reason))));
  }

  /** Reports, once, the end of every stopping task and the healthy start of every pending one. */
  public void reportAssignedChanges() {
    for (Task task : findTasks(task -> Slots.isStopping(task) || !Slots.isStarted(task))) {
      reportTask(task, Slots.isStopping(task) ? StopReason.JOB_STOPPED : StopReason.NONE);
    }
  }

  List<Task> findTasks(Predicate<Task> test) {
    List<Task> tasks = new ArrayList<>();
    for (WorkerState worker : applied.getWorkers().toList()) {
      worker.slots().forEach(assigned -> tasks.addAll(Slots.getLiveTasks(assigned.slot())));
    }
    return tasks.stream().filter(test).toList();
  }

  void advanceBy(long millis) {
    advanceClock(millis);
    runUntilSettled();
  }

  void stepWallClock(long millis) {
    wallOffsetMillis += millis;
  }

  void advanceClock(long millis) {
    nowMillis += millis;
    proposed.setTime(nowMillis * 1_000_000, nowMillis + wallOffsetMillis);
    controller.handleTimers(() -> attestations);
  }

  /** Returns whether another round may find work. */
  boolean runRound() {
    boolean moreWork = controller.scheduleJobs() || proposed.hasTransactions();
    applyOpenEntry();
    return moreWork;
  }

  void applyOpenEntry() {
    byte[] entry = proposed.sealEntry().toByteArray();
    assertThat(entry.length).as("the size of an entry").isLessThanOrEqualTo(4 << 20);
    EntryApplier.Outcome outcome = EntryApplier.applyEntry(applied, entry);
    assertThat(outcome).isInstanceOf(EntryApplier.Applied.class);
    var parsedEntries = List.of(((EntryApplier.Applied) outcome).entry());
    assertThat(ApplyComparison.findDifference(applied, parsedEntries)).isNull();
    assertThat(merges.addEntry(applied, parsedEntries.getFirst(), outcome.state())).isNull();
    if (checksHistory) {
      assertThat(replays.addEntry(applied, parsedEntries.getFirst(), outcome.state())).isNull();
      assertThat(mutations.addState(outcome.state())).isNull();
    }
    long lastTaskId = applied.getLastTaskId();
    createdTaskCount +=
        parsedEntries.getFirst().getTransactionsList().stream()
            .flatMap(transaction -> transaction.getJobWritesList().stream())
            .flatMap(write -> write.getPutSlotsList().stream())
            .mapToLong(slot -> slot.getTask().getId())
            .filter(taskId -> taskId > lastTaskId)
            .distinct()
            .count();
    applied = outcome.state();
  }

  void runUntilSettled() {
    boolean moreWork = true;
    while (moreWork) {
      moreWork = runRound();
    }
    Scrubber.Report report = new Scrubber().scrubState(applied, true);
    assertThat(report.hasDerivedDamage() || report.digestMismatch()).isFalse();
  }
}
