package dev.tiller.client;

import java.util.Set;

/** What the ended attempts of one call may have done, or may still do. */
final class CallEffects {
  /** These refuse one delivery of a write, and not the request. A token can end between two. */
  private static final Set<Integer> DELIVERY_REFUSAL_STATUSES =
      Set.of(401, 408, ServerClocks.MISSING_READING_STATUS);

  private boolean endedAttemptMayTakeEffect;

  /**
   * Whether an attempt of this write ended without a server's answer. A proxy or the network may
   * still deliver it, so an unknown outcome is reported only once it has expired.
   */
  private boolean endedAttemptMayArrive;

  /**
   * Whether a load balancer may have repeated an attempt that another server had applied. Only a
   * refusal of the request itself, which every server would give, rules that out.
   */
  private boolean proxyMayHaveRepeated;

  boolean mayTakeEffect() {
    return endedAttemptMayTakeEffect || proxyMayHaveRepeated;
  }

  boolean mayArrive() {
    return endedAttemptMayArrive;
  }

  boolean mayHaveBeenRepeated() {
    return proxyMayHaveRepeated;
  }

  void recordEndedAttempt(boolean mayTakeEffect, boolean mayArrive) {
    endedAttemptMayTakeEffect |= mayTakeEffect;
    endedAttemptMayArrive |= mayArrive;
  }

  void recordAmbiguousRefusal() {
    proxyMayHaveRepeated = true;
  }

  void recordRefusal(int status) {
    proxyMayHaveRepeated &= DELIVERY_REFUSAL_STATUSES.contains(status);
  }

  void recordRequestRefusal() {
    proxyMayHaveRepeated = false;
  }

  /** No attempt with a key that the cluster has refused for good takes effect. */
  void recordRefusedKey() {
    endedAttemptMayTakeEffect = false;
    endedAttemptMayArrive = false;
  }
}
