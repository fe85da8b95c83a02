package dev.tiller.server.log.storage;

import dev.tiller.raft.model.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the segments that continue the snapshot, and removes all others but the detached ones.
 *
 * <p>A crash can tear only the last batch, because a batch is synced before the next is written. So
 * an invalid record is a torn tail unless a record of a later batch follows it.
 */
final class SegmentScanner {
  /** Records damage durably, before the evidence is removed. */
  interface DamageRecorder {
    void recordDamage(String damage) throws IOException;
  }

  private final long snapshotIndex;
  private final DetachedSegments detachedSegments;
  private final List<Segment> segments = new ArrayList<>();
  private String damage = "";
  private long lastNonEmptyNumber;

  private SegmentScanner(long snapshotIndex, DetachedSegments detachedSegments) {
    this.detachedSegments = detachedSegments;
    this.snapshotIndex = snapshotIndex;
  }

  /** Returns consecutive, non-empty and durable segments. */
  static List<Segment> openSegments(
      DurableFiles directory,
      MetadataFile metadata,
      Position snapshot,
      DetachedSegments detachedSegments,
      DamageRecorder recorder)
      throws IOException {
    var scanner = new SegmentScanner(snapshot.getIndex(), detachedSegments);
    try {
      List<String> files = directory.listFiles(Segment.SUFFIX);
      for (String file : files) {
        scanner.scanFile(directory.getDisk(), file);
      }
      long recordedNumber = metadata.get().getLastSegmentNumber();
      if (scanner.lastNonEmptyNumber < recordedNumber) {
        scanner.noteDamage(
            "the data directory has lost its log segment " + Segment.formatName(recordedNumber));
      }
      if (!scanner.damage.isEmpty()) {
        recorder.recordDamage(scanner.damage);
      }
      if (!scanner.continuesSnapshot(snapshot)) {
        scanner.closeSegments();
      }
      long keptNumber = scanner.segments.isEmpty() ? 0 : scanner.segments.getLast().getFileNumber();
      metadata.recordLastSegment(Math.min(recordedNumber, keptNumber));
      scanner.removeOtherData(directory, files);
      return scanner.segments;
    } catch (IOException e) {
      scanner.closeSegments();
      throw e;
    }
  }

  private void scanFile(Disk disk, String file) throws IOException {
    Segment segment;
    try {
      segment = Segment.scanFile(disk, file, DirectBuffers::borrowBuffer);
    } catch (CorruptionException e) {
      noteDamage(String.valueOf(e.getMessage()));
      return;
    }
    lastNonEmptyNumber = segment.isEmpty() ? lastNonEmptyNumber : segment.getFileNumber();
    if (segment.isEmpty()) {
      segment.close();
    } else if (!segments.isEmpty() && segment.getFirstIndex() == getNextIndex()) {
      // No record is missing, whatever lay between the two segments.
      damage = "";
      segments.add(segment);
    } else if (segment.getFirstIndex() <= snapshotIndex + 1) {
      // The snapshot covers whatever is missing before this segment.
      closeSegments();
      damage = "";
      segments.add(segment);
    } else {
      noteDamage(
          "%s starts at index %d instead of %d"
              .formatted(file, segment.getFirstIndex(), getNextIndex()));
      segment.close();
      if (snapshotIndex == 0 && segments.isEmpty()) {
        detachedSegments.addFile(file);
      }
    }
    if (segment.getLastStrandedBatchIndex() > getNextIndex()) {
      noteDamage("index %d in %s fails its checksum".formatted(getNextIndex(), file));
    }
  }

  /** The log may end before the snapshot, or conflict with it, after a crash in an installation. */
  private boolean continuesSnapshot(Position snapshot) {
    for (Segment segment : segments) {
      if (segment.getFirstIndex() > snapshotIndex) {
        return true;
      }
      if (segment.getLastIndex() >= snapshotIndex) {
        return segment.getTerm(snapshotIndex) == snapshot.getTerm();
      }
    }
    return false;
  }

  /** Proceeds from the newest file, so that a crash leaves a prefix of the log. */
  private void removeOtherData(DurableFiles directory, List<String> files) throws IOException {
    Set<String> keptFiles = new HashSet<>(segments.stream().map(Segment::getName).toList());
    keptFiles.addAll(detachedSegments.listFiles());
    if (keptFiles.isEmpty() && damage.isEmpty() && !files.isEmpty()) {
      // One header stays, so that an empty log is distinguishable from lost files.
      try (Segment last =
          Segment.scanFile(directory.getDisk(), files.getLast(), DirectBuffers::borrowBuffer)) {
        last.sealAtIndex(0);
      }
      keptFiles.add(files.getLast());
    }
    for (String file : files.reversed()) {
      if (keptFiles.contains(file)) {
        continue;
      }
      if (damage.isEmpty()) {
        directory.deleteFile(file);
      } else {
        directory.discardFile(file);
      }
    }
    if (!segments.isEmpty()) {
      Segment last = segments.getLast();
      if (!damage.isEmpty()) {
        directory.getDisk().preserveFile(last.getName());
      }
      last.sealAtIndex(last.getLastIndex());
    }
  }

  private long getNextIndex() {
    return (segments.isEmpty() ? snapshotIndex : segments.getLast().getLastIndex()) + 1;
  }

  private void noteDamage(String description) {
    if (damage.isEmpty()) {
      damage = description;
    }
  }

  private void closeSegments() throws IOException {
    for (Segment segment : segments) {
      segment.close();
    }
    segments.clear();
  }
}
