package dev.tiller.worker.simulated;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.DownloadOrder;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.agent.GatewayConnector;
import java.util.List;

/**
 * Sees each simulated task start and stop, on its worker's event loop. {@code launch} holds the
 * job, slot, task id and environment; {@code nanos} is the loop's clock, System.nanoTime in a
 * fleet.
 */
public interface TaskObserver {
  /** Observes nothing. */
  TaskObserver NONE =
      new TaskObserver() {
        @Override
        public void onTaskStarted(String workerName, TaskLaunch launch, long nanos) {}

        @Override
        public void onTaskStopped(
            String workerName, TaskLaunch launch, StopReason reason, long nanos) {}
      };

  void onTaskStarted(String workerName, TaskLaunch launch, long nanos);

  /**
   * A worker is not told why the controller stops a task: {@code reason} is JOB_STOPPED for every
   * ordered stop, and LOST for a task that was absent from an assignment. It is WORKER_STOPPED if
   * the worker was killed.
   */
  void onTaskStopped(String workerName, TaskLaunch launch, StopReason reason, long nanos);

  /** {@code files} are the rendered files that have changed. */
  default void onFilesUpdated(
      String workerName, TaskLaunch launch, List<InlineFile> files, long nanos) {}

  default void onDownloaded(String workerName, DownloadOrder order) {}

  /** Lets the observer see the messages of each new agent of the worker. */
  default GatewayConnector wrapConnector(String workerName, GatewayConnector connector) {
    return connector;
  }
}
