package dev.tiller.server.gateway;

import dev.tiller.core.model.Worker;
import dev.tiller.core.state.WorkerState;

/**
 * Bounds a batch of workers' messages, which the leader decides in one step. A renewal weighs 1,
 * which stands for about a microsecond of that step.
 */
public final class BatchWeights {
  public static final int MAX_BATCH_WEIGHT = 1000;
  public static final int REGISTRATION_WEIGHT = 20;
  public static final int REPORT_WEIGHT = 4;

  /** Of a disconnection, and of a renewal that makes its worker ready again. */
  public static final int STATUS_CHANGE_WEIGHT = 6;

  private BatchWeights() {}

  public static int getRenewalWeight(WorkerState worker) {
    return worker.status() == Worker.Status.READY ? 1 : STATUS_CHANGE_WEIGHT;
  }
}
