package dev.tiller.worker.agent;

import com.google.common.collect.ImmutableList;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.Grant;
import java.util.List;

/**
 * What a message says about its gateway's history.
 *
 * @param termEnds the last position of each earlier term, from that of the worker's position as the
 *     gateway last knew it
 */
record HistoryProof(HistoryPosition position, List<HistoryPosition> termEnds) {
  static HistoryProof of(Assignment assignment) {
    return of(
        assignment.getPosition(),
        assignment.getContainedPosition(),
        assignment.getIntermediatePositionsList());
  }

  static HistoryProof of(Grant grant) {
    return of(
        grant.getPosition(), grant.getContainedPosition(), grant.getIntermediatePositionsList());
  }

  private static HistoryProof of(
      HistoryPosition position, HistoryPosition contained, List<HistoryPosition> intermediate) {
    return new HistoryProof(
        position,
        contained.getTermMarkId() == 0
            ? List.of()
            : ImmutableList.<HistoryPosition>builder().add(contained).addAll(intermediate).build());
  }
}
