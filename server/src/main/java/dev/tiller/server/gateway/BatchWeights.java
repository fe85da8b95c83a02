package dev.tiller.server.gateway;

/**
 * Bounds a batch of workers' messages, which the leader decides in one step. A renewal and a
 * disconnection weigh 1, which stands for about a microsecond of that step.
 */
public final class BatchWeights {
  public static final int MAX_BATCH_WEIGHT = 1000;
  public static final int REGISTRATION_WEIGHT = 20;
  public static final int REPORT_WEIGHT = 4;

  private BatchWeights() {}
}
