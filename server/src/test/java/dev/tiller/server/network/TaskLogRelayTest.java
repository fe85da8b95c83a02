package dev.tiller.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.wire.ExecInput;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.server.context.NodeStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server without a connection to the worker, whose peers 2 and 3 both have one. */
class TaskLogRelayTest {
  private long requestId;
  private final TaskLogRelay relay =
      new TaskLogRelay(
          new WorkerConnections(),
          (_, message) -> requestId = message.getLogRequest().getRequestId(),
          () -> new NodeStatus(1, 1, 1, true, true, "", List.of(createPeer(2), createPeer(3))));

  @ParameterizedTest
  @ValueSource(strings = {"", "task 1 is not running"})
  void execStartIsRefusedOnlyOnceEveryCopyIsRefused(String secondError) {
    CompletableFuture<LogChunk> result = startCommand();

    sendAnswer(2, "task 1 is not running");
    sendAnswer(3, secondError);

    assertThat(result.join().getError()).isEqualTo(secondError);
  }

  @Test
  void execStartWithAnUnansweredCopyHasAnUnknownOutcome() {
    CompletableFuture<LogChunk> result = startCommand();

    sendAnswer(2, "task 1 is not running");

    assertThat(TaskLogSource.isTimeout(result.join())).isTrue();
  }

  @Test
  void peerWithoutAConnectionDoesNotReplaceTheWorkersRefusal() {
    CompletableFuture<LogChunk> result = startCommand();

    sendAnswer(2, "task 1 is not running");
    sendAnswer(3, "the task's worker is not connected");

    assertThat(result.join().getError()).isEqualTo("task 1 is not running");
  }

  private CompletableFuture<LogChunk> startCommand() {
    return relay.readLog(
        LogRequest.newBuilder()
            .setWorkerName("worker")
            .setExec(ExecInput.newBuilder().addCommand("ls"))
            .build());
  }

  private void sendAnswer(int serverId, String error) {
    relay.onChunk(
        new Identity.Server(serverId),
        LogChunk.newBuilder().setRequestId(requestId).setError(error).build());
  }

  private static NodeStatus.Server createPeer(int serverId) {
    return new NodeStatus.Server(Member.newBuilder().setId(serverId).build(), null, true, 0);
  }
}
