package dev.tiller.core.leases;

/**
 * What the loss of a task depends on.
 *
 * @param termsSequence as in {@code WorkerSession}, for the task's incarnation
 */
record TaskLease(long renewalSequence, int leaseMillis, long termsSequence, String workerName) {}
