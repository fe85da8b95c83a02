package dev.tiller.bench.report;

import com.google.common.collect.Table;
import dev.tiller.bench.history.History;
import dev.tiller.client.model.Failover;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The phases of each change of leader, combined from the servers' measurements. */
final class FailoverFigures {
  /** A server that learns of the leader later was unreachable, so its backlog does not count. */
  private static final Duration MAX_LEARNING_DELAY = Duration.ofSeconds(1);

  private FailoverFigures() {}

  /** {@code failovers} is indexed by term and by the id of the server that measured. */
  static void addFigures(
      ObjectNode result, Table<Long, Integer, Failover> failovers, History history) {
    ArrayNode array = result.putArray("failovers");
    for (Map<Integer, Failover> byServer : failovers.rowMap().values()) {
      Failover earliest =
          Collections.min(byServer.values(), Comparator.comparing(Failover::electedAt));
      Failover failover = byServer.getOrDefault(earliest.leaderId(), earliest);
      ObjectNode fields =
          array
              .addObject()
              .put("term", failover.term())
              .put(
                  "at_ms",
                  Duration.between(history.measureStartTime, failover.electedAt()).toMillis())
              .put("time", failover.electedAt().toString())
              .put("former_leader", failover.formerLeaderId())
              .put("leader", failover.leaderId())
              .put("cause", failover.cause())
              .put("detection_ms", failover.detectionMs())
              .put("election_ms", failover.electionMs())
              .put("first_decision_ms", failover.firstDecisionMs())
              .put("backlog_ms", computeBacklogMs(failover, byServer));
      addFault(fields, failover, history);
    }
  }

  /** Returns the time from the leader's first decision until the last server had no backlog. */
  private static long computeBacklogMs(Failover failover, Map<Integer, Failover> byServer) {
    return byServer.entrySet().stream()
        .filter(entry -> entry.getKey() != failover.formerLeaderId())
        .map(Map.Entry::getValue)
        .filter(other -> other.electedAt().isBefore(failover.electedAt().plus(MAX_LEARNING_DELAY)))
        .mapToLong(
            other -> other.firstDecisionMs() + other.backlogMs() - failover.firstDecisionMs())
        .reduce(failover.backlogMs(), Math::max);
  }

  /** Names the last fault of a server that began before the election ended. */
  private static void addFault(ObjectNode fields, Failover failover, History history) {
    record Fault(String name, long startUnixMs) {}
    long electedUnixMs = failover.electedAt().toEpochMilli();
    Stream.concat(
            history.faults.stream()
                .filter(fault -> fault.serverId != 0)
                .map(fault ->
                    new Fault(fault.describeFault(), history.convertToUnixMs(fault.startUs))),
            history.externalFaults.stream()
                .map(fault -> new Fault(fault.name(), fault.startUnixMs())))
        .filter(fault -> fault.startUnixMs() <= electedUnixMs)
        .max(Comparator.comparingLong(Fault::startUnixMs))
        .ifPresent(fault ->
            fields
                .put("fault", fault.name())
                .put("since_fault_ms", electedUnixMs - fault.startUnixMs()));
  }
}
