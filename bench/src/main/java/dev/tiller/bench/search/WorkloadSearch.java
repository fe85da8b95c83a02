package dev.tiller.bench.search;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs workloads from one shared state. Thread-safe. */
final class WorkloadSearch {
  /**
   * What one workload showed.
   *
   * @param costliestByKind omits a kind whose steps were all cheap
   * @param failure what the controller, apply or the planner did wrong, or null
   */
  record Outcome(
      long seed,
      List<String> actions,
      long stepCount,
      long digest,
      Map<String, Step> costliestByKind,
      @Nullable RuntimeException failure) {
    List<Step> listSlowSteps(long limitNanos) {
      return costliestByKind.values().stream()
          .filter(step -> step.exceedsLimit(limitNanos))
          .toList();
    }
  }

  private static final int MAX_RUN_COUNT = 3;

  private final InProcessCluster.Checkpoint checkpoint;
  private final double scale;
  private final boolean measuresHeap;

  /**
   * If {@code measuresHeap}, only one thread may run workloads. They then start without jobs, whose
   * charge would hide the heap that a workload adds.
   */
  WorkloadSearch(double scale, boolean measuresHeap) {
    this.scale = scale;
    this.measuresHeap = measuresHeap;
    checkpoint = ReferenceState.buildCheckpoint(scale, !measuresHeap);
  }

  /**
   * Page faults, other processes and code that is not compiled yet only add to a step's CPU time.
   * So a workload with a step above {@code limitNanos} is repeated, and each step counts with its
   * lowest.
   */
  Outcome runWorkload(long seed, long limitNanos) {
    var recorder = new StepRecorder(seed);
    Map<Long, Step> stepsByIndex = recorder.getStepsByIndex();
    long digest = 0;
    try {
      if (measuresHeap) {
        HeapUsage usage =
            HeapUsage.measureServers(checkpoint.state(), () -> runCluster(seed, recorder));
        recorder.recordAction(usage.toString());
        usage.checkBounds();
        stepsByIndex.clear();
        return createOutcome(seed, recorder, digest, null);
      }
      digest = runActions(seed, recorder);
      for (int runCount = 1;
          runCount < MAX_RUN_COUNT
              && !createOutcome(seed, recorder, digest, null).listSlowSteps(limitNanos).isEmpty();
          runCount++) {
        var repetition = new StepRecorder(seed);
        checkState(
            runActions(seed, repetition) == digest
                && repetition.getStepCount() == recorder.getStepCount(),
            "a repetition took other steps");
        stepsByIndex.keySet().retainAll(repetition.getStepsByIndex().keySet());
        stepsByIndex.replaceAll((index, step) ->
            Comparators.min(
                step, requireNonNull(repetition.getStepsByIndex().get(index)), Step.BY_COST));
      }

      return createOutcome(seed, recorder, digest, null);
    } catch (RuntimeException failure) {
      stepsByIndex.clear();
      return createOutcome(seed, recorder, digest, failure);
    }
  }

  /** Repeats a workload, and returns the most frequent stacks of {@code steps} by their index. */
  Map<Long, List<String>> sampleStacks(long seed, List<Step> steps) {
    var recorder = new StepRecorder(seed);
    var sampler = new StackSampler(recorder, steps);
    try (sampler) {
      runActions(seed, recorder);
    }
    return sampler.listStacks();
  }

  private long runActions(long seed, StepRecorder recorder) {
    return runCluster(seed, recorder).getState().getDigest();
  }

  private InProcessCluster runCluster(long seed, StepRecorder recorder) {
    var workload = new Workload(checkpoint, scale, seed, recorder);
    workload.runActions();
    return workload.getCluster();
  }

  private static Outcome createOutcome(
      long seed, StepRecorder recorder, long digest, @Nullable RuntimeException failure) {
    Map<String, Step> costliestByKind = new TreeMap<>();
    recorder
        .getStepsByIndex()
        .values()
        .forEach(
            step -> costliestByKind.merge(step.kind(), step, BinaryOperator.maxBy(Step.BY_COST)));
    return new Outcome(
        seed, recorder.listActions(), recorder.getStepCount(), digest, costliestByKind, failure);
  }
}
