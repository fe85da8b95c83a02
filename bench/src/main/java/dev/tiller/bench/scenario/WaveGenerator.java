package dev.tiller.bench.scenario;

import static dev.tiller.bench.scenario.JobFactory.MAX_WAVE_JOB_SIZE;
import static dev.tiller.bench.scenario.JobFactory.sumCpu;
import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;

import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Generates the wave's changes. Jobs are chosen by a Zipf distribution over ranks, and a new job
 * takes the rank of a stopped one, so that the skew and the job count stay constant.
 */
final class WaveGenerator {
  private enum Operation {
    UPDATE,
    SCALE,
    CREATE,
    STOP
  }

  private static final List<Operation> MIX =
      List.of(
          Operation.UPDATE, Operation.UPDATE, Operation.SCALE, Operation.CREATE, Operation.STOP);
  private static final double ALLOCATION_TOLERANCE = 0.01;
  private static final int MAX_DRAW_COUNT = 20;

  private final ClusterSize size;
  private final JobFactory factory;
  private final double uniformFraction;
  private final Random random;
  private final List<TraceJob> jobsByRank;
  private final double[] cumulativeWeights;
  private final BitSet stoppedRanks = new BitSet();
  private final Deque<Integer> vacantRanks = new ArrayDeque<>();
  private final List<Operation> pendingOperations = new ArrayList<>();
  private long allocatedCpuMillis;
  private int nextJobNumber;

  WaveGenerator(
      ClusterSize size,
      JobFactory factory,
      List<TraceJob> population,
      double uniformFraction,
      Random random) {
    this.uniformFraction = uniformFraction;
    this.size = size;
    this.factory = factory;
    this.random = random;
    jobsByRank = new ArrayList<>(population);
    nextJobNumber = population.size();
    allocatedCpuMillis = population.stream().mapToLong(JobFactory::sumCpu).sum();
    cumulativeWeights = new double[population.size()];
    Arrays.setAll(cumulativeWeights, rank -> 1.0 / (rank + 1));
    for (int rank = 1; rank < cumulativeWeights.length; rank++) {
      cumulativeWeights[rank] += cumulativeWeights[rank - 1];
    }
  }

  TraceEvent generateChange(int atMs) {
    if (pendingOperations.isEmpty()) {
      pendingOperations.addAll(MIX);
      Collections.shuffle(pendingOperations, random);
    }
    return switch (pendingOperations.removeLast()) {
      case UPDATE -> updateJob(atMs);
      case SCALE -> scaleJob(atMs);
      case CREATE -> createJob(atMs);
      case STOP -> stopJob(atMs);
    };
  }

  /** Reads follow the same distribution as changes, so that many are concurrent with one. */
  TraceEvent generateRead(int atMs) {
    return new TraceEvent.Read(atMs, MEASURE, jobsByRank.get(drawRank(drawIsUniform())).id());
  }

  private TraceEvent updateJob(int atMs) {
    int rank = drawRunningRank(MAX_WAVE_JOB_SIZE);
    TraceJob job = jobsByRank.get(rank).withRevision(jobsByRank.get(rank).revision() + 1);
    jobsByRank.set(rank, job);
    return new TraceEvent.Submit(atMs, MEASURE, job);
  }

  private TraceEvent scaleJob(int atMs) {
    int rank = drawRunningRank(Integer.MAX_VALUE);
    TraceJob current = jobsByRank.get(rank);
    allocatedCpuMillis -= sumCpu(current);
    TraceJob job = allocateJob(() -> current.withCount(drawNewCount(current)));
    jobsByRank.set(rank, job);
    return new TraceEvent.Scale(atMs, MEASURE, job.id(), job.count());
  }

  private int drawNewCount(TraceJob job) {
    int maxCount =
        job.requiresDistinctHosts() ? factory.getMaxDistinctHostCount() : size.maxJobSize();
    int count;
    do {
      count =
          job.count() > MAX_WAVE_JOB_SIZE
              ? Math.max(
                  MAX_WAVE_JOB_SIZE + 1,
                  job.count() + (random.nextBoolean() ? 1 : -1) * factory.drawWaveJobSize())
              : factory.drawWaveJobSize();
    } while (count == job.count() || count > maxCount);
    return count;
  }

  /** Half of the new jobs reuse the name of a job that was just stopped or purged. */
  private TraceEvent createJob(int atMs) {
    Integer rank = vacantRanks.poll();
    TraceJob predecessor = rank != null && random.nextBoolean() ? jobsByRank.get(rank) : null;
    String id = predecessor == null ? "j" + nextJobNumber++ : predecessor.id();
    long revision = predecessor == null ? 1 : predecessor.revision() + 1;
    TraceJob job =
        allocateJob(() -> factory.createService(id, factory.drawWaveJobSize(), revision));
    if (rank != null) {
      jobsByRank.set(rank, job);
      stoppedRanks.clear(rank);
    }
    return new TraceEvent.Submit(atMs, MEASURE, job);
  }

  private TraceEvent stopJob(int atMs) {
    int rank = drawRunningRank(MAX_WAVE_JOB_SIZE);
    TraceJob job = jobsByRank.get(rank);
    allocatedCpuMillis -= sumCpu(job);
    stoppedRanks.set(rank);
    vacantRanks.add(rank);
    return new TraceEvent.Stop(atMs, MEASURE, job.id(), random.nextBoolean());
  }

  /** Draws until the allocation is within the tolerance, and otherwise takes the nearest draw. */
  private TraceJob allocateJob(Supplier<TraceJob> candidates) {
    TraceJob best = candidates.get();
    for (int i = 1; i < MAX_DRAW_COUNT && computeDeviation(best) > ALLOCATION_TOLERANCE; i++) {
      TraceJob candidate = candidates.get();
      if (computeDeviation(candidate) < computeDeviation(best)) {
        best = candidate;
      }
    }
    allocatedCpuMillis += sumCpu(best);
    return best;
  }

  private double computeDeviation(TraceJob added) {
    return Math.abs(allocatedCpuMillis + sumCpu(added) - size.getTargetCpuMillis())
        / (double) size.getCapacityCpuMillis();
  }

  private int drawRunningRank(int maxCount) {
    boolean uniform = drawIsUniform();
    int rank;
    do {
      rank = drawRank(uniform);
    } while (stoppedRanks.get(rank) || jobsByRank.get(rank).count() > maxCount);
    return rank;
  }

  private boolean drawIsUniform() {
    return uniformFraction > 0 && random.nextDouble() < uniformFraction;
  }

  private int drawRank(boolean uniform) {
    if (uniform) {
      return random.nextInt(jobsByRank.size());
    }
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index >= 0 ? index : -index - 1;
  }
}
