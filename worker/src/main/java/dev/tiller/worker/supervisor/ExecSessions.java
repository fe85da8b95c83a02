package dev.tiller.worker.supervisor;

import com.google.common.collect.EvictingQueue;
import dev.tiller.protocol.wire.ExecInput;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** The commands that users run in this supervisor's tasks. Thread-safe. */
final class ExecSessions {
  private static final int MAX_RUNNING_SESSIONS = 32;

  /** An ended session keeps its last output until newer ones replace it. */
  private static final int MAX_SESSIONS = 2 * MAX_RUNNING_SESSIONS;

  private static final int MAX_CONCURRENT_REQUESTS = 256;

  private record SessionKey(long taskId, String sessionId) {}

  private final Executor blockingExecutor;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);
  private final Map<Long, TaskEntrance> entrancesByTaskId = new ConcurrentHashMap<>();
  private final Map<SessionKey, ExecSession> sessions = new LinkedHashMap<>();
  // A delayed copy of a start must not run its command again.
  private final Queue<SessionKey> startedKeys = EvictingQueue.create(4096);

  ExecSessions(Executor blockingExecutor) {
    this.blockingExecutor = blockingExecutor;
  }

  void addTask(long taskId, TaskEntrance entrance) {
    entrancesByTaskId.put(taskId, entrance);
  }

  void removeTask(long taskId) {
    entrancesByTaskId.remove(taskId);
  }

  /** Returns at once, and calls {@code callback} once, on any thread. */
  void handleRequest(LogRequest request, Consumer<LogChunk> callback) {
    LogChunk.Builder reply = LogChunk.newBuilder().setRequestId(request.getRequestId());
    if (!permits.tryAcquire()) {
      callback.accept(
          reply
              .setError(MAX_CONCURRENT_REQUESTS + " exec requests are in progress already")
              .build());
      return;
    }
    blockingExecutor.execute(() -> {
      try {
        reply.setExec(
            findOrStartSession(request.getTaskId(), request.getExec())
                .handleInput(request.getExec()));
      } catch (IOException | InterruptedException | RuntimeException failure) {
        reply.setError(TaskExecution.describeError(failure));
      } finally {
        permits.release();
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
    TaskEntrance entrance = entrancesByTaskId.get(taskId);
    if (input.getCommandCount() == 0 || startedKeys.contains(key)) {
      throw new IOException("the session does not exist, or ended too long ago");
    } else if (entrance == null) {
      throw new IOException("task %d is not running".formatted(taskId));
    } else if (sessions.values().stream().filter(ExecSession::isRunning).count()
        >= MAX_RUNNING_SESSIONS) {
      throw new IOException(
          MAX_RUNNING_SESSIONS + " commands are running on the task's worker already");
    }
    for (var iterator = sessions.values().iterator(); sessions.size() >= MAX_SESSIONS; ) {
      ExecSession old = iterator.next();
      if (!old.isRunning()) {
        old.killProcesses();
        iterator.remove();
      }
    }
    session = new ExecSession(entrance.startCommand(input.getCommandList()));
    session.startThreads(blockingExecutor);
    sessions.put(key, session);
    startedKeys.add(key);
    return session;
  }
}
