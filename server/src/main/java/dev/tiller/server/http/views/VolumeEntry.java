package dev.tiller.server.http.views;

import com.google.common.collect.Streams;
import dev.tiller.client.model.VolumeInfo;
import dev.tiller.client.model.VolumeStatus;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.core.state.WorkerState;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A volume on one worker, and the slot that has it, or null if it is unclaimed. */
public record VolumeEntry(VolumeManifest manifest, String workerName, @Nullable Slot slot) {
  /**
   * Visits the whole cluster. Only an admin sees the volumes of a deleted namespace, whose name a
   * successor may have.
   */
  public static Stream<VolumeEntry> streamEntries(
      ClusterState state, Predicate<String> jobNameFilter, boolean isAdmin) {
    return Stream.concat(
            Streams.stream(state.getJobs())
                .filter(job -> jobNameFilter.test(job.name()))
                .flatMap(job -> streamSlotEntries(state, job)),
            state.getWorkers().toList().stream()
                .flatMap(VolumeEntry::streamUnclaimedEntries)
                .filter(entry -> jobNameFilter.test(entry.manifest.getJobName())))
        .filter(entry -> isAdmin || SlotVolumes.isInCurrentNamespace(state, entry.manifest));
  }

  public VolumeInfo renderInfo() {
    return new VolumeInfo(
        manifest.getId(),
        Namespaces.getNamespace(manifest.getJobName()),
        Namespaces.getLocalName(manifest.getJobName()),
        manifest.hasSlotIndex() ? manifest.getSlotIndex() : -1,
        workerName,
        slot != null && slot.hasTask(),
        getStatus());
  }

  private VolumeStatus getStatus() {
    if (slot == null) {
      return VolumeStatus.UNCLAIMED;
    } else if (slot.getVolume().getMissing()) {
      return VolumeStatus.MISSING;
    }
    return slot.getVolume().getCreationPending() ? VolumeStatus.PENDING : VolumeStatus.CREATED;
  }

  private static Stream<VolumeEntry> streamSlotEntries(ClusterState state, JobState job) {
    return job.slots().toList().stream()
        .filter(Slot::hasVolume)
        .map(slot ->
            new VolumeEntry(
                SlotVolumes.createManifest(state, job, slot),
                slot.getVolume().getWorkerName(),
                slot));
  }

  private static Stream<VolumeEntry> streamUnclaimedEntries(WorkerState worker) {
    return worker.worker().getUnclaimedVolumesList().stream()
        .map(manifest -> new VolumeEntry(manifest, worker.info().getName(), null));
  }
}
