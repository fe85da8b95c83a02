package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.rollout.CrashLoops;
import dev.tiller.core.leases.Restore;
import dev.tiller.core.model.AdoptVolume;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteNamespace;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.HeldVolume;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.ReleaseHold;
import dev.tiller.core.model.RemoveWorker;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotVolume;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.VolumeReport;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.PendingDeletions;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.core.state.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a volume when its worker, its namespace or the cluster's history changes. */
class VolumeIdentityTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;
  private final JobSpec.Builder spec = createSpec("db", 1, 100);

  @BeforeEach
  void addWorker() {
    fixture.registerWorker("w0", 1000, 1);
    spec.getTaskBuilder().addVolumes(VolumeMount.newBuilder().setName("data").setPath("data"));
  }

  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "BATCH", "SYSTEM"})
  void slotIsBlockedUntilItsWholeDirectoryReturns(JobType type) {
    spec.setType(type).setCount(type == JobType.SYSTEM ? 0 : 1);
    spec.getRestartBuilder().setMaxAttempts(1);
    fixture.putJob(spec);
    assertThat(getVolume().getCreationPending()).isTrue();
    reportVolumes("w0", getManifest(0));
    assertThat(getVolume().getCreationPending()).isFalse();
    SlotVolume volume = getVolume();

    reportMissingVolume(fleet.getTask("db", 0));
    fixture.changeLeader();
    submitReport(
        "w0", HeldVolume.newBuilder().setManifest(getManifest(0)).addMissingNames("data").build());

    assertThat(fixture.getTasks("db")).isEmpty();
    assertThat(fixture.getJob("db").record().getBlockedReason())
        .contains("is missing on worker w0");

    reportVolumes("w0", getManifest(0));

    assertThat(fixture.getTasks("db")).hasSize(1);
    assertThat(getVolume()).isEqualTo(volume);
    assertThat(fixture.getJob("db").record().getBlockedReason()).isEmpty();
  }

  @Test
  void versionThatDoesNotMountTheMissingVolumeStarts() {
    spec.getTaskBuilder().addVolumesBuilder().setName("cache").setPath("cache");
    fixture.putJob(spec);
    reportVolumes("w0", getManifest(0));
    reportMissingVolume(fleet.getTask("db", 0));
    var held = HeldVolume.newBuilder().setManifest(getManifest(0)).addMissingNames("cache").build();
    submitReport("w0", held);
    assertThat(fixture.getTasks("db")).isEmpty();

    spec.getTaskBuilder().removeVolumes(1);
    fixture.putJob(spec);
    submitReport("w0", held);

    assertThat(fixture.getTasks("db")).hasSize(1);
  }

  @Test
  void volumeStaysMissingWhileTheFallbackVersionMountsTheMissingDirectory() {
    spec.getTaskBuilder().addVolumesBuilder().setName("cache").setPath("cache");
    fixture.putJob(spec);
    reportVolumes("w0", getManifest(0));
    reportMissingVolume(fleet.getTask("db", 0));
    spec.getTaskBuilder().removeVolumes(1);
    spec.getUpdateBuilder().setCanary(1);
    fixture.putJob(spec);
    assertThat(fixture.getJob("db").record().getStableVersion()).isZero();

    submitReport(
        "w0", HeldVolume.newBuilder().setManifest(getManifest(0)).addMissingNames("cache").build());

    assertThat(getVolume().getMissing()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 200})
  void rolloutPassesASlotWhoseVolumeWasMissingBeforeIt(int cpuMillis) {
    fleet.runJob(spec.setCount(2));
    reportVolumes("w0", getManifest(0), getManifest(1));
    reportMissingVolume(fleet.getTask("db", 0));
    fixture.advanceBy(1_000);
    spec.getTaskBuilder().setCommand(0, "v2").getResourcesBuilder().setCpuMillis(cpuMillis);
    fleet.runJob(spec);
    fixture.advanceBy(spec.getUpdate().getProgressDeadlineMs());

    assertThat(fixture.getJob("db").record().getStableVersion()).isEqualTo(2);
  }

  @Test
  void removedWorkerThatReportsNoVolumesGetsItsTaskOnlyAfterAnAdoption() {
    fleet.runJob(spec);
    SlotVolume volume = getVolume();

    removeWorker("w0", getManifest(0));
    fixture.registerWorker("w0", 1000, 1);
    assertThat(fixture.getTasks("db")).isEmpty();

    assertThat(adoptVolume("w0", volume.getId())).isEqualTo(Code.APPLIED);
    assertThat(fixture.getTasks("db")).hasSize(1);
    assertThat(getVolume().toBuilder().clearAdoptionSequence().build()).isEqualTo(volume);
  }

  @Test
  void systemJobsVolumeFollowsTheNameOfAWorkerWhoseIdWasReused() {
    fleet.runJob(spec.setType(JobType.SYSTEM).setCount(0));
    VolumeManifest manifest = getManifest(0);

    removeWorker("w0", manifest);
    fixture.registerWorker("other", 1000, 1);
    fixture.registerWorker("w0", 1000, 1);

    assertThat(fixture.getTasks("db")).extracting(Task::getWorkerId).containsExactly(0);
    assertThat(getVolume().getWorkerName()).isEqualTo("other");

    reportVolumes("w0", manifest);

    assertThat(fixture.getTasks("db")).hasSize(2);
    assertThat(getManifest(1).getId()).isEqualTo(manifest.getId());
  }

  /** The job has more vacancies than one pass checks. */
  @Test
  void everyVolumeOfAStoppedSystemJobFollowsItsWorkerToAnotherId() {
    List<String> names = IntStream.range(0, 400).mapToObj(index -> "w" + index).toList();
    names.stream().skip(1).forEach(name -> fixture.registerWorker(name, 1000, 1));
    fleet.runJob(spec.setType(JobType.SYSTEM).setCount(0));
    List<VolumeManifest> manifests = IntStream.range(0, 400).mapToObj(this::getManifest).toList();
    fleet.submitCommand(Command.newBuilder().setStopJob(StopJob.newBuilder().setName("db")));
    fleet.reportUntilSettled();
    // The first 200 workers keep their ids, and the others return in reverse order.
    names.subList(200, 400).forEach(name -> removeWorker(name));
    names.subList(200, 400).reversed().forEach(name -> fixture.registerWorker(name, 1000, 1));

    fleet.runJob(spec);

    assertThat(fixture.getTasks("db")).hasSize(400);
    for (int index = 0; index < 400; index++) {
      int workerId = fixture.getState().findWorker(names.get(index)).id();
      assertThat(workerId).isEqualTo(index < 200 ? index : 599 - index);
      assertThat(getManifest(workerId).getId()).isEqualTo(manifests.get(index).getId());
    }
  }

  @Test
  void slotThatIsKeptForItsVolumeForgetsItsFailures() {
    fleet.runJob(spec.setCount(2));
    for (int count = 0; count < 3; count++) {
      fleet.reportEnds(List.of(fleet.getTask("db", 1)), StopReason.FAILED);
    }
    assertThat(CrashLoops.isCrashLooping(fixture.getJob("db"))).isTrue();

    fleet.runJob(spec.setCount(1));

    assertThat(CrashLoops.isCrashLooping(fixture.getJob("db"))).isFalse();
    assertThat(fleet.getSlot("db", 1).hasVolume()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "SYSTEM"})
  void forgottenVolumeReturnsToItsSlot(JobType type) {
    fleet.addWorkers(3, 1000, "dc1");
    forceRecovery();
    boolean system = type == JobType.SYSTEM;

    reportVolumes("w2", createManifest(7).toBuilder().setPerWorker(system).build());
    fleet.runJob(spec.setType(type).setCount(system ? 0 : 1));

    Slot slot = fleet.getSlot("db", system ? 2 : 0);
    assertThat(slot.getVolume().getId()).isEqualTo(7);
    assertThat(slot.getTask().getWorkerId()).isEqualTo(2);
  }

  @Test
  void newerOfTwoForgottenVolumesGetsTheSlot() {
    fleet.addWorkers(2, 1000, "dc1");
    forceRecovery();

    reportVolumes("w0", createManifest(7));
    reportVolumes("w1", createManifest(9));
    reportVolumes("w2", createManifest(8));

    assertThat(getVolume().getId()).isEqualTo(9);
    assertThat(getWorker("w0").getUnclaimedVolumesList()).containsExactly(createManifest(7));
    assertThat(getWorker("w2").getUnclaimedVolumesList()).containsExactly(createManifest(8));
  }

  @Test
  void secondClaimStopsNoTaskAndCanBeAdoptedLater() {
    forceRecovery();
    fleet.runJob(spec);
    Slot slot = fleet.getSlot("db", 0);

    reportVolumes("w0", createManifest(7));
    assertThat(adoptVolume("w0", 7)).isEqualTo(Code.CONFLICT);
    assertThat(fleet.getSlot("db", 0)).isEqualTo(slot);

    fleet.runJob(spec.setCount(0));
    assertThat(adoptVolume("w0", 7)).isEqualTo(Code.APPLIED);

    assertThat(getVolume().getId()).isEqualTo(7);
    assertThat(getWorker("w0").getUnclaimedVolumesList())
        .extracting(VolumeManifest::getId)
        .containsExactly(slot.getVolume().getId());
  }

  @Test
  void deletedVolumeNeverReturnsByItself() {
    fleet.runJob(spec);
    VolumeManifest deletedBefore = getManifest(0);
    fleet.runJob(spec.setCount(0));
    deleteVolume(DeleteVolume.newBuilder());
    forceRecovery();
    reportVolumes("w0", createManifest(7));
    assertThat(deleteVolume(DeleteVolume.newBuilder())).isEqualTo(Code.APPLIED);
    // The worker deletes both, and an operator then restores them from a copy.
    reportAbsentVolumes(List.of(deletedBefore.getId(), 7L));

    reportVolumes("w0", deletedBefore, createManifest(7));
    fleet.runJob(spec.setCount(1));

    assertThat(getVolume().getId()).isGreaterThan(7);
    assertThat(getWorker("w0").getUnclaimedVolumesList())
        .containsExactlyInAnyOrder(deletedBefore, createManifest(7));
  }

  /** D15. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedWorkerThatReturnsDeletesItsDeletedVolume(boolean isRemovedFirst) {
    fleet.runJob(spec);
    VolumeManifest manifest = getManifest(0);
    fleet.runJob(spec.setCount(0));
    if (isRemovedFirst) {
      removeWorker("w0", manifest);
    }
    assertThat(deleteVolume(DeleteVolume.newBuilder())).isEqualTo(Code.APPLIED);
    if (!isRemovedFirst) {
      removeWorker("w0");
    }

    for (String name : List.of("other", "w0")) {
      fixture.registerWorker(name, 1000, 1);
      reportVolumes(name, manifest);
    }

    assertThat(getWorker("other").getUnclaimedVolumesList()).containsExactly(manifest);
    assertThat(getWorker("other").getDeletedVolumeIdsList()).isEmpty();
    assertThat(getWorker("w0").getUnclaimedVolumesList()).isEmpty();
    assertThat(getWorker("w0").getDeletedVolumeIdsList()).containsExactly(manifest.getId());

    reportAbsentVolumes(List.of(manifest.getId()));
    reportVolumes("w0", manifest);
    assertThat(getWorker("w0").getUnclaimedVolumesList()).containsExactly(manifest);
  }

  /** N1696. The lost entries may have carried out the deletion, and moved the volume back. */
  @ParameterizedTest
  @CsvSource({"true,false", "true,true", "false,false", "false,true"})
  void pendingDeletionOfAnEarlierEpochLeavesTheDirectoryUnclaimed(
      boolean isRestore, boolean isWorkerRemoved) {
    fleet.runJob(spec);
    VolumeManifest manifest = getManifest(0);
    fleet.runJob(spec.setCount(0));
    assertThat(deleteVolume(DeleteVolume.newBuilder())).isEqualTo(Code.APPLIED);
    if (isWorkerRemoved) {
      removeWorker("w0");
    }
    ControllerFixture recovered = fixture;
    if (isRestore) {
      var backup = new Snapshot(fixture.getState(), 1);
      recovered =
          new ControllerFixture(
              Restore.prepareSnapshot(backup, ControllerFixture.MEMBERS, List.of(), 1, 1).state());
    } else {
      forceRecovery();
    }

    recovered.registerWorker("w0", 1000, 1);
    assertThat(listPendingDeletions(recovered)).isEmpty();
    VolumeReport.Builder report = VolumeReport.newBuilder().setWorkerName("w0").setIncarnation(1);
    report.addHeldVolumesBuilder().setManifest(manifest);
    recovered.decideBatch(WorkerBatch.newBuilder().addVolumeReports(report));

    assertThat(listPendingDeletions(recovered)).isEmpty();
    assertThat(recovered.getState().findWorker("w0").worker().getUnclaimedVolumesList())
        .containsExactly(manifest);

    Command.Builder deletion = Command.newBuilder();
    deletion
        .getDeleteVolumeBuilder()
        .setJobName("db")
        .setWorkerName("w0")
        .setVolumeId(manifest.getId());
    recovered.decideCommand(deletion);
    assertThat(listPendingDeletions(recovered)).containsExactly(manifest.getId());
  }

  private static List<Long> listPendingDeletions(ControllerFixture cluster) {
    return PendingDeletions.listIds(
        cluster.getState(), cluster.getState().findWorker("w0").worker());
  }

  /** N1930. The worker is off from before the deletion of its copy until the volume has moved. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfACopySparesTheCurrentOneThatHasReplacedIt(boolean isReplaced) {
    fleet.runJob(spec);
    VolumeManifest stale = getManifest(0);
    fleet.runJob(spec.setCount(0));
    fixture.registerWorker("w1", 1000, 1);
    reportVolumes("w1", stale);
    assertThat(adoptVolume("w1", stale.getId())).isEqualTo(Code.APPLIED);
    VolumeManifest current =
        stale.toBuilder().setAdoptionSequence(getVolume().getAdoptionSequence()).build();
    assertThat(
            deleteVolume(DeleteVolume.newBuilder().setVolumeId(stale.getId()).setWorkerName("w0")))
        .isEqualTo(Code.APPLIED);
    assertThat(listPendingDeletions(fixture)).isEmpty();

    reportVolumes("w0", isReplaced ? current : stale);

    assertThat(listPendingDeletions(fixture)).hasSize(isReplaced ? 0 : 1);
    assertThat(getWorker("w0").getUnclaimedVolumesList()).hasSize(isReplaced ? 1 : 0);
  }

  /** L20. */
  @Test
  void workerThatMissedHundredsOfDeletionsDeletesEveryVolume() {
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(1).setMemoryMib(1);
    fleet.runJob(spec.setCount(300));
    List<VolumeManifest> onDisk =
        new ArrayList<>(IntStream.range(0, 300).mapToObj(this::getManifest).toList());
    fleet.runJob(spec.setCount(0));
    for (int index = 0; index < 300; index++) {
      assertThat(deleteVolume(DeleteVolume.newBuilder().setSlotIndex(index)))
          .isEqualTo(Code.APPLIED);
    }

    for (int round = 0; round < 2; round++) {
      reportVolumes("w0", onDisk.toArray(VolumeManifest[]::new));
      List<Long> deletedIds = getWorker("w0").getDeletedVolumeIdsList();
      onDisk.removeIf(manifest -> deletedIds.contains(manifest.getId()));
      reportAbsentVolumes(deletedIds);
    }

    assertThat(onDisk).isEmpty();
  }

  /** N2. */
  @Test
  void newVolumeAvoidsTheIdOfAnAdoptedOne() {
    reportVolumes("w0", createManifest(4));
    assertThat(adoptVolume("w0", 4)).isEqualTo(Code.APPLIED);

    fleet.runJob(spec.setCount(6));

    assertThat(IntStream.range(0, 6).mapToObj(index -> getManifest(index).getId()))
        .doesNotHaveDuplicates();
  }

  /** N3: the adoption of another copy is in the lost part of the history. */
  @Test
  void releasedCopyOfAForgottenVolumeDoesNotReturn() {
    fixture.registerWorker("w1", 1000, 1);
    forceRecovery();

    reportVolumes("w0", createManifest(7).toBuilder().setReleaseSequence(90).build());
    reportVolumes("w1", createManifest(7));

    assertThat(getVolume().getWorkerName()).isEqualTo("w1");
  }

  /** N3. */
  @Test
  void slotWhoseDirectoryWasReleasedInLostEntriesWaitsForAnAdoption() {
    fleet.runJob(spec);
    fleet.runJob(spec.setCount(0));
    VolumeManifest released = getManifest(0).toBuilder().setReleaseSequence(90_000).build();
    forceRecovery();

    reportVolumes("w0", released, released);
    fixture.putJob(spec.setCount(1));
    assertThat(fixture.getTasks("db")).isEmpty();

    assertThat(adoptVolume("w0", released.getId())).isEqualTo(Code.APPLIED);
    reportVolumes("w0", released);
    assertThat(getVolume().getMissing()).isFalse();
    assertThat(fixture.getTasks("db")).hasSize(1);
  }

  /** N4. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgottenIdReturnsOnlyFromThisCluster(boolean isOwn) {
    fixture.controller.recordHistory(0, 20_000);
    fixture.runUntilSettled();
    long clusterId = fixture.proposed.getState().getClusterInfo().getClusterId();
    forceRecovery();

    reportVolumes(
        "w0", createManifest(7).toBuilder().setClusterId(isOwn ? clusterId : ~clusterId).build());

    assertThat(getWorker("w0").getUnclaimedVolumesList()).hasSize(isOwn ? 0 : 1);
  }

  /** N5. */
  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "SYSTEM"})
  void forgottenVolumeReturnsToASlotThatRunsWithoutOne(JobType type) {
    spec.setType(type).setCount(type == JobType.SYSTEM ? 0 : 1);
    JobSpec.Builder plain = spec.clone();
    plain.getTaskBuilder().clearVolumes();
    fleet.runJob(plain);
    fixture.registerWorker("w1", 1000, 1);
    fleet.reportUntilSettled();
    forceRecovery();

    reportVolumes("w1", createManifest(7).toBuilder().setPerWorker(type == JobType.SYSTEM).build());
    fleet.runJob(spec);

    Slot slot = fleet.getSlot("db", type == JobType.SYSTEM ? 1 : 0);
    assertThat(slot.getVolume().getId()).isEqualTo(7);
    assertThat(slot.getTask().getWorkerId()).isEqualTo(1);
    assertThat(slot.getTask().getJobVersion()).isEqualTo(2);
  }

  /** N9. */
  @Test
  void namespaceIsNotDeletedWhileATaskUsesOneOfItsVolumes() {
    putNamespace();
    fleet.runJob(spec.setName("team/db"));
    fixture.stopJob("team/db", true);
    Command.Builder deletion =
        Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName("team"));

    assertThat(fixture.decideCommand(deletion).getCode()).isEqualTo(Code.CONFLICT);
    fleet.reportUntilSettled();
    assertThat(fixture.decideCommand(deletion).getCode()).isEqualTo(Code.APPLIED);
  }

  /** N16: a supervisor of 0.2.0 may report only the end of a short task. */
  @ParameterizedTest
  @EnumSource(names = {"COMPLETED", "FAILED", "OUT_OF_MEMORY", "START_FAILED"})
  void volumeIsCreatedOnceACommandHasEnded(StopReason reason) {
    fixture.putJob(spec.setType(JobType.BATCH));

    fixture.reportTask(fleet.getTask("db", 0), reason);

    assertThat(getVolume().getCreationPending()).isEqualTo(reason == StopReason.START_FAILED);
  }

  /** N25. */
  @Test
  void deferredDeletionSparesAnotherClustersDirectory() {
    fleet.runJob(spec);
    VolumeManifest foreign = getManifest(0).toBuilder().setClusterId(-1).build();
    fleet.runJob(spec.setCount(0));
    removeWorker("w0");
    deleteVolume(DeleteVolume.newBuilder());
    fixture.registerWorker("w0", 1000, 1);

    reportVolumes("w0", foreign);

    assertThat(getWorker("w0").getUnclaimedVolumesList()).containsExactly(foreign);
  }

  /** N28. */
  @Test
  void newerForgottenVolumeGetsASlotWhoseTasksMountNone() {
    spec.getTaskBuilder().clearVolumes();
    forceRecovery();
    fleet.runJob(spec);

    reportVolumes("w0", createManifest(7), createManifest(8));

    assertThat(getVolume().getId()).isEqualTo(8);
  }

  /** N29: another worker has held the directory as unclaimed. */
  @Test
  void directoryThatWasMarkedInThisEpochReturnsToItsSlot() {
    fleet.runJob(spec);
    reportMissingVolume(fleet.getTask("db", 0));

    reportVolumes("w0", getManifest(0).toBuilder().setReleaseSequence(90).build());

    assertThat(getVolume().getMissing()).isFalse();
  }

  private void reportAbsentVolumes(List<Long> ids) {
    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addVolumeReports(
                VolumeReport.newBuilder()
                    .setWorkerName("w0")
                    .setIncarnation(1)
                    .addAllAbsentIds(ids)));
  }

  @Test
  void newVolumeAvoidsTheIdsOfThoseThatAnotherClusterLeft() {
    reportVolumes("w0", createManifest(1), createManifest(2));
    assertThat(deleteVolume(DeleteVolume.newBuilder().setVolumeId(2).setWorkerName("w0")))
        .isEqualTo(Code.APPLIED);

    fleet.runJob(spec);

    assertThat(getVolume().getId()).isEqualTo(3);
    assertThat(getWorker("w0").getDeletedVolumeIdsList()).containsExactly(2L);
  }

  @Test
  void forgottenVolumeOfAnotherCreationOfItsNamespaceIsUnclaimed() {
    forceRecovery();
    putNamespace();
    VolumeManifest manifest =
        createManifest(7).toBuilder().setJobName("team/db").setNamespaceCreationId(5).build();

    reportVolumes("w0", manifest);

    assertThat(fixture.getJob("team/db")).isNull();
    assertThat(getWorker("w0").getUnclaimedVolumesList()).containsExactly(manifest);
  }

  @Test
  void namespaceThatAnEarlierVersionDeletedPassesNoVolumeOn() {
    purgeJobOfNamespace();
    fixture.proposed.commitTransaction(
        Transaction.newBuilder().addDeletedNamespaces("team").build());

    putNamespace();

    assertThat(fixture.getJob("team/db")).isNull();
    VolumeManifest unclaimed = getWorker("w0").getUnclaimedVolumes(0);
    assertThat(SlotVolumes.isInCurrentNamespace(fixture.getState(), unclaimed)).isFalse();
  }

  /** N1972. */
  @Test
  void forgottenVolumeReturnsToAChargedSlotAboveTheStateBudget() {
    fixture.controller.recordHistory(1, 20_000);
    fixture.putJob(spec);
    fixture.proposed.commitTransaction(
        Transaction.newBuilder()
            .setClusterInfo(fixture.getState().getClusterInfo().toBuilder().setStateBudgetBytes(1))
            .build());
    fixture.runUntilSettled();

    reportVolumes(
        "w0", createManifest(50), createManifest(51).toBuilder().setJobName("absent").build());

    assertThat(getVolume().getId()).isEqualTo(50);
    assertThat(fixture.getState().findJob("absent")).isNull();
  }

  /** N1975. */
  @Test
  void workerOfALostHistoryWithHigherIdsRaisesTheTaskIdsOnce() {
    forceRecovery();
    long formerIdBase = fixture.getState().getClusterInfo().getEpochSequence() + 3_600_000_000L;
    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    batch
        .addRegistrationsBuilder()
        .setInfo(getWorker("w0").getInfo())
        .setIncarnation(1)
        .setFormerIdBase(formerIdBase);
    fixture.decideBatch(batch);
    assertThat(fixture.getState().getClusterInfo().getTaskIdFloor()).isZero();

    batch.getRegistrationsBuilder(0).getInfoBuilder().setName("late");
    fixture.decideBatch(batch);
    long floor = fixture.getState().getLastTaskId();
    reportVolumes("w0", createManifest(formerIdBase + 5));
    fleet.runJob(spec);
    fixture.decideBatch(batch);

    assertThat(getVolume().getId()).isEqualTo(formerIdBase + 5);
    assertThat(fleet.getTask("db", 0).getId()).isGreaterThan(formerIdBase + 1_000_000_000L);
    assertThat(fixture.getState().getClusterInfo().getTaskIdFloor()).isEqualTo(floor);
  }

  private void purgeJobOfNamespace() {
    putNamespace();
    fleet.runJob(spec.setName("team/db"));
    fixture.stopJob("team/db", true);
    fleet.reportUntilSettled();
  }

  private void putNamespace() {
    fixture.decideCommand(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team")));
  }

  private void forceRecovery() {
    fixture.controller.recordHistory(1, 20_000);
    fixture.getState().getWorkers().toList().stream()
        .filter(worker -> worker.status() == Worker.Status.READY)
        .forEach(worker -> fleet.renewWorker(worker.id()));
    fixture.decideCommand(Command.newBuilder().setReleaseHold(ReleaseHold.getDefaultInstance()));
  }

  private void removeWorker(String name, VolumeManifest... volumes) {
    fleet.disconnectWorker(getWorker(name).getId());
    fixture.decideCommand(
        Command.newBuilder()
            .setRemoveWorker(
                RemoveWorker.newBuilder()
                    .setName(name)
                    .setForce(true)
                    .addAllVolumes(List.of(volumes))));
    assertThat(fixture.getState().findWorker(name)).isNull();
  }

  private Code adoptVolume(String workerName, long volumeId) {
    AdoptVolume.Builder command =
        AdoptVolume.newBuilder().setJobName("db").setWorkerName(workerName).setVolumeId(volumeId);
    return fixture.decideCommand(Command.newBuilder().setAdoptVolume(command)).getCode();
  }

  private Code deleteVolume(DeleteVolume.Builder command) {
    return fixture
        .decideCommand(Command.newBuilder().setDeleteVolume(command.setJobName("db")))
        .getCode();
  }

  private void reportMissingVolume(Task task) {
    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addReports(
                WorkerReports.newBuilder()
                    .setSession(WorkerSession.newBuilder().setIncarnation(1))
                    .addReports(
                        TaskReport.newBuilder()
                            .setTaskId(task.getId())
                            .setStopReason(StopReason.START_FAILED)
                            .setVolumeMissing(true))));
  }

  private void reportVolumes(String workerName, VolumeManifest... manifests) {
    for (VolumeManifest manifest : manifests) {
      submitReport(workerName, HeldVolume.newBuilder().setManifest(manifest).build());
    }
  }

  private void submitReport(String workerName, HeldVolume held) {
    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addVolumeReports(
                VolumeReport.newBuilder()
                    .setWorkerName(workerName)
                    .setIncarnation(1)
                    .addHeldVolumes(held)));
  }

  private static VolumeManifest createManifest(long id) {
    return VolumeManifest.newBuilder().setId(id).setJobName("db").setSlotIndex(0).build();
  }

  private VolumeManifest getManifest(int index) {
    return SlotVolumes.createManifest(
        fixture.getState(), fixture.getJob("db"), fleet.getSlot("db", index));
  }

  private SlotVolume getVolume() {
    return fleet.getSlot("db", 0).getVolume();
  }

  private Worker getWorker(String name) {
    return fixture.getState().findWorker(name).worker();
  }
}
