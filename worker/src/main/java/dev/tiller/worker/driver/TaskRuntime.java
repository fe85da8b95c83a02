package dev.tiller.worker.driver;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.DownloadOrder;
import dev.tiller.protocol.wire.TaskLaunch;
import java.util.List;

/** Creates processes for a {@link TaskSupervisor}. Callbacks run on the supervisor's event loop. */
public interface TaskRuntime {
  /** The processes of one task. */
  interface TaskProcess {
    void start();

    /** Returns whether the main command has exited or the task has failed. No stop changes that. */
    default boolean hasResult() {
      return false;
    }

    void sendStopSignal(StopReason reason);

    /**
     * Sends SIGKILL, which reaches every process of the task without further help. It cannot fail.
     */
    void killProcess(StopReason reason);

    void updateFiles(List<InlineFile> files, List<String> signals);

    /**
     * Runs the task's health check once. The listener gets its result, unless the task ends first.
     */
    void checkHealth(HealthListener listener);
  }

  /** Receives the result of one health check. */
  interface HealthListener {
    void onHealthChecked(boolean passed, String detail);
  }

  /** Receives the events of one {@link TaskProcess}, possibly from within its methods. */
  interface ProcessListener {
    /** Says what the task waits for before its start, such as a download. */
    void onPreparing(String activity);

    void onInitCommandStarted(String name);

    void onStarted();

    /** May precede {@link #onExited}, with the same arguments, while other processes still stop. */
    void onResult(StopReason reason, int exitCode, String detail);

    /**
     * Called once, when every process of the task is gone or the start has failed.
     *
     * @param reason the cause of the exit if the supervisor did not stop the task; it may be NONE
     *     otherwise
     */
    void onExited(StopReason reason, int exitCode, String detail);
  }

  /** Receives the events of one attempt to download, never from within {@link #startDownload}. */
  interface DownloadListener {
    /** The attempt continues after a transient failure. */
    void onRetry(String detail);

    void onFailed(String detail);

    void onFinished();
  }

  TaskProcess createProcess(TaskLaunch launch, ProcessListener listener);

  /**
   * Returns an action that cancels the download and its events. Until it runs, what was downloaded
   * stays on the worker.
   */
  default Runnable startDownload(DownloadOrder order, DownloadListener listener) {
    throw new UnsupportedOperationException("the runtime lacks the capability prefetch");
  }

  /** Keeps a task's final report beyond the end of the supervisor. Does not block. */
  default void storeResult(TaskReport result) {}

  default void deleteResult(long taskId) {}

  /** Kills every task at {@code deadlineNanos}, even if the supervisor does not run by then. */
  void armWatchdog(long deadlineNanos);

  void disarmWatchdog();
}
