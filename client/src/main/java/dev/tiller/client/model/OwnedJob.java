package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * A job that a release has submitted, and has not pruned.
 *
 * @param fingerprint that of its last upload, while the job still runs that definition. A client
 *     need not upload a job with this fingerprint again
 * @param hasImageTag the definition has a tag without a digest, which only an upload resolves again
 */
public record OwnedJob(
    String name, String namespace, @Nullable String fingerprint, boolean hasImageTag) {}
