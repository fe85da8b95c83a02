package dev.tiller.server.log.storage;

import dev.tiller.raft.DiskStatus;
import dev.tiller.raft.Positions;
import dev.tiller.raft.RaftCore;
import dev.tiller.raft.StoredState;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.log.model.Metadata;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft files of one server. Opening them syncs them, checks every checksum and the high-water
 * mark, and leaves a consistent log. No other instance may use the same {@link Disk} meanwhile.
 */
public final class DataDirectory implements Closeable {
  public static final int DEFAULT_SEGMENT_BYTES = 4 << 20;

  private static final Logger logger = LoggerFactory.getLogger(DataDirectory.class);

  /**
   * How to open a data directory.
   *
   * @param segmentBytes the size of new log segments
   * @param random yields the segments' salts, which users must not be able to predict
   * @param allocationExecutor prepares the next segment ahead of the append that needs it
   */
  public record Options(
      Disk disk,
      int serverId,
      DiskHook diskHook,
      int segmentBytes,
      Random random,
      Executor allocationExecutor) {
    /** For a command on the files of a stopped server. */
    public Options(Disk disk, int serverId) {
      this(disk, serverId, DiskHook.NONE, DEFAULT_SEGMENT_BYTES, new SecureRandom(), Runnable::run);
    }
  }

  private final Disk disk;
  private final HighWaterMark mark;
  private final MetadataFile metadata;
  private final DetachedSegments detachedSegments;
  private final SnapshotStore snapshots;
  private final SegmentedLog log;
  private final long snapshotWallMillis;
  private NavigableMap<Long, Long> prefixWallMillisByIndex = new TreeMap<>();
  private long tokenHash;

  private DataDirectory(Options options) throws IOException {
    disk = options.disk();
    var directory = new DurableFiles(disk, options.diskHook(), options.random());
    mark = new HighWaterMark(disk);
    metadata = new MetadataFile(directory, mark, options.serverId());
    detachedSegments = new DetachedSegments(directory);
    snapshots = new SnapshotStore(directory, detachedSegments);
    directory.deleteTemporaryFiles();
    // The files may be an unsynced copy, or a killed process may just have renamed one.
    for (String suffix :
        List.of(
            MetadataFile.FILE_NAME,
            StoredSnapshot.PART_SUFFIX,
            StoredSnapshot.SUFFIX,
            Segment.SUFFIX)) {
      directory.syncFiles(suffix);
    }
    disk.syncDirectory();
    loadToken();
    loadMetadata();
    loadSnapshot();
    snapshotWallMillis = snapshots.readWrittenWallMillis();
    Position snapshot = getSnapshotPosition();
    log =
        new SegmentedLog(
            directory,
            mark,
            metadata,
            options,
            snapshot,
            SegmentScanner.openSegments(
                directory, metadata, snapshot, detachedSegments, this::recordDamage));
  }

  public static DataDirectory open(Options options) throws IOException {
    var directory = new DataDirectory(options);
    try {
      directory.checkTokenUnused();
      directory.compareLogWithMark();
      directory.upgradeMetadata();
      directory.metadata.updateEpochFile();
      directory.checkLogExists();
      directory.prefixWallMillisByIndex =
          directory.log.readPrefixWallMillis(directory.getSnapshotPosition().getIndex());
      return directory;
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  /** Reads neither the log nor the snapshot, and changes nothing. Returns null if unknown. */
  public static @Nullable Epoch readEpoch(Options options) throws IOException {
    return createMetadataFile(options).readEpoch();
  }

  /** Returns the incarnation that has run with the files, or 0 if unknown. Changes nothing. */
  public static long readIncarnation(Options options) throws IOException {
    MetadataFile metadata = createMetadataFile(options);
    try {
      return metadata.loadFile() ? metadata.get().getIncarnation() : 0;
    } catch (CorruptionException _) {
      // The opening of the directory records this damage.
      return 0;
    }
  }

  private static MetadataFile createMetadataFile(Options options) throws IOException {
    var directory = new DurableFiles(options.disk(), options.diskHook(), options.random());
    return new MetadataFile(directory, new HighWaterMark(options.disk()), options.serverId());
  }

  public static boolean isMetadataFile(@Nullable String fileName) {
    return MetadataFile.FILE_NAME.equals(fileName);
  }

  /** Stores the snapshot from which a founding server starts. */
  public static void seedSnapshot(Options options, SnapshotInfo info, FileContent body)
      throws IOException {
    var directory = new DurableFiles(options.disk(), options.diskHook(), options.random());
    if (!options.disk().listFiles().isEmpty()) {
      throw new IOException("the data directory already holds data; a new cluster needs it empty");
    }
    new SnapshotStore(directory, new DetachedSegments(directory))
        .writeSnapshot(info, body::writeTo);
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  public SegmentedLog getLog() {
    return log;
  }

  /** Returns when the snapshot that was found at opening had been written, or 0. */
  public long getSnapshotWallMillis() {
    return snapshotWallMillis;
  }

  /**
   * Returns the indexes before which the snapshot covered whole segments at opening, each with the
   * time at which the last of those segments had been written.
   */
  public NavigableMap<Long, Long> getPrefixWallMillisByIndex() {
    return prefixWallMillisByIndex;
  }

  /** Returns what is wrong with the files. It is empty unless the status is DAMAGED. */
  public String getDamage() {
    return metadata.get().getDamage();
  }

  /** Returns why the files are a fork of the cluster's history, or an empty string. */
  public String getFork() {
    return metadata.get().getFork();
  }

  /** Returns whether the files may be an old image, of which only a worker can know. */
  public boolean isUnverifiedSoleVoter() {
    return metadata.get().getIsUnverifiedSoleVoter();
  }

  /** The next write of the metadata stores {@code incarnation}. */
  public void setIncarnation(long incarnation) {
    metadata.setIncarnation(incarnation);
  }

  public void recordFork(String reason) throws IOException {
    metadata.updateMetadata(builder -> builder.setFork(reason));
  }

  public DiskStatus getStatus() {
    if (!getDamage().isEmpty()) {
      return DiskStatus.DAMAGED;
    }
    if (tokenHash != 0) {
      return DiskStatus.FOUNDING;
    }
    return mark.isPresent() ? DiskStatus.INTACT : DiskStatus.UNVERIFIED;
  }

  /** Returns whether the files are undamaged, and no older than when {@code earlier} was closed. */
  public boolean isContinuationOf(DataDirectory earlier) {
    return getDamage().isEmpty()
        && metadata.get().getSequence() >= earlier.metadata.get().getSequence()
        && !Positions.isOlder(log.getLastPosition(), earlier.log.getLastPosition());
  }

  public StoredState readStoredState() {
    return new StoredState(
        getStatus(),
        metadata.get().getHardState(),
        snapshots.getLatest().info(),
        log.listTermStarts(),
        log.getLastPosition().getIndex(),
        log.listMemberships());
  }

  /** Throws if no segment can be allocated, even without the entries that the snapshot covers. */
  public void ensureWritable() throws IOException {
    try {
      log.checkWritable();
    } catch (IOException _) {
      log.truncatePrefix(getSnapshotPosition().getIndex());
      log.checkWritable();
    }
  }

  public void saveHardState(HardState state) throws IOException {
    detachedSegments.discardFiles();
    metadata.updateMetadata(builder -> builder.setHardState(state));
  }

  /** Declares that the files hold everything that this server has acknowledged. */
  public void markIntact() throws IOException {
    markIntact(false);
  }

  /** {@code isUnverifiedSoleVoter} records that no peer and no operator has confirmed the files. */
  public void markIntact(boolean isUnverifiedSoleVoter) throws IOException {
    metadata.updateMetadata(
        builder -> builder.clearDamage().setIsUnverifiedSoleVoter(isUnverifiedSoleVoter));
    mark.create(
        tokenHash == 0 ? mark.getTokenHash() : tokenHash,
        metadata.get().getSequence(),
        log.getLastPosition());
    deleteToken();
  }

  /** Starts a new epoch with {@code survivors}, and gives up whatever none of their disks holds. */
  public void forceMembership(List<Peer> survivors) throws IOException {
    HardState forced = RaftCore.forceMembership(readStoredState(), survivors);
    detachedSegments.discardFiles();
    mark.delete();
    deleteToken();
    metadata.updateMetadata(builder ->
        builder
            .clearDamage()
            .clearFork()
            .clearIncarnation()
            .clearLegacyIsMembershipForced()
            .setHardState(forced));
  }

  @Override
  public void close() throws IOException {
    snapshots.close();
    log.close();
  }

  private Position getSnapshotPosition() {
    return snapshots.getLatest().info().getPosition();
  }

  private void loadToken() throws IOException {
    tokenHash = disk.readTokenHash();
    if (tokenHash != 0 && tokenHash == mark.getTokenHash()) {
      deleteToken();
    } else if (tokenHash != 0 && mark.isPresent()) {
      // The mark may be that of an earlier cluster in the same directory.
      mark.delete();
    }
  }

  private void deleteToken() throws IOException {
    disk.deleteToken();
    tokenHash = 0;
  }

  private void loadMetadata() throws IOException {
    try {
      if (!metadata.loadFile() && tokenHash == 0) {
        recordDamage("the data directory is empty or lacks its metadata file");
      }
    } catch (CorruptionException e) {
      recordDamage(String.valueOf(e.getMessage()));
    }
    if (metadata.get().getSequence() < mark.getMetadataSequence()) {
      recordDamage(
          "the metadata has sequence %d, but the high-water mark has %d"
              .formatted(metadata.get().getSequence(), mark.getMetadataSequence()));
    } else if (mark.isPresent() && metadata.get().getSequence() > mark.getMaxMetadataSequence()) {
      // The directory may have run under another mark, for example on another machine.
      mark.delete();
    }
  }

  private void loadSnapshot() throws IOException {
    try {
      snapshots.loadLatestSnapshot();
    } catch (CorruptionException e) {
      recordDamage(String.valueOf(e.getMessage()));
      snapshots.discardFiles();
    }
  }

  /** A token lets a server found a cluster only from the files that were written with it. */
  private void checkTokenUnused() throws IOException {
    if (tokenHash != 0 && log.getLastPosition().getIndex() != StoredState.FOUNDING_INDEX) {
      recordDamage("the data directory has a bootstrap token, but is empty or has been used");
    }
  }

  /** A server that has taken part has a segment file at all times, and a snapshot or an entry. */
  private void checkLogExists() throws IOException {
    if (getStatus() == DiskStatus.UNVERIFIED
        && !readStoredState().isForcedRecoveryPending()
        && (log.getLastPosition().getIndex() == 0
            || disk.listFiles().stream().noneMatch(name -> name.endsWith(Segment.SUFFIX)))) {
      recordDamage("the data directory has lost its log");
    }
  }

  private void compareLogWithMark() throws IOException {
    if (getStatus() != DiskStatus.INTACT) {
      // No mark says which entries were synced, and a recovered server acknowledges them all.
      log.rewriteLastSegment();
      return;
    }
    long markIndex = mark.getLogIndex();
    Position snapshot = getSnapshotPosition();
    long storedTerm = log.findTerm(markIndex);
    if (markIndex <= snapshot.getIndex()
        || (storedTerm != 0 && mark.compareLogTerm(storedTerm) == 0)) {
      // If the sync of later entries failed, Linux may have kept them in the page cache as clean
      // pages, which a second sync would not write.
      if (mark.isExact()) {
        log.truncateSuffix(Math.max(markIndex, snapshot.getIndex()));
      } else {
        log.rewriteLastSegment();
        mark.create(mark.getTokenHash(), metadata.get().getSequence(), log.getLastPosition());
      }
    } else if (storedTerm != 0 || mark.compareLogTerm(snapshot.getTerm()) >= 0) {
      // Otherwise a fetched snapshot of a later term has superseded the marked entry.
      recordDamage(
          "the log ends at index %d and lacks the entry at the high-water mark, index %d"
              .formatted(log.getLastPosition().getIndex(), markIndex));
    }
  }

  /** Format version 1 stores an unfinished recovery as a floor, or as a forced membership. */
  private void upgradeMetadata() throws IOException {
    Metadata legacy = metadata.get();
    if (!legacy.hasHardState() && legacy.getLegacyTerm() != 0) {
      if (Positions.isOlder(log.getLastPosition(), legacy.getLegacyFloor())) {
        recordDamage("its recovery was unfinished at the upgrade");
      }
      saveHardState(LegacyFormat.toHardState(legacy));
    }
    if (legacy.getLegacyIsMembershipForced()) {
      forceMembership(LegacyFormat.parsePeers(legacy.getLegacyMembership().getVotersList()));
    }
  }

  /** Makes the status DAMAGED until this server has recovered. */
  public void recordDamage(String damage) throws IOException {
    if (getDamage().isEmpty()) {
      logger.warn("this server recovers from its peers: {}", damage);
      metadata.updateMetadata(builder -> builder.setDamage(damage));
    }
  }
}
