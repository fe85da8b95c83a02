package dev.tiller.core.model;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;

/** Functions on what a worker downloads for a task: its images and artifacts. */
public final class Downloads {
  private Downloads() {}

  public static boolean hasDownloads(TaskTemplate task) {
    return !task.getImage().isEmpty()
        || task.getArtifactsCount() > 0
        || (task.getInitCommandsCount() + task.getSidecarsCount() > 0
            && !listImages(task).isEmpty());
  }

  /** Returns whether a worker that runs {@code running} has all downloads of {@code task}. */
  public static boolean containsDownloads(TaskTemplate running, TaskTemplate task) {
    return listImages(running).containsAll(listImages(task))
        && listArtifactHashes(running).containsAll(listArtifactHashes(task))
        // The worker caches images separately for the machine's credentials and the job's.
        && running.getRegistrySecret().isEmpty() == task.getRegistrySecret().isEmpty();
  }

  /** Returns the distinct images of the task's commands. */
  public static List<String> listImages(TaskTemplate task) {
    return Streams.concat(
            task.getInitCommandsList().stream().map(AuxiliaryCommand::getImage),
            task.getSidecarsList().stream().map(AuxiliaryCommand::getImage),
            Stream.of(task.getImage()))
        .filter(image -> !image.isEmpty())
        .distinct()
        .toList();
  }

  private static List<String> listArtifactHashes(TaskTemplate task) {
    return Lists.transform(task.getArtifactsList(), Artifact::getSha256);
  }

  /** Returns whether {@code reported} is news of {@code stored}, whose status never goes back. */
  public static boolean isChangedBy(SlotDownload stored, SlotDownload reported) {
    return stored.hasWorkerId()
        && stored.getWorkerId() == reported.getWorkerId()
        && stored.getRevision() == reported.getRevision()
        && stored.getStatus() != SlotDownload.Status.FINISHED
        && (reported.getStatusValue() > stored.getStatusValue()
            || (reported.getStatus() == stored.getStatus()
                && !reported.getDetail().equals(stored.getDetail())));
  }

  /** Returns whether the slot's download names another worker than {@code workerId}. */
  public static boolean isOnOtherWorker(Slot slot, int workerId) {
    return slot.getDownload().hasWorkerId() && slot.getDownload().getWorkerId() != workerId;
  }
}
