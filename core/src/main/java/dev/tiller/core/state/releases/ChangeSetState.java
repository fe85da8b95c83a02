package dev.tiller.core.state.releases;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.ChangeSet;
import dev.tiller.core.model.ChangeSetChunk;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.state.Digests;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A change set. Deleting it takes constant time.
 *
 * @param changes by job name
 * @param chunks those of the packed specs of {@code changes}, each once
 */
public record ChangeSetState(
    ChangeSet record, RecordTable<ReleaseChange> changes, RecordTable<ChangeSetChunk> chunks) {
  private static final long SET_SEED = 32;
  private static final long CHANGE_SEED = 33;
  private static final long CHUNK_SEED = 34;
  public static final long SET_BYTES = 640;
  private static final long CHANGE_BYTES = 160;
  private static final long INPUT_BYTES = 224;
  private static final long DEPENDENCY_BYTES = 56;
  private static final long FORMER_JOB_BYTES = 256;
  private static final long CHUNK_BYTES = 192;

  static ChangeSetState createEmpty(ChangeSet record) {
    return new ChangeSetState(
        record,
        RecordTable.createEmpty(
            Digests.hashName(record.getId()) + CHANGE_SEED,
            ReleaseChange::getJobName,
            ChangeSetState::chargeChange),
        RecordTable.createEmpty(
            Digests.hashName(record.getId()) + CHUNK_SEED,
            ChangeSetChunk::getId,
            ChangeSetState::chargeChunk));
  }

  public String getId() {
    return record.getId();
  }

  public boolean isUpload() {
    return record.getExpiresAtMs() != 0;
  }

  public static long chargeChange(ReleaseChange change) {
    return CHANGE_BYTES
        + change.getSerializedSize()
        + (change.hasInput() ? INPUT_BYTES : 0)
        + (change.hasFormerJob() ? FORMER_JOB_BYTES : 0)
        + DEPENDENCY_BYTES * change.getInput().getDependsOnCount();
  }

  public static long chargeChunk(ChangeSetChunk chunk) {
    return CHUNK_BYTES + chunk.getSerializedSize();
  }

  public static String formatChunkId(ContentId id) {
    return HexFormat.of().toHexDigits(id.high()) + HexFormat.of().toHexDigits(id.low());
  }

  /** Returns {@code spec}, which is of a change in this set, with its command, env and files. */
  public JobSpec unpackSpec(JobSpec spec) {
    return spec.getTask().getContentIds().isEmpty()
        ? spec
        : spec.toBuilder()
            .setTask(PackedSpec.unpackTemplate(spec.getTask(), this::getChunkData))
            .build();
  }

  private ByteString getChunkData(ContentId id) {
    ChangeSetChunk chunk = chunks.findRecord(formatChunkId(id));
    if (chunk == null) {
      throw new IllegalStateException("content=%s is missing in set=%s".formatted(id, getId()));
    }
    return chunk.getData();
  }

  static long hashHeader(@Nullable ChangeSetState set) {
    return set == null ? 0 : Digests.hashRecord(SET_SEED, set.record);
  }

  static long getDigest(@Nullable ChangeSetState set) {
    return set == null ? 0 : hashHeader(set) + set.changes.getDigest() + set.chunks.getDigest();
  }

  public static long getChargeBytes(@Nullable ChangeSetState set) {
    return set == null ? 0 : SET_BYTES + set.changes.getChargeBytes() + set.chunks.getChargeBytes();
  }
}
