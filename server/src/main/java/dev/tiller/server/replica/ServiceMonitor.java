package dev.tiller.server.replica;

/** Decides whether this server is fit to serve clients and workers, and to attest. */
final class ServiceMonitor {
  private static final long MAX_LAG_NANOS = 150_000_000;

  /** A lagging server serves again once it has kept up for this long. */
  private static final long RECOVERY_NANOS = 300_000_000;

  /** After a disturbance, workers get this long to renew before this server attests anything. */
  private static final long RECONNECT_GRACE_NANOS = 5_000_000_000L;

  private long targetIndex;
  private long targetNanos;
  private long laggedNanos;
  private boolean lagging;
  private long suspendedNanos;

  ServiceMonitor(long nowNanos) {
    this.suspendedNanos = nowNanos;
    this.targetNanos = nowNanos;
  }

  /** Measures lag as the time that this server takes to reach an index that its peers had. */
  void updateLag(long appliedIndex, long peerIndex, long nowNanos) {
    long lagNanos = nowNanos - targetNanos;
    if (appliedIndex >= targetIndex) {
      targetIndex = peerIndex;
      targetNanos = nowNanos;
    } else if (lagNanos > (lagging ? MAX_LAG_NANOS / 3 : MAX_LAG_NANOS)) {
      markLagging(nowNanos);
      // A peer that was wrong about its index must not keep this server out of service.
      targetIndex = Math.min(targetIndex, peerIndex);
    }
    if (lagging && nowNanos - laggedNanos >= RECOVERY_NANOS) {
      lagging = false;
    }
  }

  void markLagging(long nowNanos) {
    lagging = true;
    laggedNanos = nowNanos;
  }

  boolean isLagging() {
    return lagging;
  }

  /** Records that workers may have been unable to renew through no fault of their own. */
  void suspendAttestations(long nowNanos) {
    suspendedNanos = nowNanos;
  }

  boolean mayAttest(long nowNanos) {
    return nowNanos - suspendedNanos >= RECONNECT_GRACE_NANOS;
  }
}
