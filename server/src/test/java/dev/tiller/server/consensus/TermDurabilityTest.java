package dev.tiller.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.MessageLite;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.server.consensus.TestCluster.Server;
import dev.tiller.server.consensus.model.RaftFrame;
import dev.tiller.server.consensus.model.RecoveryAnswer;
import dev.tiller.server.consensus.model.RecoveryQuery;
import dev.tiller.server.consensus.storage.DiskHook.Target;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A candidate enters its term in memory, waits for its log, and only then stores the term. */
class TermDurabilityTest {
  @TempDir Path directory;

  private final CompletableFuture<Void> logStallEnd = new CompletableFuture<>();
  private final CompletableFuture<Void> metadataStallEnd = new CompletableFuture<>();
  private final CompletableFuture<RaftFrame> recoveryResponse = new CompletableFuture<>();

  @Test
  void recoveryQueryIsNotAnsweredInATermThatIsNotStored() throws Exception {
    try (var cluster = new TestCluster(directory, 3, TestCluster.MANUAL_COMPACTION);
        var transport = new Transport("test", 1)) {
      Server server = cluster.getServers().getFirst();
      Server peer = cluster.getServers().getLast();
      server.start();
      cluster.waitUntil("the start", () -> server.getRecoveryDetail().isEmpty());
      Connection connection = openConnection(transport, peer, server);
      try {
        server.diskHook = target -> stallWrite(target, Target.LOG, logStallEnd);
        sendRequest(connection, RaftFrame.Type.APPEND_ENTRIES, createAppend(peer, server));
        cluster.waitUntil("the log stall", () -> logStallEnd.getNumberOfDependents() > 0);
        server.diskHook = target -> stallWrite(target, Target.METADATA, metadataStallEnd);
        sendRequest(connection, RaftFrame.Type.TIMEOUT_NOW, createTimeoutNow(peer, server));
        cluster.waitUntil("the candidacy", () -> server.log.getStatus().term() == 2);

        sendRequest(
            connection,
            RaftFrame.Type.RECOVERY_QUERY,
            RecoveryQuery.newBuilder().setRequiredTerm(2).build());
        // The query must pass the node's lock before the candidate takes it again.
        Thread.sleep(500);
        logStallEnd.complete(null);

        RaftFrame response =
            recoveryResponse
                .completeOnTimeout(RaftFrame.getDefaultInstance(), 2, TimeUnit.SECONDS)
                .join();
        assertThat(RecoveryAnswer.parseFrom(response.getBody()).getTerm()).isLessThan(2);
      } finally {
        logStallEnd.complete(null);
        metadataStallEnd.complete(null);
      }
    }
  }

  private static void stallWrite(Target target, Target stalled, CompletableFuture<Void> end) {
    if (target == stalled) {
      end.join();
    }
  }

  private static AppendEntriesRequest createAppend(Server sender, Server receiver) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId("")
        .setServerId(RaftMembers.toPeerId(sender.member).toString())
        .setPeerId(RaftMembers.toPeerId(receiver.member).toString())
        .setTerm(1)
        .setPrevLogTerm(0)
        .setPrevLogIndex(0)
        .setCommittedIndex(0)
        .addEntries(EntryMeta.newBuilder().setTerm(1).setType(EntryType.ENTRY_TYPE_DATA))
        .build();
  }

  private static TimeoutNowRequest createTimeoutNow(Server sender, Server receiver) {
    return TimeoutNowRequest.newBuilder()
        .setGroupId("")
        .setServerId(RaftMembers.toPeerId(sender.member).toString())
        .setPeerId(RaftMembers.toPeerId(receiver.member).toString())
        .setTerm(1)
        .build();
  }

  private static void sendRequest(Connection connection, RaftFrame.Type type, MessageLite body) {
    connection.sendMessage(
        RaftFrame.newBuilder().setType(type).setBody(body.toByteString()).build());
  }

  private Connection openConnection(Transport transport, Server sender, Server receiver) {
    var handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuffer bytes) throws IOException {
            RaftFrame frame = RaftFrame.parseFrom(bytes);
            if (frame.getType() == RaftFrame.Type.RECOVERY_QUERY) {
              recoveryResponse.complete(frame);
            }
          }

          @Override
          public void onClosed(Throwable cause) {}
        };
    return transport
        .openConnection(
            receiver.member.getHost(),
            receiver.member.getRaftPort(),
            sender.tls,
            Limits.SERVER,
            _ -> handler)
        .join();
  }
}
