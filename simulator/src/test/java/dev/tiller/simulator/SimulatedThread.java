package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MICROSECOND;

import java.io.IOError;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A serial executor that interleaves with others at random, and can be paused, slowed or killed.
 */
final class SimulatedThread implements Executor {
  private static final int MAX_TASKS_WITHOUT_IDLING = 300_000;

  private final EventQueue events;
  private final String name;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Runnable runner = this::runTasks;
  private boolean scheduled;
  private boolean killed;
  private int pauseCount;
  private int busyTaskCount;
  private long taskCostNanos;
  private int stepCount;
  private long busyUntilNanos;
  private long chargedNanos;

  /** Gets the error that ends this thread's process after a read of a damaged mapped file. */
  Consumer<IOError> ioErrorHandler =
      error -> {
        throw error;
      };

  SimulatedThread(EventQueue events, String name) {
    this.events = events;
    this.name = name;
  }

  @Override
  public void execute(Runnable task) {
    if (!killed) {
      tasks.add(task);
      scheduleRun();
    }
  }

  /** Runs {@code task} at once if the thread is idle, which saves an event. */
  void deliverTask(Runnable task) {
    if (isRunning() && tasks.isEmpty() && getBusyNanos() == 0) {
      runTask(task);
    } else {
      execute(task);
    }
  }

  boolean isRunning() {
    return pauseCount == 0 && !killed;
  }

  /** Returns the action that ends this pause. Pauses may overlap. */
  Runnable pauseThread() {
    pauseCount++;
    return () -> {
      pauseCount--;
      scheduleRun();
    };
  }

  void setTaskCostNanos(long costNanos) {
    taskCostNanos = costNanos;
  }

  /** Records a step of the running task. On a slowed thread, each step costs as much as a task. */
  void countStep() {
    stepCount++;
  }

  /** Delays the thread's next task by {@code costNanos}. */
  void chargeWork(long costNanos) {
    busyUntilNanos = events.getNowNanos() + getBusyNanos() + costNanos;
    chargedNanos += costNanos;
  }

  long getChargedNanos() {
    return chargedNanos;
  }

  private long getBusyNanos() {
    return Math.max(0, busyUntilNanos - events.getNowNanos());
  }

  void killThread() {
    killed = true;
    tasks.clear();
  }

  private void scheduleRun() {
    if (!scheduled && isRunning() && !tasks.isEmpty()) {
      scheduled = true;
      long jitterNanos = events.drawPercent(15) ? events.random.nextLong(300 * MICROSECOND) : 0;
      events.scheduleAction(
          getBusyNanos() + taskCostNanos * Math.max(1, stepCount) + jitterNanos, runner);
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (IOError error) {
      ioErrorHandler.accept(error);
    }
  }

  private void runTasks() {
    stepCount = 0;
    int limit = taskCostNanos == 0 ? 16 : 1;
    for (int count = 0;
        count < limit && getBusyNanos() == 0 && isRunning() && !tasks.isEmpty();
        count++) {
      busyTaskCount++;
      runTask(tasks.remove());
    }
    if (tasks.isEmpty()) {
      busyTaskCount = 0;
    } else if (busyTaskCount > MAX_TASKS_WITHOUT_IDLING) {
      throw new Violation("thread=%s ran %d tasks without idling", name, busyTaskCount);
    }
    scheduled = false;
    scheduleRun();
    stepCount = 0;
  }
}
