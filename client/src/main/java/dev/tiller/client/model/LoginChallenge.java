package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * What a person must open to log in.
 *
 * @param state the redirect has this value too, unless it belongs to another login
 * @param userCode what the person enters at {@code url}, in the device flow
 * @param intervalSeconds the time between two attempts to finish the device flow
 * @param request finishes the login, once it has the redirect's code
 */
public record LoginChallenge(
    String url,
    @Nullable String state,
    @Nullable String userCode,
    @Nullable Long intervalSeconds,
    LoginRequest request) {}
