package dev.tiller.server.jvm;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Runs one component's tasks in order. The queue has no limit of its own, because each producer has
 * one. A task that throws may have left the component inconsistent, so it ends the thread.
 */
public final class ComponentThread implements Executor {
  /** Waking a thread takes this long on a machine with free processors. */
  private static final long MAX_WAKE_UP_NANOS = 250_000;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Thread thread;
  private volatile boolean stopped;
  private volatile boolean isWaiting;
  // When a task was last added while the thread waited.
  private volatile long wakeUpNanos = System.nanoTime();
  private long idleNanos;

  public ComponentThread(String name, Thread.UncaughtExceptionHandler failureHandler) {
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler(failureHandler)
            .unstarted(this::runTasks);
  }

  public void start() {
    thread.start();
  }

  /** Discards the queued tasks, and all later ones. */
  public void stop() {
    stopped = true;
    thread.interrupt();
  }

  public int getQueuedTaskCount() {
    return tasks.size();
  }

  /**
   * Returns the total time without a task. The wait for a processor after a task has arrived is not
   * idle, or a thread that often sleeps would seem faster than a busy one. Only a task of this
   * thread may call it.
   */
  long getIdleNanos() {
    return idleNanos;
  }

  @Override
  public void execute(Runnable task) {
    if (!stopped) {
      if (isWaiting) {
        isWaiting = false;
        wakeUpNanos = System.nanoTime();
      }
      tasks.add(task);
    }
  }

  private Runnable awaitTask() throws InterruptedException {
    long startNanos = System.nanoTime();
    isWaiting = true;
    Runnable task = tasks.take();
    isWaiting = false;
    idleNanos += computeIdleNanos(System.nanoTime() - startNanos, wakeUpNanos - startNanos);
    return task;
  }

  /** {@code arrivalNanos} counts from the start of the wait, and is negative if it is unknown. */
  static long computeIdleNanos(long waitNanos, long arrivalNanos) {
    return arrivalNanos < 0 ? waitNanos : Math.min(waitNanos, arrivalNanos + MAX_WAKE_UP_NANOS);
  }

  private void runTasks() {
    try {
      while (!stopped) {
        Runnable task = tasks.poll();
        if (task == null) {
          task = awaitTask();
        }
        task.run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      stopped = true;
      tasks.clear();
    }
  }
}
