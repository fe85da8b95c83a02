package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.ADMIN;
import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.primitives.Ints;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.AddServerRequest;
import dev.tiller.client.model.ClusterActivity;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.Repair;
import dev.tiller.client.model.TransferLeaderRequest;
import dev.tiller.core.model.AddServer;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;
import dev.tiller.core.model.ReleaseHold;
import dev.tiller.core.model.RemoveServer;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.TransferLeader;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.StreamedContent;
import dev.tiller.server.http.routing.AuditedWrite;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.ClusterViews;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.node.ServerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** The routes of the servers and the cluster as a whole. */
public final class ClusterEndpoints {
  private static final long STATUS_BARRIER_TIMEOUT_MILLIS = 500;
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9.:_-]{1,253}");

  private record NumberedIncident(long number, Incident incident) {}

  private final ServerNode node;
  private final ActivitySampler sampler;

  public ClusterEndpoints(ServerNode node, ActivitySampler sampler) {
    this.sampler = sampler;
    this.node = node;
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/cluster",
                READ,
                "getCluster",
                "Get the servers and totals, also without a quorum")
            .forMonitoring()
            .buildJson(ClusterStatus.class, this::getCluster),
        Route.defineRoute(
                "GET",
                "/v1/cluster/activity",
                READ,
                "getActivity",
                "Get recent start latency and queue depth, also without a quorum")
            .forMonitoring()
            .buildJson(
                ClusterActivity.class, exchange -> exchange.runMonitoring(sampler::getActivity)),
        Route.defineRoute(
                "GET",
                "/v1/cluster/repairs",
                READ,
                "listRepairs",
                "List repairs and rejections, newest first")
            .buildPaged(Repair.class, ClusterEndpoints::listRepairs),
        Route.defineRoute(
                "GET", "/v1/cluster/backup", ADMIN, "getBackup", "Download a consistent snapshot")
            .withPermission(Token.Permission.BACKUP)
            .buildStream(
                Content.BINARY, exchange -> exchange.scanState(ClusterEndpoints::createBackup)),
        Route.defineRoute("POST", "/v1/cluster/servers", ADMIN, "addServer", "Add a running server")
            .withBody(AddServerRequest.class)
            .buildJson(Acknowledgement.class, ClusterEndpoints::addServer),
        Route.defineRoute(
                "DELETE", "/v1/cluster/servers/{id}", ADMIN, "removeServer", "Remove a server")
            .buildJson(Acknowledgement.class, ClusterEndpoints::removeServer),
        Route.defineRoute(
                "POST",
                "/v1/cluster/release-hold",
                ADMIN,
                "releaseHold",
                "End the hold on placements after a restore or a forced recovery")
            .buildJson(
                Acknowledgement.class,
                exchange ->
                    Results.submitAndAcknowledge(
                        exchange,
                        Command.newBuilder().setReleaseHold(ReleaseHold.getDefaultInstance()))),
        Route.defineRoute(
                "POST",
                "/v1/cluster/transfer-leader",
                ADMIN,
                "transferLeader",
                "Move leadership to another server")
            .withBody(TransferLeaderRequest.class)
            .buildJson(Acknowledgement.class, ClusterEndpoints::transferLeader));
  }

  /** Operators need this most when no barrier can pass, so it falls back to the local state. */
  private CompletableFuture<ClusterStatus> getCluster(Exchange exchange) {
    return node.readState()
        .copy()
        .orTimeout(STATUS_BARRIER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .handle((_, failure) -> failure == null)
        .thenCompose(linearizable ->
            exchange.runMonitoring(() ->
                ClusterViews.renderStatus(
                    linearizable ? exchange.checkToken(node.getLocalState()) : node.getLocalState(),
                    node.getStatus(),
                    linearizable,
                    node.hasRecentState())));
  }

  private static CompletableFuture<Page<Repair>> listRepairs(Exchange exchange) {
    var paging = new Paging(exchange);
    return exchange.readState(
        state -> state.getIncidents().size(),
        state -> {
          // Incidents have no id. Their time, made unique, does not change as older ones are
          // dropped.
          List<NumberedIncident> incidents = new ArrayList<>();
          long number = 0;
          for (Incident incident : state.getIncidents()) {
            number = Math.max(number + 1, incident.getRecordedAtMs() * 1000);
            String subject = incident.getSubject();
            if (!subject.startsWith("job:")
                || exchange.getScope().isJobPermitted(subject.substring(4))) {
              incidents.add(new NumberedIncident(number, incident));
            }
          }
          return paging.selectByNumber(
              incidents.stream(),
              numbered -> -numbered.number(),
              numbered -> ClusterViews.renderRepair(numbered.incident()));
        });
  }

  private static StreamedContent createBackup(ClusterState state) {
    return new StreamedContent(Content.BINARY, new Snapshot(state, 0)::writeTo);
  }

  private static CompletableFuture<Acknowledgement> addServer(Exchange exchange) {
    AddServerRequest request = exchange.parseBody(AddServerRequest.class);
    Member member =
        Member.newBuilder()
            .setId(checkServerId("id", request.id()))
            .setHost(
                Fields.requireMatch("host", request.host(), HOST, "a host name or an IP address"))
            .setRaftPort(
                Objects.requireNonNullElse(
                    request.raftPort(), Members.getDefaultRaftPort(request.httpPort())))
            .setPeerPort(checkPort("peer_port", request.peerPort()))
            .setWorkerPort(checkPort("worker_port", request.workerPort()))
            .setHttpPort(checkPort("http_port", request.httpPort()))
            .setVoter(Fields.requirePresent("voter", request.voter()))
            .build();
    return changeMembership(
        exchange, Command.newBuilder().setAddServer(AddServer.newBuilder().setMember(member)));
  }

  private static CompletableFuture<Acknowledgement> removeServer(Exchange exchange) {
    int serverId = checkServerId("id", Ints.saturatedCast(exchange.getPathId()));
    return changeMembership(
        exchange,
        Command.newBuilder().setRemoveServer(RemoveServer.newBuilder().setServerId(serverId)));
  }

  private static CompletableFuture<Acknowledgement> transferLeader(Exchange exchange) {
    Integer requestedId = exchange.parseBody(TransferLeaderRequest.class).serverId();
    int serverId = requestedId == null ? 0 : checkServerId("server_id", requestedId);
    return changeMembership(
        exchange,
        Command.newBuilder().setTransferLeader(TransferLeader.newBuilder().setServerId(serverId)));
  }

  /** These commands bypass the controller, so the audit log records that they were requested. */
  private static CompletableFuture<Acknowledgement> changeMembership(
      Exchange exchange, Command.Builder command) {
    // Only one of the three is set.
    int serverId =
        command.getAddServer().getMember().getId()
            + command.getRemoveServer().getServerId()
            + command.getTransferLeader().getServerId();
    return new AuditedWrite(exchange)
        .submitMembershipCommand(
            AuditRecord.newBuilder()
                .setAction(ApiJson.formatEnum(command.getKindCase()))
                .setSubject(serverId == 0 ? "" : Integer.toString(serverId))
                .setDetail("requested"),
            command)
        .thenApply(Results::renderAcknowledgement);
  }

  private static int checkServerId(String field, int serverId) {
    return Fields.requireRange(field, serverId, 1, 1_000_000);
  }

  private static int checkPort(String field, int port) {
    return Fields.requireRange(field, port, 1, 65_535);
  }
}
