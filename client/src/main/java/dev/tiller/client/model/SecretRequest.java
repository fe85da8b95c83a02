package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/** The new value of a secret. */
public record SecretRequest(@Nullable String value) {}
