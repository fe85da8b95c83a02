package dev.tiller.server.gateway;

/** What {@link WorkerProbes} knows about one session. */
final class ProbeState {
  static final long UNMEASURED = Long.MAX_VALUE;

  /** Stays UNMEASURED for an agent that does not know probes. */
  long minRoundTripNanos = UNMEASURED;

  /** The scans to skip before the round trip is measured again. */
  int skippedScanCount;

  /** The newest task whose launch was queued for a check. */
  long watchedTaskId;

  /** The renewal whose overdue successor has caused a probe. */
  long overdueRequestId = -1;

  /** The leader is to hear of the next answer, even a late one. */
  boolean isAnswerAwaited;
}
