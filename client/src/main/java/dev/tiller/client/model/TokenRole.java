package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/**
 * What a token permits. READ, DEPLOY and ADMIN each include the one before; JOIN only enrols
 * workers.
 */
public enum TokenRole {
  READ,
  DEPLOY,
  ADMIN,
  JOIN,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
