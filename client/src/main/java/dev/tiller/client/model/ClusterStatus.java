package dev.tiller.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one server sees it.
 *
 * @param serverId the server that answered
 * @param linearizable false if that server could not reach a quorum, so the figures may be stale
 * @param jobCount includes purged jobs whose tasks are still stopping. This and the other counts
 *     are null if the server has not reached a quorum since its start, or has been out of service
 *     for 5 minutes
 * @param placementsHeld true after a restore or a forced recovery, until every earlier lease has
 *     ended
 * @param maxLease the {@code max_lease} of the latest leader, such as "5m"
 * @param criticalSites the sites whose loss would end the quorum now; null if there is none
 * @param promisesRemaining while no entry commits and leases run on the voters' promises: the time
 *     until the first of them ends, such as "250s"; otherwise null
 */
public record ClusterStatus(
    int serverId,
    boolean linearizable,
    @Nullable Integer leaderId,
    long term,
    int featureLevel,
    List<ServerStatus> servers,
    @Nullable Integer jobCount,
    @Nullable Long taskCount,
    @Nullable Integer workerCount,
    @Nullable Integer readyWorkerCount,
    @Nullable Integer repairCount,
    boolean placementsHeld,
    @Nullable String maxLease,
    @Nullable List<String> criticalSites,
    @Nullable String promisesRemaining) {}
