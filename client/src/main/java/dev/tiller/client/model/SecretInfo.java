package dev.tiller.client.model;

import java.time.Instant;

/** A secret, without its value. {@code version} increases with each change of the value. */
public record SecretInfo(String name, long version, Instant updatedAt, String namespace) {}
