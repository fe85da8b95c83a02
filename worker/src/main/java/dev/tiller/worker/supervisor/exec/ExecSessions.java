package dev.tiller.worker.supervisor.exec;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.model.BudgetShares;
import dev.tiller.core.model.Namespaces;
import dev.tiller.protocol.wire.ExecInput;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.worker.supervisor.TaskExecution;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The commands that users run in this supervisor's tasks. Thread-safe. */
public final class ExecSessions {
  /** One namespace can have 32 of them. */
  private static final int MAX_RUNNING_SESSIONS = 40;

  /** An ended session keeps its last output until newer ones replace it. */
  private static final int MAX_SESSIONS = 2 * MAX_RUNNING_SESSIONS;

  private static final int MAX_CONCURRENT_REQUESTS = 320;

  private record SessionKey(long taskId, String sessionId) {}

  @SuppressWarnings("serial")
  private static final class ShareExceededException extends IOException {
    ShareExceededException(String message) {
      super(message);
    }
  }

  private final Executor blockingExecutor;
  private final NamespacePermits permits = new NamespacePermits(MAX_CONCURRENT_REQUESTS);
  private final Map<Long, ExecLauncher> entrancesByTaskId = new ConcurrentHashMap<>();
  private final Map<SessionKey, ExecSession> sessions = new LinkedHashMap<>();
  // A delayed copy of a start must not run its command again.
  private final Queue<SessionKey> startedKeys = EvictingQueue.create(4096);

  public ExecSessions(Executor blockingExecutor) {
    this.blockingExecutor = blockingExecutor;
  }

  public void addTask(long taskId, ExecLauncher launcher) {
    entrancesByTaskId.put(taskId, launcher);
  }

  public void removeTask(long taskId) {
    entrancesByTaskId.remove(taskId);
  }

  /** Returns at once, and calls {@code callback} once, on any thread. */
  public void handleRequest(LogRequest request, Consumer<LogChunk> callback) {
    LogChunk.Builder reply = LogChunk.newBuilder().setRequestId(request.getRequestId());
    if (!permits.tryAcquire(request.getNamespace())) {
      callback.accept(
          reply
              .setError("the namespace has too many exec requests in progress on the task's worker")
              .setExceedsShare(true)
              .build());
      return;
    }
    blockingExecutor.execute(() -> {
      try {
        reply.setExec(
            findOrStartSession(request.getTaskId(), request.getExec())
                .handleInput(request.getExec()));
      } catch (ShareExceededException refusal) {
        reply.setError(String.valueOf(refusal.getMessage())).setExceedsShare(true);
      } catch (IOException | InterruptedException | RuntimeException failure) {
        reply.setError(TaskExecution.describeError(failure));
      } finally {
        permits.releasePermit(request.getNamespace());
      }
      callback.accept(reply.build());
    });
  }

  private synchronized ExecSession findOrStartSession(long taskId, ExecInput input)
      throws IOException {
    var key = new SessionKey(taskId, input.getSessionId());
    ExecSession session = sessions.get(key);
    if (session != null) {
      return session;
    }
    ExecLauncher launcher = entrancesByTaskId.get(taskId);
    if (input.getCommandCount() == 0 || startedKeys.contains(key)) {
      throw new IOException("the session does not exist, or ended too long ago");
    } else if (launcher == null) {
      throw new IOException("task %d is not running".formatted(taskId));
    }
    checkShare(getNamespace(key));
    if (sessions.size() >= MAX_SESSIONS) {
      removeEndedSession();
    }
    session =
        new ExecSession(
            launcher.startCommand(
                input.getCommandList(), input.hasTerminal() ? input.getTerminal() : null));
    session.startThreads(blockingExecutor);
    sessions.put(key, session);
    startedKeys.add(key);
    return session;
  }

  private void checkShare(String namespace) throws IOException {
    int runningCount = 0;
    int namespaceCount = 0;
    for (Map.Entry<SessionKey, ExecSession> entry : sessions.entrySet()) {
      if (entry.getValue().isRunning()) {
        runningCount++;
        namespaceCount += getNamespace(entry.getKey()).equals(namespace) ? 1 : 0;
      }
    }
    if (!BudgetShares.mayTakePermit(namespaceCount, MAX_RUNNING_SESSIONS - runningCount)) {
      throw new ShareExceededException(
          runningCount + " commands are running on the task's worker already");
    }
  }

  /**
   * Removes an ended session, if possible one whose result no client awaits: the least recently
   * polled of the namespace that has the most sessions.
   */
  private void removeEndedSession() {
    Multiset<String> namespaces = HashMultiset.create();
    sessions.keySet().forEach(key -> namespaces.add(getNamespace(key)));
    var oldest =
        sessions.entrySet().stream()
            .filter(entry -> !entry.getValue().isRunning())
            .min(
                Comparator.comparing((Map.Entry<SessionKey, ExecSession> entry) ->
                        entry.getValue().isResultAwaited())
                    .thenComparingInt(entry -> -namespaces.count(getNamespace(entry.getKey())))
                    .thenComparingLong(entry -> entry.getValue().getPolledNanos()))
            .orElseThrow();
    oldest.getValue().killProcesses();
    sessions.remove(oldest.getKey());
  }

  /** Returns "" once the session's task has ended. */
  private String getNamespace(SessionKey key) {
    ExecLauncher launcher = entrancesByTaskId.get(key.taskId());
    return launcher == null ? "" : Namespaces.getNamespace(launcher.task().launch().getJobName());
  }
}
