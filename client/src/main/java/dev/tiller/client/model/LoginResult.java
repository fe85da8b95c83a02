package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/** Both values are absent while the person has not finished the device flow. */
public record LoginResult(@Nullable TokenInfo token, @Nullable String secret) {}
