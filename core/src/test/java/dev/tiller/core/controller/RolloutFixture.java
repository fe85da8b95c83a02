package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.versions.JobVersions;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.RemoveWorker;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.StopTask;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.JobState;
import java.util.List;

/** One job with the default update policy, whose releases differ in their command. */
final class RolloutFixture {
  static final String NAME = "job";
  static final long DEADLINE_MILLIS = 60_000;
  static final long HOUR_MILLIS = 3_600_000;

  final Fleet fleet = new Fleet();
  final ControllerFixture fixture = fleet.fixture;
  final JobSpec.Builder spec = createSpec(NAME, 3, 100);

  RolloutFixture() {
    spec.getUpdateBuilder()
        .setMaxParallel(1)
        .setAutoRevert(true)
        .setProgressDeadlineMs(DEADLINE_MILLIS);
    spec.getRestartBuilder().setDelayMs(1_000).setMaxDelayMs(1_000);
  }

  void makeSystemJob() {
    spec.setType(JobType.SYSTEM).setCount(0);
  }

  void addVolume() {
    spec.getTaskBuilder().addVolumes(VolumeMount.newBuilder().setName("data").setPath("data"));
  }

  void requireDistinctHosts() {
    spec.getPlacementBuilder()
        .addConstraints(Constraint.newBuilder().setOperator(Constraint.Operator.DISTINCT_HOSTS));
  }

  void setDatacenter(String datacenter) {
    spec.getPlacementBuilder().clearDatacenters().addDatacenters(datacenter);
  }

  CommandResult submitRelease(String command) {
    spec.getTaskBuilder().setCommand(0, command);
    return fixture.putJob(spec);
  }

  /** Stores the release without the checks of a submission, as version 0.3.0 did for a new type. */
  void storeRelease(String command) {
    spec.getTaskBuilder().setCommand(0, command);
    fixture.proposed.commitTransaction(
        JobVersions.writeSpec(fixture.proposed, getJob(), spec.build()));
    fixture.applyOpenEntry();
    fixture.changeLeader();
  }

  void runRelease(String command) {
    assertThat(submitRelease(command).getCode()).isEqualTo(Code.APPLIED);
    fleet.reportUntilSettled();
  }

  /** Decides {@code command}, and plays the workers until nothing changes. */
  Code runCommand(Command.Builder command) {
    Code code = fixture.decideCommand(command).getCode();
    fleet.reportUntilSettled();
    return code;
  }

  void scaleJob(int count) {
    fleet.scaleJob(NAME, count);
    fleet.reportUntilSettled();
  }

  Code revertJob(long version) {
    return runCommand(
        Command.newBuilder()
            .setRevertJob(RevertJob.newBuilder().setName(NAME).setVersion(version)));
  }

  Code promoteJob() {
    return runCommand(Command.newBuilder().setPromoteJob(PromoteJob.newBuilder().setName(NAME)));
  }

  void stopTask(int index) {
    fixture.decideCommand(
        Command.newBuilder()
            .setStopTask(
                StopTask.newBuilder()
                    .setJobName(NAME)
                    .setSlotIndex(index)
                    .setTaskId(getTask(index).getId())));
  }

  void removeWorker(int workerId) {
    String name = fleet.getWorker(workerId).info().getName();
    fleet.disconnectWorker(workerId);
    fixture.decideCommand(
        Command.newBuilder()
            .setRemoveWorker(RemoveWorker.newBuilder().setName(name).setForce(true)));
  }

  /**
   * Plays the workers for {@code secondCount}, with one round of reports each second. A task whose
   * command starts with "bad" fails. Returns the lowest number of healthy tasks.
   */
  int runSeconds(int secondCount) {
    int minHealthyCount = fleet.getHealthyIndexes(NAME).size();
    for (int second = 0; second < secondCount; second++) {
      for (Slot slot : getJob().slots().toList()) {
        Task task = Slots.getLiveTask(slot, 0);
        if (slot.hasTask() && fleet.getWorker(task.getWorkerId()).status() == Worker.Status.READY) {
          advanceTask(task);
        }
        minHealthyCount = Math.min(minHealthyCount, fleet.getHealthyIndexes(NAME).size());
      }
      fixture.advanceBy(1_000);
    }
    return minHealthyCount;
  }

  /** Reports what {@code task} does next, if anything. */
  void advanceTask(Task task) {
    if (Slots.isStopping(task)) {
      if (task.getShutdownDelayMs() == 0) {
        fleet.reportEnds(List.of(task), StopReason.JOB_STOPPED);
      }
    } else if (getCommand(task).startsWith("bad")) {
      fleet.reportEnds(List.of(task), StopReason.FAILED);
    } else if (!task.getHealthy()) {
      fleet.reportHealth(task, true);
    }
  }

  JobState getJob() {
    return fixture.getJob(NAME);
  }

  Task getTask(int index) {
    return fleet.getTask(NAME, index);
  }

  Rollout getRollout() {
    return getJob().record().getRollout();
  }

  Rollout.Status getStatus() {
    return getRollout().getStatus();
  }

  /** Returns the command of each task that is not stopping, in the order of the slots. */
  List<String> listCommands() {
    return fixture.getTasks(NAME).stream()
        .filter(task -> !Slots.isStopping(task))
        .map(this::getCommand)
        .toList();
  }

  List<Integer> listWorkerIds() {
    return fixture.getTasks(NAME).stream().map(Task::getWorkerId).toList();
  }

  private String getCommand(Task task) {
    JobVersion version = getJob().findRevision(task.getRevision());
    return version == null ? "" : version.getSpec().getTask().getCommand(0);
  }
}
