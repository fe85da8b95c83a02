package dev.tiller.protocol.inputs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.InlineFile;
import dev.tiller.protocol.wire.FileDelta;
import dev.tiller.protocol.wire.TaskInputs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Computes and applies a {@link FileDelta}, in linear time. See journal/rendered-inputs.md. */
public final class FileDeltas {
  /** A shorter segment starts no copy, which would be about as large as its text. */
  private static final int MIN_SEGMENT_BYTES = 12;

  private FileDeltas() {}

  /** Finds the segments of {@code target}, which end at a newline or comma, in {@code base}. */
  public static FileDelta computeDelta(ByteString base, ByteString target) {
    byte[] baseBytes = base.toByteArray();
    Map<ByteBuffer, Integer> offsetsBySegment = new HashMap<>();
    for (int start = 0, end; start < baseBytes.length; start = end) {
      end = findSegmentEnd(baseBytes, start);
      if (end - start >= MIN_SEGMENT_BYTES) {
        offsetsBySegment.putIfAbsent(ByteBuffer.wrap(baseBytes, start, end - start), start);
      }
    }
    byte[] bytes = target.toByteArray();
    FileDelta.Builder delta = FileDelta.newBuilder();
    int literalStart = 0;
    for (int start = 0, end; start < bytes.length; start = end) {
      end = findSegmentEnd(bytes, start);
      Integer offset = offsetsBySegment.get(ByteBuffer.wrap(bytes, start, end - start));
      if (offset != null) {
        int length =
            Arrays.mismatch(bytes, start, bytes.length, baseBytes, offset, baseBytes.length);
        end = length < 0 ? bytes.length : start + length;
        delta
            .addPartsBuilder()
            .setLiteral(ByteString.copyFrom(bytes, literalStart, start - literalStart))
            .setBaseOffset(offset)
            .setBaseLength(end - start);
        literalStart = end;
      }
    }
    delta
        .addPartsBuilder()
        .setLiteral(ByteString.copyFrom(bytes, literalStart, bytes.length - literalStart));
    return delta.build();
  }

  public static String applyDelta(String base, FileDelta delta) {
    byte[] baseBytes = base.getBytes(UTF_8);
    ByteBuffer result =
        ByteBuffer.allocate(
            delta.getPartsList().stream()
                .mapToInt(part -> part.getLiteral().size() + part.getBaseLength())
                .sum());
    for (FileDelta.Part part : delta.getPartsList()) {
      part.getLiteral().copyTo(result);
      result.put(baseBytes, part.getBaseOffset(), part.getBaseLength());
    }
    return new String(result.array(), UTF_8);
  }

  /** {@code base} must be the inputs whose digest is the {@code base_digest} of {@code inputs}. */
  public static TaskInputs applyDeltas(TaskInputs base, TaskInputs inputs) {
    TaskInputs.Builder complete = inputs.toBuilder().clearBaseDigest().clearDeltas();
    for (int index = 0; index < inputs.getDeltasCount(); index++) {
      InlineFile file = inputs.getFiles(index);
      String baseContent = findFile(base, file.getPath()).getContent();
      complete.setFiles(
          index, file.toBuilder().setContent(applyDelta(baseContent, inputs.getDeltas(index))));
    }
    return complete.build();
  }

  /** Returns an empty file if {@code inputs} has none at {@code path}. */
  public static InlineFile findFile(TaskInputs inputs, String path) {
    return inputs.getFilesList().stream()
        .filter(file -> file.getPath().equals(path))
        .findFirst()
        .orElse(InlineFile.getDefaultInstance());
  }

  private static int findSegmentEnd(byte[] bytes, int start) {
    int end = start;
    while (end < bytes.length - 1 && bytes[end] != '\n' && bytes[end] != ',') {
      end++;
    }
    return end + 1;
  }
}
