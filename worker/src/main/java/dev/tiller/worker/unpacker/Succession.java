package dev.tiller.worker.unpacker;

import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells an updated artifact from a removed and an added one, since artifacts have no names. A new
 * artifact updates a previous one with the same path in the job. If that path has gained or lost
 * artifacts, only a common file shows which ones belong together.
 */
final class Succession {
  /** How the job's artifacts differ from those of the previous start, in any directory. */
  record Change(Set<String> previousIds, Set<String> removedIds, Set<String> insertedIds) {
    /** {@code previousIds} is empty if they are unknown. */
    static Change between(Set<String> previousIds, List<Artifact> artifacts) {
      var change = new Change(previousIds, new HashSet<>(previousIds), new HashSet<>());
      for (Artifact artifact : artifacts) {
        change.removedIds().remove(artifact.id());
        if (!previousIds.isEmpty() && !previousIds.contains(artifact.id())) {
          change.insertedIds().add(artifact.id());
        }
      }
      return change;
    }

    /**
     * Returns whether the previous start is the last one that has unpacked into the volume of
     * {@code entries}. Another worker may have done so since, or that start lacked the volume.
     */
    boolean agreesWith(Collection<Manifest.Entry> entries) {
      return entries.stream()
          .filter(entry -> !entry.isRetired() && !entry.owner().endsWith(UNFINISHED))
          .allMatch(entry -> previousIds.contains(entry.owner()));
    }
  }

  /** Replaces the SHA-256 in the owner of a file that an unfinished update may have changed. */
  private static final String UNFINISHED = "unfinished";

  private final Set<String> currentIds = new HashSet<>();
  private final Set<String> newIds = new HashSet<>();
  private final Set<String> supersededIds = new HashSet<>();
  private final Set<String> overlappedIds = new HashSet<>();
  private final Set<String> addedIds = new HashSet<>();

  /** {@code currentFiles} are those of the task's artifacts. */
  Succession(
      Map<Path, Manifest.Entry> entries, Map<Path, Volume.StagedFile> currentFiles, Change change) {
    Set<List<String>> overlappingPairs = new HashSet<>();
    for (Map.Entry<Path, Volume.StagedFile> file : currentFiles.entrySet()) {
      currentIds.add(file.getValue().owner());
      Manifest.Entry entry = entries.get(file.getKey());
      if (entry != null && !entry.owner().equals(file.getValue().owner())) {
        overlappingPairs.add(List.of(entry.owner(), file.getValue().owner()));
        overlappedIds.add(entry.owner());
      }
    }
    overlappedIds.removeAll(currentIds);
    newIds.addAll(currentIds);
    Set<String> previousIds = new HashSet<>();
    if (change.agreesWith(entries.values())) {
      // The entries and the files lack the artifacts that have no file in this volume.
      newIds.addAll(change.insertedIds());
      previousIds.addAll(change.removedIds());
      entries.values().forEach(entry -> previousIds.remove(entry.owner()));
    }
    Set<String> unfinishedIds = new HashSet<>();
    for (Manifest.Entry entry : entries.values()) {
      newIds.remove(entry.owner());
      if (!entry.isRetired() && !currentIds.contains(entry.owner())) {
        (entry.owner().endsWith(UNFINISHED) ? unfinishedIds : previousIds).add(entry.owner());
      }
    }
    addedIds.addAll(newIds);
    for (String newId : newIds) {
      List<String> candidates = filterByTarget(previousIds, newId);
      int gainedCount = filterByTarget(newIds, newId).size() - candidates.size();
      for (String previousId : candidates) {
        boolean hasCommonFile = overlappingPairs.contains(List.of(previousId, newId));
        if (hasCommonFile || gainedCount >= 0) {
          supersededIds.add(previousId);
        }
        if (hasCommonFile || gainedCount <= 0) {
          addedIds.remove(newId);
        }
      }
    }
    for (String unfinishedId : unfinishedIds) {
      List<String> successors = filterByTarget(currentIds, unfinishedId);
      if (!successors.isEmpty()) {
        supersededIds.add(unfinishedId);
        successors.forEach(addedIds::remove);
      }
    }
  }

  /** Returns an owner that every artifact with the same path as {@code id} supersedes. */
  static String getUnfinishedOwner(String id) {
    return Artifact.getTargetKey(id) + UNFINISHED;
  }

  boolean isCurrent(String id) {
    return currentIds.contains(id);
  }

  /** Returns whether the unchanged files of {@code id} that no artifact contains are obsolete. */
  boolean isSuperseded(String id) {
    return supersededIds.contains(id);
  }

  /** Returns whether {@code id} has lost a file to another artifact, so that its return is new. */
  boolean isOverlapped(String id) {
    return overlappedIds.contains(id);
  }

  /** Returns whether {@code id} is new in the volume, and is no update. */
  boolean isAdded(String id) {
    return addedIds.contains(id);
  }

  /**
   * Returns whether the artifact {@code id} replaces the file of {@code entry} even if a task has
   * changed it. The file must be of an artifact that the previous start had and this one lacks, or
   * remain of an earlier version.
   */
  boolean replacesChangedFile(String id, Manifest.Entry entry) {
    return newIds.contains(id)
        && (entry.owner().equals(Manifest.NO_OWNER)
            ? !isAdded(id)
            : !entry.isRetired() && !isCurrent(entry.owner()));
  }

  private static List<String> filterByTarget(Set<String> ids, String id) {
    return ids.stream().filter(other -> other.startsWith(Artifact.getTargetKey(id))).toList();
  }
}
