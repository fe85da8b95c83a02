package dev.tiller.core.state;

/**
 * Derived: what the jobs and secrets of a namespace take of the state budget. Content counts for
 * every job that has it, although it is stored once.
 *
 * @param bytesPerWorker for the slots of system jobs
 */
public record NamespaceCharge(long bytes, long bytesPerWorker) {
  static final NamespaceCharge NONE = new NamespaceCharge(0, 0);
}
