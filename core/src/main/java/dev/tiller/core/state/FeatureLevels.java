package dev.tiller.core.state;

/**
 * A feature level is a set of record types, apply checks and peer messages. The leader raises the
 * cluster's level once every server supports the new one, and never lowers it.
 */
public final class FeatureLevels {
  /** The newest level that this build knows. Level 5 is that of version 0.5.0. */
  public static final int SUPPORTED = 5;

  /**
   * Levels 1 and 2 are only read. A leader raises them at once, since their servers are refused.
   */
  public static final int MIN_WRITTEN = 3;

  private FeatureLevels() {}

  public static int getLevel(ClusterState state) {
    return Math.max(1, state.clusterInfo.getFeatureLevel());
  }

  /** Returns false while a server of version 0.3.0 may be a member. */
  public static boolean hasLevel4(ClusterState state) {
    return getLevel(state) >= 4;
  }

  /** Returns false while a server of version 0.4.0 or older may be a member. */
  public static boolean hasLevel5(ClusterState state) {
    return getLevel(state) >= 5;
  }
}
