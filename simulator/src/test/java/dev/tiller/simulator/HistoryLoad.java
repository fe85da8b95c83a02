package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

import dev.tiller.core.decision.HistoryBounds;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Incident;
import java.util.HexFormat;
import java.util.List;

/** Adds audit records, incidents and idempotency keys, to pass their bounds many times. */
final class HistoryLoad {
  private static final int COMMANDS_PER_BURST = 12;
  private static final long BURST_INTERVAL_NANOS = 50 * MILLISECOND;

  /** Three records fill a chunk, which is then so small that the log holds over 64. */
  private static final String PADDING = "x".repeat(5_500);

  private final Cluster cluster;
  private final EventQueue events;

  HistoryLoad(Cluster cluster) {
    this.cluster = cluster;
    this.events = cluster.events;
  }

  static HistoryBounds drawBounds(EventQueue events) {
    return new HistoryBounds(
        events.random.nextInt(1, 3),
        events.drawElement(List.of(2_000L, 60_000L)),
        events.drawElement(List.of(4_000L, 600_000L)),
        /* maxStateBudgetBytes= */ 800 << 10,
        /* eventBytes= */ 8 << 10);
  }

  void scheduleCommands(long durationNanos) {
    for (long nanos = 0; nanos < durationNanos; nanos += BURST_INTERVAL_NANOS) {
      events.scheduleAction(nanos, this::submitBurst);
    }
  }

  /** A key that expires while its client retries would apply twice, which Tiller documents. */
  private void submitBurst() {
    Server server = events.drawElement(cluster.servers);
    if (!server.isUp() || cluster.clients.hasRetryOlderThan(SECOND / 2)) {
      return;
    }
    ServerProcess process = server.getProcess();
    for (int count = 0; count < COMMANDS_PER_BURST; count++) {
      Command command = drawCommand();
      process.ioThread.execute(() -> {
        var _ = process.node.submitCommand(command);
      });
    }
  }

  private Command drawCommand() {
    return Command.newBuilder()
        .setRecordIncident(Incident.newBuilder().setKind(Incident.Kind.DUPLICATE_WORKER))
        .setAudit(
            AuditRecord.newBuilder()
                .setNamespace(events.drawPercent(85) ? "busy" : "quiet" + events.random.nextInt(3))
                .setAction("load")
                .setSubject(HexFormat.of().toHexDigits(events.random.nextLong()))
                .setDetail(PADDING))
        .build();
  }
}
