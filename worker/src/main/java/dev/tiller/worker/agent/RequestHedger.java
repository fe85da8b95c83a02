package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.protocol.wire.InputRequest;
import dev.tiller.protocol.wire.TaskReports;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.driver.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongPredicate;

/**
 * Sends reports and requests for inputs to the primary gateway, and to the standbys too if the
 * answer is late. A standby that answers first becomes primary. See journal/redundant-paths.md.
 */
final class RequestHedger {
  private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final int TIMEOUT_FACTOR = 3;

  private record Request(WorkerMessage message, long sentNanos) {}

  private final EventLoop loop;
  private final GatewayLinks links;
  private final LongPredicate isAwaitingInputs;

  /** Sent to the primary only, within the last timeout. */
  private final Queue<Request> requests = new ArrayDeque<>();

  private boolean timerScheduled;
  private long lastReportId;
  private long answeredReportId;
  private int answeringServerId;

  /** The latest report that a link has answered which may become primary by that. */
  private long decidedReportId;

  // One message of reports at a time measures the latency. 0 if none does.
  private long timedReportId;
  private long timedSentNanos;
  private long timedHedgedNanos;
  private long lastLatencyNanos;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;

  RequestHedger(EventLoop loop, GatewayLinks links, LongPredicate isAwaitingInputs) {
    this.loop = loop;
    this.links = links;
    this.isAwaitingInputs = isAwaitingInputs;
  }

  long getTimeoutNanos() {
    return timeoutNanos;
  }

  void sendReports(TaskReports.Builder reports) {
    WorkerMessage message =
        WorkerMessage.newBuilder().setReports(reports.setRequestId(++lastReportId)).build();
    links.sendOnPrimary(message);
    if (links.getPrimary() != null) {
      if (timedReportId == 0) {
        timedReportId = lastReportId;
        timedSentNanos = loop.readNanos();
        timedHedgedNanos = timedSentNanos;
      }
      addRequest(message);
    }
  }

  void sendInputRequest(InputRequest.Builder request) {
    WorkerMessage message = WorkerMessage.newBuilder().setInputRequest(request).build();
    links.sendOnPrimary(message);
    addRequest(message);
  }

  /**
   * Call it when the primary has changed. The requests that {@code resend} sends keep the deadline
   * of the oldest unanswered one, unless the new primary gave the latest answer to a report.
   */
  void replaceRequests(Runnable resend) {
    Request oldest =
        requests.stream()
            .filter(request -> !isAnswered(request.message()))
            .findFirst()
            .orElse(null);
    requests.clear();
    answeredReportId = lastReportId;
    decidedReportId = lastReportId;
    timedReportId = 0;
    resend.run();
    if (oldest != null && links.getPrimaryServerId() != answeringServerId) {
      for (int count = requests.size(); count > 0; count--) {
        requests.add(new Request(requests.remove().message(), oldest.sentNanos()));
      }
    }
  }

  void recordReportsApplied(GatewayLink link, long requestId) {
    if (requestId > answeredReportId) {
      recordAnswer(link, requestId);
    }
    if (requestId > decidedReportId && links.mayWinRace(link)) {
      decidedReportId = requestId;
      links.recordFirstAnswer(link);
    }
  }

  private void recordAnswer(GatewayLink link, long requestId) {
    answeredReportId = requestId;
    answeringServerId = link.getServerId();
    if (timedReportId != 0 && requestId >= timedReportId) {
      timedReportId = 0;
      recordLatency(loop.readNanos() - (links.isPrimary(link) ? timedSentNanos : timedHedgedNanos));
    }
  }

  /**
   * One slow answer, as during an election, does not lengthen the timeout. Nor do answers within
   * the minimum timeout: no standby got those reports, so the primary alone may be slow.
   */
  private void recordLatency(long latencyNanos) {
    long lowerNanos = Math.min(latencyNanos, lastLatencyNanos);
    if (lowerNanos > MIN_TIMEOUT_NANOS || timeoutNanos > MIN_TIMEOUT_NANOS) {
      timeoutNanos = Math.clamp(TIMEOUT_FACTOR * lowerNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
    }
    lastLatencyNanos = latencyNanos;
  }

  private void addRequest(WorkerMessage message) {
    requests.add(new Request(message, loop.readNanos()));
    if (!timerScheduled) {
      timerScheduled = true;
      loop.scheduleAction(timeoutNanos, this::hedgeLateRequests);
    }
  }

  private void hedgeLateRequests() {
    Request request;
    while ((request = requests.peek()) != null) {
      long remainingNanos = request.sentNanos() + timeoutNanos - loop.readNanos();
      if (remainingNanos > 0 && !isAnswered(request.message())) {
        loop.scheduleAction(remainingNanos, this::hedgeLateRequests);
        return;
      }
      requests.remove();
      if (!isAnswered(request.message())) {
        hedgeRequest(request.message());
      }
    }
    timerScheduled = false;
  }

  private boolean isAnswered(WorkerMessage message) {
    return message.hasReports()
        ? message.getReports().getRequestId() <= answeredReportId
        : listAwaitedIds(message.getInputRequest()).isEmpty();
  }

  private List<Long> listAwaitedIds(InputRequest request) {
    return request.getTaskIdsList().stream().filter(isAwaitingInputs::test).toList();
  }

  private void hedgeRequest(WorkerMessage message) {
    if (message.hasReports()) {
      if (message.getReports().getRequestId() == timedReportId) {
        timedHedgedNanos = loop.readNanos();
      }
      links.sendOnStandbys(message);
    } else {
      InputRequest request = message.getInputRequest();
      links.sendOnStandbys(
          WorkerMessage.newBuilder()
              .setInputRequest(
                  InputRequest.newBuilder()
                      .addAllTaskIds(listAwaitedIds(request))
                      .setPosition(request.getPosition()))
              .build());
    }
  }
}
