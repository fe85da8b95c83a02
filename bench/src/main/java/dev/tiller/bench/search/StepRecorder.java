package dev.tiller.bench.search;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.controller.queue.StepListener;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Measures the steps of one workload in CPU time of the calling thread. */
final class StepRecorder implements StepListener {
  /** Cheaper steps are only counted. */
  private static final long MIN_RECORDED_NANOS = 200_000;

  /** A gateway's task and a follower's entry are batches, and delay the renewals of one server. */
  private static final int FOLLOWER_LIMIT_FACTOR = 10;

  private static final long SEVERE_STEP_NANOS = 100_000_000;
  private static final long MAX_SEVERE_NANOS = 5_000_000_000L;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long seed;
  private final Map<Long, Step> stepsByIndex = new HashMap<>();
  private final List<String> actions = new ArrayList<>(List.of("start"));

  private volatile long stepCount;
  private long stepStartNanos;
  private long severeNanos;

  /** The CPU time of all steps that the controller has reported. */
  private long reportedNanos;

  StepRecorder(long seed) {
    this.seed = seed;
  }

  void recordAction(String action) {
    actions.add(action);
  }

  List<String> listActions() {
    return actions;
  }

  Map<Long, Step> getStepsByIndex() {
    return stepsByIndex;
  }

  /** Returns the index that the running step will have. Any thread may call it. */
  long getStepCount() {
    return stepCount;
  }

  /** Ends a workload that has so many slow steps that it might not report them for hours. */
  void checkSevereSteps() {
    if (severeNanos > MAX_SEVERE_NANOS) {
      throw new IllegalStateException(
          "steps above %d ms have taken %d ms; the slowest is %s"
              .formatted(
                  SEVERE_STEP_NANOS / 1_000_000,
                  severeNanos / 1_000_000,
                  stepsByIndex.values().stream()
                      .filter(step -> step.limitFactor() > 0)
                      .max(Step.BY_COST)
                      .orElseThrow()));
    }
  }

  /** Counts what {@code call} does outside the controller's own steps as one further step. */
  <T> T measureLeaderCall(String kind, Supplier<T> call) {
    return measureCall(kind, 1, "", call);
  }

  void measureLeaderAction(String kind, Runnable action) {
    measureCall(
        kind,
        1,
        "",
        () -> {
          action.run();
          return kind;
        });
  }

  <T> T measureApply(String subject, Supplier<T> call) {
    return measureCall("follower_apply", FOLLOWER_LIMIT_FACTOR, subject, call);
  }

  void measureGatewayTask(Runnable task) {
    measureCall(
        "gateway",
        FOLLOWER_LIMIT_FACTOR,
        "",
        () -> {
          task.run();
          return task;
        });
  }

  /** Measures work that runs on another thread or server. */
  @CanIgnoreReturnValue
  <T> T measureOtherCall(String kind, String subject, Supplier<T> call) {
    return measureCall(kind, 0, subject, call);
  }

  @Override
  public void onStepStarted() {
    stepStartNanos = THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public void onStepEnded(StepKind kind, String subject) {
    long cpuNanos = THREADS.getCurrentThreadCpuTime() - stepStartNanos;
    reportedNanos += cpuNanos;
    addStep(kind.name(), 1, subject, cpuNanos);
  }

  @CanIgnoreReturnValue
  private <T> T measureCall(String kind, int limitFactor, String subject, Supplier<T> call) {
    long startNanos = THREADS.getCurrentThreadCpuTime() - reportedNanos;
    T result = call.get();
    addStep(
        kind, limitFactor, subject, THREADS.getCurrentThreadCpuTime() - reportedNanos - startNanos);
    return result;
  }

  private void addStep(String kind, int limitFactor, String subject, long cpuNanos) {
    long index = stepCount;
    stepCount = index + 1;
    severeNanos += limitFactor > 0 && cpuNanos > SEVERE_STEP_NANOS ? cpuNanos : 0;

    if (cpuNanos >= MIN_RECORDED_NANOS) {
      stepsByIndex.put(
          index,
          new Step(
              seed,
              index,
              kind.toLowerCase(Locale.ROOT),
              limitFactor,
              subject,
              actions.getLast(),
              cpuNanos));
    }
  }
}
