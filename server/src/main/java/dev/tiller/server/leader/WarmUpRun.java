package dev.tiller.server.leader;

import com.google.common.collect.Lists;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.EarlyPlan;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.protocol.wire.ForwardedCommands;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.NodeCounters;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.health.HealthView;
import dev.tiller.server.health.PeerTable;
import dev.tiller.server.planning.EarlyPlanner;
import dev.tiller.server.planning.PlannerService;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * Leads a term on a private copy of the state, so that the JVM compiles the leader's code before a
 * failover or a deploy wave needs it. It uses the leader's own classes, because code that was
 * compiled for others is discarded at the election. journal/cold-code.md has the figures.
 */
public final class WarmUpRun {
  /** The changes of this many jobs make a partitioned round, as the backlog of a failover does. */
  private static final int BACKLOG_JOB_COUNT = 24;

  /** After each such group, this many jobs change one at a time, in serial rounds. */
  private static final int SERIAL_JOB_COUNT = 8;

  /** Bounds the wait for one change, because the cluster's own jobs may keep the leader busy. */
  private static final int MAX_TASKS_PER_CHANGE = 100;

  private static final int SERVER_ID = 1;

  private final WarmUpEnvironment environment;
  private final Leadership leadership;
  private final EarlyPlanner earlyPlanner;
  private final PlannerService planners;
  private final SplittableRandom random;
  private final long term;
  private ClusterState applied;

  private WarmUpRun(ClusterState state, SplittableRandom random, long wallMillis) {
    this.applied = state;
    this.random = random;
    this.term = state.getHead().getTerm() + 1;
    this.environment = new WarmUpEnvironment(wallMillis);
    var context =
        new NodeContext(
            SERVER_ID,
            environment,
            () -> {
              throw new IllegalStateException("the warm-up has no log");
            },
            random,
            new NodeCounters(new ControllerCounters(_ -> {})),
            (_, message) ->
                environment.getExecutor(Component.REPLICA).execute(() -> handleMessage(message)));
    this.earlyPlanner = new EarlyPlanner(context, () -> applied);
    this.planners = new PlannerService(context, () -> applied);
    this.leadership =
        new Leadership(
            context,
            new PeerTable(SERVER_ID, () -> HealthView.INITIAL),
            term,
            state.getClusterInfo().getEpoch(),
            state,
            () -> applied,
            bytes -> context.runOnReplica(() -> applyEntry(bytes)));
  }

  /** Submits, updates, scales, stops and resubmits each job. Returns the private state. */
  public static ClusterState simulateChanges(
      ClusterState state, List<JobSpec> specs, SplittableRandom random, long wallMillis) {
    WarmUpRun run = new WarmUpRun(state, random, wallMillis);
    for (List<JobSpec> group : Lists.partition(specs, BACKLOG_JOB_COUNT + SERIAL_JOB_COUNT)) {
      int backlogCount = Math.min(group.size(), BACKLOG_JOB_COUNT);
      run.changeJobs(group.subList(0, backlogCount));
      group.subList(backlogCount, group.size()).forEach(spec -> run.changeJobs(List.of(spec)));
    }
    return run.applied;
  }

  private void changeJobs(List<JobSpec> specs) {
    decideChanges(specs, WarmUpRun::createSubmission);
    decideChanges(
        specs,
        spec -> {
          JobSpec.Builder updated = spec.toBuilder();
          updated.getTaskBuilder().addCommand("warm-up");
          return createSubmission(updated.build());
        });
    decideChanges(
        specs,
        spec ->
            Command.newBuilder()
                .setScaleJob(
                    ScaleJob.newBuilder().setName(spec.getName()).setCount(1 + random.nextInt(4))));
    decideChanges(
        specs,
        spec ->
            Command.newBuilder()
                .setStopJob(
                    StopJob.newBuilder().setName(spec.getName()).setPurge(random.nextBoolean())));
    decideChanges(specs, WarmUpRun::createSubmission);
  }

  private static Command.Builder createSubmission(JobSpec spec) {
    return Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec));
  }

  private void decideChanges(
      List<JobSpec> specs, Function<JobSpec, Command.Builder> createCommand) {
    submitCommands(
        specs.stream()
            .map(spec ->
                createCommand
                    .apply(spec)
                    .setIdempotencyKey(IdempotencyKey.newBuilder().setLow(random.nextLong()))
                    .setAudit(AuditRecord.newBuilder().setTokenName("warm-up").setAction("put_job"))
                    .build())
            .toList());
    int taskCount = 0;
    while (taskCount < MAX_TASKS_PER_CHANGE * specs.size() && environment.runTask()) {
      taskCount++;
    }
    planners.handleTimers();
    leadership.getController().handleTimers(List::of);
  }

  private void handleMessage(PeerMessage message) {
    if (message.hasEvaluations()) {
      planners.planEvaluations(SERVER_ID, message.getEvaluations());
    } else if (message.hasPlans()) {
      leadership.acceptPlans(message.getPlans());
    }
  }

  private void applyEntry(byte[] bytes) {
    PredictedEntry predicted = leadership.takePredictedOutcome(bytes, applied);
    if (predicted == null) {
      throw new IllegalStateException("the warm-up's entry differs from its prediction");
    }
    // A follower's path is compiled too.
    var _ = EntryApplier.applyEntry(applied, bytes);
    applied = predicted.outcome().state();
    reportEntry(predicted.outcome().entry());
  }

  /** Reports the starts and stops that {@code entry} orders. */
  private void reportEntry(Entry entry) {
    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    for (Transaction transaction : entry.getTransactionsList()) {
      for (JobWrite write : transaction.getJobWritesList()) {
        for (Slot slot : write.getPutSlotsList()) {
          Slots.getLiveTasks(slot).stream()
              .filter(task -> Slots.isStopping(task) || !Slots.isStarted(task))
              .forEach(task -> reportTask(task, batch));
        }
      }
    }
    if (batch.getReportsCount() > 0) {
      submitCommands(List.of(Command.newBuilder().setWorkerBatch(batch).build()));
    }
  }

  private void submitCommands(List<Command> commands) {
    ForwardedCommands.Builder forwarded = ForwardedCommands.newBuilder().setTerm(term);
    for (Command command : commands) {
      Command packed = PackedSpec.packCommand(command);
      ForwardedCommand.Builder message =
          forwarded
              .addCommandsBuilder()
              .setRequestId(random.nextLong())
              .setCommand(packed)
              .setAcceptedSequence(applied.getSequence())
              .setLeaderNanos(environment.readNanos());
      EarlyPlan plan = random.nextBoolean() ? earlyPlanner.createPlan(packed) : null;
      if (plan != null) {
        message.setEarlyPlan(plan);
      }
    }
    leadership.acceptCommands(SERVER_ID, forwarded.build());
  }

  private static void reportTask(Task task, WorkerBatch.Builder batch) {
    WorkerSession.Builder session =
        WorkerSession.newBuilder()
            .setWorkerId(task.getWorkerId())
            .setIncarnation(task.getIncarnation());
    StopReason reason = Slots.isStopping(task) ? StopReason.JOB_STOPPED : StopReason.NONE;
    batch
        .addRenewals(session)
        .addReports(
            WorkerReports.newBuilder()
                .setSession(session)
                .addReports(
                    TaskReport.newBuilder()
                        .setTaskId(task.getId())
                        .setHealthy(true)
                        .setReportNumber(1)
                        .setStopReason(reason)));
  }
}
