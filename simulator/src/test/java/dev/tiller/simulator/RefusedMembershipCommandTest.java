package dev.tiller.simulator;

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

class RefusedMembershipCommandTest extends DirectedTest {
  private static final int ADDED_ID = 9;
  private static final Command REMOVAL =
      Command.newBuilder().setRemoveServer(RemoveServer.newBuilder().setServerId(ADDED_ID)).build();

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
