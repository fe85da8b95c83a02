package dev.tiller.worker.network;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tiller.protocol.clock.KernelClocks;
import dev.tiller.worker.driver.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One component's view of a Netty event loop, which many components may share. */
public final class ExecutorEventLoop implements EventLoop, Executor {
  private static final Logger logger = LoggerFactory.getLogger(ExecutorEventLoop.class);

  private final EventExecutor executor;
  private final LongSupplier clock;

  /** The actions that became due during a pause; null if not paused. */
  private @Nullable Queue<Runnable> deferredActions;

  public ExecutorEventLoop(EventExecutor executor, LongSupplier clock) {
    this.executor = executor;
    this.clock = clock;
  }

  @Override
  public long readNanos() {
    return clock.getAsLong();
  }

  @Override
  public long readRawNanos() {
    return KernelClocks.readRawBootNanos();
  }

  @Override
  public Timer scheduleAction(long delayNanos, Runnable action) {
    var timer = new ScheduledAction(action);
    if (!executor.isShuttingDown()) {
      timer.future = executor.schedule(() -> runAction(timer), delayNanos, NANOSECONDS);
    }
    return timer;
  }

  /** Runs {@code action} later. Thread-safe; does nothing once the executor has shut down. */
  @Override
  public void execute(Runnable action) {
    try {
      executor.execute(() -> runAction(action));
    } catch (RejectedExecutionException e) {
      logger.trace("event loop has shut down", e);
    }
  }

  /** Like {@link #execute}, but runs {@code action} at once if called on the loop. */
  public void dispatchAction(Runnable action) {
    if (executor.inEventLoop()) {
      runAction(action);
    } else {
      execute(action);
    }
  }

  /** Withholds every action until {@link #resumeActions}, as SIGSTOP would. Called on the loop. */
  public void pauseActions() {
    if (deferredActions == null) {
      deferredActions = new ArrayDeque<>();
    }
  }

  /** Called on the loop. */
  public void resumeActions() {
    Queue<Runnable> actions = deferredActions;
    deferredActions = null;
    if (actions != null) {
      actions.forEach(this::runAction);
    }
  }

  private void runAction(Runnable action) {
    if (deferredActions != null) {
      deferredActions.add(action);
      return;
    }
    try {
      action.run();
    } catch (RuntimeException e) {
      // A scheduled future would hide the exception.
      logger.error("event loop action failed", e);
    } catch (Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }

  private static final class ScheduledAction implements Timer, Runnable {
    private @Nullable Runnable action;
    private @Nullable Future<?> future;

    ScheduledAction(Runnable action) {
      this.action = action;
    }

    @Override
    public void run() {
      if (action != null) {
        action.run();
      }
    }

    @Override
    public void cancel() {
      action = null;
      if (future != null) {
        future.cancel(false);
      }
    }
  }
}
