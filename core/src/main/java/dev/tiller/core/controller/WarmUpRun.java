package dev.tiller.core.controller;

import dev.tiller.core.controller.partition.PartitionedRounds;
import dev.tiller.core.controller.partition.SubmittedCommand;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobWrite;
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
import dev.tiller.core.placement.search.InlinePlanners;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.collections.ListMapper;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Runs a controller on a private copy of the state so that the JVM compiles the leader's code
 * before a failover or a deploy wave needs it. journal/cold-code.md has the figures.
 */
public final class WarmUpRun {
  private final ProposedState proposed;
  private final Controller controller;
  private final RandomGenerator random;
  private ClusterState applied;

  private WarmUpRun(ClusterState state, RandomGenerator random, long wallMillis) {
    this.applied = state;
    this.random = random;
    this.proposed = new ProposedState(state, 0, state.getHead().getTerm());
    proposed.setTime(1, wallMillis);
    InlinePlanners planners = new InlinePlanners(proposed, random);
    this.controller = new Controller(proposed, planners, random, new ControllerCounters(_ -> {}));
    // A leader needs both paths compiled when its load rises.
    controller.partitionRounds(
        ListMapper.SEQUENTIAL, random.nextBoolean() ? 0 : PartitionedRounds.DEFAULT_MIN_COST);
    planners.setPlanReceiver(controller::addPlan);
  }

  /** Submits, updates, scales, stops and resubmits each job. Returns the private state. */
  public static ClusterState simulateChanges(
      ClusterState state, List<JobSpec> specs, RandomGenerator random, long wallMillis) {
    WarmUpRun run = new WarmUpRun(state, random, wallMillis);
    specs.forEach(run::changeJob);
    return run.applied;
  }

  private void changeJob(JobSpec spec) {
    decideChange(Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec)));
    JobSpec.Builder updated = spec.toBuilder();
    updated.getTaskBuilder().addCommand("warm-up");
    decideChange(Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(updated)));
    ScaleJob.Builder scale =
        ScaleJob.newBuilder().setName(spec.getName()).setCount(1 + random.nextInt(4));
    decideChange(Command.newBuilder().setScaleJob(scale));
    StopJob.Builder stop = StopJob.newBuilder().setName(spec.getName());
    decideChange(Command.newBuilder().setStopJob(stop.setPurge(random.nextBoolean())));
    decideChange(Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec)));
  }

  private void decideChange(Command.Builder command) {
    command.setIdempotencyKey(IdempotencyKey.newBuilder().setLow(random.nextLong()));
    submitCommand(command);
    controller.scheduleJobs();
    controller.scheduleJobs();
    Entry entry = proposed.sealEntry();
    applied = EntryApplier.applyEntry(applied, entry.toByteArray()).state();
    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    for (Transaction transaction : entry.getTransactionsList()) {
      for (JobWrite write : transaction.getJobWritesList()) {
        for (Slot slot : write.getPutSlotsList()) {
          Slots.getLiveTasks(slot).forEach(task -> reportTask(task, batch));
        }
      }
    }
    submitCommand(Command.newBuilder().setWorkerBatch(batch));
    controller.scheduleJobs();
  }

  private void submitCommand(Command.Builder command) {
    controller.submitCommand(
        new SubmittedCommand(command.build(), 1, applied.getSequence(), () -> false, (_, _) -> {}));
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
                        .setStopReason(reason)));
  }
}
