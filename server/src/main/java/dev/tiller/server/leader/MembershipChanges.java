package dev.tiller.server.leader;

import dev.tiller.core.controller.commands.MembershipRequests;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.protocol.wire.Decision;
import dev.tiller.protocol.wire.Decisions;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.Action.OperationFinished;
import dev.tiller.raft.Operation;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.health.PeerTable;
import dev.tiller.server.log.driver.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * On the leader: adds and removes servers and transfers leadership, one command at a time, unless
 * too few healthy voters would remain.
 */
public final class MembershipChanges {
  private static final int MAX_QUEUED_COUNT = 64;
  private static final int MAX_RESULT_COUNT = 4096;

  private record Request(int originId, ForwardedCommand message) {}

  private final NodeContext context;
  private final PeerTable peers;
  private final LatenessCheck lateness;
  private final ProposedState proposed;
  private final long term;

  /** The latest copy of each command, in the order of the first copies. */
  private final SequencedMap<Long, Request> requestsById = new LinkedHashMap<>();

  /** A late copy of a command must not undo the commands that followed its first copy. */
  private final SequencedMap<IdempotencyKey, CommandResult> resultsByKey = new LinkedHashMap<>();

  /** A refusal holds for the copies of its request, but the client may repeat the key. */
  private final SequencedMap<Long, CommandResult> refusalsByRequestId = new LinkedHashMap<>();

  private boolean isBusy;

  MembershipChanges(
      NodeContext context,
      PeerTable peers,
      LatenessCheck lateness,
      ProposedState proposed,
      long term) {
    this.proposed = proposed;
    this.lateness = lateness;
    this.term = term;
    this.context = context;
    this.peers = peers;
  }

  /**
   * The server that accepted a command sends it again while its client waits. Such a copy keeps a
   * queued command alive, but cannot queue a late one behind those that followed it.
   */
  void executeCommand(int originId, ForwardedCommand message) {
    var request = new Request(originId, message);
    if (requestsById.replace(message.getRequestId(), request) != null) {
      return;
    }
    if (lateness.isLate(message, context.readNanos())
        && !resultsByKey.containsKey(message.getCommand().getIdempotencyKey())) {
      sendResult(request, Results.LATE);
    } else if (requestsById.size() < MAX_QUEUED_COUNT) {
      requestsById.put(message.getRequestId(), request);
      startNextCommand();
    }
  }

  private void startNextCommand() {
    while (!isBusy && !requestsById.isEmpty()) {
      ForwardedCommand message = getFirstMessage();
      Command command = message.getCommand();
      CommandResult known =
          resultsByKey.getOrDefault(
              command.getIdempotencyKey(), refusalsByRequestId.get(message.getRequestId()));
      CommandResult result = known == null ? checkCommand(message) : known;
      if (result != null) {
        finishCommand(result);
      } else {
        isBusy = true;
        var _ =
            context
                .getLog()
                .submitOperation(term, selectOperation(command))
                .thenAccept(finished -> context.runOnReplica(() -> handleOutcome(finished)));
      }
    }
  }

  private ForwardedCommand getFirstMessage() {
    return requestsById.firstEntry().getValue().message();
  }

  private void handleOutcome(OperationFinished finished) {
    isBusy = false;
    Command command = getFirstMessage().getCommand();
    finishCommand(
        switch (finished.outcome()) {
          case APPLIED -> command.hasTransferLeader() ? null : Results.APPLIED;
          case UNCHANGED -> MembershipRequests.getSatisfiedResult(proposed, command);
          case REFUSED -> Results.createError(Code.CONFLICT, "%s", finished.detail());
          case NOT_LEADER -> null;
        });
    startNextCommand();
  }

  /** A null result leaves the command to the next leader. */
  private void finishCommand(@Nullable CommandResult result) {
    Request request = requestsById.pollFirstEntry().getValue();
    if (result == null) {
      return;
    }
    if (result.getCode() == Code.CONFLICT) {
      recordResult(refusalsByRequestId, request.message().getRequestId(), result);
    } else if (result.getCode() != Code.OUTCOME_UNKNOWN) {
      recordResult(resultsByKey, request.message().getCommand().getIdempotencyKey(), result);
    }
    sendResult(request, result);
  }

  private static <K> void recordResult(
      SequencedMap<K, CommandResult> results, K key, CommandResult result) {
    results.put(key, result);
    if (results.size() > MAX_RESULT_COUNT) {
      results.pollFirstEntry();
    }
  }

  private void sendResult(Request request, CommandResult result) {
    Decision.Builder decision =
        Decision.newBuilder().setRequestId(request.message().getRequestId()).setResult(result);
    context.sendMessage(
        request.originId(),
        PeerMessage.newBuilder().setDecisions(Decisions.newBuilder().addDecisions(decision)));
  }

  /** Returns null if the log decides. */
  private @Nullable CommandResult checkCommand(ForwardedCommand message) {
    if (LatenessCheck.isAbandoned(message, context.readNanos())) {
      return Results.LATE;
    }
    Command command = message.getCommand();
    CommandResult repeatResult = MembershipRequests.findResult(proposed, command);
    if (repeatResult != null) {
      return repeatResult;
    }
    if (command.hasTransferLeader()) {
      int targetId = command.getTransferLeader().getServerId();
      return targetId == context.serverId() || findSuccessorId(targetId) != 0
          ? null
          : Results.createError(Code.CONFLICT, "no healthy voter matches serverId=%d", targetId);
    }
    if (isAdditionOfNewMember(command)) {
      Member added = command.getAddServer().getMember();
      for (Member member : peers.getMembers()) {
        if (member.getHost().equals(added.getHost())
            && !Collections.disjoint(listPorts(member), listPorts(added))) {
          return Results.createError(
              Code.CONFLICT,
              "serverId=%d shares a port with serverId=%d",
              added.getId(),
              member.getId());
        }
      }
    }
    return null;
  }

  private boolean isAdditionOfNewMember(Command command) {
    return command.hasAddServer() && !peers.isMember(command.getAddServer().getMember().getId());
  }

  /**
   * The log knows which servers answer, but not which serve. A refusal passes through it all the
   * same, because an earlier leader may have made or begun the change.
   */
  private Operation selectOperation(Command command) {
    Operation operation = toOperation(command);
    if (command.hasTransferLeader()) {
      return operation;
    }
    List<Member> members = new ArrayList<>(peers.getMembers());
    if (command.hasRemoveServer()) {
      members.removeIf(member -> member.getId() == command.getRemoveServer().getServerId());
    } else if (isAdditionOfNewMember(command)) {
      members.add(command.getAddServer().getMember());
    }
    // A new server counts as healthy: the log makes it a voter only once it has caught up.
    return Members.isVoterMajority(members, id -> peers.isHealthy(id, context.readNanos()))
        ? operation
        : new Operation.ConfirmChange(
            operation, "the new set of voters would have no healthy quorum");
  }

  private static List<Integer> listPorts(Member member) {
    return Stream.of(member.getPeerPort(), member.getWorkerPort(), member.getHttpPort())
        .filter(port -> port != 0)
        .toList();
  }

  private Operation toOperation(Command command) {
    if (command.hasAddServer()) {
      Member member = command.getAddServer().getMember();
      return new Operation.AddServer(
          member.getId(),
          Peers.formatAddress(member),
          member.getVoter(),
          FeatureLevels.getLevel(proposed.getState()));
    }
    if (command.hasRemoveServer()) {
      return new Operation.RemoveServer(command.getRemoveServer().getServerId());
    }
    int targetId = command.getTransferLeader().getServerId();
    return new Operation.TransferLeadership(targetId == 0 ? findSuccessorId(0) : targetId);
  }

  private int findSuccessorId(int targetId) {
    return peers.findSuccessorId(id -> targetId == 0 || id == targetId, context.readNanos());
  }
}
