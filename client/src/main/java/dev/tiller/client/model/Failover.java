package dev.tiller.client.model;

import java.time.Instant;

/**
 * The phases of a change of leader, as one server measured them.
 *
 * @param electedAt when the server learned of the new leader, on its own clock
 * @param detectionMs from the last sign that the former leader was healthy until its rejection
 * @param electionMs from then until {@code electedAt}
 * @param firstDecisionMs from then until the server applied an entry of the new leader
 * @param backlogMs from then until it had answered every request older than {@code electedAt}
 */
public record Failover(
    long term,
    int leaderId,
    int formerLeaderId,
    String cause,
    Instant electedAt,
    long detectionMs,
    long electionMs,
    long firstDecisionMs,
    long backlogMs) {}
