package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.StopTask;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes one job at random, beside a schedule in the same quota, and checks every step. The system
 * property {@code rollout.seeds} sets the number of runs.
 */
class RandomRolloutTest {
  private static final int WORKER_COUNT = 5;
  private static final int QUOTA_CPU_MILLIS = 2_500;

  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;
  private final JobSpec.Builder spec = job.spec;
  private final RolloutInvariants invariants = new RolloutInvariants(NAME);
  private SplittableRandom random;

  static IntStream listSeeds() {
    // In seed 5929, a rebalance without remaining moves waits for a stopping extra slot.
    return IntStream.concat(
        IntStream.range(0, Integer.getInteger("rollout.seeds", 200)), IntStream.of(5929));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void everyStepKeepsTheInvariantsAndAGoodVersionSucceeds(int seed) {
    random = new SplittableRandom(seed);
    fixture.checksHistory = true;
    spec.setType(seed % 2 == 0 ? JobType.SYSTEM : JobType.SERVICE);
    for (int id = 0; id < WORKER_COUNT; id++) {
      fixture.registerWorker("w" + id, 1_000, 1);
      fleet.moveWorker(id, id < 3 ? "dc1" : "dc2");
    }
    job.runCommand(
        Command.newBuilder()
            .setPutNamespace(
                Namespace.newBuilder().setName("default").setQuotaCpuMillis(QUOTA_CPU_MILLIS)));
    fixture.putJob(
        createSpec("report", 2, 400)
            .setType(JobType.BATCH)
            .setSchedule(Schedule.newBuilder().setCron("* * * * *").setTimeZone("UTC")));

    for (int step = 0; step < 400; step++) {
      ClusterState before = fixture.getState();
      Command command = takeStep();
      try {
        invariants.checkStep(before, fixture.getState(), command);
        assertExtraTasksStartWithinMaxSurge(before);
        // A worker that joins raises the usage of a system job, whatever the quota.
        if (IntStream.range(0, WORKER_COUNT)
            .allMatch(id -> before.findWorker(id).info().equals(fleet.getWorker(id).info()))) {
          assertThat(getCpuUsage(fixture.getState()))
              .as("the usage")
              .isLessThanOrEqualTo(Math.max(QUOTA_CPU_MILLIS, getCpuUsage(before)));
        }
      } catch (AssertionError error) {
        throw new AssertionError(
            "command={%s}\nbefore=%s\nafter=%s%s"
                .formatted(
                    formatMessage(command),
                    describeJob(before),
                    describeJob(fixture.getState()),
                    error.getMessage()),
            error);
      }
    }
    assertGoodVersionSucceeds();
  }

  /** N1486: without the fixes, the controller never settles in this seed. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void twoRequestsThatDeclineAWorkerDoNotSearchInALoop() {
    everyStepKeepsTheInvariantsAndAGoodVersionSucceeds(10_275);
  }

  /** N1340. */
  @Test
  void systemCanariesAwaitPromotionWhileTheOtherWorkersAreLost() {
    everyStepKeepsTheInvariantsAndAGoodVersionSucceeds(228);
  }

  /** A scale-down or a lowered {@code max_surge} can leave more, but no further slot is filled. */
  private void assertExtraTasksStartWithinMaxSurge(ClusterState before) {
    JobState current = fixture.getState().findVisibleJob(NAME);
    if (current == null) {
      return;
    }
    List<Slot> extraSlots =
        current.slots().toList().stream()
            .filter(slot -> slot.getTask().getExtra() && !Slots.isStopping(slot.getTask()))
            .toList();
    if (extraSlots.stream()
        .anyMatch(slot -> Slots.getLiveTask(slot, 0).getId() > before.getLastTaskId())) {
      assertThat(extraSlots.size())
          .as("the extra tasks")
          .isLessThanOrEqualTo(current.getSpec().getUpdate().getMaxSurge());
    }
  }

  private static String describeJob(ClusterState state) {
    JobState job = state.findVisibleJob(NAME);
    return job == null
        ? "none"
        : Stream.concat(
                Stream.of(job.record(), job.getCurrentVersion()), job.slots().toList().stream())
            .map(RandomRolloutTest::formatMessage)
            .collect(Collectors.joining("\n  ", "", "\n"));
  }

  private static String formatMessage(MessageOrBuilder message) {
    return TextFormat.printer().emittingSingleLine(true).printToString(message);
  }

  private static long getCpuUsage(ClusterState state) {
    return state.getNamespaces().getUsage("default").getTotalCpuMillis(WORKER_COUNT);
  }

  /** Returns the user's command if it was acknowledged, or else the default instance. */
  private Command takeStep() {
    int percent = random.nextInt(100);
    if (percent < 12) {
      Command.Builder command = drawCommand();
      Code code = fixture.decideCommand(command).getCode();
      assertThat(code).isNotEqualTo(Code.INTERNAL_ERROR);
      return code == Code.APPLIED || code == Code.UNCHANGED
          ? command.build()
          : Command.getDefaultInstance();
    } else if (percent < 20) {
      changeWorker(random.nextInt(WORKER_COUNT));
    } else if (percent < 35) {
      fixture.advanceBy(percent == 20 ? 30_000 : 1_000);
    } else if (percent < 37) {
      fixture.changeLeader();
    } else {
      advanceTask();
    }
    return Command.getDefaultInstance();
  }

  private Command.Builder drawCommand() {
    JobState current = job.getJob();
    long version = current == null ? 0 : current.record().getVersion();
    int index = random.nextInt(WORKER_COUNT);
    Slot slot = current == null ? null : current.slots().get(index);
    Command.Builder command = Command.newBuilder();
    return switch (random.nextInt(20)) {
      case 0, 1, 2 ->
          command.setScaleJob(ScaleJob.newBuilder().setName(NAME).setCount(random.nextInt(5)));
      case 3, 4 ->
          command.setRevertJob(
              RevertJob.newBuilder().setName(NAME).setVersion(version - random.nextInt(4)));
      case 5, 6 -> command.setPromoteJob(PromoteJob.newBuilder().setName(NAME));
      case 7 -> command.setRestartJob(RestartJob.newBuilder().setName(NAME));
      case 8 -> command.setRebalanceJob(RebalanceJob.newBuilder().setName(NAME));
      case 9 ->
          command.setStopJob(StopJob.newBuilder().setName(NAME).setPurge(random.nextBoolean()));
      case 10 ->
          command.setDeleteVolume(DeleteVolume.newBuilder().setJobName(NAME).setSlotIndex(index));
      case 11 ->
          command.setStopTask(
              StopTask.newBuilder()
                  .setJobName(NAME)
                  .setSlotIndex(index)
                  .setTaskId(slot == null ? 0 : slot.getTask().getId()));
      default ->
          command.setPutJob(
              PutJob.newBuilder().setSpec(drawSpec()).setKeepCount(random.nextBoolean()));
    };
  }

  private JobSpec.Builder drawSpec() {
    JobState current = fixture.getState().findVisibleJob(NAME);
    if (current != null && !current.record().getStopped()) {
      // After a refused change of type, the next submissions must apply again.
      spec.setType(current.getSpec().getType());
    }
    TaskTemplate.Builder task = spec.getTaskBuilder();
    if (random.nextInt(4) > 0) {
      task.setCommand(0, (random.nextInt(3) == 0 ? "bad" : "v") + random.nextInt(3));
    }
    switch (random.nextInt(11)) {
      case 0 -> spec.setType(spec.getType() == JobType.SYSTEM ? JobType.SERVICE : JobType.SYSTEM);
      case 1 -> task.getResourcesBuilder().setCpuMillis(100 * random.nextInt(1, 7));
      case 2 -> job.setDatacenter("dc" + random.nextInt(1, 4));
      case 3 ->
          spec.getPlacementBuilder().clear().setSpread(random.nextBoolean() ? "datacenter" : "");
      case 4 -> job.requireDistinctHosts();
      case 5 -> {
        if (task.getVolumesCount() == 0) {
          job.addVolume();
        } else {
          task.clearVolumes();
        }
      }
      case 6 -> {
        Resources.Builder resources =
            task.getResourcesBuilder().clearPortNames().clearStaticPorts().addPortNames("http");
        if (random.nextBoolean()) {
          resources.addStaticPorts(random.nextInt(80, 82));
        }
      }
      case 7 -> spec.setPriority(random.nextInt(49, 52));
      default -> {}
    }
    boolean isService = spec.getType() == JobType.SERVICE;
    spec.setCount(isService ? random.nextInt(1, 5) : 0)
        .setShutdownDelayMs(random.nextInt(4) == 0 ? 1_000 : 0);
    spec.getRestartBuilder().setMaxAttempts(random.nextInt(4));
    spec.getUpdateBuilder()
        .setCanary(random.nextInt(3))
        .setMaxParallel(random.nextInt(3))
        .setMaxSurge(isService && task.getVolumesCount() == 0 ? random.nextInt(3) : 0)
        .setAutoPromote(random.nextInt(3) == 0)
        .setAutoRevert(random.nextInt(4) > 0);
    return spec;
  }

  private void changeWorker(int workerId) {
    switch (random.nextInt(12)) {
      case 0 -> fleet.disconnectWorker(workerId);
      case 1 -> setDraining(workerId, true);
      case 2 -> swapWorkerIds(workerId, (workerId + 1) % WORKER_COUNT);
      case 3 -> IntStream.range(workerId, WORKER_COUNT).forEach(id -> setDraining(id, true));
      default -> restoreWorker(workerId);
    }
  }

  private void setDraining(int workerId, boolean enable) {
    fixture.decideCommand(
        Command.newBuilder()
            .setDrainWorker(
                DrainWorker.newBuilder()
                    .setName(fleet.getWorker(workerId).info().getName())
                    .setEnable(enable)
                    .setDeadlineMs(20_000)));
  }

  private void restoreWorker(int workerId) {
    fleet.renewWorker(workerId);
    setDraining(workerId, false);
  }

  private void swapWorkerIds(int oneId, int otherId) {
    List<WorkerState> workers =
        List.of(
            fleet.getWorker(Math.max(oneId, otherId)), fleet.getWorker(Math.min(oneId, otherId)));
    workers.forEach(worker -> job.removeWorker(worker.id()));
    workers.forEach(worker -> fleet.submitRegistration(worker.info().toBuilder()));
    fixture.runUntilSettled();
  }

  /** Reports the next event of one task, which is the oldest of its slot. */
  private void advanceTask() {
    List<AssignedSlot> slots = fleet.getWorker(random.nextInt(WORKER_COUNT)).slots();
    if (slots.isEmpty()) {
      return;
    }
    AssignedSlot assigned = slots.get(random.nextInt(slots.size()));
    Task task = Slots.getLiveTask(assigned.slot(), 0);
    if (fleet.getWorker(task.getWorkerId()).status() != Worker.Status.READY) {
      fleet.reportEnds(
          random.nextInt(8) == 0 ? List.of(task) : List.of(), StopReason.LEASE_EXPIRED);
    } else if (!assigned.jobName().equals(NAME)) {
      fleet.reportEnds(random.nextInt(4) == 0 ? List.of(task) : List.of(), StopReason.COMPLETED);
    } else if (random.nextInt(20) == 0) {
      fleet.reportEnds(List.of(task), StopReason.FAILED);
    } else {
      job.advanceTask(task);
    }
  }

  private void assertGoodVersionSucceeds() {
    IntStream.range(0, WORKER_COUNT).forEach(this::restoreWorker);
    job.runCommand(Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("default")));
    spec.setCount(spec.getType() == JobType.SYSTEM ? 0 : spec.getCount());
    spec.clearPlacement().getTaskBuilder().clearResources();
    spec.getUpdateBuilder().setMaxSurge(0).setAutoPromote(true).setProgressDeadlineMs(600_000);
    if (job.submitRelease("last").getCode() == Code.CONFLICT) {
      assertThat(job.getJob())
          .matches(
              current -> current.hasVolumes() || current.getSpec().getType() != spec.getType(),
              "has volumes or another type");
      spec.setCount(spec.getType() == JobType.SYSTEM ? 3 : 0)
          .setType(spec.getCount() == 0 ? JobType.SYSTEM : JobType.SERVICE);
      job.submitRelease("last");
    }
    job.runSeconds(60);

    assertThat(job.listCommands())
        .as(() -> describeJob(fixture.getState()))
        .hasSize(spec.getType() == JobType.SYSTEM ? WORKER_COUNT : spec.getCount())
        .containsOnly("last");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }
}
