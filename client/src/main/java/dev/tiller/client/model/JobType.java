package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** How a job's tasks are counted and when they end. */
public enum JobType {
  SERVICE,
  BATCH,
  SYSTEM,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
