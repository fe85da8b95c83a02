package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** The condition of a job as a whole. */
public enum JobStatus {
  /** Some slots have no task that is known to have started and to run. */
  PENDING,
  /** Some slots cannot be placed; see {@link JobSummary#blockedReason}. */
  BLOCKED,
  /** The jobs in {@code depends_on} have not all completed. */
  WAITING,
  RUNNING,
  /** Some slots' tasks keep failing; see {@link JobSummary#crashLoopReason}. */
  CRASH_LOOPING,
  /** A scheduled or parameterized job, which has children and no tasks. */
  TEMPLATE,
  COMPLETED,
  FAILED,
  /** Stopped, with tasks that have not exited yet. */
  STOPPING,
  STOPPED,
  /** Damaged beyond repair; see {@link JobSummary#quarantineReason}. */
  QUARANTINED,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
