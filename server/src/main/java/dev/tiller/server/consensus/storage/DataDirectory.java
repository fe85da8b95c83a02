package dev.tiller.server.consensus.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.google.common.hash.Hashing;
import dev.tiller.server.consensus.model.LogPosition;
import dev.tiller.server.consensus.model.Membership;
import dev.tiller.server.consensus.model.Metadata;
import dev.tiller.server.consensus.model.SnapshotDescriptor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft files of one server. Opening them checks every checksum and the high-water mark, and
 * leaves a consistent log. The caller holds the {@link DirectoryLock}.
 */
public final class DataDirectory implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(DataDirectory.class);

  private static final int SEGMENT_BYTES = 8 << 20;

  /** How far the files can be trusted. */
  public enum Status {
    /** They hold everything that this server has acknowledged. */
    INTACT,
    /** They show no damage, but without a mark they could be an old copy. */
    UNVERIFIED,
    /** They are known to lack something that this server may have acknowledged. */
    DAMAGED
  }

  /**
   * Locates a data directory.
   *
   * @param segmentBytes the size of new log segments
   */
  public record Options(
      Path directory, Path markDirectory, int serverId, DiskHook diskHook, int segmentBytes) {
    public Options(Path directory, Path markDirectory, int serverId, DiskHook diskHook) {
      this(directory, markDirectory, serverId, diskHook, SEGMENT_BYTES);
    }
  }

  private final Disk disk;
  private final HighWaterMark mark;
  private final MetadataFile metadata;
  private final SnapshotStore snapshots;
  private final SegmentedLog log;

  private DataDirectory(Options options) throws IOException {
    disk = new Disk(options.directory(), options.diskHook());
    mark = new HighWaterMark(options.markDirectory(), options.directory());
    metadata = new MetadataFile(disk, mark, options.serverId());
    snapshots = new SnapshotStore(disk);
    disk.deleteTemporaryFiles();
    // A process that was killed may have renamed a file without syncing the directory.
    Disk.syncDirectory(options.directory());
    loadMetadata();
    loadSnapshot();
    LogPosition snapshot = snapshots.getDescriptor().getPosition();
    log =
        new SegmentedLog(
            disk,
            mark,
            options.segmentBytes(),
            snapshot,
            SegmentScanner.openSegments(disk, snapshot, this::recordDamage));
  }

  public static DataDirectory open(Options options) throws IOException {
    var directory = new DataDirectory(options);
    try {
      directory.compareLogWithMark();
      return directory;
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  /**
   * Makes an unused directory that of a founding member, if {@code tokenFile} exists, and deletes
   * that file in any case. The directory may hold a snapshot from {@link #seedSnapshot}.
   */
  public static void consumeBootstrapToken(Options options, Path tokenFile, Membership founders)
      throws IOException {
    if (!Files.exists(tokenFile)) {
      return;
    }
    long tokenHash = Hashing.sha256().hashBytes(Files.readAllBytes(tokenFile)).asLong();
    var disk = new Disk(options.directory(), options.diskHook());
    var mark = new HighWaterMark(options.markDirectory(), options.directory());
    var metadata = new MetadataFile(disk, mark, options.serverId());
    // A mark with another token was left by an earlier cluster in the same directory.
    if (isUnused(disk) && mark.getTokenHash() != tokenHash) {
      var snapshots = new SnapshotStore(disk);
      snapshots.loadLatestSnapshot();
      LogPosition position = snapshots.getDescriptor().getPosition();
      mark.deleteFile();
      metadata.updateMetadata(
          builder -> builder.setTerm(position.getTerm()).setMembership(founders));
      mark.create(tokenHash, metadata.get().getSequence(), position);
    }
    Files.delete(tokenFile);
    Disk.syncDirectory(Objects.requireNonNull(tokenFile.toAbsolutePath().getParent()));
  }

  public static void deleteMark(Path directory, Path markDirectory) throws IOException {
    new HighWaterMark(markDirectory, directory).deleteFile();
  }

  /** Stores the snapshot from which a founding member of a restored cluster starts. */
  public static void seedSnapshot(Path directory, SnapshotDescriptor descriptor, FileContent body)
      throws IOException {
    var disk = new Disk(directory, DiskHook.NONE);
    var snapshots = new SnapshotStore(disk);
    snapshots.loadLatestSnapshot();
    if (!isUnused(disk) || snapshots.getLatest() != null) {
      throw new IOException(
          "%s already holds data; restore needs an empty one".formatted(directory));
    }
    snapshots.publishSnapshot(snapshots.writeSnapshot(descriptor, body));
  }

  public MetadataFile getMetadata() {
    return metadata;
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  public SegmentedLog getLog() {
    return log;
  }

  public Status getStatus() {
    if (!metadata.get().getDamage().isEmpty()) {
      return Status.DAMAGED;
    }
    return mark.isPresent() ? Status.INTACT : Status.UNVERIFIED;
  }

  /** Returns the last entry that the log or the snapshot holds durably. */
  public LogPosition getLastPosition() {
    return Positions.selectNewer(log.getLastPosition(), snapshots.getDescriptor().getPosition());
  }

  /** Returns whether the log may still lack an entry that this server acknowledged and lost. */
  public boolean isBelowFloor() {
    return Positions.isOlder(getLastPosition(), metadata.get().getFloor());
  }

  /** Returns the newest membership that this server knows, which may be uncommitted or empty. */
  public Membership getMembership() {
    Metadata stored = metadata.get();
    if (stored.getIsMembershipForced() || isBelowFloor() || getLastPosition().getIndex() == 0) {
      return stored.getMembership();
    }
    SnapshotDescriptor snapshot = snapshots.getDescriptor();
    return Objects.requireNonNullElse(
        log.findMembershipAfter(snapshot.getPosition().getIndex()), snapshot.getMembership());
  }

  /** Stores the outcome of recovery, after which the directory is intact. */
  public void completeRecovery(long term, String spentVote, LogPosition floor, Membership members)
      throws IOException {
    metadata.updateMetadata(builder ->
        builder
            .setTerm(Math.max(term, builder.getTerm()))
            .setVotedFor(spentVote)
            .setFloor(Positions.selectNewer(floor, builder.getFloor()))
            .setMembership(members)
            .clearDamage());
    mark.create(mark.getTokenHash(), metadata.get().getSequence(), getLastPosition());
  }

  /** Imposes {@code survivors}, and gives up whatever none of their disks holds. */
  public void forceMembership(Membership survivors) throws IOException {
    mark.deleteFile();
    metadata.updateMetadata(builder ->
        builder.clearFloor().clearDamage().setMembership(survivors).setIsMembershipForced(true));
  }

  /** Sets the snapshot aside. The directory must be reopened, which also removes the log. */
  public void discardSnapshot(String damage) throws IOException {
    recordDamage(damage);
    snapshots.discardFiles();
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  private static boolean isUnused(Disk disk) throws IOException {
    return !MetadataFile.existsIn(disk) && disk.listFiles(Segment.SUFFIX).isEmpty();
  }

  private void loadMetadata() throws IOException {
    if (!MetadataFile.existsIn(disk)) {
      recordDamage("the data directory is empty or lacks its metadata file");
      return;
    }
    try {
      metadata.loadFile();
    } catch (CorruptionException e) {
      recordDamage(String.valueOf(e.getMessage()));
      return;
    }
    if (metadata.get().getSequence() < mark.getMetadataSequence()) {
      recordDamage(
          "the metadata has sequence %d, but the high-water mark has %d"
              .formatted(metadata.get().getSequence(), mark.getMetadataSequence()));
    } else if (metadata.get().getSequence() > mark.getMetadataSequence()) {
      // The directory may have run under another mark, for example on another machine.
      mark.deleteFile();
    }
  }

  private void loadSnapshot() throws IOException {
    try {
      snapshots.loadLatestSnapshot();
    } catch (CorruptionException e) {
      discardSnapshot(String.valueOf(e.getMessage()));
    }
  }

  private void compareLogWithMark() throws IOException {
    if (getStatus() != Status.INTACT) {
      return;
    }
    long markIndex = mark.getLogIndex();
    long snapshotIndex = snapshots.getDescriptor().getPosition().getIndex();
    LogEntry entry = log.readEntry(markIndex);
    if (markIndex > snapshotIndex
        && (entry == null || !mark.matchesLogTerm(entry.getId().getTerm()))) {
      recordDamage(
          "the log ends at index %d and lacks the entry at the high-water mark, index %d"
              .formatted(log.getLastPosition().getIndex(), markIndex));
      return;
    }
    // Later entries were never acknowledged. If their sync failed, Linux may have kept them in the
    // page cache as clean pages, which a second sync would not write.
    log.truncateSuffix(Math.max(markIndex, snapshotIndex));
  }

  private void recordDamage(String damage) throws IOException {
    if (metadata.get().getDamage().isEmpty()) {
      logger.warn("this server recovers from its peers: {}", damage);
      metadata.updateMetadata(builder -> builder.setDamage(damage));
    }
  }
}
