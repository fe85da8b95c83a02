package dev.tiller.core.state;

/**
 * Derived: what the jobs and secrets of a namespace take of the state budget. Content counts for
 * every job that has it, although it is stored once.
 *
 * @param bitsPerWorker for the slots of system jobs, and the leader's sets of matching workers
 */
public record NamespaceCharge(long bytes, long bitsPerWorker) {
  static final NamespaceCharge NONE = new NamespaceCharge(0, 0);
}
