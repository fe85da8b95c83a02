package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** Whether a worker holds a lease and can take new tasks. */
public enum WorkerStatus {
  READY,
  DISCONNECTED,
  DOWN,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
