package dev.tiller.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/**
 * How far a server has rotated to a new CA. No server begins a stage until all have the one before.
 */
public enum CaStage {
  /** It accepts the certificates of both CAs. */
  TRUST,
  /** It gives workers both CAs, and certificates of the new one. */
  ISSUE,
  /** It presents a certificate of the new CA. */
  PRESENT,
  /** It has only the new CA. */
  FINISH,
  /** A value of a newer server. Never valid as input. */
  @JsonEnumDefaultValue
  UNRECOGNIZED
}
