package dev.tiller.core.jobs;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the queued jobs demand of one counted resource, in the order of their turns. It is a treap
 * whose nodes summarize their subtrees, so each query and change takes logarithmic time.
 *
 * <p>A job's <i>threshold</i> is the number of free units from which it can start: what the earlier
 * jobs keep, and its own minimum.
 */
final class UnitDemands {
  /** The position of a job in the queue. */
  record Turn(long rank, String jobName) implements Comparable<Turn> {
    @Override
    public int compareTo(Turn other) {
      return rank == other.rank ? jobName.compareTo(other.jobName) : Long.compare(rank, other.rank);
    }
  }

  /** The change of the free units of which a job must learn. */
  enum Trigger {
    NONE,
    THRESHOLD_REACHED,
    THRESHOLD_MISSED
  }

  /** Beyond any number of units, and far from an overflow. */
  private static final long INFINITY = Long.MAX_VALUE / 4;

  private static final class Node {
    final Turn turn;
    final long keptCount;
    final long minCount;
    final Trigger trigger;
    final long heapKey;
    @Nullable Node left;
    @Nullable Node right;

    // Of the subtree, as if no job preceded it.
    long keptSum;
    long minReachedThreshold;
    long maxMissedThreshold;

    Node(Turn turn, long keptCount, long minCount, Trigger trigger, long heapKey) {
      this.turn = turn;
      this.keptCount = keptCount;
      this.minCount = minCount;
      this.trigger = trigger;
      this.heapKey = heapKey;
    }

    Node withChildren(@Nullable Node newLeft, @Nullable Node newRight) {
      left = newLeft;
      right = newRight;
      long threshold = getKeptSum(newLeft) + minCount;
      keptSum = getKeptSum(newLeft) + keptCount;
      minReachedThreshold = trigger == Trigger.THRESHOLD_REACHED ? threshold : INFINITY;
      maxMissedThreshold = trigger == Trigger.THRESHOLD_MISSED ? threshold : -INFINITY;
      if (newLeft != null) {
        addThresholds(newLeft, 0);
      }
      if (newRight != null) {
        addThresholds(newRight, keptSum);
        keptSum += newRight.keptSum;
      }
      return this;
    }

    private void addThresholds(Node child, long offset) {
      minReachedThreshold = Math.min(minReachedThreshold, offset + child.minReachedThreshold);
      maxMissedThreshold = Math.max(maxMissedThreshold, offset + child.maxMissedThreshold);
    }
  }

  private @Nullable Node root;
  private long addedCount;

  boolean isEmpty() {
    return root == null;
  }

  /** {@code turn} must be absent. */
  void addDemand(Turn turn, long keptCount, long minCount, Trigger trigger) {
    var node = new Node(turn, keptCount, minCount, trigger, HashCommon.murmurHash3(++addedCount));
    root = insertNode(root, node.withChildren(null, null));
  }

  void removeDemand(Turn turn) {
    root = removeNode(root, turn);
  }

  long sumKeptBefore(Turn turn) {
    long sum = 0;
    Node node = root;
    while (node != null) {
      if (node.turn.compareTo(turn) < 0) {
        sum += getKeptSum(node.left) + node.keptCount;
        node = node.right;
      } else {
        node = node.left;
      }
    }
    return sum;
  }

  /** Returns the first job whose trigger fires while {@code freeCount} units are free, or null. */
  @Nullable Turn findTriggered(long freeCount) {
    long remainingCount = freeCount;
    Node node = root;
    while (node != null && hasTriggered(node, remainingCount)) {
      if (node.left != null && hasTriggered(node.left, remainingCount)) {
        node = node.left;
        continue;
      }
      remainingCount -= getKeptSum(node.left);
      if (node.trigger
          == (node.minCount <= remainingCount
              ? Trigger.THRESHOLD_REACHED
              : Trigger.THRESHOLD_MISSED)) {
        return node.turn;
      }
      remainingCount -= node.keptCount;
      node = node.right;
    }
    return null;
  }

  /** Visits the jobs whose minimum exceeds {@code count}. It reads all. */
  void forEachLargerDemand(long count, Consumer<Turn> action) {
    visitLargerDemands(root, count, action);
  }

  private static void visitLargerDemands(@Nullable Node node, long count, Consumer<Turn> action) {
    if (node != null) {
      visitLargerDemands(node.left, count, action);
      if (node.minCount > count) {
        action.accept(node.turn);
      }
      visitLargerDemands(node.right, count, action);
    }
  }

  private static boolean hasTriggered(Node node, long freeCount) {
    return node.minReachedThreshold <= freeCount || node.maxMissedThreshold > freeCount;
  }

  private static long getKeptSum(@Nullable Node node) {
    return node == null ? 0 : node.keptSum;
  }

  private static Node insertNode(@Nullable Node node, Node added) {
    if (node == null) {
      return added;
    } else if (added.turn.compareTo(node.turn) < 0) {
      Node child = insertNode(node.left, added);
      return child.heapKey > node.heapKey
          ? child.withChildren(child.left, node.withChildren(child.right, node.right))
          : node.withChildren(child, node.right);
    }
    Node child = insertNode(node.right, added);
    return child.heapKey > node.heapKey
        ? child.withChildren(node.withChildren(node.left, child.left), child.right)
        : node.withChildren(node.left, child);
  }

  private static @Nullable Node removeNode(@Nullable Node node, Turn turn) {
    if (node == null) {
      return null;
    }
    int order = turn.compareTo(node.turn);
    if (order == 0) {
      return joinNodes(node.left, node.right);
    }
    return order < 0
        ? node.withChildren(removeNode(node.left, turn), node.right)
        : node.withChildren(node.left, removeNode(node.right, turn));
  }

  private static @Nullable Node joinNodes(@Nullable Node left, @Nullable Node right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return left.heapKey > right.heapKey
        ? left.withChildren(left.left, joinNodes(left.right, right))
        : right.withChildren(joinNodes(left, right.left), right.right);
  }
}
