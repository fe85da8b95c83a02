package dev.tiller.server.gateway;

import dev.tiller.core.model.Incident;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.server.admission.Acceptance;

/** What a gateway needs from its server. */
public interface GatewayHost {
  /** Gets the outcome of a batch, on any thread. */
  interface BatchListener {
    /**
     * The gateway has been given a state at least as new as {@code sequence}, the batch's entry.
     *
     * @param expired the batch arrived so late that its renewals were ignored
     */
    void onApplied(long sequence, boolean expired);
  }

  long readNanos();

  /** Returns whether workers should have their primary connections to other servers. */
  default boolean prefersOtherServers() {
    return false;
  }

  /**
   * Forwards {@code batch} until it has applied.
   *
   * @param acceptance when the gateway received the oldest renewal
   */
  void submitBatch(WorkerBatch batch, Acceptance acceptance, BatchListener listener);

  void reportIncident(Incident.Kind kind, String subject, String detail);

  /**
   * Reports that the worker has seen committed entries of this epoch, or a later one, that the
   * state lacks.
   */
  void reportMissingEntries(String workerName);

  void recordAssignmentLatency(long nanos);
}
