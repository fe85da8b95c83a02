package dev.tiller.server.http.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/**
 * Admits one class of reads. A read holds a permit, and with it a thread, a state and a page, until
 * its response is written. Fewer permits may use a processor than may wait for their client. A read
 * that gets no permit in time is refused. Thread-safe; see journal/read-admission.md.
 */
final class ReadLane implements AutoCloseable {
  private static final int MAX_OPEN_PERMITS = 8;
  private static final int MAX_WAITING_READS = 1024;

  /** A read whose client takes longer over one chunk lets another use the processor. */
  private static final long YIELD_MILLIS = 20;

  private static final long STALL_CHECK_MILLIS = 100;

  /** Reads run in parallel only while their average number stays below this. */
  private static final double SUSTAINED_RUNNING_COUNT = 1.25;

  private static final long MAX_CREDIT_NANOS = 1_000_000_000;

  private final String name;
  private final int maxRunningCount;
  private final Duration queueTimeout;
  private final ExecutorService threads;
  private final Map<Object, ArrayDeque<CompletableFuture<Permit>>> waitersByFlow =
      new LinkedHashMap<>();
  private final Multiset<Object> openFlows = HashMultiset.create();
  private int waitingCount;
  private int runningCount;
  private int resumingCount;
  private long creditNanos = MAX_CREDIT_NANOS;
  private long creditUpdatedNanos = System.nanoTime();

  ReadLane(String name, int maxRunningCount, Duration queueTimeout) {
    this.name = name;
    this.maxRunningCount = maxRunningCount;
    this.queueTimeout = queueTimeout;
    this.threads =
        Executors.newCachedThreadPool(
            new ThreadFactoryBuilder()
                .setNameFormat("http-" + name + "-%d")
                .setDaemon(true)
                .build());
  }

  /**
   * Flows take turns, so many requests of one {@code flow} do not exclude another's. The caller's
   * continuation must be brief, because the future completes under this lane's lock.
   */
  synchronized CompletableFuture<Permit> acquirePermit(Object flow) {
    if (waitingCount >= MAX_WAITING_READS) {
      return CompletableFuture.failedFuture(createRefusal());
    }
    var waiter = new CompletableFuture<Permit>();
    waitersByFlow.computeIfAbsent(flow, _ -> new ArrayDeque<>()).add(waiter);
    waitingCount++;
    grantPermits();
    if (!waiter.isDone()) {
      CompletableFuture.delayedExecutor(queueTimeout.toMillis(), MILLISECONDS, Runnable::run)
          .execute(() -> expireWaiter(flow, waiter));
    }
    return waiter;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  @SuppressWarnings("UndefinedEquals") // A waiter equals only itself.
  private void expireWaiter(Object flow, CompletableFuture<Permit> waiter) {
    synchronized (this) {
      var waiters = waitersByFlow.get(flow);
      if (waiters == null || !waiters.remove(waiter)) {
        return;
      }
      waitingCount--;
      if (waiters.isEmpty()) {
        waitersByFlow.remove(flow);
      }
    }
    waiter.completeExceptionally(createRefusal());
  }

  /** Within a flow the newest read goes first: under overload the oldest is about to expire. */
  private void grantPermits() {
    updateCredit();
    while (waitingCount > 0
        && runningCount + resumingCount < (creditNanos > 0 ? maxRunningCount : 1)
        && openFlows.size() < MAX_OPEN_PERMITS) {
      Object flow =
          Collections.min(waitersByFlow.keySet(), Comparator.comparingInt(openFlows::count));
      var waiters = Objects.requireNonNull(waitersByFlow.remove(flow));
      CompletableFuture<Permit> waiter = waiters.removeLast();
      if (!waiters.isEmpty()) {
        waitersByFlow.put(flow, waiters);
      }
      waitingCount--;
      runningCount++;
      openFlows.add(flow);
      waiter.complete(new Permit(flow));
    }
  }

  /** Call it before each change of {@code runningCount}. */
  private void updateCredit() {
    long nowNanos = System.nanoTime();
    double change = (nowNanos - creditUpdatedNanos) * (SUSTAINED_RUNNING_COUNT - runningCount);
    creditNanos = Math.clamp(creditNanos + (long) change, -MAX_CREDIT_NANOS, MAX_CREDIT_NANOS);
    creditUpdatedNanos = nowNanos;
  }

  private synchronized boolean isPermitNeeded() {
    return waitingCount > 0 && openFlows.size() == MAX_OPEN_PERMITS;
  }

  private ProblemException createRefusal() {
    return new ProblemException(
        429, "this server is busy with other reads of class=%s".formatted(name));
  }

  /** The right to run one read on this lane's threads. */
  final class Permit implements Executor {
    private final Object flow;
    private boolean running = true;

    private Permit(Object flow) {
      this.flow = flow;
    }

    @Override
    public void execute(Runnable task) {
      threads.execute(task);
    }

    /** Call it once. */
    void release() {
      synchronized (ReadLane.this) {
        openFlows.remove(flow);
        yieldProcessor();
      }
    }

    /**
     * Blocks until {@code write} completes. Fails after {@code timeout}, or after {@link
     * RequestLimits#STALL_TIMEOUT} if another read needs this permit.
     */
    void awaitWrite(Future<?> write, Duration timeout) throws IOException {
      try {
        if (isWrittenWithin(write, YIELD_MILLIS)) {
          return;
        }
        long startNanos = System.nanoTime();
        yieldProcessor();
        while (!isWrittenWithin(write, STALL_CHECK_MILLIS)) {
          long stallNanos = System.nanoTime() - startNanos;
          if (stallNanos > timeout.toNanos()
              || (stallNanos > RequestLimits.STALL_TIMEOUT.toNanos() && isPermitNeeded())) {
            throw new IOException(
                "the client received no chunk for %d ms".formatted(stallNanos / 1_000_000));
          }
        }
        awaitProcessor();
      } catch (ExecutionException failure) {
        throw new IOException("the client closed the response", failure);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the server is stopping");
      }
    }

    private void yieldProcessor() {
      synchronized (ReadLane.this) {
        updateCredit();
        runningCount -= running ? 1 : 0;
        running = false;
        ReadLane.this.notifyAll();
        grantPermits();
      }
    }

    private void awaitProcessor() throws InterruptedException {
      synchronized (ReadLane.this) {
        resumingCount++;
        try {
          while (runningCount >= maxRunningCount) {
            ReadLane.this.wait();
          }
        } finally {
          resumingCount--;
        }
        updateCredit();
        runningCount++;
        running = true;
      }
    }

    private static boolean isWrittenWithin(Future<?> write, long millis)
        throws ExecutionException, InterruptedException {
      try {
        write.get(millis, MILLISECONDS);
        return true;
      } catch (TimeoutException _) {
        return false;
      }
    }
  }
}
