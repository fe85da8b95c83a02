package dev.tiller.bench.search;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseCommand;
import dev.tiller.core.releases.ChangePreparer;
import dev.tiller.core.releases.ReleaseCheck;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies and reverts releases, with the checks of the API. Each group has the release of its
 * prefix. Each action returns a description of what it chose.
 */
final class ReleaseActions {
  private static final int MAX_STAGE_BYTES = 64 << 10;
  private static final int MAX_CHANGES_PER_STAGE = 256;

  private final InProcessCluster cluster;
  private final Draws draws;
  private final StepRecorder recorder;
  private int uploadCount;

  ReleaseActions(InProcessCluster cluster, Draws draws, StepRecorder recorder) {
    this.cluster = cluster;
    this.draws = draws;
    this.recorder = recorder;
  }

  /** Submits the jobs of {@code group} but for the last {@code pruneCount}, which it prunes. */
  String applyGroup(JobGroup group, int pruneCount) {
    String name = group.prefix;
    String description = "apply, with pruneCount=%d, %s".formatted(pruneCount, group);
    recorder.recordAction(description);
    InProcessCluster.Checkpoint now = cluster.createCheckpoint();
    var preparer = new ChangePreparer(now.state(), name, now.nowMs());
    List<ChangePreparer.Prepared> changes = new ArrayList<>();
    for (JobSpec spec : group.createSpecs()) {
      boolean isPruned = changes.size() >= group.jobCount - pruneCount;
      PutJob put = PutJob.newBuilder().setSpec(spec).build();
      changes.add(
          recorder.measureOtherCall(
              "prepare_change",
              spec.getName(),
              () ->
                  isPruned
                      ? preparer.preparePrune(spec.getName())
                      : preparer.preparePut(put, true)));
    }
    String setId = name + ":" + uploadCount++;
    stageChanges(name, setId, changes);
    if (draws.drawOneIn(10)) {
      submitCommand(name, ReleaseCommand.newBuilder().setDiscardUpload(setId));
      return "discard the upload " + setId;
    }
    return startRelease(name, setId, false) + description;
  }

  String commandRelease(JobGroup group) {
    String name = group.prefix;
    Release release = cluster.getState().getReleases().findRelease(name);
    if (release == null) {
      return applyGroup(group, 0);
    }
    ReleaseCommand.Empty empty = ReleaseCommand.Empty.getDefaultInstance();
    ReleaseCommand.Builder command = ReleaseCommand.newBuilder();
    switch (draws.drawIndex(9)) {
      case 0 -> command.setHalt(empty);
      case 1 -> command.setPromote(empty);
      case 2 -> command.setDelete(empty);
      case 3, 4 -> {
        return startRelease(name, release.getUndoSetId(), true) + "revert release " + name;
      }
      case 5 -> {
        group.drawChange();
        return applyGroup(group, 0);
      }
      default -> {
        return applyGroup(group, group.jobCount / draws.drawMagnitude(4));
      }
    }
    submitCommand(name, command);
    return command.getKindCase() + " of release " + name;
  }

  private void stageChanges(String name, String setId, List<ChangePreparer.Prepared> changes) {
    ReleaseCommand.Stage.Builder stage = ReleaseCommand.Stage.newBuilder().setChangeSetId(setId);
    int stageBytes = 0;
    for (ChangePreparer.Prepared prepared : changes) {
      int byteCount = prepared.change().build().getSerializedSize();
      if (stage.getChangesCount() == MAX_CHANGES_PER_STAGE
          || stageBytes + byteCount > MAX_STAGE_BYTES) {
        submitCommand(name, ReleaseCommand.newBuilder().setStage(stage));
        stage.clearChanges();
        stageBytes = 0;
      }
      if (prepared.problem() == null) {
        stage.addChanges(prepared.change());
        stageBytes += byteCount;
      }
    }
    submitCommand(name, ReleaseCommand.newBuilder().setStage(stage));
    cluster.decideQueuedCommands();
  }

  /** Returns a prefix for the description. */
  private String startRelease(String name, String setId, boolean isRevert) {
    ReleaseCheck check =
        recorder.measureOtherCall(
            "check_release",
            name,
            () -> ReleaseCheck.checkChanges(cluster.getState(), name, setId, isRevert));
    if (!check.problems().isEmpty()) {
      return "refused: ";
    }
    Release release = cluster.getState().getReleases().findRelease(name);
    ReleaseCommand.Builder command = ReleaseCommand.newBuilder();
    command
        .getStartBuilder()
        .setExpectedGeneration(release == null ? 0 : release.getGeneration())
        .setParameters(
            check.parameters().toBuilder().setMaxParallelJobs(draws.drawMagnitude(10_000)));
    submitCommand(name, command);
    return "";
  }

  private void submitCommand(String name, ReleaseCommand.Builder command) {
    cluster.submitCommand(Command.newBuilder().setRelease(command.setName(name)));
  }
}
