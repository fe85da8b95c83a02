package dev.tiller.cli.admin;

import com.google.common.net.HostAndPort;
import dev.tiller.cli.support.Table;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.Repair;
import dev.tiller.client.model.ServerRole;
import dev.tiller.client.model.ServerStatus;
import java.util.List;
import java.util.stream.Collectors;

/** The text form of a cluster's status. */
final class ClusterViews {
  private ClusterViews() {}

  static String renderStatus(ClusterStatus cluster) {
    String summary =
        new Table<ClusterStatus>()
            .addColumn("Quorum", ClusterViews::describeQuorum)
            .addColumn(
                "At risk",
                status ->
                    status.criticalSites() == null
                        ? null
                        : "the loss of site %s would end the quorum"
                            .formatted(String.join(" or ", status.criticalSites())))
            .addColumn(
                "Leader",
                status -> status.leaderId() == null ? "none" : "server " + status.leaderId())
            .addColumn(
                "Leases",
                status ->
                    status.promisesRemaining() == null
                        ? null
                        : "running on promises, because no entry commits; tasks stop in %s"
                            .formatted(status.promisesRemaining()))
            .addColumn(
                "Placements",
                status ->
                    status.placementsHeld()
                        ? "held until the leases from before the restore or recovery have run out;"
                            + " see `tiller cluster release-hold --help`"
                        : null)
            .addColumn("Term", ClusterStatus::term)
            .addColumn("Feature level", ClusterStatus::featureLevel)
            .addColumn(
                "Workers",
                status ->
                    status.workerCount() == null
                        ? null
                        : "%d of %d ready"
                            .formatted(status.readyWorkerCount(), status.workerCount()))
            .addColumn(
                "Jobs",
                status ->
                    status.jobCount() == null
                        ? "unknown, as are workers and tasks: this server has not been up to date since it started, or for 5 minutes"
                        : status.jobCount())
            .addColumn("Tasks", ClusterStatus::taskCount)
            .addColumn("Repairs", ClusterStatus::repairCount)
            .renderFields(cluster);
    String servers =
        new Table<ServerStatus>()
            .addColumn("Id", ServerStatus::id)
            .addColumn("Address", server -> HostAndPort.fromParts(server.host(), server.httpPort()))
            .addColumnIf(
                cluster.servers().stream().anyMatch(server -> server.site() != null),
                "Site",
                ServerStatus::site)
            .addColumn("Role", ServerStatus::role)
            .addColumn("Applied", ServerStatus::appliedIndex)
            .addColumn("Lag", ServerStatus::lag)
            .addColumn("Plans", ServerStatus::planCount)
            .addColumn("Workers", ServerStatus::workerCount)
            .addColumn("Status", ClusterViews::describeHealth)
            .renderRows(cluster.servers());
    return summary + "\n" + servers;
  }

  static Table<Repair> createRepairTable() {
    return new Table<Repair>()
        .addColumn("Time", Repair::recordedAt)
        .addColumn("Server", Repair::serverId)
        .addColumn("Kind", Repair::kind)
        .addColumn("Subject", Repair::subject)
        .addColumn("Detail", Repair::detail);
  }

  /** A server also fails a linearizable read while it lags behind a quorum that works. */
  private static String describeQuorum(ClusterStatus cluster) {
    if (cluster.linearizable()) {
      return "yes";
    }
    String servingIds =
        cluster.servers().stream()
            .filter(server ->
                server.id() != cluster.serverId() && server.reachable() && server.serving())
            .map(server -> Integer.toString(server.id()))
            .collect(Collectors.joining(", "));
    List<ServerStatus> voters =
        cluster.servers().stream().filter(server -> server.role() != ServerRole.NON_VOTER).toList();
    boolean reachesMajority =
        2 * voters.stream().filter(ServerStatus::reachable).count() > voters.size();
    if (!reachesMajority && servingIds.isEmpty()) {
      return "NO; this is server %d's view, which may be stale".formatted(cluster.serverId());
    }
    return "unconfirmed; server %d is not up to date; servers that are serving: %s"
        .formatted(cluster.serverId(), servingIds.isEmpty() ? "none" : servingIds);
  }

  private static String describeHealth(ServerStatus server) {
    if (!server.reachable()) {
      return "unreachable";
    }
    return server.serving() ? "serving" : "not serving: " + server.unavailableReason();
  }
}
