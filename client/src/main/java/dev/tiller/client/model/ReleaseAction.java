package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** What an apply or a revert does to one job. */
public enum ReleaseAction {
  /** The job has this definition already. */
  KEEP,
  CREATE,
  UPDATE,
  STOP,
  /** A revert deletes a job that the apply created. */
  PURGE,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
