package dev.tiller.bench.scenario;

import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static dev.tiller.bench.trace.TraceEvent.Phase.SETUP;

import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.FaultTarget;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceEvent.Phase;
import dev.tiller.bench.trace.TraceJob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Assembles a scenario's trace from a cluster, load and faults. */
final class TraceBuilder {
  /** Each zone has a tenth of the racks. */
  static final int ZONE_COUNT = 10;

  static final FaultTarget ALL_WORKERS = new FaultTarget("workers:w");

  private static final int WAVE_CHANGES_PER_SECOND = 2_000;
  private static final int TARGET_CHANGES_PER_SECOND = 10_000;
  private static final double TARGET_BATCH_FRACTION = 0.4;

  /** With the services' changes, this makes four starts for each change. */
  private static final int MAX_TARGET_BATCH_TASK_COUNT = 8;

  private static final int MAX_BATCH_TASK_COUNT = 4;
  private static final int WAVE_READS_PER_SECOND = 500;
  private static final int BATCH_JOBS_PER_SECOND = 100;
  private static final int WORKERS_PER_RACK = 40;

  /**
   * Three connections for each worker must fit the servers that remain after a kill, each of which
   * may be limited to 20,000 open files.
   */
  private static final int WORKERS_PER_SERVER = 5_000;

  private static final int VOTER_COUNT = 5;

  private final Variant variant;
  private final JobMix jobs;
  private final double scale;
  private final Random random;
  private final ClusterSize size;
  private final JobFactory factory;
  private final List<TraceJob> population;
  private final List<TraceEvent> events = new ArrayList<>();

  TraceBuilder(ClusterSize size, double scale, Variant variant, JobMix jobs, long seed) {
    this.jobs = jobs;
    this.variant = variant;
    this.size = size;
    this.scale = scale;
    random = new Random(seed);
    factory = new JobFactory(size, random);
    population = factory.createPopulation();
  }

  static FaultTarget targetZone(int zone) {
    return new FaultTarget("workers:w-z" + zone);
  }

  static int countNonVoters(ClusterSize size) {
    return Math.max(0, Math.ceilDiv(size.workerCount(), WORKERS_PER_SERVER) - VOTER_COUNT);
  }

  /** Returns the time of the last event so far. */
  int findEndMs() {
    return (int) events.stream().mapToDouble(TraceEvent::atMs).max().orElse(0);
  }

  ClusterSize getSize() {
    return size;
  }

  /** Returns the name prefix of each rack's workers. */
  List<String> listRacks() {
    return listRacks(_ -> true);
  }

  FaultTarget targetDatacenter(String datacenter) {
    return new FaultTarget(
        "workers:" + String.join(",", listRacks(group -> group.datacenter().equals(datacenter))));
  }

  private List<String> listRacks(Predicate<TraceEvent.AddWorkers> filter) {
    return events.stream()
        .filter(event -> event instanceof TraceEvent.AddWorkers && event.phase() == SETUP)
        .map(TraceEvent.AddWorkers.class::cast)
        .filter(filter)
        .map(TraceEvent.AddWorkers::prefix)
        .toList();
  }

  Random getRandom() {
    return random;
  }

  /** Adds the workers, and submits the initial jobs in {@code jobPhase}. */
  TraceBuilder addCluster(TraceEvent.Configure configuration, Phase jobPhase) {
    events.add(configuration);
    int rackCount = Math.max(ClusterSize.MIN_WORKER_COUNT, size.workerCount() / WORKERS_PER_RACK);
    for (int rack = 0; rack < rackCount; rack++) {
      String zone = "z" + rack % ZONE_COUNT;
      events.add(
          new TraceEvent.AddWorkers(
              0,
              SETUP,
              Math.ceilDiv(size.workerCount() - rack, rackCount),
              "w-%s-r%d".formatted(zone, rack),
              "dc" + (rack % 3 + 1),
              size.getWorkerCpuMillis(),
              size.getWorkerMemoryMib(),
              Map.of("rack", "r" + rack, "zone", zone, "class", rack % 2 == 0 ? "ssd" : "nvme")));
    }
    population.forEach(job -> events.add(new TraceEvent.Submit(0, jobPhase, job)));
    return this;
  }

  TraceBuilder addWave(int durationSeconds) {
    return addWave(
        durationSeconds,
        jobs == JobMix.TARGET ? TARGET_CHANGES_PER_SECOND : WAVE_CHANGES_PER_SECOND);
  }

  /** Adds changes and reads with Poisson arrivals, conditioned on their exact counts. */
  TraceBuilder addWave(int defaultSeconds, int changesPerSecond) {
    double uniformFraction = jobs == JobMix.TINY ? 0 : 0.5;
    int totalPerSecond = (int) Math.round(changesPerSecond * variant.rate());
    int batchPerSecond = jobs == JobMix.TARGET ? (int) (totalPerSecond * TARGET_BATCH_FRACTION) : 0;
    int durationSeconds = variant.waveSeconds() > 0 ? variant.waveSeconds() : defaultSeconds;
    var generator = new WaveGenerator(size, factory, population, uniformFraction, random);
    int[] readTimes = drawArrivals(WAVE_READS_PER_SECOND, durationSeconds);
    int readIndex = 0;
    for (int atMs : drawArrivals(totalPerSecond - batchPerSecond, durationSeconds)) {
      while (readIndex < readTimes.length && readTimes[readIndex] < atMs) {
        events.add(generator.generateRead(readTimes[readIndex++]));
      }
      events.add(generator.generateChange(atMs));
    }
    if (batchPerSecond > 0) {
      addBatchJobs("batch", batchPerSecond, durationSeconds, MAX_TARGET_BATCH_TASK_COUNT);
    }
    return addWait(durationSeconds);
  }

  void addBatchJobs(int durationSeconds) {
    addBatchJobs("b", BATCH_JOBS_PER_SECOND, durationSeconds, MAX_BATCH_TASK_COUNT);
  }

  private void addBatchJobs(String prefix, int perSecond, int durationSeconds, int maxTaskCount) {
    int[] times = drawArrivals(perSecond, durationSeconds);
    for (int i = 0; i < times.length; i++) {
      events.add(
          new TraceEvent.Submit(
              times[i], MEASURE, factory.createBatchJob(prefix + i, maxTaskCount)));
    }
  }

  /** Adds a small job that the wave never changes, as a target for damage. */
  TraceJob addFixedJob(String id) {
    TraceJob job = TraceJob.builder(id, 100, 128).count(3).build();
    events.add(new TraceEvent.Submit(0, SETUP, job));
    return job;
  }

  TraceBuilder addWait(int untilSeconds) {
    return addEvent(new TraceEvent.Wait(untilSeconds * 1_000.0, MEASURE));
  }

  TraceBuilder addFault(int atMs, FaultKind kind, FaultTarget target, long durationMs) {
    return addEvent(new TraceEvent.Fault(atMs, MEASURE, kind, target, durationMs, 0));
  }

  TraceBuilder addEvent(TraceEvent event) {
    events.add(event);
    return this;
  }

  /** Submits {@code job} before the initial jobs, while every worker has capacity for it. */
  void addFirstJob(TraceJob job) {
    events.add(1 + listRacks().size(), new TraceEvent.Submit(0, SETUP, job));
  }

  /** Applies {@code change} to every job so far. */
  void changeJobs(UnaryOperator<TraceJob> change) {
    events.replaceAll(event ->
        event instanceof TraceEvent.Submit submit
            ? new TraceEvent.Submit(submit.atMs(), submit.phase(), change.apply(submit.job()))
            : event);
  }

  /** Enlarges every job so far, and gives each initial job five earlier versions without tasks. */
  void enlargeSpecs(int specBytes) {
    changeJobs(job -> job.toBuilder().specBytes(specBytes).build());
    List<TraceEvent> earlierVersions = new ArrayList<>();
    for (int age = 5; age > 0; age--) {
      for (TraceJob job : population) {
        earlierVersions.add(
            new TraceEvent.Submit(
                0,
                SETUP,
                job.toBuilder().specBytes(specBytes).count(0).revision(-1 - age).build()));
      }
    }
    events.addAll(1 + listRacks().size(), earlierVersions);
  }

  int scaleCount(int count) {
    return (int) Math.max(1, Math.round(count * scale));
  }

  Trace build() {
    events.sort(Comparator.comparing(TraceEvent::phase).thenComparingDouble(TraceEvent::atMs));
    return Trace.of(events);
  }

  int[] drawArrivals(int perSecond, int durationSeconds) {
    return IntStream.generate(() -> random.nextInt(durationSeconds * 1_000))
        .limit(scaleCount(perSecond * durationSeconds))
        .sorted()
        .toArray();
  }
}
