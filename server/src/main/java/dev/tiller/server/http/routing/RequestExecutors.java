package dev.tiller.server.http.routing;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads for work that is too long for an event loop. Each kind has its own, so that no read
 * delays a write.
 *
 * @param scans for reads that visit many records
 * @param largeBodies for parsing large request bodies
 * @param streams for writing each {@link StreamedContent}
 */
public record RequestExecutors(
    ExecutorService scans, ExecutorService largeBodies, ExecutorService streams)
    implements AutoCloseable {
  private static final int MAX_QUEUED_TASKS = 256;
  private static final int STREAM_THREAD_COUNT = 4;

  /** A queued stream retains the state and the page that it will send. */
  private static final int MAX_QUEUED_STREAMS = 4;

  public RequestExecutors(int threadCount) {
    this(
        createExecutor("http-scan", threadCount, MAX_QUEUED_TASKS),
        createExecutor("http-body", threadCount, MAX_QUEUED_TASKS),
        createExecutor("http-stream", STREAM_THREAD_COUNT, MAX_QUEUED_STREAMS));
  }

  @Override
  public void close() {
    scans.shutdownNow();
    largeBodies.shutdownNow();
    streams.shutdownNow();
  }

  private static ExecutorService createExecutor(String name, int threadCount, int queueCapacity) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(queueCapacity),
        new ThreadFactoryBuilder().setNameFormat(name + "-%d").setDaemon(true).build());
  }
}
