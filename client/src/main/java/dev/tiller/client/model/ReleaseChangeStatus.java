package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** The phase of one job's change in a release. */
public enum ReleaseChangeStatus {
  PENDING,
  ROLLING,
  BLOCKED,
  AWAITING_PROMOTION,
  SUCCEEDED,
  FAILED,
  /** The job is as it was, because a limit such as a quota has refused the change. */
  REFUSED,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
