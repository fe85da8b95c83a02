package dev.tiller.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadSlowdownTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "idle, 100, 0, 0, 0, 0",
    "saturated, 0, 100, 0, 30, 1",
    "throttled, 0, 20, 0, 30, 5",
    "paused by the collector, 0, 20, 80, 30, 1",
    "throttled and paused, 0, 10, 50, 30, 5",
    "preempted by its own process, 0, 20, 0, 95, 1"
  })
  void onlyTimeLostToOtherProcessesCounts(
      String name, long idle, long cpu, long pause, long perProcessor, double expected) {
    var slowdown = new ThreadSlowdown();
    slowdown.takeSample(new ThreadTimes(0, 0, 0, 0, 0));

    assertThat(slowdown.takeSample(new ThreadTimes(100, idle, cpu, pause, perProcessor)))
        .as(name)
        .isCloseTo(expected, within(0.01));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "saturated, 0, 100, 0, 0, 0",
    "paused while idle, 90, 10, 20, 0, 20",
    "paused while busy, 0, 70, 30, 0, 30",
    "preempted by its own process and paused, 0, 20, 30, 95, 80"
  })
  void delayIncludesPausesAndTheOwnProcess(
      String name, long idle, long cpu, long pause, long perProcessor, long expected) {
    var slowdown = new ThreadSlowdown();
    slowdown.takeSample(new ThreadTimes(0, 0, 0, 0, 0));
    slowdown.takeSample(new ThreadTimes(100, idle, cpu, pause, perProcessor));

    assertThat(slowdown.getDelayNanos()).as(name).isEqualTo(expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "woken at once, 1100000, 1000000, 1100000",
    "woken 5 ms late, 6000000, 1000000, 1250000",
    "task added before the wait, 1000, -5000, 1000"
  })
  void waitForAProcessorIsNotIdle(String name, long waitNanos, long arrivalNanos, long expected) {
    assertThat(ComponentThread.computeIdleNanos(waitNanos, arrivalNanos))
        .as(name)
        .isEqualTo(expected);
  }

  @Test
  void sleepingTaskIsNeitherIdleNorUsingAProcessor() {
    var thread = new ComponentThread("measured", (_, _) -> {});
    var reader = new ThreadTimesReader();
    Duration sleep = Duration.ofMillis(100);
    thread.start();

    var before = CompletableFuture.supplyAsync(() -> reader.readTimes(thread), thread).join();
    thread.execute(() -> Uninterruptibles.sleepUninterruptibly(sleep));
    var after = CompletableFuture.supplyAsync(() -> reader.readTimes(thread), thread).join();
    thread.stop();

    assertThat(getLostNanos(after) - getLostNanos(before)).isGreaterThan(sleep.toNanos() / 2);
  }

  @Test
  void threadWithoutATaskIsIdle() {
    var thread = new ComponentThread("measured", (_, _) -> {});
    var reader = new ThreadTimesReader();
    Duration sleep = Duration.ofMillis(100);
    thread.start();

    var before = CompletableFuture.supplyAsync(() -> reader.readTimes(thread), thread).join();
    Thread owner = CompletableFuture.supplyAsync(Thread::currentThread, thread).join();
    await().until(() -> owner.getState() == Thread.State.WAITING);
    Uninterruptibles.sleepUninterruptibly(sleep);
    var after = CompletableFuture.supplyAsync(() -> reader.readTimes(thread), thread).join();
    thread.stop();

    assertThat(after.idleNanos() - before.idleNanos())
        .isBetween(sleep.toNanos(), after.nowNanos() - before.nowNanos());
  }

  private static long getLostNanos(ThreadTimes times) {
    return times.nowNanos() - times.idleNanos() - times.cpuNanos();
  }
}
