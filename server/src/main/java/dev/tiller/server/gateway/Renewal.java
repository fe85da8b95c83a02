package dev.tiller.server.gateway;

/**
 * One request for a lease.
 *
 * @param observedSequence the worker sent it after this sequence had applied
 * @param receivedSequence the gateway's sequence when it arrived
 */
record Renewal(Session session, long requestId, long observedSequence, long receivedSequence) {}
