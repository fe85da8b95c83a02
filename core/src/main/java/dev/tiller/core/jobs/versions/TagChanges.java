package dev.tiller.core.jobs.versions;

import com.google.common.collect.Sets;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.TagChange;
import dev.tiller.core.state.JobState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Applies a change of tags that replaces no task to the tasks of earlier revisions too. */
public final class TagChanges {
  private TagChanges() {}

  /** Returns the sorted tags of the tasks whose newest version is {@code version}. */
  public static List<String> listTags(JobState job, JobVersion version) {
    Set<String> tags = new TreeSet<>(version.getSpec().getTagsList());
    for (TagChange change : job.record().getTagChangesList()) {
      if (change.getVersion() > version.getVersion() && change.getAdded()) {
        tags.add(change.getTag());
      } else if (change.getVersion() > version.getVersion()) {
        tags.remove(change.getTag());
      }
    }
    return List.copyOf(tags);
  }

  /** Returns {@code Job.tag_changes} for the next version, {@code spec}, of the same revision. */
  static Collection<TagChange> mergeChanges(JobState job, JobSpec spec) {
    Set<String> oldTags = Set.copyOf(job.getSpec().getTagsList());
    Set<String> newTags = Set.copyOf(spec.getTagsList());
    if (oldTags.equals(newTags)) {
      return job.record().getTagChangesList();
    }
    Map<String, TagChange> changesByTag = new TreeMap<>();
    job.record().getTagChangesList().forEach(change -> changesByTag.put(change.getTag(), change));
    for (String tag : Sets.symmetricDifference(oldTags, newTags)) {
      changesByTag.put(
          tag,
          TagChange.newBuilder()
              .setTag(tag)
              .setAdded(newTags.contains(tag))
              .setVersion(job.record().getVersion() + 1)
              .build());
    }
    changesByTag.values().removeIf(change -> !affectsEarlierRevision(job, change));
    return changesByTag.values();
  }

  private static boolean affectsEarlierRevision(JobState job, TagChange change) {
    long revision = job.getCurrentVersion().getRevision();
    return job.getHistory().stream()
        .anyMatch(version ->
            version.getRevision() != revision
                && version.getVersion() < change.getVersion()
                && version.getSpec().getTagsList().contains(change.getTag()) != change.getAdded());
  }
}
