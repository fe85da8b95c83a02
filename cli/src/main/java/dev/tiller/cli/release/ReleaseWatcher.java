package dev.tiller.cli.release;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.ProgressReader;
import dev.tiller.client.ReleaseApi;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.ReleaseChangeInfo;
import dev.tiller.client.model.ReleaseChangeStatus;
import dev.tiller.client.model.ReleaseStart;
import dev.tiller.client.model.ReleaseStatus;
import dev.tiller.client.model.ReleaseSummary;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Follows an apply or a revert, which the servers roll whether or not this command runs. */
final class ReleaseWatcher {
  /** Tasks that stop, or a preemption, may still make room for a blocked job. */
  private static final long BLOCKED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long POLL_MILLIS = 50;
  private static final int MAX_LISTED_CHANGES = 20;

  private final ClientOptions client;
  private final Output output;
  private final String name;

  ReleaseWatcher(ClientOptions client, Output output, String name) {
    this.client = client;
    this.output = output;
    this.name = name;
  }

  static @Nullable ReleaseSummary findRelease(ClientOptions client, String name) {
    try {
      return client.execute(ReleaseApi.getRelease(name));
    } catch (TillerException failure) {
      if (failure.getStatus() == 404) {
        return null;
      }
      throw failure;
    }
  }

  void waitForEarlierApply(ReleaseSummary earlier) throws InterruptedException {
    Output.printProgress(
        "release %s: waiting for %s, by %s; `%s` ends it"
            .formatted(
                name,
                ReleaseViews.formatNumber(earlier),
                earlier.token(),
                ReleaseViews.formatCommand("halt", earlier)));
    var _ = pollWhile(earlier, release -> release.status() == ReleaseStatus.RUNNING);
  }

  /** Prints what {@code start} changes, and returns the command's exit status. */
  int followStart(ReleaseStart start, boolean detaches) throws InterruptedException {
    Problems.printWarnings(start.warnings());
    ReleaseSummary release = readAcceptedRelease();
    if (start.outcome() == ChangeOutcome.UNCHANGED) {
      output.printMessage(release, "release %s: nothing to revert".formatted(name));
      return ExitCodes.SUCCESS;
    } else if (release.number() == start.number() && !output.isJson()) {
      output.printMessage(release, ReleaseViews.describeCounts(name, release.jobs()));
    }
    if (detaches) {
      output.printMessage(
          release,
          "release %s: the servers roll it; follow it with `%s --wait`"
              .formatted(name, ReleaseViews.formatCommand("status", release)));
      return ExitCodes.SUCCESS;
    }
    return followRelease(release, start.number());
  }

  /** Waits until the apply or revert {@code number} has ended or needs a user. */
  int followRelease(ReleaseSummary first, long number) throws InterruptedException {
    long[] runningNanos = {System.nanoTime()};
    ReleaseSummary release =
        pollWhile(
            first,
            current -> {
              if (current.status() == ReleaseStatus.RUNNING) {
                runningNanos[0] = System.nanoTime();
              }
              return current.number() == number
                  && (current.status() == ReleaseStatus.RUNNING
                      || (current.status() == ReleaseStatus.BLOCKED
                          && System.nanoTime() - runningNanos[0] < BLOCKED_TIMEOUT_NANOS));
            });
    if (release.number() != number) {
      boolean hasSucceeded = release.hasSucceeded(number);
      output.printMessage(
          release,
          "release %s: number %d %s %s, by %s"
              .formatted(
                  name,
                  number,
                  hasSucceeded ? "succeeded, and is followed by" : "was superseded by",
                  ReleaseViews.formatNumber(release),
                  release.token()));
      return hasSucceeded ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }
    String changes = release.status() == ReleaseStatus.SUCCEEDED ? "" : renderUnsettledChanges();
    output.printResult(release, () -> changes + ReleaseViews.describeOutcome(release));
    return switch (release.status()) {
      case SUCCEEDED, AWAITING_PROMOTION -> ExitCodes.SUCCESS;
      case BLOCKED -> ExitCodes.BLOCKED;
      case RUNNING, HALTED, DELETING, UNRECOGNIZED -> ExitCodes.FAILURE;
    };
  }

  private String renderUnsettledChanges() {
    List<ReleaseChangeInfo> changes =
        client
            .execute(ReleaseApi.listChanges(name).withPage(MAX_LISTED_CHANGES, null))
            .items()
            .stream()
            .filter(change ->
                change.status() != ReleaseChangeStatus.PENDING
                    && change.status() != ReleaseChangeStatus.SUCCEEDED)
            .toList();
    return changes.isEmpty() ? "" : ReleaseViews.createChangeTable().renderRows(changes);
  }

  private ReleaseSummary pollWhile(ReleaseSummary first, Predicate<ReleaseSummary> continues)
      throws InterruptedException {
    ReleaseSummary release = first;
    try (var display = new ProgressDisplay()) {
      while (continues.test(release)) {
        display.showProgress(release);
        Thread.sleep(POLL_MILLIS);
        release = readAcceptedRelease();
      }
    }
    return release;
  }

  /** Waits for the end of an outage, which says nothing about the release. */
  private ReleaseSummary readAcceptedRelease() throws InterruptedException {
    var reader = new ProgressReader();
    while (true) {
      try {
        return client.execute(ReleaseApi.getRelease(name));
      } catch (TillerException failure) {
        reader.handleFailure(failure);
        Thread.sleep(POLL_MILLIS);
      }
    }
  }
}
