package dev.tiller.bench.scenario;

import dev.tiller.bench.trace.TraceConstraint;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Draws jobs with heavy-tailed sizes and mixed shapes, priorities and constraints. */
final class JobFactory {
  /** The wave creates, updates and stops jobs of up to this many tasks. */
  static final int MAX_WAVE_JOB_SIZE = 100;

  private static final double TAIL_INDEX = 1.5;
  private static final int[] CPU_MILLIS = {100, 250, 500, 1_000, 2_000, 4_000};
  private static final int[] CPU_PERCENTAGES = {9, 21, 30, 22, 14, 4};
  private static final int MAX_LARGE_JOB_CPU_MILLIS = 1_000;
  private static final int[] MEMORY_MIB_PER_CORE = {1_024, 2_048, 2_048, 4_096, 6_144};
  private static final int[] PRIORITIES = {20, 50, 50, 50, 70, 90};
  static final List<String> ALL_DATACENTERS = List.of("dc1", "dc2", "dc3");
  private static final List<List<String>> DATACENTER_SUBSETS =
      List.of(
          List.of("dc1"),
          List.of("dc2"),
          List.of("dc3"),
          List.of("dc1", "dc2"),
          List.of("dc2", "dc3"),
          List.of("dc1", "dc3"));
  private static final List<List<TraceConstraint>> ATTRIBUTE_CONSTRAINTS =
      List.of(
          List.of(new TraceConstraint("${meta.class}", "=", "ssd")),
          List.of(new TraceConstraint("${meta.class}", "=", "nvme")),
          List.of(new TraceConstraint("${meta.rack}", "!=", "r1")),
          List.of(new TraceConstraint("${meta.zone}", "in", "z0,z1,z2,z3,z4,z5")),
          List.of(new TraceConstraint("${meta.zone}", "regexp", "^z[4-9]$")));
  private static final List<TraceConstraint> DISTINCT_HOSTS =
      List.of(new TraceConstraint(null, "distinct_hosts", null));

  private final ClusterSize size;
  private final Random random;
  private final double sizeScale;

  JobFactory(ClusterSize size, Random random) {
    this.size = size;
    this.random = random;
    this.sizeScale = fitSizeScale();
  }

  /** Returns the initial jobs, in random order, with the cluster's task count and allocation. */
  List<TraceJob> createPopulation() {
    List<Integer> counts = new ArrayList<>(listSizes(sizeScale).boxed().toList());
    int missingCount = size.taskCount() - listSizes(sizeScale).sum();
    for (int i = 0; i < missingCount; i++) {
      counts.set(i % counts.size(), counts.get(i % counts.size()) + 1);
    }
    Collections.shuffle(counts, random);
    List<TraceJob> jobs = new ArrayList<>();
    counts.forEach(count -> jobs.add(createService("j" + jobs.size(), count, 1)));
    long excess = jobs.stream().mapToLong(JobFactory::sumCpu).sum() - size.getTargetCpuMillis();
    while (Math.abs(excess) > size.getCapacityCpuMillis() / 2_000) {
      int index = random.nextInt(jobs.size());
      TraceJob current = jobs.get(index);
      TraceJob candidate = createService(current.id(), current.count(), 1);
      long candidateExcess = excess + sumCpu(candidate) - sumCpu(current);
      if (Math.abs(candidateExcess) < Math.abs(excess)) {
        jobs.set(index, candidate);
        excess = candidateExcess;
      }
    }
    return jobs;
  }

  /** Draws from the population's sizes that do not exceed {@link #MAX_WAVE_JOB_SIZE}. */
  int drawWaveJobSize() {
    int count;
    do {
      count = computeSize(1 - random.nextDouble(), sizeScale);
    } while (count > MAX_WAVE_JOB_SIZE);
    return count;
  }

  /** Limits jobs with distinct hosts to a count that the free capacity can hold. */
  int getMaxDistinctHostCount() {
    return size.workerCount() / 10;
  }

  /** Of the jobs, 30% have constraints or spread, and another 20% a subset of the datacenters. */
  TraceJob createService(String id, int count, long revision) {
    int cpu = drawCpuMillis();
    if (count > MAX_WAVE_JOB_SIZE) {
      cpu = Math.min(cpu, MAX_LARGE_JOB_CPU_MILLIS);
    }
    List<String> datacenters = ALL_DATACENTERS;
    List<TraceConstraint> constraints = List.of();
    String spread = null;
    int percentile = random.nextInt(100);
    if (percentile < 12) {
      constraints = ATTRIBUTE_CONSTRAINTS.get(random.nextInt(ATTRIBUTE_CONSTRAINTS.size()));
    } else if (percentile < 20 && count <= getMaxDistinctHostCount()) {
      constraints = DISTINCT_HOSTS;
    } else if (percentile < 30) {
      spread = random.nextBoolean() ? "${meta.rack}" : "${meta.zone}";
    } else if (percentile < 50 && count <= MAX_WAVE_JOB_SIZE) {
      datacenters = DATACENTER_SUBSETS.get(random.nextInt(DATACENTER_SUBSETS.size()));
    }
    int memoryMib = cpu * chooseValue(MEMORY_MIB_PER_CORE) / 1_000;
    return TraceJob.builder(id, cpu, memoryMib)
        .priority(chooseValue(PRIORITIES))
        .datacenters(datacenters)
        .count(count)
        .revision(revision)
        .constraints(constraints)
        .spread(spread)
        .build();
  }

  TraceJob createBatchJob(String id, int maxTaskCount) {
    return TraceJob.builder(id, 100, 128)
        .type(JobType.BATCH)
        .priority(30)
        .datacenters(ALL_DATACENTERS)
        .count(random.nextInt(1, maxTaskCount + 1))
        .runForMs(random.nextLong(200, 5_000))
        .build();
  }

  static long sumCpu(TraceJob job) {
    return (long) job.count() * job.cpu();
  }

  /** Bisects for the largest Lomax scale parameter whose sizes do not exceed the task count. */
  private double fitSizeScale() {
    double low = 0;
    double high = 100;
    while (high - low > 1e-6) {
      double middle = (low + high) / 2;
      if (listSizes(middle).sum() > size.taskCount()) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return low;
  }

  /** Returns evenly spaced quantiles in ascending order, so that every seed has the same tail. */
  private IntStream listSizes(double scale) {
    return IntStream.range(0, size.jobCount())
        .map(index -> computeSize(1 - (index + 0.5) / size.jobCount(), scale));
  }

  private int computeSize(double tailProbability, double scale) {
    double lomaxValue = scale * (StrictMath.pow(tailProbability, -1 / TAIL_INDEX) - 1);
    return (int) Math.min(size.maxJobSize(), 1 + lomaxValue);
  }

  private int drawCpuMillis() {
    int index = 0;
    for (int rest = random.nextInt(100); rest >= CPU_PERCENTAGES[index]; index++) {
      rest -= CPU_PERCENTAGES[index];
    }
    return CPU_MILLIS[index];
  }

  private int chooseValue(int[] values) {
    return values[random.nextInt(values.length)];
  }
}
