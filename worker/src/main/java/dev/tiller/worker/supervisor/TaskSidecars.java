package dev.tiller.worker.supervisor;

import dev.tiller.worker.supervisor.TaskProcesses.Step;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ObjIntConsumer;

/** Finds the sidecars of one task that exit before its main command. Thread-safe. */
final class TaskSidecars implements AutoCloseable {
  private final Step main;
  private final boolean hasSidecars;
  private final ObjIntConsumer<Step> earlyExitListener;
  private final List<Step> sidecars = new CopyOnWriteArrayList<>();
  private final ExitOrder<CommandProcess> exitOrder = new ExitOrder<>();

  /** {@code earlyExitListener} gets a sidecar and its exit code, possibly twice. */
  TaskSidecars(Step main, boolean hasSidecars, ObjIntConsumer<Step> earlyExitListener) {
    this.main = main;
    this.hasSidecars = hasSidecars;
    this.earlyExitListener = earlyExitListener;
  }

  /**
   * Call it for each sidecar and the main command before the start, and for a container after it
   * too.
   */
  void trackProgram(Step step) {
    if (hasSidecars) {
      exitOrder.addProcess(step.process(), step.process().getProgramPid());
    }
  }

  void addSidecar(Step sidecar) {
    sidecars.add(sidecar);
    Thread.startVirtualThread(() -> checkExit(sidecar, sidecar.process().whenExited().join()));
  }

  List<CommandProcess> listProcesses() {
    return sidecars.stream().map(Step::process).toList();
  }

  /** Call it at the main command's exit, which can be noticed before an earlier one. */
  void checkEarlierExits() {
    sidecars.stream()
        .filter(sidecar -> hasExitedBefore(sidecar, main))
        .forEach(sidecar -> checkExit(sidecar, sidecar.process().getProgramExitCode()));
  }

  @Override
  public void close() {
    exitOrder.close();
  }

  private void checkExit(Step sidecar, int exitCode) {
    // Without an ExitEvent, a sidecar at the other end of a pipe can overtake the main program.
    boolean mayHaveOvertaken =
        (exitCode == 0 || exitCode == TaskExit.SIGPIPE_EXIT_CODE)
            && main.process().hasProgramBegunExit();
    if (!mayHaveOvertaken && !hasExitedBefore(main, sidecar)) {
      earlyExitListener.accept(sidecar, exitCode);
    }
  }

  /** A program can outlive its first thread, whose exit the order records. */
  private boolean hasExitedBefore(Step first, Step second) {
    return exitOrder.hasExitedBefore(first.process(), second.process())
        && first.process().hasProgramBegunExit();
  }
}
