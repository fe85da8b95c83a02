package dev.tiller.bench.loop;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.replay.JobDefinitions;
import dev.tiller.bench.scenario.Scenario;
import dev.tiller.bench.scenario.Variant;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.server.jobspec.JobSpecParser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The trace of {@code mixed-wave} as the serialized commands that a server forwards to the leader.
 *
 * @param finalTaskCounts for each job's qualified name, its number of tasks after all changes
 */
record LoopWorkload(
    String namespace,
    List<WorkerInfo> workers,
    List<byte[]> initialJobs,
    List<byte[]> changes,
    Map<String, Integer> finalTaskCounts) {

  static LoopWorkload generateWorkload(double scale, long seed, int changeCount) {
    // The highest rate gives the shortest trace. Its times are not used.
    int waveSeconds = (int) (changeCount / (20_000 * scale)) + 1;
    Trace trace =
        Scenario.MIXED_WAVE.generateTrace(
            scale, seed, new Variant(Set.of(), 10, waveSeconds, 0, 0));
    String namespace = trace.getConfiguration().resolveNamespace(null);
    var history = new History(0);
    trace.selectEvents(TraceEvent.AddWorkers.class).forEach(group -> history.addWorkers(group, 0));
    List<Trace.Line> initialJobs = selectChanges(trace, TraceEvent.Phase.SETUP).toList();
    List<Trace.Line> changes =
        selectChanges(trace, TraceEvent.Phase.MEASURE).limit(changeCount).toList();
    Map<String, Integer> taskCounts = new HashMap<>();
    Stream.concat(initialJobs.stream(), changes.stream())
        .map(line -> (TraceEvent.JobEvent) line.event())
        .forEach(event ->
            taskCounts.put(
                Namespaces.qualifyName(namespace, event.jobId()),
                countTasks(event, history.workers.size())));
    return new LoopWorkload(
        namespace,
        history.workers.stream().map(WorkerRecord::createInfo).toList(),
        initialJobs.parallelStream().map(line -> encodeCommand(namespace, line)).toList(),
        changes.parallelStream().map(line -> encodeCommand(namespace, line)).toList(),
        taskCounts);
  }

  private static Stream<Trace.Line> selectChanges(Trace trace, TraceEvent.Phase phase) {
    return trace.selectPhase(phase).stream()
        .filter(line ->
            line.event() instanceof TraceEvent.Submit
                || line.event() instanceof TraceEvent.Scale
                || line.event() instanceof TraceEvent.Stop);
  }

  private static int countTasks(TraceEvent.JobEvent event, int workerCount) {
    return switch (event) {
      case TraceEvent.Submit(_, _, TraceJob job) ->
          job.type() == JobType.SYSTEM ? workerCount : job.count();
      case TraceEvent.Scale scale -> scale.count();
      default -> 0;
    };
  }

  private static byte[] encodeCommand(String namespace, Trace.Line line) {
    var event = (TraceEvent.JobEvent) line.event();
    String name = Namespaces.qualifyName(namespace, event.jobId());
    Command.Builder command = Command.newBuilder();
    switch (event) {
      case TraceEvent.Submit submit ->
          command.setPutJob(
              PutJob.newBuilder()
                  .setSpec(
                      JobSpecParser.parseJob(submit.jobId(), JobDefinitions.defineJob(submit.job()))
                          .toBuilder()
                          .setName(name)));
      case TraceEvent.Scale scale ->
          command.setScaleJob(ScaleJob.newBuilder().setName(name).setCount(scale.count()));
      case TraceEvent.Stop stop ->
          command.setStopJob(StopJob.newBuilder().setName(name).setPurge(stop.purge()));
      default -> throw new IllegalArgumentException("line=%d is no change".formatted(line.index()));
    }
    command
        .getAuditBuilder()
        .setAction(command.getKindCase().name())
        .setTokenName("deployer")
        .setNamespace(namespace)
        .setSubject(event.jobId());
    var random = new SplittableRandom(line.index());
    command
        .setIdempotencyKey(
            IdempotencyKey.newBuilder().setHigh(random.nextLong()).setLow(random.nextLong()))
        .setRequestHash(random.nextLong());
    return PackedSpec.packCommand(command.build()).toByteArray();
  }
}
