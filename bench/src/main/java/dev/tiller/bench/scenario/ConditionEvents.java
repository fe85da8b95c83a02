package dev.tiller.bench.scenario;

import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static dev.tiller.bench.trace.TraceEvent.Phase.SETUP;
import static java.util.stream.Collectors.joining;

import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.FaultTarget;
import dev.tiller.bench.trace.TraceConstraint;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.bench.trace.TraceJobBuilder;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Adds the events of one {@link Condition} to a trace. Each is active 20 s into the wave. */
final class ConditionEvents {
  private static final int START_MS = 10_000;
  private static final int END_MS = 50_000;

  /** Jobs that would never settle are purged during this time, from {@link #END_MS} on. */
  private static final int PURGE_MS = 8_000;

  /** Below that of every job of the wave. */
  private static final int LOW_PRIORITY = 10;

  private final TraceBuilder trace;
  private final String conditionName;
  private final Random random;

  ConditionEvents(TraceBuilder trace, String conditionName) {
    this.trace = trace;
    this.conditionName = conditionName;
    random = trace.getRandom();
  }

  /** Each job is pinned to another site without workers. Later, some sites get a worker. */
  void addPinnedJobs() {
    int jobCount = trace.scaleCount(8_000);
    for (int index = 0; index < jobCount; index++) {
      var constraint = new TraceConstraint("${meta.site}", "=", "site-" + index);
      submitBlockedJob(START_MS + 10_000 * index / jobCount, "pinned-" + index, constraint);
    }
    int siteCount = trace.scaleCount(100);
    for (int index = 0; index < siteCount; index++) {
      String site = "site-" + index * jobCount / siteCount;
      trace.addEvent(
          new TraceEvent.AddWorkers(
              30_000 + 20_000.0 * index / siteCount,
              MEASURE,
              1,
              site,
              "dc1",
              ClusterSize.WORKER_CPU_MILLIS,
              ClusterSize.WORKER_MEMORY_MIB,
              Map.of("site", site)));
    }
  }

  /** Every worker runs five system tasks, and one rack in 25 is drained. */
  void addDrains() {
    for (int index = 0; index < 5; index++) {
      trace.addFirstJob(
          createJob("agent-" + index, 10, 64).type(JobType.SYSTEM).priority(95).build());
    }
    List<String> racks = trace.listRacks();
    for (int index = 0; 25 * index < racks.size(); index++) {
      trace.addFault(
          START_MS + 1_000 * index,
          FaultKind.DRAIN,
          new FaultTarget("workers:" + racks.get(25 * index)),
          35_000);
    }
  }

  /** Each expression matches most of every worker's name, and then fails. */
  void addRegexpJobs() {
    int jobCount = trace.scaleCount(3_000);
    for (int index = 0; index < jobCount; index++) {
      var constraint =
          new TraceConstraint(
              "${node.unique.name}", "regexp", "^w-z[0-9]+-r[0-9]+-.*gpu%d$".formatted(index));
      submitBlockedJob(START_MS + 3_000 * index / jobCount, "regexp-" + index, constraint);
    }
    trace.addFault(30_000, FaultKind.TRANSFER_LEADER, FaultTarget.LEADER, 0);
  }

  /** Together the tasks take 1.2% of the CPU, so all of them fit. */
  void addLargeJobs() {
    for (int index = 0; index < 30; index++) {
      submitJob(START_MS, createJob("large-" + index, 1, 4).count(trace.scaleCount(100_000)));
    }
  }

  /** The first job runs for 20 s, and each other one for 10 ms after its predecessor. */
  void addChain() {
    int jobCount = trace.scaleCount(10_000);
    for (int index = 0; index < jobCount; index++) {
      submitJob(
          START_MS,
          createJob("chain-" + index, 100, 64)
              .type(JobType.BATCH)
              .runForMs(index == 0 ? 20_000L : 10L)
              .dependsOn(index == 0 ? List.of() : List.of("chain-" + (index - 1))));
    }
    purgeJobs("chain-", jobCount);
  }

  void addCrashLoops() {
    int jobCount = trace.scaleCount(10_000);
    for (int index = 0; index < jobCount; index++) {
      submitJob(
          START_MS,
          createJob("crash-" + index, 100, 64)
              .priority(80)
              .runForMs(1L)
              .exitCode(1)
              .maxRestartDelayMs(1_000L));
    }
    purgeJobs("crash-", jobCount);
  }

  /** Each change gives the job another count from 1 to 20. */
  void addHotJob() {
    trace.addFirstJob(createJob("hot", 100, 64).build());
    int changeCount = trace.scaleCount(END_MS - START_MS);
    int count = 1;
    for (int index = 0; index < changeCount; index++) {
      count = (count + random.nextInt(19)) % 20 + 1;
      trace.addEvent(
          new TraceEvent.Scale(
              START_MS + (double) (END_MS - START_MS) * index / changeCount,
              MEASURE,
              "hot",
              count));
    }
  }

  /** The jobs with ports are what discovery returns. */
  void addReaders() {
    for (int index = 0; index < trace.scaleCount(1_000); index++) {
      trace.addFirstJob(
          createJob("exporter-" + index, 5, 8).count(20).ports(List.of("metrics")).build());
    }
    addReaderLoops(TraceEvent.ReaderKind.LIST, 90);
    addReaderLoops(TraceEvent.ReaderKind.PLAN, 30);
    addReaderLoops(TraceEvent.ReaderKind.DISCOVERY, 50);
    addReaderLoops(TraceEvent.ReaderKind.METRICS, 1);
  }

  /**
   * Raises the allocation to 95%, and adds a queue. Half of it are batch jobs that take turns in
   * one zone. The others need a whole worker, which a system task prevents.
   */
  void addFullCluster() {
    trace.addFirstJob(createJob("monitor", 10, 64).type(JobType.SYSTEM).priority(95).build());
    ClusterSize size = trace.getSize();
    long missingCpuMillis = size.getCapacityCpuMillis() * 95 / 100 - size.getTargetCpuMillis();
    for (int index = 0; missingCpuMillis > 0; index++) {
      int cpu = 250 << random.nextInt(3);
      TraceJob job =
          createJob("filler-" + index, cpu, cpu)
              .priority(LOW_PRIORITY)
              .count(random.nextInt(1, 20))
              .build();
      trace.addEvent(new TraceEvent.Submit(0, SETUP, job));
      missingCpuMillis -= JobFactory.sumCpu(job);
    }
    int jobCount = trace.scaleCount(5_000);
    for (int index = 0; index < jobCount; index++) {
      boolean needsWorker = index % 2 == 0;
      int cpu = needsWorker ? trace.getSize().getWorkerCpuMillis() : 100 * random.nextInt(5, 80);
      submitJob(
          5_000 * index / jobCount,
          createJob("queued-" + index, cpu, random.nextInt(cpu, 2 * cpu))
              .type(JobType.BATCH)
              .priority(LOW_PRIORITY)
              .runForMs(random.nextLong(5_000, 15_000))
              .constraints(
                  needsWorker
                      ? List.of()
                      : List.of(new TraceConstraint("${meta.zone}", "=", "z9"))));
    }
    purgeJobs("queued-", jobCount);
  }

  /** An eighth of the racks is cut off for two leases: all of zone z1, and then some of z2. */
  void addZoneLoss() {
    List<String> racks = trace.listRacks();
    String prefixes =
        racks.stream()
            .filter(rack -> !rack.startsWith("w-z0-"))
            .sorted()
            .limit(Math.round(racks.size() / 8.0))
            .collect(joining(","));
    trace.addFault(
        START_MS, FaultKind.ISOLATE, new FaultTarget("workers:" + prefixes), END_MS - START_MS);
  }

  void addFlood() {
    trace.addEvent(
        new TraceEvent.Flood(
            START_MS,
            MEASURE,
            TraceEvent.FloodKind.JOBS,
            trace.scaleCount(3_600),
            END_MS - START_MS));
    trace.addEvent(
        new TraceEvent.Flood(
            START_MS,
            MEASURE,
            TraceEvent.FloodKind.SECRETS,
            trace.scaleCount(300),
            END_MS - START_MS));
  }

  /** Every worker renders the addresses of a service, which rolls twice, two tasks at a time. */
  void addTemplates() {
    TraceJobBuilder backend =
        createJob("backend", 10, 16)
            .count(trace.scaleCount(3_000))
            .ports(List.of(TraceJob.RENDERED_PORT))
            .maxParallel(2);
    trace.addFirstJob(
        createJob("proxy", 10, 64).type(JobType.SYSTEM).priority(95).renders("backend").build());
    trace.addFirstJob(backend.build());
    submitJob(START_MS, backend.revision(2));
    submitJob((START_MS + END_MS) / 2, backend.revision(3));
  }

  /**
   * Each waiting gang needs more than its rack has free. Of the three large ones, the first has
   * more than half the memory of most workers in two zones, the second waits there until the first
   * is stopped, and the third fits at once.
   */
  void addGangs() {
    int waitingCount = trace.scaleCount(2_000);
    int rackCount = trace.listRacks().size();
    for (int index = 0; index < waitingCount; index++) {
      submitJob(
          5_000 * index / waitingCount,
          createGang("waiting-gang-" + index, 4_000 * random.nextInt(4, 8), 1_024)
              .count(random.nextInt(20, 33))
              .priority(LOW_PRIORITY)
              .constraints(
                  List.of(
                      new TraceConstraint("${meta.rack}", "=", "r" + random.nextInt(rackCount)))));
    }
    purgeJobs("waiting-gang-", waitingCount);
    int taskCount = Math.min(trace.scaleCount(1_000), JobSpecs.MAX_GANG_SIZE);
    int memoryMb = trace.getSize().getWorkerMemoryMib() * 51 / 100;
    var zones = List.of(new TraceConstraint("${meta.zone}", "regexp", "^z[01]$"));
    trace.addFirstJob(
        createGang("gang-0", 100, memoryMb)
            .count(taskCount)
            .constraints(zones)
            .priority(95)
            .build());
    submitJob(START_MS, createGang("gang-1", 100, memoryMb).count(taskCount).constraints(zones));
    trace.addEvent(new TraceEvent.Stop(2 * START_MS - 2_000, MEASURE, "gang-0", true));
    submitJob(3 * START_MS, createGang("gang-2", 1_000, 1_024).count(taskCount));
  }

  /** Arrays of short tasks, which compete for the GPUs of 8 workers and for the cluster's seats. */
  void addDevices() {
    trace.addEvent(
        new TraceEvent.AddWorkers(0, MEASURE, 8, "gpu", "dc-gpu", 32_000, 131_072, Map.of(), 4));
    for (int index = 0; index < 60; index++) {
      submitJob(
          START_MS + 50 * index,
          createJob("limited-" + index, 100, 64)
              .type(JobType.BATCH)
              .datacenters(List.of())
              .count(random.nextInt(2, 12))
              .runForMs(random.nextLong(50, 300))
              .parallelism(index % 2 == 0 ? 2 : 0)
              .gpus(index % 3)
              .seats(index % 5 % 3));
    }
  }

  private TraceJobBuilder createGang(String id, int cpu, int memoryMb) {
    return createJob(id, cpu, memoryMb).type(JobType.BATCH).gang(true).ports(List.of("peer"));
  }

  /** Submits 100 new jobs of one task each second, for as long as the trace lasts. */
  void addProbe() {
    int[] times = trace.drawArrivals(100, Math.max(1, trace.findEndMs() / 1_000));
    for (int index = 0; index < times.length; index++) {
      submitJob(times[index], createJob("probe-" + index, 10, 16));
    }
  }

  private void addReaderLoops(TraceEvent.ReaderKind kind, int loopCount) {
    trace.addEvent(
        new TraceEvent.Readers(
            START_MS, MEASURE, kind, trace.scaleCount(loopCount), END_MS - START_MS));
  }

  private TraceJobBuilder createJob(String id, int cpu, int memoryMb) {
    return TraceJob.builder(id, cpu, memoryMb)
        .datacenters(JobFactory.ALL_DATACENTERS)
        .condition(conditionName);
  }

  private void submitJob(int atMs, TraceJobBuilder job) {
    trace.addEvent(new TraceEvent.Submit(atMs, MEASURE, job.build()));
  }

  private void submitBlockedJob(int atMs, String id, TraceConstraint constraint) {
    submitJob(atMs, createJob(id, 100, 64).constraints(List.of(constraint)));
    trace.addEvent(new TraceEvent.AwaitReason(atMs, MEASURE, id));
  }

  private void purgeJobs(String idPrefix, int jobCount) {
    for (int index = 0; index < jobCount; index++) {
      trace.addEvent(
          new TraceEvent.Stop(
              END_MS + (double) PURGE_MS * index / jobCount, MEASURE, idPrefix + index, true));
    }
  }
}
