package dev.tiller.bench.replay;

import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.report.ClientCounts;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;

/**
 * Gives each condition a client and a window of its own, as another user would have. A full window
 * delays no other sender. Confined to the replaying thread.
 */
final class RequestRouter implements AutoCloseable {
  /** Submits requests in order, on a thread that may block on the sender's window. */
  private static final class SendQueue {
    final RequestSender sender;
    final ExecutorService executor;
    Future<?> lastSubmission = CompletableFuture.completedFuture(true);

    SendQueue(RequestSender sender, String threadName) {
      this.sender = sender;
      executor =
          Executors.newSingleThreadExecutor(
              Thread.ofPlatform().daemon().name(threadName).factory());
    }

    void addRequest(RequestRecord request) {
      lastSubmission =
          executor.submit(() -> {
            sender.submitRequest(request);
            return request;
          });
    }
  }

  private static final int CONDITION_MAX_IN_FLIGHT = 512;

  private final SendQueue mainQueue;
  private final Map<String, SendQueue> queuesByCondition = new HashMap<>();

  RequestRouter(
      Trace trace,
      RequestSender mainSender,
      BiFunction<String, Integer, RequestSender> createSender) {
    mainQueue = new SendQueue(mainSender, "main-sender");
    queuesByCondition.put(JobHistory.NO_CONDITION, mainQueue);
    trace
        .selectEvents(TraceEvent.Submit.class)
        .map(submit -> submit.job().condition())
        .filter(Objects::nonNull)
        .forEach(condition ->
            queuesByCondition.computeIfAbsent(
                condition,
                name -> new SendQueue(createSender.apply(name, CONDITION_MAX_IN_FLIGHT), name)));
  }

  /** Never blocks. */
  void submitRequest(RequestRecord request, String condition) {
    SendQueue queue = queuesByCondition.getOrDefault(condition, mainQueue);
    // Bypassing an empty queue keeps a thread's wake-up out of the main latencies.
    if (queue.equals(mainQueue)
        && queue.lastSubmission.isDone()
        && queue.sender.trySubmitRequest(request)) {
      return;
    }
    queue.addRequest(request);
  }

  /** Waits until no request of a job without a condition waits for the window. */
  void awaitMainSubmissions() throws IOException, InterruptedException {
    Concurrently.awaitResult(mainQueue.lastSubmission);
  }

  void awaitResponses() throws IOException, InterruptedException {
    for (SendQueue queue : queuesByCondition.values()) {
      Concurrently.awaitResult(queue.lastSubmission);
      queue.sender.awaitResponses();
    }
  }

  long getAcknowledgedCount() {
    return queuesByCondition.values().stream()
        .mapToLong(queue -> queue.sender.getAcknowledgedCount())
        .sum();
  }

  /** Returns the counts of the jobs that belong to no condition. */
  ClientCounts readCounts() {
    return mainQueue.sender.readCounts();
  }

  @Override
  public void close() {
    for (SendQueue queue : queuesByCondition.values()) {
      queue.sender.close();
      queue.executor.shutdownNow();
    }
  }
}
