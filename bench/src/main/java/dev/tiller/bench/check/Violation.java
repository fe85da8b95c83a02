package dev.tiller.bench.check;

/** An observation that contradicts a guarantee. */
public record Violation(Kind kind, String detail) {
  /** The check that failed. */
  public enum Kind {
    UNACKNOWLEDGED_REQUEST,
    WRITE_NOT_LINEARIZABLE,
    READ_NOT_LINEARIZABLE,
    ACK_WITHOUT_QUORUM,
    WRONG_FINAL_JOB,
    TASK_MISSING,
    TASK_NOT_STOPPED,
    UNEXPECTED_TASK,
    TASK_STARTED_TWICE,
    COMPLETED_SLOT_RESTARTED,
    SLOT_OVERLAP,
    FENCING_TOKEN_DECREASED,
    CAPACITY_EXCEEDED,
    CONSTRAINT_VIOLATED,
    DEPENDENCY_VIOLATED,
    HEALTHY_TASK_STOPPED,
    BUDGET_EXCEEDED,
    NEEDLESS_EXTRA_SLOT,
    TASK_STARVED,
    PARTIAL_GANG,
    DEVICE_SHARED,
    SEATS_EXCEEDED,
    PARALLELISM_EXCEEDED,
    DIGESTS_DIFFER,
    NOT_RECOVERED
  }

  @Override
  public String toString() {
    return kind + ": " + detail;
  }
}
