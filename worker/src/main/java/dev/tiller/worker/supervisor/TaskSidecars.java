package dev.tiller.worker.supervisor;

import dev.tiller.worker.supervisor.TaskProcesses.Step;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Finds the sidecars of one task that exit before its main command. Thread-safe. */
final class TaskSidecars implements AutoCloseable {
  private final Step main;
  private final boolean hasSidecars;
  private final Consumer<Step> earlyExitListener;
  private final List<Step> sidecars = new CopyOnWriteArrayList<>();
  private final ExitOrder<CommandProcess> exitOrder = new ExitOrder<>();

  /** {@code earlyExitListener} may get a sidecar twice. */
  TaskSidecars(Step main, boolean hasSidecars, Consumer<Step> earlyExitListener) {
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
    Thread.startVirtualThread(() -> checkExit(sidecar));
  }

  List<CommandProcess> listProcesses() {
    return sidecars.stream().map(Step::process).toList();
  }

  /** Call it at the main command's exit, which can be noticed before an earlier one. */
  void checkEarlierExits() {
    sidecars.stream()
        .filter(sidecar -> exitOrder.hasExitedBefore(sidecar.process(), main.process()))
        .forEach(this::checkExit);
  }

  @Override
  public void close() {
    exitOrder.close();
  }

  private void checkExit(Step sidecar) {
    int exitCode = sidecar.process().whenExited().join();
    // An exiting process closes its pipes first, so a sidecar at their other end can overtake it.
    boolean mayHaveOvertaken =
        (exitCode == 0 || exitCode == TaskExit.SIGPIPE_EXIT_CODE)
            && main.process().hasProgramBegunExit();
    if (!mayHaveOvertaken && !exitOrder.hasExitedBefore(main.process(), sidecar.process())) {
      earlyExitListener.accept(sidecar);
    }
  }
}
