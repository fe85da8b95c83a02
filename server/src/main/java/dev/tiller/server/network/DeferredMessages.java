package dev.tiller.server.network;

import dev.tiller.protocol.wire.WorkerMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages of a worker whose key this server cannot verify before it has loaded its state. They
 * are handled once it can, so that the worker needs no second handshake.
 */
final class DeferredMessages {
  private static final int MAX_BYTES = 256 << 10;
  private static final int MAX_COUNT = 256;

  private final List<WorkerMessage> messages = new ArrayList<>();
  private int byteCount;

  /** A worker repeats its registration and its role, so only the latest of each is kept. */
  void addMessage(WorkerMessage message) throws IOException {
    if (message.hasRegistration() && messages.contains(message)) {
      return;
    }
    if (isRole(message)) {
      messages.removeIf(DeferredMessages::isRole);
      byteCount = messages.stream().mapToInt(WorkerMessage::getSerializedSize).sum();
    }
    messages.add(message);
    byteCount += message.getSerializedSize();
    if (byteCount > MAX_BYTES || messages.size() > MAX_COUNT) {
      throw new IOException(
          "byteCount=%d in messageCount=%d wait until this server can verify the worker's key"
              .formatted(byteCount, messages.size()));
    }
  }

  List<WorkerMessage> getMessages() {
    return messages;
  }

  private static boolean isRole(WorkerMessage message) {
    return message.hasRenew() || message.hasStandby();
  }
}
