package dev.tiller.core.model;

/** The most that a task may use. Placement and quotas count only its reservation. */
public final class ResourceLimits {
  public static final int UNLIMITED_CPU = -1;

  private ResourceLimits() {}

  /** May return {@link #UNLIMITED_CPU}. */
  public static int getCpuMillis(Resources resources) {
    return resources.getCpuLimitMillis() == 0
        ? resources.getCpuMillis()
        : resources.getCpuLimitMillis();
  }

  public static int getMemoryMib(Resources resources) {
    return Math.max(resources.getMemoryMib(), resources.getMemoryLimitMib());
  }
}
