package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** Whether a worker is being emptied. DRAINED means that all its tasks have exited. */
public enum DrainState {
  NONE,
  DRAINING,
  DRAINED,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
