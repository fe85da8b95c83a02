package dev.tiller.cli.support;

import dev.tiller.client.TillerException;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Follows a saved change. An outage says nothing about it, so only a refusal ends the command. */
public final class ProgressReader {
  /** Status 0 means that no server answered. */
  private static final Set<Integer> OUTAGE_STATUSES = Set.of(0, 429, 502, 503, 504);

  private boolean hasReportedOutage;

  /** Polls {@code isFinished}, which reads from the cluster, until it returns true. */
  public static void waitUntil(BooleanSupplier isFinished) throws InterruptedException {
    var reader = new ProgressReader();
    var timer = new PollTimer();
    while (true) {
      try {
        if (isFinished.getAsBoolean()) {
          return;
        }
        reader.recordSuccess();
      } catch (TillerException failure) {
        reader.handleFailure(failure);
      }
      timer.sleepUntilNextPoll();
    }
  }

  public void recordSuccess() {
    hasReportedOutage = false;
  }

  /** Reports an outage once, and throws for any other {@code failure}. */
  public void handleFailure(TillerException failure) {
    String message =
        "the change is saved, but its progress cannot be read: " + failure.getMessage();
    if (!OUTAGE_STATUSES.contains(failure.getStatus())) {
      throw new CommandException(message);
    }
    if (!hasReportedOutage) {
      hasReportedOutage = true;
      Output.printProgress(message + "; retrying until the cluster answers");
    }
  }
}
