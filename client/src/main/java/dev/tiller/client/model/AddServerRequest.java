package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * A server to add to the cluster. It must be running.
 *
 * @param raftPort needed only if the server's configuration has a {@code raft_port} other than
 *     {@code httpPort + 3}
 */
public record AddServerRequest(
    int id,
    String host,
    @Nullable Integer raftPort,
    int peerPort,
    int workerPort,
    int httpPort,
    Boolean voter) {}
