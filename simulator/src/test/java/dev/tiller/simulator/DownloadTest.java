package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Rollout.Status;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.planner.Fit;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.List;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An update or a drain stops a healthy task only after the download for its successor. */
class DownloadTest extends DirectedTest {
  private static final String NAME = "web";
  private static final int DEADLINE_MILLIS = 20_000;

  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "SYSTEM"})
  void updateStopsEachTaskAfterItsWorkersDownload(JobType type) {
    startJob(type, 4);
    int[] maxPendingCount = {0};
    cluster.committedLog.addObserver(
        (_, _, _) -> maxPendingCount[0] = Math.max(maxPendingCount[0], countPendingDownloads()));

    execute(Jobs.putJob(createSpec(type, 4, "new", "delay=3000")));
    waitForRollout(Status.SUCCEEDED);

    assertDownloadsPrecedeStops(4);
    assertThat(maxPendingCount[0]).isEqualTo(1);
    assertThat(getJob(NAME).slots().toList()).noneMatch(Slot::hasDownload);
  }

  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "SYSTEM"})
  void failingDownloadStopsNoTaskAndFailsTheRolloutWithItsCause(JobType type) {
    startJob(type, 3);
    execute(Jobs.putJob(createSpec(type, 3, "new", "fail=*")));
    long elapsedNanos = waitForRollout(Status.FAILED);
    cluster.runFor(SECOND);

    assertThat(elapsedNanos / MILLISECOND).isCloseTo(DEADLINE_MILLIS, Offset.offset(500L));
    assertThat(getRuns(NAME)).allMatch(Run::isRunning);
    assertThat(getJob(NAME).record().getRollout().getFailedTask().getDetail())
        .startsWith("the simulated download failed on w");
    assertThat(getJob(NAME).slots().toList()).noneMatch(Slot::hasDownload);
  }

  @Test
  void serviceLeavesAWorkerWhoseDownloadFails() {
    startJob(JobType.SERVICE, 1);
    String workerName = getRunning(NAME).getFirst().machine.info.getName();

    execute(Jobs.putJob(createSpec(JobType.SERVICE, 1, "new", "delay=500&fail=" + workerName)));
    waitForRollout(Status.SUCCEEDED);

    assertDownloadsPrecedeStops(1);
    assertThat(getRunning(NAME).getFirst().machine.info.getName()).isNotEqualTo(workerName);
  }

  @Test
  void systemJobPassesAWorkerWhoseDownloadFails() {
    updateSystemJobExceptOnFirstWorker();

    assertDownloadsPrecedeStops(3);
    assertThat(cluster.tasks.getRunning(cluster.machines.getFirst()))
        .extracting(run -> run.launch.getJobVersion())
        .containsExactly(1L);
  }

  private void updateSystemJobExceptOnFirstWorker() {
    startJob(JobType.SYSTEM, 0);
    execute(Jobs.putJob(createSpec(JobType.SYSTEM, 0, "new", "fail=w0")));
    waitForRollout(Status.SUCCEEDED);
  }

  /** N1482. The other workers have the artifact, so only w0 needs the failing download. */
  @Test
  void systemJobPassesTheOnlyWorkerThatLacksAnUnavailableArtifact() {
    updateSystemJobExceptOnFirstWorker();

    execute(Jobs.putJob(setCommand(createSpec(JobType.SYSTEM, 0, "new", "fail=*"), "v3")));
    waitForRollout(Status.SUCCEEDED);
    cluster.runUntilSettled();

    assertThat(getRunning(NAME))
        .extracting(run -> run.launch.getJobVersion())
        .containsExactlyInAnyOrder(1L, 3L, 3L, 3L);
  }

  @Test
  void updateThatChangesTheWorkerDownloadsOnTheNewOne() {
    startJob(JobType.SERVICE, 1);
    String workerName = getRunning(NAME).getFirst().machine.info.getName();
    JobSpec.Builder spec = createSpec(JobType.SERVICE, 1, "old", "delay=500");

    execute(
        Jobs.putJob(Jobs.addConstraint(spec, "name", Constraint.Operator.NOT_EQUAL, workerName)));
    waitForRollout(Status.SUCCEEDED);

    assertDownloadsPrecedeStops(1);
  }

  @Test
  void drainDownloadsOnTheNextWorkerAndKeepsTheSpread() {
    startWorkers(6);
    JobSpec.Builder spec = createSpec(JobType.SERVICE, 3, "old", "delay=3000");
    spec.getPlacementBuilder().setSpread("meta.rack");
    runJob(spec);

    for (int count = 1; count <= 3; count++) {
      Run old = getRuns(NAME).get(count - 1);
      execute(Jobs.drainWorker(old.machine.info.getName(), true, 600_000));
      cluster.runUntil("the task stops", 5 * SECOND, () -> !old.isRunning());
      awaitRunning(NAME, 3, SECOND);

      assertDownloadsPrecedeStops(count);
      assertThat(getRunning(NAME))
          .extracting(run -> Fit.getAttribute(run.machine.info, "meta.rack"))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void drainWhoseDownloadFailsKeepsTheTaskUntilItsDeadline() {
    startWorkers(4);
    runJob(createSpec(JobType.SERVICE, 1, "old", "fail=*"));
    Run old = getRunning(NAME).getFirst();

    execute(Jobs.drainWorker(old.machine.info.getName(), true, 10_000));

    assertThat(cluster.runUntil("the task stops", 11 * SECOND, () -> !old.isRunning()))
        .isGreaterThan(9 * SECOND);
  }

  @Test
  void drainChoosesAnotherWorkerIfTheDownloadingOneIsLost() {
    startWorkers(4);
    runJob(createSpec(JobType.SERVICE, 1, "old", "delay=3000"));
    Run old = getRunning(NAME).getFirst();
    execute(Jobs.drainWorker(old.machine.info.getName(), true, 600_000));
    cluster.runFor(SECOND);
    Machine lost = cluster.machines.stream().filter(this::isDownloading).findAny().orElseThrow();

    lost.crashMachine();
    cluster.runUntil("the task stops", 15 * SECOND, () -> !old.isRunning());
    awaitRunning(NAME, 1, SECOND);

    assertDownloadsPrecedeStops(1);
    lost.start();
  }

  @Test
  void downloadContinuesAcrossANewLeaderAndANewAgent() {
    startJob(JobType.SERVICE, 1);
    Machine machine = getRunning(NAME).getFirst().machine;
    long startNanos = cluster.events.getNowNanos();
    execute(Jobs.putJob(createSpec(JobType.SERVICE, 1, "new", "delay=6000")));
    cluster.runFor(2 * SECOND);

    changeLeader();
    machine.crashAgent();
    machine.start();
    waitForRollout(Status.SUCCEEDED);

    assertDownloadsPrecedeStops(1);
    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(7 * SECOND);
  }

  @Test
  void updateWithTheSameArtifactsDownloadsNothing() {
    startJob(JobType.SERVICE, 3);
    execute(Jobs.putJob(setCommand(createSpec(JobType.SERVICE, 3, "old", "delay=3000"), "v2")));

    assertThat(waitForRollout(Status.SUCCEEDED)).isLessThan(SECOND / 2);
    assertThat(cluster.tasks.downloads).isEmpty();
  }

  @Test
  void workerWithoutTheCapabilityIsUpdatedAndDrainedAtOnce() {
    startCluster(3, 2);
    runJob(createSpec(JobType.SERVICE, 1, "old", ""));
    execute(Jobs.putJob(createSpec(JobType.SERVICE, 1, "new", "fail=*")));
    assertThat(waitForRollout(Status.SUCCEEDED)).isLessThan(SECOND / 2);

    Run old = getRunning(NAME).getFirst();
    execute(Jobs.drainWorker(old.machine.info.getName(), true, 600_000));
    cluster.runUntil("the task stops", SECOND / 2, () -> !old.isRunning());
  }

  private void startWorkers(int count) {
    startCluster(3, 0);
    for (int index = 0; index < count; index++) {
      cluster.addMachine(Cluster.enablePrefetch(Cluster.createWorkerInfo(index))).start();
    }
    cluster.runFor(3 * SECOND);
  }

  private void startJob(JobType type, int count) {
    startWorkers(4);
    runJob(createSpec(type, count, "old", ""));
  }

  private static JobSpec.Builder createSpec(
      JobType type, int count, String sha256, String behavior) {
    JobSpec.Builder spec =
        type == JobType.SYSTEM ? Jobs.createSystemJob(NAME) : Jobs.createService(NAME, count);
    spec.getUpdateBuilder().setProgressDeadlineMs(DEADLINE_MILLIS);
    return Jobs.setArtifact(spec, sha256, behavior);
  }

  private long waitForRollout(Status status) {
    return cluster.runUntil(
        "the rollout has status=" + status,
        30 * SECOND,
        () -> getJob(NAME).record().getRollout().getStatus() == status);
  }

  private int countPendingDownloads() {
    return (int)
        getJob(NAME).slots().toList().stream()
            .filter(slot ->
                slot.hasDownload() && slot.getDownload().getStatus() == SlotDownload.Status.PENDING)
            .count();
  }

  private boolean isDownloading(Machine machine) {
    return cluster.getState().findWorker(machine.info.getName()).id()
        == getJob(NAME).slots().get(0).getDownload().getWorkerId();
  }

  private void assertDownloadsPrecedeStops(int expectedStopCount) {
    List<Run> stopped = getRuns(NAME).stream().filter(run -> !run.isRunning()).toList();
    assertThat(stopped).hasSize(expectedStopCount);
    for (Run old : stopped) {
      Run successor =
          getRunning(NAME).stream()
              .filter(run -> run.launch.getSlotIndex() == old.launch.getSlotIndex())
              .collect(MoreCollectors.onlyElement());
      assertThat(cluster.tasks.downloads)
          .as("the downloads before %s stopped for %s", old, successor)
          .anyMatch(download ->
              download.machine().equals(successor.machine) && download.endNanos() <= old.stopNanos);
    }
  }
}
