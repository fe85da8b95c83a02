package dev.tiller.server.jvm;

/** Sizes a server's groups of event loops. See journal/gateway-shards.md. */
public final class IoThreads {
  private static final int PROCESSORS_PER_THREAD = 4;

  /** Further loops need twice the processors, since each has smaller batches and more wake-ups. */
  private static final int BASE_THREAD_COUNT = 4;

  private IoThreads() {}

  /** Returns the number of loops for workers, which is also that for clients. */
  public static int getThreadCount() {
    int count = Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_THREAD;
    return Math.max(Math.clamp(count, 1, BASE_THREAD_COUNT), count / 2);
  }
}
