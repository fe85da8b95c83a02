package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** The phase of a rollout. */
public enum RolloutStatus {
  RUNNING,
  AWAITING_PROMOTION,
  SUCCEEDED,
  FAILED,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
