package dev.tiller.bench.replay;

import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.report.ClientCounts;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;

/**
 * Gives each condition a client and a window of its own, as another user would have. Its requests
 * therefore delay no others within the replayer. Confined to the replaying thread.
 */
final class RequestRouter implements AutoCloseable {
  private record ConditionSender(RequestSender sender, ExecutorService executor) {}

  private static final int CONDITION_MAX_IN_FLIGHT = 512;

  private final RequestSender mainSender;
  private final Map<String, ConditionSender> sendersByCondition = new HashMap<>();

  RequestRouter(Trace trace, RequestSender mainSender, IntFunction<RequestSender> createSender) {
    this.mainSender = mainSender;
    trace
        .selectEvents(TraceEvent.Submit.class)
        .map(submit -> submit.job().condition())
        .filter(Objects::nonNull)
        .distinct()
        .forEach(condition ->
            sendersByCondition.put(
                condition,
                new ConditionSender(
                    createSender.apply(CONDITION_MAX_IN_FLIGHT),
                    Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().daemon().name(condition).factory()))));
  }

  void submitRequest(RequestRecord request, String condition) throws InterruptedException {
    ConditionSender own = sendersByCondition.get(condition);
    if (own == null) {
      mainSender.submitRequest(request);
      return;
    }
    var _ =
        own.executor()
            .submit(() -> {
              own.sender().submitRequest(request);
              return request;
            });
  }

  void awaitResponses() throws IOException, InterruptedException {
    mainSender.awaitResponses();
    for (ConditionSender own : sendersByCondition.values()) {
      Concurrently.awaitResult(own.executor().submit(() -> {}));
      own.sender().awaitResponses();
    }
  }

  long getAcknowledgedCount() {
    return mainSender.getAcknowledgedCount()
        + sendersByCondition.values().stream()
            .mapToLong(own -> own.sender().getAcknowledgedCount())
            .sum();
  }

  /** Returns the counts of the jobs that belong to no condition. */
  ClientCounts readCounts() {
    return mainSender.readCounts();
  }

  @Override
  public void close() {
    mainSender.close();
    for (ConditionSender own : sendersByCondition.values()) {
      own.sender().close();
      own.executor().shutdownNow();
    }
  }
}
