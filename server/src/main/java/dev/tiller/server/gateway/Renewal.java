package dev.tiller.server.gateway;

import dev.tiller.server.admission.Acceptance;

/**
 * One request for a lease.
 *
 * @param observedSequence the worker sent it after this sequence had applied
 * @param acceptance when it arrived
 */
record Renewal(Session session, long requestId, long observedSequence, Acceptance acceptance) {}
