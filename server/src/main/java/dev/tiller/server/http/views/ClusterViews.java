package dev.tiller.server.http.views;

import static com.google.common.base.Strings.emptyToNull;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.Failover;
import dev.tiller.client.model.Repair;
import dev.tiller.client.model.ServerRole;
import dev.tiller.client.model.ServerStatus;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.FailoverPhases;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.context.NodeStatus;
import dev.tiller.server.jobspec.Units;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/** Renders the cluster's status and its repairs. */
public final class ClusterViews {
  private ClusterViews() {}

  /** Omits the totals unless {@code state} is {@code linearizable} or {@code isRecent}. */
  public static ClusterStatus renderStatus(
      ClusterState state, NodeStatus node, boolean linearizable, boolean isRecent) {
    long maxAppliedIndex =
        node.servers().stream()
            .mapToLong(server -> getStatus(server).getAppliedIndex())
            .max()
            .orElse(0);
    List<WorkerState> workers = state.getWorkers().toList();
    int maxLeaseMillis = state.getClusterInfo().getMaxLeaseMs();
    List<String> criticalSites = node.listCriticalSites();
    OptionalLong promisedMillis = node.findPromiseRemainingMillis();
    boolean known = linearizable || isRecent;
    return new ClusterStatus(
        node.serverId(),
        linearizable,
        node.leaderId() == 0 ? null : node.leaderId(),
        node.term(),
        state.getClusterInfo().getFeatureLevel(),
        node.servers().stream()
            .map(server -> renderServer(server, node.leaderId(), maxAppliedIndex))
            .toList(),
        known ? state.getJobCount() : null,
        known ? workers.stream().mapToLong(WorkerState::countLiveTasks).sum() : null,
        known ? workers.size() : null,
        known
            ? (int)
                workers.stream().filter(worker -> worker.status() == Worker.Status.READY).count()
            : null,
        known ? state.getIncidents().size() : null,
        state.getClusterInfo().getHoldMs() > 0,
        maxLeaseMillis == 0 ? null : Units.formatDuration(maxLeaseMillis),
        criticalSites.isEmpty() ? null : criticalSites,
        promisedMillis.isEmpty()
            ? null
            : Units.formatDuration(promisedMillis.getAsLong() / 1000 * 1000));
  }

  public static Repair renderRepair(Incident incident) {
    return new Repair(
        ApiJson.formatEnum(incident.getKind()),
        incident.getServerId(),
        incident.getSubject(),
        incident.getDetail(),
        Instant.ofEpochMilli(incident.getRecordedAtMs()));
  }

  private static ServerStatus renderServer(
      NodeStatus.Server server, int leaderId, long maxAppliedIndex) {
    Member member = server.member();
    PeerStatus status = getStatus(server);
    boolean reachable = server.responsive() && server.status() != null;
    String unavailableReason =
        reachable
            ? emptyToNull(status.getUnavailableReason())
            : "silent for %d ms".formatted(server.silentMillis());
    ServerRole role =
        member.getId() == leaderId
            ? ServerRole.LEADER
            : member.getVoter() ? ServerRole.FOLLOWER : ServerRole.NON_VOTER;
    return new ServerStatus(
        member.getId(),
        member.getHost(),
        member.getHttpPort(),
        role,
        reachable,
        unavailableReason == null,
        unavailableReason,
        status.getAppliedIndex(),
        maxAppliedIndex - status.getAppliedIndex(),
        HexFormat.of().toHexDigits(status.getFingerprint()),
        status.getPlanCount(),
        status.getPrimaryWorkerCount(),
        status.hasLastFailover() ? renderFailover(status.getLastFailover()) : null,
        emptyToNull(server.getSite()));
  }

  private static Failover renderFailover(FailoverPhases phases) {
    return new Failover(
        phases.getTerm(),
        phases.getLeaderId(),
        phases.getFormerLeaderId(),
        phases.getCause(),
        Instant.ofEpochMilli(phases.getElectedAtMs()),
        phases.getDetectionMs(),
        phases.getElectionMs(),
        phases.getFirstDecisionMs(),
        phases.getBacklogMs());
  }

  private static PeerStatus getStatus(NodeStatus.Server server) {
    return Objects.requireNonNullElse(server.status(), PeerStatus.getDefaultInstance());
  }
}
