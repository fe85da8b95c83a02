package dev.tiller.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one server sees it.
 *
 * @param serverId the server that answered
 * @param linearizable false if that server could not reach a quorum, so the figures may be stale
 * @param jobCount includes purged jobs whose tasks are still stopping
 * @param placementsHeld true after a restore or a forced recovery, until every earlier lease has
 *     ended
 */
public record ClusterStatus(
    int serverId,
    boolean linearizable,
    @Nullable Integer leaderId,
    long term,
    int featureLevel,
    List<ServerStatus> servers,
    int jobCount,
    long taskCount,
    int workerCount,
    int readyWorkerCount,
    int repairCount,
    boolean placementsHeld) {}
