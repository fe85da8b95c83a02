package dev.tiller.worker.supervisor.process;

import dev.tiller.core.model.StopReason;
import dev.tiller.worker.supervisor.process.TaskProcesses.Step;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Decides how the exits of one task's sidecars affect its result. One exit often causes another, as
 * through a pipe, and the cause can end last. So exits within a grace period are judged by their
 * codes, in either order. Thread-safe.
 */
public final class TaskSidecars {
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(1);

  private final CommandProcess main;
  private final TaskExit.Classifier classifier;
  private final Consumer<TaskExit> failureListener;
  private final List<Step> sidecars = new CopyOnWriteArrayList<>();

  /** {@code failureListener} is called if {@code main} outlives a sidecar by the grace period. */
  public TaskSidecars(
      CommandProcess main, TaskExit.Classifier classifier, Consumer<TaskExit> failureListener) {
    this.main = main;
    this.classifier = classifier;
    this.failureListener = failureListener;
  }

  public void addSidecar(Step sidecar) {
    sidecars.add(sidecar);
    Thread.startVirtualThread(() -> watchSidecar(sidecar));
  }

  public List<CommandProcess> listProcesses() {
    return sidecars.stream().map(Step::process).toList();
  }

  /**
   * Returns the task's result after {@code mainExit}. Call it before any sidecar gets its stop
   * signal. If the main command has succeeded, waits for the sidecars during the grace period.
   */
  public TaskExit decideResult(TaskExit mainExit) {
    if (mainExit.reason() == StopReason.COMPLETED) {
      CommandProcess.waitForExits(listProcesses(), GRACE_PERIOD);
      return findFailure().orElse(mainExit);
    } else if (mainExit.reason() == StopReason.FAILED) {
      return findFailure().map(failure -> mainExit.appendDetail(failure.detail())).orElse(mainExit);
    }
    return mainExit;
  }

  private void watchSidecar(Step sidecar) {
    int exitCode = sidecar.process().whenExited().join();
    CommandProcess.waitForExits(List.of(main), GRACE_PERIOD);
    if (main.hasProgramBegunExit()) {
      return;
    }
    String detail = sidecar.command().getMessagePrefix() + "exited before the task";
    failureListener.accept(
        exitCode == 0
            ? new TaskExit(StopReason.FAILED, 0, detail)
            : classifier.classifyExit(sidecar, exitCode));
  }

  /** SIGPIPE is the normal end of a sidecar that writes to the main command. */
  private Optional<TaskExit> findFailure() {
    for (Step sidecar : sidecars) {
      CommandProcess process = sidecar.process();
      int exitCode = process.hasProgramBegunExit() ? process.getProgramExitCode() : 0;
      if (exitCode != 0
          && exitCode != TaskExit.SIGPIPE_EXIT_CODE
          && !process.isEndedByKill(exitCode)) {
        return Optional.of(classifier.classifyExit(sidecar, exitCode));
      }
    }
    return Optional.empty();
  }
}
