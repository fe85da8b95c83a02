package dev.tiller.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.HeldVolume;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotVolume;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.protocol.wire.VolumeInventory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** N3 and N4: a manifest records what a restore would otherwise forget. */
class VolumeSyncTest {
  private static final VolumeManifest MANIFEST =
      VolumeManifest.newBuilder().setId(7).setJobName("db").setSlotIndex(0).build();

  private final Worker.Builder worker =
      Worker.newBuilder().setInfo(WorkerInfo.newBuilder().setName("w"));
  private final Transaction.Builder transaction =
      Transaction.newBuilder()
          .setRepair(true)
          .setClusterInfo(
              ClusterInfo.newBuilder().setFeatureLevel(3).setClusterId(55).setEpochSequence(15));
  private final WorkerBatch.Builder batch = WorkerBatch.newBuilder();
  private final VolumeInventory.Builder inventory = VolumeInventory.newBuilder();

  @Test
  void unclaimedDirectoryIsMarkedOnce() {
    worker.addUnclaimedVolumes(MANIFEST);

    List<VolumeManifest> corrections = listCorrections(MANIFEST);

    assertThat(corrections).singleElement().matches(marked -> marked.getReleaseSequence() > 0);
    assertThat(listCorrections(corrections.getFirst())).isEmpty();
  }

  @Test
  void onlyALaterAdoptionReplacesTheMarkByTheClusterId() {
    var volume = SlotVolume.newBuilder().setId(7).setWorkerName("w").setAdoptionSequence(10);
    transaction.addJobWrites(
        JobWrite.newBuilder()
            .setName("db")
            .setJob(Job.newBuilder().setPurged(true))
            .addPutSlots(Slot.newBuilder().setVolume(volume)));

    assertThat(listCorrections(MANIFEST.toBuilder().setReleaseSequence(11).build())).isEmpty();
    assertThat(listCorrections(MANIFEST.toBuilder().setReleaseSequence(10).build()))
        .containsExactly(MANIFEST.toBuilder().setClusterId(55).build());
  }

  @Test
  void clusterWithoutAnIdKeepsTheIdInAManifest() {
    transaction.getClusterInfoBuilder().setFeatureLevel(2).clearClusterId();
    var volume = SlotVolume.newBuilder().setId(7).setWorkerName("w");
    transaction.addJobWrites(
        JobWrite.newBuilder()
            .setName("db")
            .setJob(Job.newBuilder().setPurged(true))
            .addPutSlots(Slot.newBuilder().setVolume(volume)));

    assertThat(listCorrections(MANIFEST.toBuilder().setClusterId(55).build())).isEmpty();
  }

  /** N1930. */
  @Test
  void manifestOfAnAdoptedVolumeGetsTheSequenceOfItsAdoption() {
    transaction.getClusterInfoBuilder().setFeatureLevel(5);
    var volume = SlotVolume.newBuilder().setId(7).setWorkerName("w").setAdoptionSequence(10);
    transaction.addJobWrites(
        JobWrite.newBuilder()
            .setName("db")
            .setJob(Job.newBuilder().setPurged(true))
            .addPutSlots(Slot.newBuilder().setVolume(volume)));
    VolumeManifest held = MANIFEST.toBuilder().setClusterId(55).build();
    VolumeManifest expected = held.toBuilder().setAdoptionSequence(10).build();

    assertThat(listCorrections(held)).containsExactly(expected);
    assertThat(listCorrections(expected)).isEmpty();
  }

  /** N25. */
  @Test
  void inventoryWithoutTheDirectoryEndsItsDeferredDeletion() {
    transaction
        .getClusterInfoBuilder()
        .addDeferredDeletionsBuilder()
        .setWorkerName("w")
        .addIds(7)
        .addIds(8);

    var _ = listCorrections(MANIFEST);

    assertThat(batch.getVolumeReports(0).getAbsentIdsList()).containsExactly(8L);
  }

  @Test
  void unresponsiveDirectoryIsNotReportedAsAbsent() {
    worker.addDeletedVolumeIds(8).addDeletedVolumeIds(9);
    worker.addUnclaimedVolumes(MANIFEST.toBuilder().setId(10));
    inventory.addUnresponsiveIds(8).addUnresponsiveIds(10);

    var _ = listCorrections(MANIFEST);

    assertThat(batch.getVolumeReports(0).getAbsentIdsList()).containsExactly(9L);
  }

  /** N1973. */
  @Test
  void everyVolumeThatReturnsToItsSlotIsReportedAtOnce() {
    transaction.getClusterInfoBuilder().addForgottenVolumeIdsBuilder().setFirst(1000).setLast(2000);
    transaction.addPutNamespaces(Namespace.newBuilder().setName("default"));
    for (int index = 0; index < 400; index++) {
      // The first 200 belong to no slot.
      inventory
          .addVolumesBuilder()
          .setManifest(MANIFEST.toBuilder().setId(800 + index).setSlotIndex(index));
    }

    var _ = listCorrections(MANIFEST);

    assertThat(batch.getVolumeReports(0).getHeldVolumesList())
        .hasSize(128 + 200)
        .filteredOn(held -> held.getManifest().getId() >= 1000)
        .hasSize(200);
  }

  private List<VolumeManifest> listCorrections(VolumeManifest held) {
    ClusterState state =
        TransactionApplier.applyTransaction(
            ClusterState.EMPTY, transaction.clone().addPutWorkers(worker).build(), 20);
    List<VolumeManifest> corrections = new ArrayList<>();
    var sync =
        new VolumeSync(
            "w",
            1,
            0,
            message -> corrections.addAll(message.getVolumeManifests().getManifestsList()));
    sync.recordInventory(
        inventory.clone().addVolumes(HeldVolume.newBuilder().setManifest(held)).build());
    sync.addDifferences(state, batch);
    return corrections;
  }
}
