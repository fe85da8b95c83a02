package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * One server, as the answering server last heard of it.
 *
 * @param lag log entries by which it trails the most advanced server
 * @param fingerprint a hash of its state at {@code appliedIndex}, in hex
 * @param workerCount workers whose primary connection it holds
 * @param lastFailover the latest change of leader since it started
 * @param site null if it has none, or has not been heard
 */
public record ServerStatus(
    int id,
    String host,
    int httpPort,
    ServerRole role,
    boolean reachable,
    boolean serving,
    @Nullable String unavailableReason,
    long appliedIndex,
    long lag,
    String fingerprint,
    long planCount,
    int workerCount,
    @Nullable Failover lastFailover,
    @Nullable String site) {}
