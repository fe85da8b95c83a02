package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** What the cluster knows of a volume's directory. */
public enum VolumeStatus {
  /** Its worker has not reported its creation yet. */
  PENDING,
  CREATED,
  /** Its worker lacks it, or was removed. Its slot starts no task. */
  MISSING,
  /** A worker holds it, and it belongs to no slot. */
  UNCLAIMED,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
