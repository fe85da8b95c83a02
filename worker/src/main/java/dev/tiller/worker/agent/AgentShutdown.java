package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.core.model.Capabilities;
import dev.tiller.worker.driver.EventLoop;
import java.util.function.BooleanSupplier;

/** Decides when an agent whose tasks are being stopped announces its exit, and when it leaves. */
final class AgentShutdown {
  /** A shutdown that takes longer is announced. Its last reports wait as long for a connection. */
  private static final long SHUTDOWN_DELAY_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final GatewayLinks links;
  private final TaskTable tasks;
  private final BooleanSupplier isClosed;
  private final Runnable leave;

  /** The registration has the attribute that keeps new tasks away. */
  private boolean exiting;

  AgentShutdown(
      EventLoop loop,
      GatewayLinks links,
      TaskTable tasks,
      BooleanSupplier isClosed,
      Runnable leave) {
    this.loop = loop;
    this.links = links;
    this.tasks = tasks;
    this.isClosed = isClosed;
    this.leave = leave;
  }

  boolean isAnnounced() {
    return exiting;
  }

  void scheduleAnnouncement() {
    loop.scheduleAction(SHUTDOWN_DELAY_NANOS, this::announceExit);
  }

  private void announceExit() {
    if (!isClosed.getAsBoolean()) {
      exiting = true;
      links.setFlagAttribute(Capabilities.EXITING_ATTRIBUTE, true);
    }
  }

  /** Reports wait for the end or a grant while exiting, or replacements would be placed here. */
  void continueShutdown() {
    if (tasks.hasStartedTasks()) {
      return;
    }
    if (exiting && links.getPrimaryServerId() == 0) {
      loop.scheduleAction(SHUTDOWN_DELAY_NANOS, this::finishShutdown);
    } else if (exiting) {
      // The caller may be in the middle of a change of connections.
      loop.scheduleAction(0, this::finishShutdown);
    } else {
      finishShutdown();
    }
  }

  private void finishShutdown() {
    if (!isClosed.getAsBoolean()) {
      leave.run();
    }
  }
}
