package dev.tiller.server.inputs;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Histories;
import dev.tiller.protocol.wire.IdentityStamp;
import dev.tiller.protocol.wire.InputRequest;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.util.ArrayList;
import java.util.HashMap;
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

  /** {@code position} and {@code baseDigests} are the worker's, as of its latest request. */
  private record Request(
      Set<Long> taskIds,
      HistoryPosition position,
      Map<Long, ByteString> baseDigests,
      Map<Long, IdentityStamp> identityStamps) {}

  private final Executor executor;
  private final ServerNode node;
  private final StaleTasks staleTasks;
  private final NodeLeases leases;
  private final InputSubscriptions subscriptions;
  private final DownloadSync downloads;
  private final CoalescedTask downloadTask;
  private final CoalescedTask requestTask;
  private final CoalescedTask timerTask;
  private final CoalescedTask sendTask;

  /** A request stays here until this server's state has reached its position and its task. */
  private final Map<InputConnection, Request> pendingRequests = new ConcurrentHashMap<>();

  /** {@code signingExecutor} signs JWTs, and may have several threads. */
  public InputService(
      Executor executor, Executor signingExecutor, ServerNode node, SecretsKeyFile keyFile) {
    this.executor = executor;
    this.node = node;
    this.staleTasks = new StaleTasks(node);
    this.sendTask = new CoalescedTask(executor, this::sendInputs);
    this.leases = new NodeLeases(node);
    this.subscriptions =
        new InputSubscriptions(
            this::executeAndSend,
            signingExecutor,
            node.getShares(),
            keyFile,
            leases,
            node.getShares().clock().getAsLong());
    this.downloads = new DownloadSync(executor, node, keyFile);
    this.downloadTask = new CoalescedTask(executor, downloads::synchronizeWorkers);
    this.requestTask = new CoalescedTask(executor, this::answerRequests);
    this.timerTask = new CoalescedTask(executor, this::queueChanges);
  }

  /** Returns the executor in which the requests wait. */
  public Executor getExecutor() {
    return executor;
  }

  public void onRequest(InputConnection connection, InputRequest request) {
    if (request.hasDownloads()) {
      executor.execute(() -> {
        downloads.recordStatuses(connection, request.getDownloads());
        downloadTask.scheduleRun();
      });
      return;
    }
    pendingRequests.compute(
        connection,
        (_, pending) -> {
          Set<Long> taskIds = pending == null ? new HashSet<>() : pending.taskIds();
          Map<Long, IdentityStamp> stamps =
              pending == null ? new HashMap<>() : pending.identityStamps();
          if (taskIds.size() < MAX_PENDING_TASK_COUNT) {
            for (long taskId : request.getTaskIdsList()) {
              taskIds.add(taskId);
              stamps.compute(taskId, (_, _) -> request.getIdentityStampsMap().get(taskId));
            }
          }
          return new Request(taskIds, request.getPosition(), request.getBaseDigestsMap(), stamps);
        });
    request
        .getStaleTaskIdsList()
        .forEach(taskId -> staleTasks.addTask(connection.getWorkerName(), taskId));
    requestTask.scheduleRun();
  }

  public void onClosed(InputConnection connection) {
    pendingRequests.remove(connection);
    executeAndSend(() -> {
      subscriptions.removeConnection(connection);
      downloads.removeConnection(connection);
    });
  }

  /** A worker may ask for a task of which a faster gateway has told it. */
  public void onStateChanged() {
    if (!pendingRequests.isEmpty()) {
      requestTask.scheduleRun();
    }
  }

  public void handleTimer() {
    timerTask.scheduleRun();
    downloadTask.scheduleRun();
  }

  private void queueChanges() {
    leases.refreshAges();
    answerRequests();
    long nowNanos = node.getShares().clock().getAsLong();
    staleTasks.restartJobs(subscriptions, nowNanos);
    subscriptions.queueChanges(node.getLocalState(), nowNanos);
    sendTask.scheduleRun();
  }

  private void executeAndSend(Runnable task) {
    executor.execute(() -> {
      task.run();
      sendTask.scheduleRun();
    });
  }

  /** Takes one step, and lets new requests in before the next. */
  private void sendInputs() {
    if (subscriptions.sendInputs()) {
      sendTask.scheduleRun();
    }
  }

  private void answerRequests() {
    ClusterState state = node.getLocalState();
    for (InputConnection connection : pendingRequests.keySet()) {
      List<Long> reachedIds = new ArrayList<>();
      Map<Long, ByteString> baseDigests = new HashMap<>();
      Map<Long, IdentityStamp> stamps = new HashMap<>();
      pendingRequests.computeIfPresent(
          connection,
          (_, request) -> {
            if (Histories.containsPosition(state, request.position())) {
              request.taskIds().removeIf(id -> id <= state.getLastTaskId() && reachedIds.add(id));
              baseDigests.putAll(request.baseDigests());
              stamps.putAll(request.identityStamps());
              request.identityStamps().keySet().retainAll(request.taskIds());
            }
            return request.taskIds().isEmpty() ? null : request;
          });
      subscriptions.addTasks(state, connection, reachedIds, baseDigests, stamps);
      sendTask.scheduleRun();
    }
  }
}
