package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseCommand;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.releases.ChangePreparer;
import dev.tiller.core.releases.ReleaseCheck;
import dev.tiller.core.state.JobState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Applies releases as the API does, and plays the workers. A command that starts with "bad" fails,
 * as do the tasks of {@link #failingSlots}.
 */
final class ReleaseFixture {
  static final String NAME = "shop";

  final Fleet fleet = new Fleet();
  final ControllerFixture fixture = fleet.fixture;
  int maxParallelJobs;
  boolean keepsCounts;
  boolean takesOwnership;

  /** The most services that lacked a healthy task at once, while they had a task. */
  int maxUnavailableJobCount;

  Predicate<Slot> failingSlots = _ -> false;

  /** Their tasks neither start nor exit. */
  Predicate<Slot> stalledSlots = _ -> false;

  private int uploadCount;

  ReleaseFixture() {
    fleet.portCountPerWorker = 10;
    fleet.addWorkers(4, 100_000, "dc1");
  }

  static JobSpec.Builder createService(String name, String command) {
    JobSpec.Builder spec = createSpec(name, 1, 100);
    spec.getTaskBuilder().setCommand(0, command);
    spec.getUpdateBuilder().setMaxParallel(1).setAutoRevert(true).setProgressDeadlineMs(5_000);
    spec.getRestartBuilder().setDelayMs(1_000).setMaxDelayMs(1_000);
    return spec;
  }

  static List<JobSpec.Builder> createServices(int count, String command) {
    return IntStream.range(0, count)
        .mapToObj(index -> createService("job-%03d".formatted(index), command))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  ChangePreparer createPreparer(String releaseName) {
    return new ChangePreparer(fixture.getState(), releaseName, 0);
  }

  /** Returns the id of the upload. */
  String uploadChanges(String releaseName, List<JobSpec.Builder> specs, String... prunedNames) {
    ChangePreparer preparer = createPreparer(releaseName);
    String id = releaseName + ":" + ++uploadCount;
    List<ChangePreparer.Prepared> changes = new ArrayList<>();
    specs.forEach(spec ->
        changes.add(
            preparer.preparePut(
                PutJob.newBuilder().setSpec(spec).setKeepCount(keepsCounts).build(),
                takesOwnership)));
    Stream.of(prunedNames).map(preparer::preparePrune).forEach(changes::add);
    for (List<ChangePreparer.Prepared> part : Lists.partition(changes, 256)) {
      ReleaseCommand.Stage.Builder stage = ReleaseCommand.Stage.newBuilder().setChangeSetId(id);
      for (ChangePreparer.Prepared prepared : part) {
        assertThat(prepared.problem()).isNull();
        stage.addChanges(prepared.change());
      }
      assertThat(
              decideCommand(ReleaseCommand.newBuilder().setName(releaseName).setStage(stage))
                  .getCode())
          .isEqualTo(Code.UNCHANGED);
    }
    return id;
  }

  ReleaseCheck checkUpload(List<JobSpec.Builder> specs, String... prunedNames) {
    String id = uploadChanges(NAME, specs, prunedNames);
    return ReleaseCheck.checkChanges(fixture.getState(), NAME, id, false);
  }

  CommandResult startRelease(String releaseName, ReleaseCheck check, long generation) {
    assertThat(check.problems()).isEmpty();
    return decideCommand(
        ReleaseCommand.newBuilder()
            .setName(releaseName)
            .setStart(
                ReleaseCommand.Start.newBuilder()
                    .setExpectedGeneration(generation)
                    .setParameters(
                        check.parameters().toBuilder().setMaxParallelJobs(maxParallelJobs))));
  }

  void startApply(List<JobSpec.Builder> specs, String... prunedNames) {
    ReleaseCheck check = checkUpload(specs, prunedNames);
    assertThat(startRelease(NAME, check, getGeneration()).getCode()).isEqualTo(Code.APPLIED);
  }

  Release.Status runApply(List<JobSpec.Builder> specs, String... prunedNames) {
    startApply(specs, prunedNames);
    return runUntilSettled();
  }

  ReleaseCheck checkRevert() {
    return ReleaseCheck.checkChanges(fixture.getState(), NAME, getRelease().getUndoSetId(), true);
  }

  Release.Status runRevert() {
    assertThat(startRelease(NAME, checkRevert(), getGeneration()).getCode())
        .isIn(Code.APPLIED, Code.UNCHANGED);
    return runUntilSettled();
  }

  CommandResult decideCommand(ReleaseCommand.Builder command) {
    return fixture.decideCommand(
        Command.newBuilder()
            .setRelease(command)
            .setAudit(AuditRecord.newBuilder().setTokenName("ci")));
  }

  Release getRelease() {
    return fixture.getState().getReleases().findRelease(NAME);
  }

  long getGeneration() {
    return getRelease() == null ? 0 : getRelease().getGeneration();
  }

  /** Runs until the release has left RUNNING, and then until its jobs have settled. */
  Release.Status runUntilSettled() {
    for (int round = 0; getRelease().getStatus() == Release.Status.RUNNING; round++) {
      assertThat(round).as("rounds of a release").isLessThan(2_000);
      runRound();
    }
    IntStream.range(0, 40).forEach(_ -> runRound());
    return getRelease().getStatus();
  }

  /** Lets 250 ms pass, and then reports the next event of each task. */
  void runRound() {
    fixture.advanceBy(250);
    List<Task> stopping = new ArrayList<>();
    List<Task> failing = new ArrayList<>();
    List<Task> starting = new ArrayList<>();
    int unavailableCount = 0;
    for (JobState job : fixture.getState().getJobs()) {
      boolean isUpdated = job.record().getStableVersion() != 0 && !job.record().getStopped();
      unavailableCount += isUpdated && job.getSummary().healthyCount() == 0 ? 1 : 0;
      for (Slot slot : job.slots().toList()) {
        Task task = slot.hasTask() && !stalledSlots.test(slot) ? Slots.getLiveTask(slot, 0) : null;
        if (task != null && Slots.isStopping(task)) {
          stopping.add(task);
        } else if (task != null && !task.getHealthy()) {
          String command = job.findRevision(task.getRevision()).getSpec().getTask().getCommand(0);
          (command.startsWith("bad") || failingSlots.test(slot) ? failing : starting).add(task);
        }
      }
    }
    maxUnavailableJobCount = Math.max(maxUnavailableJobCount, unavailableCount);
    fleet.reportEnds(stopping, StopReason.JOB_STOPPED);
    fleet.reportEnds(failing, StopReason.FAILED);
    starting.forEach(task -> fleet.reportHealth(task, true));
  }

  /** Returns the command of each visible job by name, or "stopped". */
  Map<String, String> getCommands() {
    Map<String, String> commands = new TreeMap<>();
    for (JobState job : fixture.getState().getJobs()) {
      if (job.isVisible()) {
        commands.put(
            job.name(),
            job.record().getStopped()
                ? "stopped"
                : fixture.getState().unpackSpec(job.getSpec()).getTask().getCommand(0));
      }
    }
    return commands;
  }

  void setCpuQuota(int cpuMillis) {
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(
                Namespace.newBuilder().setName("default").setQuotaCpuMillis(cpuMillis)));
  }
}
