package dev.tiller.core.model;

import java.util.List;

/** The bounds of a lease, and the rule by which servers agree that one has run out. */
public final class Leases {
  public static final int MIN_LEASE_MILLIS = 5_000;
  public static final int DEFAULT_LEASE_MILLIS = 20_000;
  public static final int MAX_LEASE_MILLIS = 7 * 24 * 3_600_000;

  /** The default of {@code max_lease}, a server's own bound. */
  public static final int DEFAULT_MAX_LEASE_MILLIS = 300_000;

  private static final int KILL_MARGIN_MILLIS = 1_000;
  private static final int DRIFT_PERCENT = 2;

  /** Linux lets NTP change the rate of every clock but CLOCK_MONOTONIC_RAW by this much. */
  private static final int MAX_SLEW_PERCENT = 10;

  private Leases() {}

  /** Returns the longest real time in which a slewed clock advances by {@code slewedDuration}. */
  public static long addMaxSlew(long slewedDuration) {
    return slewedDuration + Math.ceilDiv(slewedDuration * MAX_SLEW_PERCENT, 100 - MAX_SLEW_PERCENT);
  }

  /** Returns the least by which a slewed clock advances in {@code realDuration}. */
  public static long subtractMaxSlew(long realDuration) {
    return realDuration - Math.ceilDiv(realDuration * MAX_SLEW_PERCENT, 100);
  }

  /** Returns how long after a renewal applied a task with {@code leaseMillis} is surely dead. */
  public static long getExpiryMillis(int leaseMillis) {
    return leaseMillis + (long) leaseMillis * DRIFT_PERCENT / 100 + KILL_MARGIN_MILLIS;
  }

  /**
   * Returns whether a majority of voters attest that {@code leaseMillis} and its margin have passed
   * since they applied {@code renewalSequence}.
   */
  public static boolean isExpiryAttested(
      ClusterInfo cluster, List<Attestation> attestations, long renewalSequence, int leaseMillis) {
    return isElapsedAttested(cluster, attestations, renewalSequence, getExpiryMillis(leaseMillis));
  }

  /** Returns whether a majority attests that {@code elapsedMillis} has passed, without a margin. */
  public static boolean isElapsedAttested(
      ClusterInfo cluster,
      List<Attestation> attestations,
      long renewalSequence,
      long elapsedMillis) {
    return Members.isVoterMajority(
        cluster.getMembersList(),
        serverId -> {
          for (Attestation attestation : attestations) {
            if (attestation.getServerId() == serverId
                && attestation.getSequence() >= renewalSequence
                && attestation.getElapsedMs() >= elapsedMillis) {
              return true;
            }
          }
          return false;
        });
  }
}
