package dev.tiller.bench.replay;

import dev.tiller.bench.history.History;
import dev.tiller.bench.report.ReasonSample;
import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads jobs until each says why it is blocked. */
final class ReasonPoller implements AutoCloseable {
  private static final long MIN_INTERVAL_US = 50_000;
  private static final long TIMEOUT_US = 120_000_000;

  private final Function<String, ClientConfig> configureCondition;
  private final Map<String, TillerClient> clientsByCondition = new ConcurrentHashMap<>();
  private final RunClock clock;

  ReasonPoller(Function<String, ClientConfig> configureCondition, RunClock clock) {
    this.configureCondition = configureCondition;
    this.clock = clock;
  }

  /** The interval grows, so that a slow cluster gets few reads; the result is up to 25% late. */
  ReasonSample awaitReason(String jobId, String condition, long scheduledUs)
      throws InterruptedException {
    TillerClient client =
        clientsByCondition.computeIfAbsent(
            condition, configureCondition.andThen(TillerClient::new));
    for (long elapsedUs = 0; elapsedUs < TIMEOUT_US; elapsedUs = clock.readMicros() - scheduledUs) {
      clock.sleepUntil(scheduledUs + elapsedUs + Math.max(MIN_INTERVAL_US, elapsedUs / 4));
      JobSummary summary = findSummary(client, jobId);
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
    clientsByCondition.values().forEach(TillerClient::close);
  }

  private static @Nullable JobSummary findSummary(TillerClient client, String jobId) {
    try {
      return client.execute(Api.getJob(jobId)).summary();
    } catch (TillerException _) {
      return null;
    }
  }
}
