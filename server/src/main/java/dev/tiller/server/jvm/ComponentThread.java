package dev.tiller.server.jvm;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Runs one component's tasks in order. The queue has no limit of its own, because each producer has
 * one. A task that throws may have left the component inconsistent, so it ends the thread.
 */
public final class ComponentThread implements Executor {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Thread thread;
  private volatile boolean stopped;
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

  /** Returns the total time without a task. Only a task of this thread may call it. */
  long getIdleNanos() {
    return idleNanos;
  }

  @Override
  public void execute(Runnable task) {
    if (!stopped) {
      tasks.add(task);
    }
  }

  private void runTasks() {
    try {
      while (!stopped) {
        Runnable task = tasks.poll();
        if (task == null) {
          long startNanos = System.nanoTime();
          task = tasks.take();
          idleNanos += System.nanoTime() - startNanos;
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
