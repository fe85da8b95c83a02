package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** What an acknowledged write did. */
public enum ChangeOutcome {
  CREATED,
  UPDATED,
  UNCHANGED,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
