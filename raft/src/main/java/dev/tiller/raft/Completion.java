package dev.tiller.raft;

/** Receives the outcome of an operation. */
interface Completion {
  /** For an operation that the core itself started. */
  Completion NONE = (_, _) -> {};

  void finish(Operation.Outcome outcome, String detail);
}
