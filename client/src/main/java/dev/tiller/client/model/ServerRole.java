package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** A server's part in consensus. */
public enum ServerRole {
  LEADER,
  FOLLOWER,
  NON_VOTER,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
