package dev.tiller.server.gateway;

import dev.tiller.server.admission.Acceptance;

/**
 * One request for a lease.
 *
 * @param observedSequence the worker sent it after this sequence had applied
 * @param termsSequence as in {@code WorkerSession}
 * @param acceptance when it arrived
 */
record Renewal(
    Session session,
    long requestId,
    long observedSequence,
    long termsSequence,
    Acceptance acceptance) {}
