package dev.tiller.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.server.log.model.PeerFrame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CommandDecoderTest {
  private static final int LARGE_BYTES = CommandDecoder.MAX_INLINE_BYTES_PER_TICK;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final CommandDecoder decoder = new CommandDecoder(tasks::add, Runnable::run);
  private final List<Long> decodedTerms = new ArrayList<>();
  private final List<IOException> errors = new ArrayList<>();

  @Test
  void commandsBeyondTheLimitOfATickAreDecodedLaterAndNoLaterOneOvertakesThem() throws IOException {
    assertThat(tryDecodeLater(encodeCommands(1, LARGE_BYTES / 2))).isFalse();
    assertThat(tryDecodeLater(encodeCommands(2, LARGE_BYTES / 2))).isTrue();
    decoder.handleTick();
    assertThat(tryDecodeLater(encodeCommands(3, 1))).isTrue();

    tasks.forEach(Runnable::run);

    assertThat(decodedTerms).containsExactly(2L, 3L);
    assertThat(tryDecodeLater(encodeCommands(4, 1))).isFalse();
  }

  @Test
  void framesOfTheLogAndHealthReportsNeverWait() throws IOException {
    assertThat(tryDecodeLater(encodeCommands(1, LARGE_BYTES))).isTrue();
    PeerFrame.Builder frame = PeerFrame.newBuilder();

    frame.getRaftBuilder();
    assertThat(tryDecodeLater(frame.build().toByteArray())).isFalse();
    frame.getMessageBuilder();
    assertThat(tryDecodeLater(frame.build().toByteArray())).isFalse();
    frame.getMessageBuilder().getHealthBuilder().setSentNanos(1);
    assertThat(tryDecodeLater(frame.build().toByteArray())).isFalse();
    frame.getMessageBuilder().getPlansBuilder().setTerm(1);
    assertThat(tryDecodeLater(frame.build().toByteArray())).isTrue();
  }

  @Test
  void backlogOfTheDecoderIsBounded() throws IOException {
    assertThat(tryDecodeLater(encodeCommands(1, CommandDecoder.MAX_PENDING_BYTES))).isTrue();

    assertThat(tryDecodeLater(encodeCommands(2, 1))).isFalse();
  }

  @Test
  void truncatedFrameIsReported() throws IOException {
    byte[] bytes = encodeCommands(1, LARGE_BYTES);

    assertThat(tryDecodeLater(Arrays.copyOf(bytes, bytes.length - 1))).isTrue();
    tasks.forEach(Runnable::run);

    assertThat(errors).hasSize(1);
    assertThat(decodedTerms).isEmpty();
  }

  private boolean tryDecodeLater(byte[] bytes) throws IOException {
    return decoder.tryDecodeLater(
        bytes, frame -> decodedTerms.add(frame.getMessage().getCommands().getTerm()), errors::add);
  }

  private static byte[] encodeCommands(long term, int contentBytes) {
    PeerFrame.Builder frame = PeerFrame.newBuilder();
    frame.getEpochBuilder();
    frame
        .getMessageBuilder()
        .getCommandsBuilder()
        .setTerm(term)
        .addCommandsBuilder()
        .getCommandBuilder()
        .getPutJobBuilder()
        .addContentsBuilder()
        .setData(ByteString.copyFrom(new byte[contentBytes]));
    return frame.build().toByteArray();
  }
}
