package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.AddServer;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.RemoveServer;
import dev.tiller.protocol.wire.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusedMembershipCommandTest extends DirectedTest {
  private static final int ADDED_ID = 9;
  private static final Command REMOVAL = createRemoval(ADDED_ID);

  @Test
  void delayedCopyOfARefusedCommandDoesNotApply() {
    startCluster(3, 1);
    Server leader = cluster.findLeader();
    Server origin = getFollower();
    assertThat(submitCommand(leader, createAddition(ADDED_ID))).isEqualTo(Code.APPLIED);
    List<PeerMessage> copies = new ArrayList<>();
    Runnable stopRecording =
        faults.delayMessages(
            origin,
            message -> {
              if (message.getCommands().getCommandsList().stream()
                  .anyMatch(copy -> copy.getCommand().hasAddServer())) {
                copies.add(message);
              }
              return false;
            });
    assertThat(submitCommand(origin, createAddition(ADDED_ID + 1))).isEqualTo(Code.CONFLICT);
    stopRecording.run();
    assertThat(submitCommand(leader, REMOVAL)).isEqualTo(Code.APPLIED);

    leader.getNode().onPeerMessage(origin.id, copies.getFirst());
    cluster.runFor(SECOND);

    assertThat(submitCommand(leader, REMOVAL)).isEqualTo(Code.UNCHANGED);
  }

  @ParameterizedTest(name = "the leader crashes before the change is complete: {0}")
  @ValueSource(booleans = {false, true})
  void removalOfTheLeaderIsNotRefusedByItsSuccessor(boolean hasCrash) {
    startCluster(3, 1);
    Server leader = cluster.findLeader();
    List<Server> followers = cluster.getFollowers();
    List<Integer> serverIds = faults.getServerIds();
    var _ = faults.impairPackets(serverIds, serverIds, 0, 20 * MILLISECOND);
    followers.forEach(RefusedMembershipCommandTest::reportPeersOutOfService);
    cluster.runFor(SECOND / 2);
    CompletableFuture<CommandResult> answer =
        followers.getFirst().getNode().submitCommand(createRemoval(leader.id));
    // No result arrives, so the origin forwards the command to the next leader.
    var _ = faults.delayMessages(leader, PeerMessage::hasDecisions);
    if (hasCrash) {
      cluster.runFor(90 * MILLISECOND);
      leader.losePower();
    }

    cluster.runUntil("the answer", 15 * SECOND, answer::isDone);

    assertThat(answer.join().getCode()).isIn(Code.APPLIED, Code.UNCHANGED);
    cluster.servers.remove(leader);
    cluster.formerServers.add(leader);
    followers.forEach(follower -> follower.inboundFilters.clear());
  }

  @Test
  void removalThatLeavesNoHealthyQuorumIsRefused() {
    startCluster(3, 1);
    Server leader = cluster.findLeader();
    reportPeersOutOfService(leader);
    cluster.runFor(SECOND / 2);

    assertThat(submitCommand(leader, createRemoval(getFollower().id))).isEqualTo(Code.CONFLICT);
    assertThat(submitCommand(leader, REMOVAL)).isEqualTo(Code.UNCHANGED);
    leader.inboundFilters.clear();
  }

  /** Makes each status that {@code receiver} gets from a follower say that it does not serve. */
  private static void reportPeersOutOfService(Server receiver) {
    receiver.inboundFilters.add(message ->
        message.hasStatus() && message.getStatus().getLeaderTerm() == 0
            ? message.toBuilder()
                .setStatus(message.getStatus().toBuilder().setUnavailableReason("catching up"))
                .build()
            : message);
  }

  private static Command createRemoval(int serverId) {
    return Command.newBuilder()
        .setRemoveServer(RemoveServer.newBuilder().setServerId(serverId))
        .build();
  }

  private Command createAddition(int workerPort) {
    Member.Builder member =
        getFollower().getMember().toBuilder()
            .setId(ADDED_ID)
            .setWorkerPort(workerPort)
            .setVoter(false);
    return Command.newBuilder().setAddServer(AddServer.newBuilder().setMember(member)).build();
  }

  private Code submitCommand(Server server, Command command) {
    CompletableFuture<CommandResult> answer = server.getNode().submitCommand(command);
    cluster.runUntil("the answer", 15 * SECOND, answer::isDone);
    return answer.join().getCode();
  }
}
