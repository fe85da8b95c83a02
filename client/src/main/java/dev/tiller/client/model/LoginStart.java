package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * Begins a person's login: with {@code redirectUri} by a code with PKCE, and otherwise by device.
 */
public record LoginStart(@Nullable String provider, @Nullable String redirectUri) {}
