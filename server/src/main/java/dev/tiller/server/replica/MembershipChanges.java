package dev.tiller.server.replica;

import com.google.common.base.Throwables;
import dev.tiller.core.controller.Results;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;
import dev.tiller.protocol.wire.Decision;
import dev.tiller.protocol.wire.Decisions;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.protocol.wire.PeerMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** On the leader: adds and removes servers and transfers leadership, one operation at a time. */
final class MembershipChanges {
  private final NodeContext context;
  private final PeerTable peers;
  private boolean busy;

  MembershipChanges(NodeContext context, PeerTable peers) {
    this.context = context;
    this.peers = peers;
  }

  static boolean isMembershipCommand(Command command) {
    return command.hasAddServer() || command.hasRemoveServer() || command.hasTransferLeader();
  }

  /** Ignores a command while another runs; its server sends it again. */
  void executeCommand(int originId, ForwardedCommand message) {
    if (busy) {
      return;
    }
    busy = true;
    var _ =
        startOperation(message.getCommand())
            .exceptionally(MembershipChanges::describeFailure)
            .thenAccept(
                result -> context.runOnReplica(() -> finishOperation(originId, message, result)));
  }

  private static CommandResult describeFailure(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    String message = String.valueOf(cause.getMessage());
    return cause instanceof IllegalArgumentException
        ? Results.createError(Code.CONFLICT, "%s", message)
        : Results.createError(Code.OUTCOME_UNKNOWN, "the change did not finish: %s", message);
  }

  private void finishOperation(
      int originId, ForwardedCommand message, @Nullable CommandResult result) {
    busy = false;
    if (result != null) {
      Decision.Builder decision =
          Decision.newBuilder().setRequestId(message.getRequestId()).setResult(result);
      context.sendMessage(
          originId,
          PeerMessage.newBuilder().setDecisions(Decisions.newBuilder().addDecisions(decision)));
    }
  }

  /** A null result leaves the command to the next leader. */
  private CompletableFuture<@Nullable CommandResult> startOperation(Command command) {
    if (command.hasAddServer()) {
      return addServer(command.getAddServer().getMember());
    }
    if (command.hasRemoveServer()) {
      return removeServer(command.getRemoveServer().getServerId());
    }
    int targetId = command.getTransferLeader().getServerId();
    if (targetId == context.serverId()) {
      return createCompletedResult(Results.UNCHANGED);
    }
    boolean possible =
        peers.getMembers().stream()
            .anyMatch(member ->
                member.getVoter()
                    && member.getId() != context.serverId()
                    && (targetId == 0 || member.getId() == targetId)
                    && isHealthy(member.getId()));
    return possible
        ? context.getLog().transferLeadership(targetId).thenApply(_ -> null)
        : createCompletedResult(
            Results.createError(Code.CONFLICT, "no healthy voter matches serverId=%d", targetId));
  }

  private CompletableFuture<@Nullable CommandResult> addServer(Member member) {
    List<Member> members = new ArrayList<>(peers.getMembers());
    if (members.contains(member)) {
      return createCompletedResult(Results.UNCHANGED);
    }
    if (peers.isMember(member.getId())) {
      return createCompletedResult(
          Results.createError(
              Code.CONFLICT,
              "serverId=%d is a member with another address or role; remove it first",
              member.getId()));
    }
    members.add(member);
    members.sort(Comparator.comparingInt(Member::getId));
    return changeMembers(members);
  }

  private CompletableFuture<@Nullable CommandResult> removeServer(int serverId) {
    List<Member> members = new ArrayList<>(peers.getMembers());
    if (!members.removeIf(member -> member.getId() == serverId)) {
      return createCompletedResult(Results.UNCHANGED);
    }
    if (serverId == context.serverId() && hasHealthyQuorum(members)) {
      return context.getLog().transferLeadership(0).thenApply(_ -> null);
    }
    return changeMembers(members);
  }

  private CompletableFuture<@Nullable CommandResult> changeMembers(List<Member> members) {
    if (!hasHealthyQuorum(members)) {
      return createCompletedResult(
          Results.createError(Code.CONFLICT, "the new set of voters would have no healthy quorum"));
    }
    return context.getLog().changeMembers(members).thenApply(_ -> Results.APPLIED);
  }

  /** A new server counts as healthy: the log adds it only once it has caught up. */
  private boolean hasHealthyQuorum(List<Member> members) {
    return Members.isVoterMajority(members, id -> !peers.isMember(id) || isHealthy(id));
  }

  private boolean isHealthy(int serverId) {
    PeerTable.Peer peer = peers.findPeer(serverId);
    return peer == null || (peer.isResponsive(context.readNanos()) && peer.isServing());
  }

  private static CompletableFuture<@Nullable CommandResult> createCompletedResult(
      CommandResult result) {
    return CompletableFuture.completedFuture(result);
  }
}
