package dev.tiller.worker.exec;

import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.worker.agent.LogReader;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.supervisor.exec.NamespacePermits;
import dev.tiller.worker.supervisor.logs.TaskLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Reads the logs that the supervisor writes, off the agent's event loop. */
public final class FileLogReader implements LogReader {
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int MAX_CONCURRENT_READS = 80;

  private final WorkerDirectory directory;
  private final Executor loop;
  private final NamespacePermits permits = new NamespacePermits(MAX_CONCURRENT_READS);

  public FileLogReader(WorkerDirectory directory, Executor loop) {
    this.directory = directory;
    this.loop = loop;
  }

  @Override
  public void readChunk(LogRequest request, boolean taskEnded, Consumer<LogChunk> callback) {
    LogChunk.Builder response = LogChunk.newBuilder().setRequestId(request.getRequestId());
    if (!permits.tryAcquire(request.getNamespace())) {
      callback.accept(
          response
              .setError("the namespace has too many log reads in progress on the task's worker")
              .setExceedsShare(true)
              .build());
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        readInto(response, request, taskEnded);
      } finally {
        permits.releasePermit(request.getNamespace());
      }
      loop.execute(() -> callback.accept(response.build()));
    });
  }

  private void readInto(LogChunk.Builder response, LogRequest request, boolean taskEnded) {
    try {
      TaskLog.Chunk chunk =
          directory
              .getTaskLog(request.getTaskId(), request.getStderr())
              .readChunk(request.getOffset(), MAX_CHUNK_BYTES);
      response
          .setData(chunk.data())
          .setNextOffset(chunk.nextOffset())
          .setComplete(taskEnded && chunk.atEnd());
    } catch (NoSuchFileException e) {
      // A task that waits for its start has no directory yet, and an empty log.
      if (taskEnded) {
        response
            .setNotFound(true)
            .setError(
                "task %s has not started on this worker, or its directory has been deleted"
                    .formatted(request.getTaskId()));
      }
    } catch (IOException e) {
      response.setError("cannot read the log of task %s: %s".formatted(request.getTaskId(), e));
    }
  }
}
