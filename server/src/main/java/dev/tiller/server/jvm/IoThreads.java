package dev.tiller.server.jvm;

/** Sizes a server's groups of event loops. See journal/gateway-shards.md. */
public final class IoThreads {
  /** Each further loop has smaller batches and more wake-ups for the same work. */
  private static final int MAX_THREAD_COUNT = 8;

  private static final int PROCESSORS_PER_THREAD = 4;

  private IoThreads() {}

  /** Returns the number of loops for workers, which is also that for clients. */
  public static int getThreadCount() {
    return Math.clamp(
        Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_THREAD, 1, MAX_THREAD_COUNT);
  }
}
