package dev.tiller.bench.history;

import dev.tiller.core.model.StopReason;
import java.util.List;

/** One start of a task, as its worker observed it. */
public final class TaskRecord {
  public final long id;
  public final String jobId;

  /** The slot's index, or the worker's index for a system job. */
  public final int slot;

  public final boolean system;
  public final long revision;
  public final WorkerRecord worker;
  public final long startUs;

  /** From when until when the servers reserved its resources, as the checker infers it. */
  public long placedUs;

  public long releasedUs;

  /** The job's version when the task was placed. */
  public long jobVersion;

  /** The server that the worker used as its primary gateway at the start; 0 if it had none. */
  public int gatewayId;

  public List<String> devicePaths = List.of();

  public long stopUs = History.NEVER;
  public StopReason reason = StopReason.NONE;

  /** When a server confirmed to the worker that it knows of the stop. */
  public long endConfirmedUs = History.NEVER;

  public TaskRecord(
      long id,
      String jobId,
      int slot,
      boolean system,
      long revision,
      WorkerRecord worker,
      long startUs) {
    this.id = id;
    this.jobId = jobId;
    this.slot = system ? worker.index() : slot;
    this.system = system;
    this.revision = revision;
    this.worker = worker;
    this.startUs = startUs;
  }

  public boolean isRunning() {
    return stopUs == History.NEVER;
  }

  /** Whether the simulated process ended by itself. */
  public boolean hasExited() {
    return reason == StopReason.COMPLETED || reason == StopReason.FAILED;
  }

  @Override
  public String toString() {
    return "taskId=%d job=%s slot=%d revision=%d worker=%s startUs=%d%s"
        .formatted(
            id,
            jobId,
            slot,
            revision,
            worker.name(),
            startUs,
            isRunning() ? "" : " stopUs=%d reason=%s".formatted(stopUs, reason));
  }
}
