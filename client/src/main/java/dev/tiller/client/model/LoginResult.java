package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * {@code token} and {@code secret} are absent while the person has not finished the device flow.
 *
 * @param slowDown true if the provider asks to add 5 s to the interval between polls
 */
public record LoginResult(
    @Nullable TokenInfo token, @Nullable String secret, @Nullable Boolean slowDown) {}
