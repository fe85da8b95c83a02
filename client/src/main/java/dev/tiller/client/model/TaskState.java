package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** The phase of a task. */
public enum TaskState {
  STARTING,
  RUNNING,
  STOPPING,
  STOPPED,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
