package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;

import java.io.IOError;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/** The program behind bin/simulate: runs a range of seeds in parallel, or one with a trace. */
final class SeedRunner {
  private SeedRunner() {}

  /** Takes a seed to trace, or the first seed and the number of seeds. */
  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    if (arguments.length == 1) {
      RandomRun.runSeed(firstSeed, System.out::println);
      return;
    }
    long seedCount = Long.parseLong(arguments[1]);
    var nextSeed = new AtomicLong(firstSeed);
    var failureCount = new LongAdder();
    var historyHash = new LongAdder();
    var simulatedSeconds = new LongAdder();
    var startCount = new LongAdder();
    LongStream.range(0, seedCount)
        .parallel()
        .forEach(_ -> {
          long seed = nextSeed.getAndIncrement();
          try {
            Cluster cluster = RandomRun.runSeed(seed, null);
            historyHash.add(cluster.events.getHistoryHash());
            simulatedSeconds.add(cluster.events.getNowNanos() / SECOND);
            startCount.add(cluster.tasks.getStartCount());
          } catch (RuntimeException | Violation | StackOverflowError | IOError failure) {
            failureCount.increment();
            System.out.println(describeFailure(seed, failure));
          }
        });
    System.out.printf(
        "seeds=%d failures=%d simulatedSeconds=%d taskStarts=%d historyHash=%x%n",
        seedCount, failureCount.sum(), simulatedSeconds.sum(), startCount.sum(), historyHash.sum());
    System.exit(failureCount.sum() == 0 ? 0 : 1);
  }

  static String describeFailure(long seed, Throwable failure) {
    String cause = failure instanceof Violation ? failure.getMessage() : failure.toString();
    return "`bin/simulate %d` replays: %s"
        .formatted(seed, String.valueOf(cause).replace('\n', ' '));
  }
}
