package dev.tiller.core.planner;

/** Counts the work of one evaluation, and ends the search when it exceeds its {@link Effort}. */
final class WorkMeter {
  static final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private LimitExceededException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final Effort effort;
  private long unitCount;
  private long regexpMatchCount;

  WorkMeter(Effort effort) {
    this.effort = effort;
  }

  void resetCounts() {
    unitCount = 0;
    regexpMatchCount = 0;
  }

  void addUnits(long count) {
    unitCount += count;
    if (unitCount > effort.maxUnitCount) {
      throw new LimitExceededException();
    }
  }

  void addRegexpMatches(long count) {
    regexpMatchCount += count;
    if (regexpMatchCount > effort.maxRegexpMatchCount) {
      throw new LimitExceededException();
    }
  }
}
