package dev.tiller.worker.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import dev.tiller.core.model.HeldVolume;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.VolumeInventory;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each step uses a store of its own, as after a restart of the agent. */
class DiskVolumeStoreTest {
  private static final VolumeManifest MANIFEST =
      VolumeManifest.newBuilder()
          .setId(5)
          .setClusterId(7)
          .setJobName("team/db.1")
          .setSlotIndex(2)
          .setNamespaceCreationId(9)
          .build();

  private final TaskLaunch.Builder launch =
      TaskLaunch.newBuilder()
          .setJobName("team/db.1")
          .setSlotIndex(2)
          .setVolumeId(5)
          .setClusterId(7)
          .setNamespaceCreationId(9);
  private final List<Long> deletedIds = new ArrayList<>();
  private WorkerDirectory directory;
  private Path volume;

  @BeforeEach
  void createDirectory(@TempDir Path root) throws IOException {
    directory = WorkerDirectory.create(root);
    volume = directory.getVolumesDirectory().resolve("team+db.1.5");
    launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("data"));
  }

  @Test
  void onlyALaunchThatIsAllowedToCreatesTheVolume() throws IOException {
    assertThat(prepareVolume(true).getDetail()).endsWith("volumes/team+db.1.5");
    assertThat(volume).doesNotExist();
    // As a mount point without its file system.
    Files.createDirectory(volume);
    assertThat(prepareVolume(true).getVolumeMissing()).isTrue();
    assertThat(readInventory()).isEmpty();

    assertThat(prepareVolume(false)).isEqualTo(TaskReport.getDefaultInstance());

    assertThat(prepareVolume(true)).isEqualTo(TaskReport.getDefaultInstance());
    assertThat(readInventory()).extracting(HeldVolume::getManifest).containsExactly(MANIFEST);
  }

  /** N1930. The unknown field stands for one of a later server. */
  @Test
  void launchKeepsTheAdoptionSequenceOfAManifest() {
    prepareVolume(false);
    VolumeManifest adopted = MANIFEST.toBuilder().setAdoptionSequence(3).build();
    UnknownFieldSet unknown =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    useStore(store ->
        store.writeManifests(List.of(adopted.toBuilder().setUnknownFields(unknown).build())));

    prepareVolume(true);

    assertThat(readInventory()).extracting(HeldVolume::getManifest).containsExactly(adopted);
  }

  @Test
  void namedVolumeThatHasExistedIsMissingButANewNameIsNot() throws IOException {
    prepareVolume(false);
    Files.createDirectory(volume.resolve("data"));
    assertThat(readInventory().getFirst().getMissingNamesList()).isEmpty();
    launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("new"));
    assertThat(prepareVolume(true).getVolumeMissing()).isFalse();

    Files.delete(volume.resolve("data"));

    assertThat(prepareVolume(true).getDetail()).endsWith("team+db.1.5/data");
    assertThat(readInventory().getFirst().getMissingNamesList()).containsExactly("data");
  }

  @Test
  void launchThatDoesNotMountAMissingVolumeLeavesItMissing() throws IOException {
    prepareVolume(false);
    Files.createDirectory(volume.resolve("archive"));
    readInventory();
    Files.delete(volume.resolve("archive"));
    assertThat(prepareVolume(true).getVolumeMissing()).isFalse();

    launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("archive"));

    assertThat(prepareVolume(true).getVolumeMissing()).isTrue();
  }

  @Test
  void temporaryCopyThatIsRenamedCompletesTheVolume() throws IOException {
    prepareVolume(false);
    Files.createDirectory(volume.resolve("data"));
    readInventory();
    Files.move(volume.resolve("data"), volume.resolve("data.tmp"));
    assertThat(prepareVolume(true).getVolumeMissing()).isTrue();
    assertThat(readInventory().getFirst().getMissingNamesList()).containsExactly("data");

    Files.move(volume.resolve("data.tmp"), volume.resolve("data"));

    assertThat(readInventory().getFirst().getMissingNamesList()).doesNotContain("data");
    assertThat(prepareVolume(true).getVolumeMissing()).isFalse();
  }

  @Test
  void directoryWithoutAValidManifestKeepsItsDataAndGetsOne() throws IOException {
    Path rows = Files.createDirectories(volume.resolve("data")).resolve("rows");
    Files.writeString(rows, "row");
    assertThat(readInventory().getFirst().getManifest().hasSlotIndex()).isFalse();

    useStore(store -> store.writeManifests(List.of(MANIFEST)));
    assertThat(readInventory().getFirst().getManifest()).isEqualTo(MANIFEST);

    Files.write(volume.resolve(".manifest"), new byte[] {-1, 0});
    assertThat(prepareVolume(true)).isEqualTo(TaskReport.getDefaultInstance());
    assertThat(readInventory().getFirst().getManifest()).isEqualTo(MANIFEST);
    assertThat(rows).hasContent("row");
  }

  @Test
  void launchWithoutAClusterIdKeepsTheIdInTheManifest() {
    prepareVolume(false);
    launch.clearClusterId();

    prepareVolume(true);

    assertThat(readInventory().getFirst().getManifest()).isEqualTo(MANIFEST);
  }

  @Test
  void interruptedDeletionIsResumedAndLeavesNoVolume() {
    prepareVolume(false);
    useStore(store -> store.deleteVolumes(List.of(5L)));
    long deletionId = deletedIds.removeFirst();

    assertThat(readInventory()).isEmpty();

    assertThat(deletedIds).containsExactly(deletionId);
    assertThat(directory.getVolumesDirectory().toFile().list())
        .containsExactly("deleted." + deletionId);
  }

  @Test
  void volumesOfTheLongestJobNamesAreListedApartAndDeleted() {
    String prefix = "n".repeat(128) + "/" + "j".repeat(127);
    for (String suffix : List.of("a", "b")) {
      launch.setJobName(prefix + suffix);
      assertThat(prepareVolume(false)).isEqualTo(TaskReport.getDefaultInstance());
    }

    assertThat(readInventory())
        .map(held -> held.getManifest().getJobName())
        .containsExactlyInAnyOrder(prefix + "a", prefix + "b");
    useStore(store -> store.deleteVolumes(List.of(5L)));
    assertThat(deletedIds).hasSize(2);
  }

  /** The read of a FIFO blocks like that of a file on an unresponsive mount. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void unresponsiveDirectoryDelaysOnlyItsOwnTasks() throws Exception {
    prepareVolume(false);
    Path stalled = Files.createDirectory(volume.resolveSibling("team+db.1.4"));
    Path fifo = stalled.resolve(".manifest");
    Programs.runProgram(List.of("mkfifo", fifo.toString()));
    var stalledReport = new CompletableFuture<TaskReport>();
    var otherReport = new CompletableFuture<TaskReport>();
    var inventories = new LinkedBlockingQueue<VolumeInventory>();

    try (var store = new DiskVolumeStore(directory, Runnable::run, deletedIds::addAll)) {
      store.attachListener(inventories::add);
      store.prepareVolume(launch.clone().setVolumeId(4).build(), stalledReport::complete);
      store.prepareVolume(launch.build(), otherReport::complete);
      assertThat(otherReport.get()).isEqualTo(TaskReport.getDefaultInstance());
      assertThat(stalledReport).isNotDone();
      assertThat(inventories.element().getUnresponsiveIdsList()).contains(4L);

      Files.newOutputStream(Files.move(fifo, stalled.resolve("fifo"))).close();

      assertThat(stalledReport.get()).isEqualTo(TaskReport.getDefaultInstance());
      while (inventories.take().getVolumesCount() < 2) {}
    }
  }

  @Test
  void unreadableDirectoryIsNotAbsentFromTheInventory() throws IOException {
    Files.createDirectories(volume.resolve(".manifest"));
    Files.createDirectories(volume.resolveSibling("long~hash.6/.manifest"));
    Path loop = volume.resolveSibling("team+db.1.7");
    Files.createSymbolicLink(loop, loop);
    Files.createDirectory(volume.resolveSibling("team+empty.8"));
    List<VolumeInventory> inventories = new ArrayList<>();

    useStore(store -> store.attachListener(inventories::add));

    assertThat(inventories.getFirst().getUnresponsiveIdsList())
        .containsExactlyInAnyOrder(5L, 6L, 7L);
    useStore(store -> store.deleteVolumes(List.of(5L, 6L, 7L)));
    assertThat(deletedIds).hasSize(3);
  }

  @Test
  void failedListingOfTheVolumesRemovesNoneFromTheInventory() throws IOException {
    prepareVolume(false);
    Path volumes = directory.getVolumesDirectory();
    List<VolumeInventory> inventories = new ArrayList<>();

    try (var store = new DiskVolumeStore(directory, Runnable::run, deletedIds::addAll)) {
      store.attachListener(inventories::add);
      Files.move(volumes, volumes.resolveSibling("moved"));
      Files.createSymbolicLink(volumes, volumes);
      store.writeManifests(List.of());
    }

    assertThat(inventories.getLast().getUnresponsiveIdsList()).containsExactly(5L);
  }

  private TaskReport prepareVolume(boolean created) {
    List<TaskReport> reports = new ArrayList<>();
    useStore(store -> store.prepareVolume(launch.setVolumeCreated(created).build(), reports::add));
    return reports.getFirst();
  }

  private List<HeldVolume> readInventory() {
    List<HeldVolume> volumes = new ArrayList<>();
    useStore(
        store -> store.attachListener(inventory -> volumes.addAll(inventory.getVolumesList())));
    return volumes;
  }

  private void useStore(Consumer<DiskVolumeStore> action) {
    try (var store = new DiskVolumeStore(directory, Runnable::run, deletedIds::addAll)) {
      action.accept(store);
    }
  }
}
