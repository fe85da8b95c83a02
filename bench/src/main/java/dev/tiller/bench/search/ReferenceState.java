package dev.tiller.bench.search;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.bench.history.History;
import dev.tiller.bench.replay.JobDefinitions;
import dev.tiller.bench.scenario.Scenario;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.jobspec.JobSpecParser;
import java.util.List;

/** Builds the state of the benchmarks' reference cluster, with every task running. */
final class ReferenceState {
  private static final int MAX_EFFORT_MS = 1_000_000;

  private ReferenceState() {}

  static InProcessCluster.Checkpoint buildCheckpoint(double scale, boolean hasJobs) {
    Trace trace = Scenario.IDLE.generateTrace(scale, 1);
    var cluster =
        new InProcessCluster(
            InProcessCluster.Checkpoint.EMPTY, 1, new StepRecorder(0), _ -> TaskBehavior.STEADY);
    var history = new History(0);
    trace
        .selectEvents(TraceEvent.AddWorkers.class)
        .forEach(group ->
            history
                .addWorkers(group, 0)
                .forEach(worker -> cluster.workers.addWorker(worker.createInfo())));
    cluster.runRounds(0, MAX_EFFORT_MS);
    if (!hasJobs) {
      return cluster.createCheckpoint();
    }
    List<TraceJob> jobs =
        trace.selectEvents(TraceEvent.Submit.class).map(TraceEvent.Submit::job).toList();
    for (TraceJob job : jobs) {
      cluster.submitCommand(
          Command.newBuilder()
              .setPutJob(
                  PutJob.newBuilder()
                      .setSpec(JobSpecParser.parseJob(job.id(), JobDefinitions.defineJob(job)))));
    }
    cluster.runRounds(5_000, MAX_EFFORT_MS);
    int expectedCount = jobs.stream().mapToInt(TraceJob::count).sum();
    int slotCount =
        cluster.getState().getWorkers().toList().stream().mapToInt(WorkerState::getSlotCount).sum();
    checkState(
        slotCount == expectedCount,
        "the reference cluster has slotCount=%s, expected %s",
        slotCount,
        expectedCount);
    return cluster.createCheckpoint();
  }
}
