package dev.tiller.bench.fleet;

import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.agent.GatewayConnector;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;

/**
 * Reads from one worker's messages what the servers knew of it, so that the checks need not assume
 * how long a report takes. Confined to the worker's event loop, except {@link #getLeaseStartNanos}.
 */
final class ProtocolRecorder {
  private record EndReport(long requestId, long taskId) {}

  private record Renewal(long requestId, long sentNanos) {}

  private final LongConsumer onEndConfirmed;

  /** The stopped tasks whose end the servers have not confirmed. */
  private final LongSet unconfirmedIds = new LongOpenHashSet(4);

  private volatile long leaseStartNanos = System.nanoTime();

  /** {@code onEndConfirmed} gets a stopped task's id once the servers certainly know of its end. */
  ProtocolRecorder(LongConsumer onEndConfirmed) {
    this.onEndConfirmed = onEndConfirmed;
  }

  void recordStop(long taskId, StopReason reason) {
    // A killed worker reports nothing.
    if (reason != StopReason.WORKER_STOPPED) {
      unconfirmedIds.add(taskId);
    }
  }

  /** Returns when the last granted renewal was sent, or else when this recorder was created. */
  long getLeaseStartNanos() {
    return leaseStartNanos;
  }

  GatewayConnector wrapConnector(GatewayConnector connector) {
    return (address, listener) -> {
      var recorded = new RecordedConnection(listener);
      GatewayConnector.Connection connection = connector.openConnection(address, recorded);
      return new GatewayConnector.Connection() {
        @Override
        public void sendMessage(WorkerMessage message) {
          recorded.recordSent(message);
          connection.sendMessage(message);
        }

        @Override
        public void close() {
          connection.close();
        }
      };
    };
  }

  private void recordAssignment(Assignment assignment) {
    for (int index = 0; index < assignment.getRemovedTaskIdsCount(); index++) {
      confirmEnd(assignment.getRemovedTaskIds(index));
    }
  }

  private void confirmEnd(long taskId) {
    if (unconfirmedIds.remove(taskId)) {
      onEndConfirmed.accept(taskId);
    }
  }

  private final class RecordedConnection implements GatewayConnector.Listener {
    private final GatewayConnector.Listener listener;
    private final Queue<EndReport> endReports = new ArrayDeque<>(0);
    private final Queue<Renewal> renewals = new ArrayDeque<>(0);

    RecordedConnection(GatewayConnector.Listener listener) {
      this.listener = listener;
    }

    void recordSent(WorkerMessage message) {
      if (message.hasRenew()) {
        renewals.add(new Renewal(message.getRenew().getRequestId(), System.nanoTime()));
      }
      for (TaskReport report : message.getReports().getReportsList()) {
        if (report.getStopReason() != StopReason.NONE) {
          endReports.add(new EndReport(message.getReports().getRequestId(), report.getTaskId()));
        }
      }
    }

    @Override
    public void onMessage(GatewayMessage message) {
      if (message.hasAssignment()) {
        recordAssignment(message.getAssignment());
      } else if (message.hasGrant()) {
        long requestId = message.getGrant().getRequestId();
        while (!renewals.isEmpty() && renewals.element().requestId() <= requestId) {
          long sentNanos = renewals.remove().sentNanos();
          // Another connection may have had a later grant.
          leaseStartNanos = sentNanos - leaseStartNanos > 0 ? sentNanos : leaseStartNanos;
        }
      } else if (message.hasReportsApplied()) {
        long requestId = message.getReportsApplied().getRequestId();
        while (!endReports.isEmpty() && endReports.element().requestId() <= requestId) {
          confirmEnd(endReports.remove().taskId());
        }
      }
      listener.onMessage(message);
    }

    @Override
    public void onConnected() {
      listener.onConnected();
    }

    @Override
    public void onClosed(String cause) {
      listener.onClosed(cause);
    }
  }
}
