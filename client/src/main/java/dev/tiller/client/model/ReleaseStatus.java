package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** The phase of a release's latest apply or revert. */
public enum ReleaseStatus {
  RUNNING,
  /** No job can advance, and one has tasks that fit on no worker. */
  BLOCKED,
  /** No job can advance before its canaries are promoted. */
  AWAITING_PROMOTION,
  SUCCEEDED,
  /** A change has failed, or a user has halted the release. No further change is submitted. */
  HALTED,
  DELETING,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
