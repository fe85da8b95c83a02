package dev.tiller.server.network;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.log.model.PeerFrame;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Under load, parses the frames with commands or plans on another thread than the consensus core's.
 * They keep their order among themselves, and other frames may overtake them. Confined to the event
 * loop. See journal/cost-of-io.md.
 */
final class CommandDecoder {
  /** That of about 5,000 realistic changes a second. Below it, a hand-off would cost more. */
  static final int MAX_INLINE_BYTES_PER_TICK = 128 << 10;

  /** Beyond it the event loop parses, which slows its senders. */
  static final int MAX_PENDING_BYTES = 32 << 20;

  private final Executor decoder;
  private final Executor eventLoop;
  private long tickBytes;
  private int pendingBytes;

  /** {@code decoder} is serial and first-in first-out. */
  CommandDecoder(Executor decoder, Executor eventLoop) {
    this.decoder = decoder;
    this.eventLoop = eventLoop;
  }

  void handleTick() {
    tickBytes = 0;
  }

  /**
   * Returns false if the caller must parse {@code bytes}. Otherwise one of the callbacks runs
   * later, on the event loop.
   */
  boolean tryDecodeLater(
      byte[] bytes, Consumer<PeerFrame> onDecoded, Consumer<IOException> onMalformed)
      throws IOException {
    int byteCount = bytes.length;
    if (!hasCommandsOrPlans(bytes)) {
      return false;
    }
    tickBytes += byteCount;
    if (pendingBytes == 0
        ? tickBytes <= MAX_INLINE_BYTES_PER_TICK
        : pendingBytes >= MAX_PENDING_BYTES) {
      return false;
    }
    pendingBytes += byteCount;
    decoder.execute(() -> {
      Runnable callback = decodeFrame(bytes, onDecoded, onMalformed);
      eventLoop.execute(() -> {
        pendingBytes -= byteCount;
        callback.run();
      });
    });
    return true;
  }

  private static Runnable decodeFrame(
      byte[] bytes, Consumer<PeerFrame> onDecoded, Consumer<IOException> onMalformed) {
    try {
      PeerFrame frame = PeerFrame.parseFrom(bytes);
      // The limit of the backlog needs the size, which the message keeps.
      var _ = frame.getSerializedSize();
      return () -> onDecoded.accept(frame);
    } catch (InvalidProtocolBufferException e) {
      return () -> onMalformed.accept(e);
    }
  }

  private static boolean hasCommandsOrPlans(byte[] bytes) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == PeerFrame.MESSAGE_FIELD_NUMBER) {
        int kind = input.readRawVarint32() == 0 ? 0 : WireFormat.getTagFieldNumber(input.readTag());
        return kind == PeerMessage.COMMANDS_FIELD_NUMBER || kind == PeerMessage.PLANS_FIELD_NUMBER;
      }
      input.skipField(tag);
    }
    return false;
  }
}
