package dev.tiller.server.network;

import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import java.util.concurrent.CompletableFuture;

/** Reads a task's output from its worker, whichever server that worker is connected to. */
public interface TaskLogSource {
  /**
   * Reads one chunk. {@code request.worker_name} is required and {@code request_id} is ignored. The
   * result always completes normally within a timeout, and reports failure in {@code error}.
   */
  CompletableFuture<LogChunk> readLog(LogRequest request);

  /** Returns whether the worker did not answer, so that it may have acted on the request. */
  static boolean isTimeout(LogChunk chunk) {
    return chunk.getError().equals(TaskLogRelay.TIMED_OUT.getError());
  }
}
