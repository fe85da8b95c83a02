package dev.tiller.server.context;

import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.log.driver.ReplicatedLog;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * What the parts of one server share.
 *
 * @param random confined to the replica's executor
 * @param localReceiver gets the messages that this server sends to itself
 */
public record NodeContext(
    int serverId,
    ServerEnvironment environment,
    Supplier<ReplicatedLog> logSupplier,
    SplittableRandom random,
    NodeCounters counters,
    BiConsumer<Integer, PeerMessage> localReceiver) {

  public long readNanos() {
    return environment.readNanos();
  }

  public ReplicatedLog getLog() {
    return logSupplier.get();
  }

  public IdempotencyKey createIdempotencyKey() {
    return IdempotencyKey.newBuilder().setHigh(random.nextLong()).setLow(random.nextLong()).build();
  }

  public void sendMessage(int targetId, PeerMessage.Builder message) {
    if (targetId == serverId) {
      localReceiver.accept(serverId, message.build());
    } else {
      environment.sendToPeer(targetId, message.build());
    }
  }

  public void runOnReplica(Runnable task) {
    environment.getExecutor(ServerEnvironment.Component.REPLICA).execute(task);
  }

  public void runInBackground(Runnable task) {
    environment.getExecutor(ServerEnvironment.Component.BACKGROUND).execute(task);
  }
}
