package dev.tiller.server.http.limits;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.tiller.client.json.ApiJson;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.server.admission.PermitPool;
import dev.tiller.server.admission.ShareContext;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/**
 * Admits one class of reads. A read holds a permit, and with it a thread, a state and a page, until
 * its response is written. Fewer permits may use a processor than may wait for their client. A read
 * that gets no permit in time is refused. Thread-safe; see journal/read-admission.md.
 */
public final class ReadLane implements AutoCloseable {
  private static final int MAX_OPEN_PERMITS = 10;

  /** Beyond the lane's limit, for flows that have no read running. */
  private static final int EXTRA_RUNNING_COUNT = 2;

  private static final char OPERATION_SEPARATOR = ' ';

  /** A read whose client takes longer over one chunk lets another use the processor. */
  private static final long YIELD_MILLIS = 20;

  private static final long STALL_CHECK_MILLIS = 100;

  /** Reads run in parallel only while their average number stays below this. */
  private static final double SUSTAINED_RUNNING_COUNT = 1.25;

  private static final long MAX_CREDIT_NANOS = 1_000_000_000;

  private final int maxRunningCount;
  private final Duration queueTimeout;
  private final ExecutorService threads;
  private final PermitPool permits;
  private final LongSupplier replicaDelay;
  // Guarded by this lane's lock, under which the pool must not be called.
  private final Multiset<Flow> runningFlows = HashMultiset.create();
  private final ReadPacer pacer;
  private int resumingCount;
  private long creditNanos = MAX_CREDIT_NANOS;
  private long creditUpdatedNanos = System.nanoTime();

  /**
   * {@code replicaDelay} returns a total in nanoseconds, for which the {@link ReadPacer} charges.
   */
  public ReadLane(
      ShareContext context,
      Resource resource,
      int maxRunningCount,
      Duration queueTimeout,
      LongSupplier replicaDelay) {
    this.replicaDelay = replicaDelay;
    this.pacer = new ReadPacer(context);
    String name = ApiJson.formatEnum(resource);
    this.permits =
        new PermitPool(
            context, resource, MAX_OPEN_PERMITS, "open reads of class=" + name, new Processors());
    this.maxRunningCount = maxRunningCount;
    this.queueTimeout = queueTimeout;
    this.threads =
        Executors.newCachedThreadPool(
            new ThreadFactoryBuilder()
                .setNameFormat("http-" + name + "-%d")
                .setDaemon(true)
                .build());
  }

  /** The operations of a flow share its time too, so its slow ones do not exclude its others. */
  public CompletableFuture<Permit> acquirePermit(Flow flow, String operationId) {
    var operationFlow =
        new Flow(flow.namespace(), flow.tokenName() + OPERATION_SEPARATOR + operationId);
    return permits
        .acquirePermit(operationFlow, operationId, 1, queueTimeout.toNanos())
        .thenApply(granted -> new Permit(flow, granted));
  }

  public void expireWaiters() {
    // The pacer admits a flow again as time passes.
    permits.grantPermits();
    permits.expireWaiters();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** Admits a read while a processor is free for it. */
  private final class Processors implements PermitPool.Gate {
    @Override
    public boolean isOpen(Flow operationFlow) {
      synchronized (ReadLane.this) {
        updateCredit();
        Flow flow = removeOperation(operationFlow);
        return pacer.mayRead(flow)
            && mayRun(flow, (creditNanos > 0 ? maxRunningCount : 1) - resumingCount);
      }
    }

    @Override
    public void recordGrant(Flow operationFlow) {
      synchronized (ReadLane.this) {
        runningFlows.add(removeOperation(operationFlow));
      }
    }

    @Override
    public boolean servesNewestFirst() {
      return true;
    }

    private static Flow removeOperation(Flow flow) {
      String name = flow.tokenName();
      return new Flow(flow.namespace(), name.substring(0, name.lastIndexOf(OPERATION_SEPARATOR)));
    }
  }

  /** A read can take seconds, so a flow with none running does not wait for those of others. */
  private boolean mayRun(Flow flow, int runningLimit) {
    return runningFlows.size()
        < runningLimit + (runningFlows.contains(flow) ? 0 : EXTRA_RUNNING_COUNT);
  }

  /** Call it before each change of {@code runningFlows}. */
  private void updateCredit() {
    long nowNanos = System.nanoTime();
    double change =
        (nowNanos - creditUpdatedNanos) * (SUSTAINED_RUNNING_COUNT - runningFlows.size());
    creditNanos = Math.clamp(creditNanos + (long) change, -MAX_CREDIT_NANOS, MAX_CREDIT_NANOS);
    creditUpdatedNanos = nowNanos;
  }

  /** The right to run one read on this lane's threads. */
  public final class Permit implements Executor {
    private final Flow flow;
    private final PermitPool.Permit openPermit;
    private boolean running = true;
    private long startDelayNanos = replicaDelay.getAsLong();

    private Permit(Flow flow, PermitPool.Permit openPermit) {
      this.openPermit = openPermit;
      this.flow = flow;
    }

    @Override
    public void execute(Runnable task) {
      threads.execute(task);
    }

    /** Call it once. */
    public void release() {
      openPermit.release();
      yieldProcessor();
    }

    /**
     * Blocks until {@code write} completes. Fails after {@code timeout}, or after {@link
     * RequestLimits#STALL_TIMEOUT} if another read needs this permit, or once {@code retention}
     * exceeds its limit.
     */
    public void awaitWrite(Future<?> write, Duration timeout, RetainedStates.Retention retention)
        throws IOException {
      try {
        retention.checkLimit();
        if (isWrittenWithin(write, YIELD_MILLIS)) {
          return;
        }
        long startNanos = System.nanoTime();
        yieldProcessor();
        while (!isWrittenWithin(write, STALL_CHECK_MILLIS)) {
          retention.checkLimit();
          long stallNanos = System.nanoTime() - startNanos;
          if (stallNanos > timeout.toNanos()
              || (stallNanos > RequestLimits.STALL_TIMEOUT.toNanos() && permits.isPermitNeeded())) {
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
        if (running) {
          runningFlows.remove(flow);
          pacer.chargeDelay(flow, replicaDelay.getAsLong() - startDelayNanos);
        }
        running = false;
        ReadLane.this.notifyAll();
      }
      permits.grantPermits();
    }

    private void awaitProcessor() throws InterruptedException {
      synchronized (ReadLane.this) {
        resumingCount++;
        try {
          while (!mayRun(flow, maxRunningCount)) {
            ReadLane.this.wait();
          }
        } finally {
          resumingCount--;
        }
        updateCredit();
        runningFlows.add(flow);
        running = true;
        startDelayNanos = replicaDelay.getAsLong();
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
