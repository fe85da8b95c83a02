package dev.tiller.bench.replay;

import dev.tiller.bench.history.History;
import dev.tiller.bench.report.ReasonSample;
import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import org.jspecify.annotations.Nullable;

/** Reads jobs until each says why it is blocked. */
final class ReasonPoller implements AutoCloseable {
  private static final long MIN_INTERVAL_US = 50_000;
  private static final long TIMEOUT_US = 120_000_000;

  private final TillerClient client;
  private final RunClock clock;

  ReasonPoller(ClientConfig config, RunClock clock) {
    client = new TillerClient(config);
    this.clock = clock;
  }

  /** The interval grows, so that a slow cluster gets few reads; the result is up to 25% late. */
  ReasonSample awaitReason(String jobId, long scheduledUs) throws InterruptedException {
    for (long elapsedUs = 0; elapsedUs < TIMEOUT_US; elapsedUs = clock.readMicros() - scheduledUs) {
      clock.sleepUntil(scheduledUs + elapsedUs + Math.max(MIN_INTERVAL_US, elapsedUs / 4));
      JobSummary summary = findSummary(jobId);
      if (summary != null && summary.blockedReason() != null) {
        return new ReasonSample(jobId, scheduledUs, clock.readMicros());
      }
      if (summary != null && summary.status() == JobStatus.RUNNING) {
        break;
      }
    }
    return new ReasonSample(jobId, scheduledUs, History.NEVER);
  }

  @Override
  public void close() {
    client.close();
  }

  private @Nullable JobSummary findSummary(String jobId) {
    try {
      return client.execute(Api.getJob(jobId)).summary();
    } catch (TillerException _) {
      return null;
    }
  }
}
