package dev.tiller.server.network;

import com.google.protobuf.ByteString;
import dev.tiller.core.decision.Results;
import dev.tiller.core.leases.UnknownWorkers;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Incident;
import dev.tiller.server.node.ServerNode;
import java.util.concurrent.CompletableFuture;

/** Records the workers that contact a server during a hold, with a key that no member has. */
final class UnknownWorkerReports {
  private UnknownWorkerReports() {}

  /** Does nothing on a server that is not serving, whose state may lack the enrolment. */
  static CompletableFuture<CommandResult> submitReport(
      ServerNode node, String workerName, ByteString keyHash, long incarnation) {
    Incident incident =
        UnknownWorkers.createIncident(
            node.getLocalState(), workerName, keyHash, incarnation, node.readWallMillis());
    return incident == null || !node.getStatus().isServing()
        ? CompletableFuture.completedFuture(Results.UNCHANGED)
        : node.submitCommand(
            Command.newBuilder()
                .setRecordIncident(incident.toBuilder().setServerId(node.getStatus().serverId()))
                .build());
  }
}
