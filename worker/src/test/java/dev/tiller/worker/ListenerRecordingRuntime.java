package dev.tiller.worker;

import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.TaskRuntime;
import java.util.ArrayList;
import java.util.List;

/** Lets a test send process events that the delegate never sends. */
public final class ListenerRecordingRuntime implements TaskRuntime {
  /** In the order of the processes' creation. */
  public final List<ProcessListener> listeners = new ArrayList<>();

  private final TaskRuntime delegate;

  public ListenerRecordingRuntime(TaskRuntime delegate) {
    this.delegate = delegate;
  }

  @Override
  public TaskProcess createProcess(TaskLaunch launch, ProcessListener listener) {
    listeners.add(listener);
    return delegate.createProcess(launch, listener);
  }

  @Override
  public void armWatchdog(long deadlineNanos) {
    delegate.armWatchdog(deadlineNanos);
  }

  @Override
  public void disarmWatchdog() {
    delegate.disarmWatchdog();
  }
}
