package dev.tiller.client.model;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A token without its secret. The namespace "*" stands for all. */
public record TokenInfo(
    String name,
    TokenRole role,
    Instant createdAt,
    @Nullable Instant expiresAt,
    List<String> namespaces) {
  public TokenInfo {
    // A server of version 0.1.0 omits the field, and limits no token.
    namespaces = Objects.requireNonNullElse(namespaces, List.of("*"));
  }
}
