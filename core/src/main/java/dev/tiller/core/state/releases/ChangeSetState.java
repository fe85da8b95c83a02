package dev.tiller.core.state.releases;

import dev.tiller.core.model.ChangeSet;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.state.Digests;
import org.jspecify.annotations.Nullable;

/** A change set's header and its changes, by job name. Deleting it takes constant time. */
public record ChangeSetState(ChangeSet record, RecordTable<ReleaseChange> changes) {
  private static final long SET_SEED = 32;
  private static final long CHANGE_SEED = 33;
  private static final long SET_BYTES = 640;
  private static final long CHANGE_BYTES = 160;
  private static final long INPUT_BYTES = 224;
  private static final long DEPENDENCY_BYTES = 56;

  static ChangeSetState createEmpty(ChangeSet record) {
    return new ChangeSetState(
        record,
        RecordTable.createEmpty(
            Digests.hashName(record.getId()) + CHANGE_SEED,
            ReleaseChange::getJobName,
            ChangeSetState::chargeChange));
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
        + DEPENDENCY_BYTES * change.getInput().getDependsOnCount();
  }

  static long hashHeader(@Nullable ChangeSetState set) {
    return set == null ? 0 : Digests.hashRecord(SET_SEED, set.record);
  }

  static long getDigest(@Nullable ChangeSetState set) {
    return set == null ? 0 : hashHeader(set) + set.changes.getDigest();
  }

  static long getChargeBytes(@Nullable ChangeSetState set) {
    return set == null ? 0 : SET_BYTES + set.changes.getChargeBytes();
  }
}
