package dev.tiller.server.inputs;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.inputs.FileDeltas;
import dev.tiller.protocol.wire.FileDelta;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.server.inputs.InputRenderer.Rendering;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes large inputs as their difference from those that a worker was sent before. */
final class DeltaEncoder {
  private static final int MAX_BASE_BYTES = 16 << 20;
  private static final int MAX_DELTA_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 512;
  private static final int PART_OVERHEAD_BYTES = 96;

  private record Change(HashCode baseDigest, HashCode digest) {}

  private final Cache<HashCode, TaskInputs> basesByDigest =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_BASE_BYTES)
          .<HashCode, TaskInputs>weigher((_, inputs) ->
              inputs.getSerializedSize() + (1 + inputs.getFilesCount()) * ENTRY_OVERHEAD_BYTES)
          .build();

  /** The workers of a job share each. */
  private final Cache<Change, List<FileDelta>> deltasByChange =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_DELTA_BYTES)
          .<Change, List<FileDelta>>weigher((_, deltas) -> weighDeltas(deltas))
          .build();

  /** Returns the whole inputs if those of {@code baseDigest} are evicted, or differ too much. */
  TaskInputs.Builder encodeInputs(Rendering rendering, @Nullable HashCode baseDigest) {
    TaskInputs inputs = rendering.inputs();
    TaskInputs.Builder message =
        inputs.toBuilder().setDigest(ByteString.copyFrom(rendering.digest().asBytes()));

    basesByDigest
        .asMap()
        .computeIfAbsent(
            rendering.digest(),
            _ -> TaskInputs.newBuilder().addAllFiles(inputs.getFilesList()).build());
    TaskInputs base = baseDigest == null ? null : basesByDigest.getIfPresent(baseDigest);
    if (baseDigest == null || base == null) {
      return message;
    }
    List<FileDelta> deltas =
        deltasByChange
            .asMap()
            .computeIfAbsent(
                new Change(baseDigest, rendering.digest()), _ -> computeDeltas(base, inputs));
    if (!deltas.isEmpty() && deltas.size() == inputs.getFilesCount()) {
      message.setBaseDigest(ByteString.copyFrom(baseDigest.asBytes())).addAllDeltas(deltas);
      message.getFilesBuilderList().forEach(file -> file.clearContent());
    }
    return message;
  }

  /** Returns no deltas unless they save half of the bytes. */
  private static List<FileDelta> computeDeltas(TaskInputs base, TaskInputs inputs) {
    List<FileDelta> deltas =
        inputs.getFilesList().stream()
            .map(file ->
                FileDeltas.computeDelta(
                    FileDeltas.findFile(base, file.getPath()).getContentBytes(),
                    file.getContentBytes()))
            .toList();
    int byteCount = deltas.stream().mapToInt(FileDelta::getSerializedSize).sum();
    return byteCount < inputs.getSerializedSize() / 2 ? deltas : List.of();
  }

  private static int weighDeltas(List<FileDelta> deltas) {
    return ENTRY_OVERHEAD_BYTES
        + deltas.stream()
            .mapToInt(
                delta -> delta.getSerializedSize() + delta.getPartsCount() * PART_OVERHEAD_BYTES)
            .sum();
  }
}
