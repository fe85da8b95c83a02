package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** An operation that a token may have beyond its role. */
public enum TokenPermission {
  /** Setting a job's count. */
  SCALE,
  /** Running a command in a task. */
  EXEC,
  /** Draining and cordoning workers. */
  DRAIN,
  /** Downloading a backup. */
  BACKUP,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
