package dev.tiller.bench.search;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Samples the creating thread's stack while it takes certain steps. */
final class StackSampler implements AutoCloseable {
  private static final long INTERVAL_NANOS = 100_000;
  private static final int FRAME_COUNT = 8;
  private static final int STACK_COUNT = 3;

  private final Thread target = Thread.currentThread();
  private final Map<Long, Multiset<String>> stacksByStep = new HashMap<>();
  private final Thread sampler;

  StackSampler(StepRecorder recorder, Collection<Step> steps) {
    steps.forEach(step -> stacksByStep.put(step.index(), HashMultiset.create()));
    sampler =
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              while (!Thread.interrupted()) {
                Multiset<String> stacks = stacksByStep.get(recorder.getStepCount());
                String frames = stacks == null ? "" : formatFrames(target.getStackTrace());
                if (stacks != null && !frames.isEmpty()) {
                  stacks.add(frames);
                }
                LockSupport.parkNanos(INTERVAL_NANOS);
              }
            });
  }

  /** Returns the most frequent stacks of each step, by its index. Call it after {@link #close}. */
  Map<Long, List<String>> listStacks() {
    return Maps.transformValues(
        stacksByStep,
        stacks ->
            Multisets.copyHighestCountFirst(stacks).entrySet().stream()
                .limit(STACK_COUNT)
                .map(entry ->
                    "%d/%d %s".formatted(entry.getCount(), stacks.size(), entry.getElement()))
                .toList());
  }

  @Override
  public void close() {
    sampler.interrupt();
    Uninterruptibles.joinUninterruptibly(sampler);
  }

  /** Returns the innermost frames of the core module. */
  private static String formatFrames(StackTraceElement[] stack) {
    String prefix = "dev.tiller.core.";
    return Arrays.stream(stack)
        .filter(frame -> frame.getClassName().startsWith(prefix) && frame.getLineNumber() > 0)
        .filter(frame -> !frame.getClassName().startsWith(prefix + "model."))
        .limit(FRAME_COUNT)
        .map(frame -> frame.getClassName().substring(prefix.length()) + "." + frame.getMethodName())
        .collect(Collectors.joining(" < "));
  }
}
