package dev.tiller.server.inputs;

import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.InputRequest;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.gateway.WorkerConnection;
import dev.tiller.server.replica.ServerNode;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Answers workers' requests for their tasks' inputs, and sends later changes. It has a thread of
 * its own, so that no template delays an assignment or a grant. Thread-safe.
 */
public final class InputService {
  /** How often {@link #handleTimer} should be called; the longest delay of a change. */
  public static final int INTERVAL_MILLIS = 100;

  /** More than the tasks of any worker. */
  private static final int MAX_PENDING_TASK_COUNT = 1 << 17;

  private final Executor executor;
  private final ServerNode node;
  private final StaleTasks staleTasks;
  private final InputSubscriptions subscriptions;
  private final CoalescedTask requestTask;
  private final CoalescedTask timerTask;

  /** A request stays here until this server's state has reached its task. */
  private final Map<WorkerConnection, Set<Long>> pendingTaskIds = new ConcurrentHashMap<>();

  public InputService(Executor executor, ServerNode node, SecretsKeyFile keyFile) {
    this.executor = executor;
    this.node = node;
    this.staleTasks = new StaleTasks(node);
    this.subscriptions = new InputSubscriptions(keyFile, System.nanoTime());
    this.requestTask = new CoalescedTask(executor, this::answerRequests);
    this.timerTask = new CoalescedTask(executor, this::sendChanges);
  }

  public void onRequest(WorkerConnection connection, InputRequest request) {
    pendingTaskIds.compute(
        connection,
        (_, pending) -> {
          Set<Long> taskIds = pending == null ? new HashSet<>() : pending;
          if (taskIds.size() < MAX_PENDING_TASK_COUNT) {
            taskIds.addAll(request.getTaskIdsList());
          }
          return taskIds;
        });
    request
        .getStaleTaskIdsList()
        .forEach(taskId -> staleTasks.addTask(connection.getWorkerName(), taskId));
    requestTask.scheduleRun();
  }

  public void onClosed(WorkerConnection connection) {
    pendingTaskIds.remove(connection);
    executor.execute(() -> subscriptions.removeConnection(connection));
  }

  public void handleTimer() {
    timerTask.scheduleRun();
  }

  private void sendChanges() {
    answerRequests();
    staleTasks.restartJobs(System.nanoTime());
    subscriptions.sendChanges(node.getLocalState(), System.nanoTime());
  }

  private void answerRequests() {
    ClusterState state = node.getLocalState();
    for (WorkerConnection connection : pendingTaskIds.keySet()) {
      List<Long> reachedIds = new ArrayList<>();
      pendingTaskIds.computeIfPresent(
          connection,
          (_, taskIds) -> {
            taskIds.removeIf(id -> id <= state.getLastTaskId() && reachedIds.add(id));
            return taskIds.isEmpty() ? null : taskIds;
          });
      subscriptions.addTasks(state, connection, reachedIds, System.nanoTime());
    }
  }
}
