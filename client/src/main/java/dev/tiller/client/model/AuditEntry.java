package dev.tiller.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One change by a user.
 *
 * @param token the name of the request's token
 * @param action such as "put_job" or "drain_worker"
 * @param namespace absent for a change of the cluster itself
 * @param subject the name of what changed
 * @param version the job's version after the change
 */
public record AuditEntry(
    Instant time,
    String token,
    String action,
    @Nullable String namespace,
    @Nullable String subject,
    @Nullable Long version,
    @Nullable String detail) {}
