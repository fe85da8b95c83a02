package dev.tiller.bench.history;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import dev.tiller.bench.trace.TraceEvent.JobEvent;
import org.jspecify.annotations.Nullable;

/** One change or read, from its first attempt to its final response. */
public final class RequestRecord {
  public final int line;
  public final JobEvent event;
  public final long scheduledUs;
  public long sendUs = History.NEVER;
  public long ackUs = History.NEVER;
  public int status;

  /** The job's version after a change. */
  public long version;

  /** What a read returned; null for a job that was not found. */
  public @Nullable ObservedJob observed;

  public RequestRecord(int line, JobEvent event, long scheduledUs) {
    this.line = line;
    this.event = event;
    this.scheduledUs = scheduledUs;
  }

  public boolean isAcknowledged() {
    return ackUs != History.NEVER;
  }

  /** Whether the final response is an error other than that the job does not exist. */
  public boolean isRefused() {
    return isAcknowledged() && !isSuccessful() && status != HTTP_NOT_FOUND;
  }

  public boolean isSuccessful() {
    return status / 100 == 2;
  }
}
