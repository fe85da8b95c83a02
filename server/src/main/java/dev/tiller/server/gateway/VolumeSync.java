package dev.tiller.server.gateway;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import dev.tiller.core.decision.TaskIdFloors;
import dev.tiller.core.model.HeldVolume;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.VolumeReport;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.DeferredDeletions;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.ForgottenVolumes;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.PendingDeletions;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.VolumeInventory;
import dev.tiller.protocol.wire.VolumeManifests;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.jobspec.JobSpecParser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one connection's inventory of volumes with the state, at every renewal. A difference is
 * sent until it is gone, so neither a lost batch nor a lost message needs a retry of its own.
 */
public final class VolumeSync {
  /**
   * Further differences follow with the next renewals. It does not apply to a volume whose slot
   * could meanwhile start on a new one.
   */
  private static final int MAX_DIFFERENCE_COUNT = 128;

  private final String workerName;
  private final long incarnation;
  private final long formerIdBase;
  private final Consumer<GatewayMessage> sendToWorker;

  /** Null until the worker has reported its volumes. */
  private @Nullable List<HeldVolume> heldVolumes;

  /** Of the held volumes. One from another cluster may repeat an id. */
  private SetMultimap<Long, String> jobNamesById = ImmutableSetMultimap.of();

  private Set<Long> unresponsiveIds = Set.of();

  /** By volume id. Each is sent once, because a worker of 0.4.0 does not store it. */
  private final Map<Long, Long> sentAdoptionSequences = new HashMap<>();

  public VolumeSync(
      String workerName,
      long incarnation,
      long formerIdBase,
      Consumer<GatewayMessage> sendToWorker) {
    this.workerName = workerName;
    this.incarnation = incarnation;
    this.formerIdBase = formerIdBase;
    this.sendToWorker = sendToWorker;
  }

  public void recordInventory(VolumeInventory inventory) {
    heldVolumes =
        inventory.getVolumesList().stream()
            .limit(Volumes.MAX_HELD_COUNT)
            .filter(held -> isValid(held.getManifest()))
            .toList();
    unresponsiveIds =
        ImmutableSet.copyOf(
            Iterables.limit(inventory.getUnresponsiveIdsList(), Volumes.MAX_HELD_COUNT));
    jobNamesById =
        heldVolumes.stream()
            .map(HeldVolume::getManifest)
            .collect(
                ImmutableSetMultimap.toImmutableSetMultimap(
                    VolumeManifest::getId, VolumeManifest::getJobName));
    sentAdoptionSequences.keySet().retainAll(jobNamesById.keySet());
  }

  /**
   * Adds to {@code batch} what the state lacks, and sends the worker what its manifests lack.
   * Returns the weight that was added.
   */
  public int addDifferences(ClusterState state, WorkerBatch.Builder batch) {
    if (heldVolumes == null) {
      return 0;
    }
    WorkerState worker = state.findWorker(workerName);
    VolumeReport.Builder report = VolumeReport.newBuilder();
    if (worker == null) {
      report.addAllHeldVolumes(heldVolumes);
    } else {
      compareVolumes(state, worker, heldVolumes, report);
      addAbsentIds(state, worker.worker(), report);
    }
    int differenceCount = report.getHeldVolumesCount() + report.getAbsentIdsCount();
    if (differenceCount == 0) {
      return 0;
    }
    batch.addVolumeReports(report.setWorkerName(workerName).setIncarnation(incarnation));
    return BatchWeights.REGISTRATION_WEIGHT + differenceCount * BatchWeights.REPORT_WEIGHT;
  }

  private void compareVolumes(
      ClusterState state,
      WorkerState worker,
      List<HeldVolume> volumes,
      VolumeReport.Builder report) {
    var slotVolumes = new SlotVolumes(state, worker);
    VolumeManifests.Builder corrections = VolumeManifests.newBuilder();
    int differenceCount = 0;
    for (HeldVolume held : volumes) {
      VolumeManifest manifest = held.getManifest();
      if (PendingDeletions.isDeletedOrUnclaimed(state, worker.worker(), manifest.getId())) {
        if (manifest.getReleaseSequence() == 0 && slotVolumes.findSlot(manifest) == null) {
          corrections.addManifests(
              manifest.toBuilder().setReleaseSequence(Math.max(1, state.getSequence())));
        }
        continue;
      }
      Slot slot = slotVolumes.findSlot(manifest);
      boolean differs;
      if (slot == null) {
        differs =
            worker.worker().getUnclaimedVolumesCount() < Volumes.MAX_UNCLAIMED_COUNT
                || ForgottenVolumes.isRecoverable(state, manifest);
      } else {
        JobState job = Objects.requireNonNull(state.findJob(manifest.getJobName()));
        // A cluster has no id below feature level 3.
        long clusterId = state.getClusterInfo().getClusterId();
        long adoptionSequence =
            FeatureLevels.hasLevel5(state) ? slot.getVolume().getAdoptionSequence() : 0;
        VolumeManifest expected =
            SlotVolumes.createManifest(state, job, slot).toBuilder()
                .setClusterId(clusterId == 0 ? manifest.getClusterId() : clusterId)
                .setAdoptionSequence(adoptionSequence)
                .build();
        boolean isOutdated =
            !manifest.hasSlotIndex()
                || manifest.getClusterId() != expected.getClusterId()
                || manifest.getReleaseSequence() != 0
                || (manifest.getAdoptionSequence() != adoptionSequence
                    && sentAdoptionSequences.getOrDefault(manifest.getId(), -1L)
                        != adoptionSequence)
                || manifest.getSlotIndex() != expected.getSlotIndex()
                || manifest.getNamespaceCreationId() != expected.getNamespaceCreationId();
        if (isOutdated && !Volumes.isReleased(state.getClusterInfo(), slot.getVolume(), manifest)) {
          corrections.addManifests(expected);
          sentAdoptionSequences.put(manifest.getId(), adoptionSequence);
        }
        differs = SlotVolumes.awaitsReport(state, slot.getVolume(), held);
      }
      if ((slot == null && mayReturnToSlot(state, slotVolumes, manifest))
          || (differs && differenceCount++ < MAX_DIFFERENCE_COUNT)) {
        report.addHeldVolumes(held);
      }
    }
    if (corrections.getManifestsCount() > 0) {
      sendToWorker.accept(GatewayMessage.newBuilder().setVolumeManifests(corrections).build());
    }
  }

  private boolean mayReturnToSlot(
      ClusterState state, SlotVolumes slotVolumes, VolumeManifest manifest) {
    return (slotVolumes.mayRecover(manifest)
            || TaskIdFloors.mustRaiseTaskIds(state, workerName, formerIdBase))
        && slotVolumes.isSlotWithoutVolume(manifest);
  }

  private void addAbsentIds(ClusterState state, Worker worker, VolumeReport.Builder report) {
    Stream.concat(
            Stream.concat(
                    PendingDeletions.listIds(state, worker).stream(),
                    DeferredDeletions.listIds(state.getClusterInfo(), workerName).stream())
                .filter(id -> !jobNamesById.containsKey(id)),
            worker.getUnclaimedVolumesList().stream()
                .filter(listed -> !jobNamesById.containsEntry(listed.getId(), listed.getJobName()))
                .map(VolumeManifest::getId))
        .filter(id -> !unresponsiveIds.contains(id))
        .limit(MAX_DIFFERENCE_COUNT)
        .forEach(report::addAbsentIds);
  }

  /** A directory that someone else has put among the volumes may have any name and manifest. */
  private static boolean isValid(VolumeManifest manifest) {
    String namespace = Namespaces.getNamespace(manifest.getJobName());
    String localName = Namespaces.getLocalName(manifest.getJobName());
    return Fields.isName(namespace)
        && Fields.isName(localName)
        && Namespaces.qualifyName(namespace, localName).equals(manifest.getJobName())
        && manifest.getSlotIndex() >= 0
        && manifest.getSlotIndex() < JobSpecParser.MAX_TASK_COUNT;
  }
}
