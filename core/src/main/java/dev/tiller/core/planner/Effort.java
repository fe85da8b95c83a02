package dev.tiller.core.planner;

/**
 * How much work a planner spends on one evaluation before it gives up. A server runs one planner
 * for each level, so that an evaluation waits only behind others of similar cost.
 */
public enum Effort {
  /** About 0.1 ms: enough for a small job that fits. */
  QUICK(8_192, 64),
  /** About 3 ms: enough to test every worker, or to place a thousand tasks. */
  THOROUGH(300_000, 512),
  UNLIMITED(Long.MAX_VALUE, Long.MAX_VALUE);

  /** One unit is the test of one worker, about 10 ns. */
  final long maxUnitCount;

  final long maxRegexpMatchCount;

  Effort(long maxUnitCount, long maxRegexpMatchCount) {
    this.maxUnitCount = maxUnitCount;
    this.maxRegexpMatchCount = maxRegexpMatchCount;
  }
}
