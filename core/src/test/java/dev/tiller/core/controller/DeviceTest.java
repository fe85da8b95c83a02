package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.controller.commands.FeatureGate;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Device;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.WorkerInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each device has the live tasks of at most one slot. */
class DeviceTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  private void registerWorker(int id, String kind, String... paths) {
    WorkerInfo.Builder info =
        WorkerInfo.newBuilder()
            .setName("w" + id)
            .setDatacenter("dc1")
            .setCpuMillis(8000)
            .setMemoryMib(8000);
    for (String path : paths) {
      info.addDevices(Device.newBuilder().setKind(kind).setPath(path));
    }
    fleet.submitRegistration(info);
    fixture.runUntilSettled();
  }

  private static JobSpec.Builder createGpuJob(String name, int count, int gpuCount) {
    JobSpec.Builder spec = createSpec(name, count, 100);
    spec.getTaskBuilder()
        .getResourcesBuilder()
        .addDevices(NamedCounts.createEntry("gpu", gpuCount));
    return spec;
  }

  private List<String> listPaths(String jobName) {
    return fixture.getTasks(jobName).stream()
        .flatMap(task -> task.getDevicesList().stream())
        .map(Device::getPath)
        .toList();
  }

  private void setGpuQuota(int count) {
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(
                Namespace.newBuilder()
                    .setName("default")
                    .addQuotaDevices(NamedCounts.createEntry("gpu", count))));
  }

  @Test
  void tasksGetDistinctDevicesOfTheirKindAndTheRestWait() {
    registerWorker(0, "gpu", "a", "b", "c", "d", "e");
    registerWorker(1, "fpga", "f", "g");

    fleet.runJob(createGpuJob("job", 3, 2));

    assertThat(listPaths("job")).containsExactlyInAnyOrder("a", "b", "c", "d");
    assertThat(fixture.getJob("job").record().getBlockedReason())
        .contains("2 without free devices {gpu=2}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deviceIsFreeOnlyOnceItsTaskHasEnded(boolean changesLeader) {
    registerWorker(0, "gpu", "a");
    fleet.runJob(createGpuJob("first", 1, 1));
    fleet.runJob(createGpuJob("second", 1, 1));
    fixture.stopJob("first", true);
    if (changesLeader) {
      fixture.changeLeader();
    }
    fixture.advanceBy(5_000);
    assertThat(listPaths("second")).isEmpty();

    fleet.reportEnds(fixture.getTasks("first"), StopReason.JOB_STOPPED);

    assertThat(listPaths("second")).containsExactly("a");
  }

  @Test
  void concurrentJobsShareNoDevice() {
    registerWorker(0, "gpu", "a", "b", "c");
    List<String> names = IntStream.range(0, 40).mapToObj(index -> "job" + index).toList();

    names.forEach(name -> fleet.submitJob(createGpuJob(name, 1, 1)));
    fleet.reportUntilSettled();

    assertThat(names.stream().flatMap(name -> listPaths(name).stream()))
        .containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void successorTakesTheDevicesOfItsPredecessor() {
    registerWorker(0, "gpu", "a", "b", "c");
    fleet.runJob(createGpuJob("other", 1, 1));
    fleet.runJob(createGpuJob("job", 1, 1));

    fixture.putJob(createGpuJob("job", 1, 2));

    assertThat(fleet.getSlot("job", 0).getPredecessorsCount()).isEqualTo(1);
    assertThat(fleet.getTask("job", 0).getDevicesList())
        .extracting(Device::getPath)
        .containsExactly("b", "c");
    assertThat(fleet.getWorker(0).usage().devices().getCount("gpu")).isEqualTo(3);
  }

  @Test
  void deviceThatChangesItsKindStaysInUse() {
    registerWorker(0, "fpga", "a");
    JobSpec.Builder first = createSpec("first", 1, 100);
    first.getTaskBuilder().getResourcesBuilder().addDevices(NamedCounts.createEntry("fpga", 1));
    fleet.runJob(first);

    registerWorker(0, "gpu", "a");
    fleet.runJob(createGpuJob("second", 1, 1));
    assertThat(listPaths("second")).isEmpty();
    assertThat(fixture.getJob("second").record().getBlockedReason()).contains("free devices");

    fixture.stopJob("first", false);
    fleet.reportUntilSettled();
    assertThat(listPaths("second")).containsExactly("a");
  }

  @Test
  void preemptionStopsOnlyATaskThatHasADevice() {
    registerWorker(0, "gpu", "a", "b");
    fleet.runJob(createSpec("plain", 3, 100).setPriority(1));
    fleet.runJob(createGpuJob("low", 2, 1).setPriority(10));

    fixture.putJob(createGpuJob("high", 1, 1).setPriority(90));
    assertThat(fixture.getTasks("plain")).noneMatch(Slots::isStopping);
    assertThat(fixture.getTasks("low")).filteredOn(Slots::isStopping).hasSize(1);
    assertThat(fixture.getTasks("high")).isEmpty();

    fleet.reportUntilSettled();
    assertThat(listPaths("high")).hasSize(1).doesNotContainAnyElementsOf(listPaths("low"));
  }

  @Test
  void gangWaitsForTheDevicesOfAllItsTasks() {
    registerWorker(0, "gpu", "a", "b");
    fleet.runJob(createGpuJob("gang", 3, 1).setGang(true));
    assertThat(listPaths("gang")).isEmpty();

    registerWorker(1, "gpu", "c");

    assertThat(listPaths("gang")).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void tasksWithoutADeviceUseWorkersWithDevicesLast() {
    registerWorker(0, "gpu", "a");
    registerWorker(1, "gpu", "b");
    registerWorker(2, "");

    fleet.runJob(createSpec("plain", 8, 1000));
    assertThat(fixture.getTasks("plain")).extracting(Task::getWorkerId).containsOnly(2);

    fleet.scaleJob("plain", 10);
    assertThat(fixture.getTasks("plain")).hasSize(10);
  }

  @Test
  void quotaCountsRequestedAndStoppingDevices() {
    registerWorker(0, "gpu", "a", "b", "c", "d", "e", "f");
    setGpuQuota(4);
    fleet.runJob(createGpuJob("array", 100, 2).setType(JobType.BATCH).setParallelism(2));
    assertThat(listPaths("array")).hasSize(4);

    assertThat(fixture.putJob(createGpuJob("next", 1, 1)).getMessage())
        .startsWith(
            "the gpu quota of namespace=default is 4; this change would raise the usage from 4 to 5");
    fixture.stopJob("array", false);
    assertThat(fixture.putJob(createGpuJob("next", 1, 1)).getMessage()).contains("from 4 to 5");
    fleet.reportUntilSettled();
    assertThat(fixture.putJob(createGpuJob("next", 4, 1)).getCode())
        .isEqualTo(CommandResult.Code.APPLIED);
  }

  @Test
  void concurrentJobsStayWithinTheQuota() {
    setGpuQuota(5);

    IntStream.range(0, 40).forEach(index -> fleet.submitJob(createGpuJob("job" + index, 1, 1)));
    fixture.runUntilSettled();

    assertThat(fixture.getState().getJobs()).hasSize(5);
  }

  @Test
  void devicesWaitForEveryServersUpgrade() {
    Command put =
        Command.newBuilder()
            .setPutJob(PutJob.newBuilder().setSpec(createGpuJob("job", 1, 1)))
            .build();

    assertThat(FeatureGate.findRefusal(new ControllerFixture(3).getState(), put).getMessage())
        .isEqualTo("resources.devices requires version 0.4.0 on every server");
  }
}
