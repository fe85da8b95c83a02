package dev.tiller.server.health;

import dev.tiller.server.config.Timeouts;

/** Decides whether this server is fit to serve clients and workers, and to attest. */
public final class ServiceMonitor {
  private long targetIndex;
  private long targetNanos;
  private long laggedNanos;
  private boolean lagging;
  private long suspendedNanos;

  public ServiceMonitor(long nowNanos) {
    this.suspendedNanos = nowNanos;
    this.targetNanos = nowNanos;
  }

  /** Measures lag as the time that this server takes to reach an index that its peers had. */
  public void updateLag(long appliedIndex, long peerIndex, long maxLagNanos, long nowNanos) {
    long lagNanos = nowNanos - targetNanos;
    if (appliedIndex >= targetIndex) {
      targetIndex = peerIndex;
      targetNanos = nowNanos;
    } else if (lagNanos > (lagging ? maxLagNanos / 3 : maxLagNanos)) {
      markLagging(nowNanos);
      // A peer that was wrong about its index must not keep this server out of service.
      targetIndex = Math.min(targetIndex, peerIndex);
    }
    if (lagging && nowNanos - laggedNanos >= Timeouts.LAG_RECOVERY_NANOS) {
      lagging = false;
    }
  }

  public void markLagging(long nowNanos) {
    lagging = true;
    laggedNanos = nowNanos;
  }

  public boolean isLagging() {
    return lagging;
  }

  /** Records that workers may have been unable to renew through no fault of their own. */
  public void suspendAttestations(long nowNanos) {
    suspendedNanos = nowNanos;
  }

  public boolean mayAttest(long nowNanos) {
    return nowNanos - suspendedNanos >= Timeouts.RECONNECT_GRACE_NANOS;
  }
}
