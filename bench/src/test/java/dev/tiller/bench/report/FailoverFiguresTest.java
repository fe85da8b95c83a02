package dev.tiller.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.HistoryBuilder;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.TraceJson;
import dev.tiller.client.model.Failover;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class FailoverFiguresTest {
  private static final Instant START_TIME = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void phasesAreTheNewLeadersWithTheLongestBacklogOfAReachableServer() {
    var builder = new HistoryBuilder();
    builder.addFault(FaultKind.PAUSE, "server:1", 1_000, 9_000);
    builder.addFault(FaultKind.KILL, "server:5", 5_000, 9_000);
    History history = builder.build();
    history.measureStartTime = START_TIME;
    var measurements = new Measurements();
    measurements.failovers.put(2L, 1, createFailover(1_300, 700));
    measurements.failovers.put(2L, 2, createFailover(1_200, 20));
    measurements.failovers.put(2L, 3, createFailover(1_199, 45));
    measurements.failovers.put(2L, 4, createFailover(9_000, 900));
    ObjectNode result = TraceJson.MAPPER.createObjectNode();

    FailoverFigures.addFigures(result, measurements.failovers, history);

    assertThat(result.get("failovers").toString().replace('"', '\''))
        .isEqualTo(
            "[{'term':2,'at_ms':1200,'time':'2027-01-01T00:00:01.200Z','former_leader':1,"
                + "'leader':2,'cause':'silence','detection_ms':160,'election_ms':30,"
                + "'first_decision_ms':10,'backlog_ms':45,"
                + "'fault':'pause server:1 (server 1)','since_fault_ms':200}]");
  }

  private static Failover createFailover(long electedMs, long backlogMs) {
    return new Failover(
        2, 2, 1, "silence", START_TIME.plusMillis(electedMs), 160, 30, 10, backlogMs);
  }
}
