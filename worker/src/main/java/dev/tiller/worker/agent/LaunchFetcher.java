package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.FluentIterable;
import dev.tiller.protocol.wire.LaunchRequest;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.EventLoop.Timer;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Requests withheld launches from the primary gateway, a few at a time, and from the standbys too
 * if none arrives for a timeout. See journal/redundant-paths.md.
 */
final class LaunchFetcher {
  private static final int MAX_REQUESTED_COUNT = 256;
  private static final long MAX_TIMEOUT_NANOS = SECONDS.toNanos(4);

  /** Further copies would not help if the worker's own network is the limit. */
  private static final int BACKOFF_FACTOR = 4;

  private final EventLoop loop;
  private final RandomGenerator random;
  private final GatewayLinks links;
  private final RequestHedger hedger;
  private final TaskTable tasks;
  private final FollowedHistory history;
  private @Nullable Timer timer;
  private boolean progressed;
  private long delayNanos;

  LaunchFetcher(
      EventLoop loop,
      RandomGenerator random,
      GatewayLinks links,
      RequestHedger hedger,
      TaskTable tasks,
      FollowedHistory history) {
    this.loop = loop;
    this.random = random;
    this.links = links;
    this.hedger = hedger;
    this.tasks = tasks;
    this.history = history;
  }

  void addLaunches(List<TaskLaunch> launches) {
    launches.forEach(tasks::addWithheldLaunch);
    progressed |= !launches.isEmpty();
  }

  /** Call it unless the primary is about to send the launches without a request. */
  void requestFromPrimary() {
    GatewayLink primary = links.getPrimary();
    if (primary != null) {
      sendRequest(primary);
    }
  }

  /** A timer that {@code action} starts counts from {@code elapsedNanos} ago. */
  void runBackdated(long elapsedNanos, Runnable action) {
    delayNanos = elapsedNanos;
    action.run();
    delayNanos = 0;
  }

  /** Call it after each change of the withheld tasks. */
  void updateTimer() {
    if (timer == null && !tasks.getWithheldIds().isEmpty()) {
      scheduleHedge(hedger.getTimeoutNanos(), delayNanos);
    } else if (timer != null && tasks.getWithheldIds().isEmpty()) {
      cancelTimer();
    }
  }

  void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void scheduleHedge(long timeoutNanos, long elapsedNanos) {
    progressed = false;
    timer =
        loop.scheduleAction(
            Math.max(0, timeoutNanos - elapsedNanos),
            () -> {
              if (progressed) {
                scheduleHedge(timeoutNanos, 0);
              } else {
                links.listLinks().forEach(this::sendRequest);
                scheduleHedge(Math.min(BACKOFF_FACTOR * timeoutNanos, MAX_TIMEOUT_NANOS), 0);
              }
            });
  }

  /** Concurrent requests start at different tasks, so that their answers rarely overlap. */
  private List<Long> chooseTaskIds() {
    Set<Long> taskIds = tasks.getWithheldIds();
    boolean isConcurrent =
        links.listLinks().stream().anyMatch(link -> link.assignments.awaitsLaunches);
    return FluentIterable.from(taskIds)
        .cycle()
        .skip(isConcurrent ? random.nextInt(taskIds.size()) : 0)
        .limit(Math.min(taskIds.size(), MAX_REQUESTED_COUNT))
        .toList();
  }

  private void sendRequest(GatewayLink link) {
    // An overdue grant may be waiting behind launches, and the running tasks depend on it.
    if (tasks.getWithheldIds().isEmpty()
        || !link.hasAnswered()
        || link.assignments.awaitsLaunches
        || links.getOverdueGrantCount() > 0) {
      return;
    }
    List<Long> taskIds = chooseTaskIds();
    link.assignments.awaitsLaunches = true;
    link.sendMessage(
        WorkerMessage.newBuilder()
            .setLaunchRequest(
                LaunchRequest.newBuilder()
                    .addAllTaskIds(taskIds)
                    .setPosition(history.getPosition()))
            .build());
  }
}
