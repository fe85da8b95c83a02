package dev.tiller.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A token without its secret. The namespace "*" stands for all. */
public record TokenInfo(
    String name,
    TokenRole role,
    Instant createdAt,
    @Nullable Instant expiresAt,
    List<String> namespaces,
    @Nullable List<TokenPermission> permissions) {}
