package dev.tiller.core.model;

/**
 * Divides a byte budget among namespaces without fixed partitions: a namespace may hold a multiple
 * of what remains free, so the largest one is refused first. See journal/byte-bounds.md.
 */
public final class BudgetShares {
  private static final int SMALL_ADDITION_BYTES = 64 << 10;

  /** A namespace that is alone gets 80% of the budget by large additions, and 94% by small ones. */
  private static final int LARGE_ADDITION_FACTOR = 4;

  private static final int SMALL_ADDITION_FACTOR = 16;

  private BudgetShares() {}

  /** {@code namespaceBytes} and {@code freeBytes} are the values after the addition. */
  public static boolean isWithinShare(long namespaceBytes, long addedBytes, long freeBytes) {
    int factor = addedBytes > SMALL_ADDITION_BYTES ? LARGE_ADDITION_FACTOR : SMALL_ADDITION_FACTOR;
    return namespaceBytes <= factor * freeBytes;
  }

  /**
   * Returns whether a namespace that holds {@code namespaceCount} permits may take another, while
   * {@code freeCount} are free. Alone it gets 80% of them.
   */
  public static boolean mayTakePermit(long namespaceCount, long freeCount) {
    return mayTakePermits(namespaceCount, 1, freeCount);
  }

  public static boolean mayTakePermits(long namespaceCount, long addedCount, long freeCount) {
    return namespaceCount + addedCount <= LARGE_ADDITION_FACTOR * (freeCount - addedCount);
  }
}
