package dev.tiller.core.placement;

import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Values with a demand and a rank, searched for the lowest rank whose demand fits. It is a treap in
 * CPU order, and each node knows the least demand and rank below it. So a search that finds nothing
 * to fit in CPU and memory visits a logarithmic number of nodes.
 */
public final class FitTree<T> {
  /** One search, which may span several trees. The visitor lowers the bound as it finds values. */
  public static final class Query {
    final WorkerUsage free;
    long rankBound;
    public int visitCount;

    public Query(WorkerUsage free, long rankBound) {
      this.free = free;
      this.rankBound = rankBound;
    }
  }

  public static final class Node<T> {
    private final T value;
    private final WorkerUsage demand;
    private final long rank;
    private final long id;
    private @Nullable Node<T> left;
    private @Nullable Node<T> right;
    private WorkerUsage leastDemand;
    private long leastRank;

    private Node(T value, WorkerUsage demand, long rank, long id) {
      this.value = value;
      this.demand = demand;
      this.rank = rank;
      this.id = id;
      this.leastDemand = demand;
      this.leastRank = rank;
    }

    /** Returns the least amount of each resource in this subtree. */
    WorkerUsage getLeastDemand() {
      return leastDemand;
    }

    public long getLeastRank() {
      return leastRank;
    }

    private boolean isBefore(Node<T> other) {
      return demand.cpuMillis() != other.demand.cpuMillis()
          ? demand.cpuMillis() < other.demand.cpuMillis()
          : id < other.id;
    }

    private Node<T> setChildren(@Nullable Node<T> newLeft, @Nullable Node<T> newRight) {
      left = newLeft;
      right = newRight;
      leastDemand = demand;
      leastRank = rank;
      includeChild(left);
      includeChild(right);
      return this;
    }

    private void includeChild(@Nullable Node<T> child) {
      if (child != null) {
        leastRank = Math.min(leastRank, child.leastRank);
        leastDemand =
            new WorkerUsage(
                Math.min(leastDemand.cpuMillis(), child.leastDemand.cpuMillis()),
                Math.min(leastDemand.memoryMib(), child.leastDemand.memoryMib()),
                Math.min(leastDemand.portCount(), child.leastDemand.portCount()),
                leastDemand.devices().min(child.leastDemand.devices()));
      }
    }
  }

  private record Halves<T>(@Nullable Node<T> before, @Nullable Node<T> after) {}

  private @Nullable Node<T> root;
  private long lastId;

  /** Returns null if the tree is empty. */
  public @Nullable Node<T> findRoot() {
    return root;
  }

  public Node<T> addValue(T value, WorkerUsage demand, long rank) {
    Node<T> node = new Node<>(value, demand, rank, ++lastId);
    Halves<T> halves = splitTree(root, node);
    root = mergeTrees(mergeTrees(halves.before(), node), halves.after());
    return node;
  }

  public void removeNode(Node<T> node) {
    Halves<T> halves = splitTree(root, node);
    root = mergeTrees(halves.before(), halves.after());
  }

  /**
   * Returns the value of the lowest rank that fits and passes {@code filter}, and lowers the
   * query's bound to that rank.
   */
  public @Nullable T findFirstFit(Query query, Predicate<T> filter) {
    List<T> matches = new ArrayList<>(0);
    visitFits(
        root,
        query,
        node -> {
          if (filter.test(node.value)) {
            matches.add(node.value);
            query.rankBound = node.rank;
          }
        });
    return matches.isEmpty() ? null : matches.getLast();
  }

  /** Visits the values that fit and rank below the query's bound, the most promising first. */
  void visitFits(Query query, Consumer<T> visitor) {
    visitFits(root, query, node -> visitor.accept(node.value));
  }

  private void visitFits(@Nullable Node<T> node, Query query, Consumer<Node<T>> visitor) {
    if (node == null) {
      return;
    }
    query.visitCount++;
    if (node.leastRank >= query.rankBound || !Fit.coversDemand(query.free, node.leastDemand)) {
      return;
    }
    boolean rightFirst =
        node.left != null && node.right != null && node.right.leastRank < node.left.leastRank;
    visitFits(rightFirst ? node.right : node.left, query, visitor);
    if (node.rank < query.rankBound && Fit.coversDemand(query.free, node.demand)) {
      visitor.accept(node);
    }
    visitFits(rightFirst ? node.left : node.right, query, visitor);
  }

  /** Leaves {@code pivot} out of both halves. */
  @SuppressWarnings("ReferenceEquality")
  private Halves<T> splitTree(@Nullable Node<T> node, Node<T> pivot) {
    if (node == null) {
      return new Halves<>(null, null);
    }
    if (node == pivot) {
      return new Halves<>(node.left, node.right);
    }
    if (node.isBefore(pivot)) {
      Halves<T> halves = splitTree(node.right, pivot);
      return new Halves<>(node.setChildren(node.left, halves.before()), halves.after());
    }
    Halves<T> halves = splitTree(node.left, pivot);
    return new Halves<>(halves.before(), node.setChildren(halves.after(), node.right));
  }

  private @Nullable Node<T> mergeTrees(@Nullable Node<T> before, @Nullable Node<T> after) {
    if (before == null || after == null) {
      return before == null ? after : before;
    }
    return HashCommon.murmurHash3(before.id) > HashCommon.murmurHash3(after.id)
        ? before.setChildren(before.left, mergeTrees(before.right, after))
        : after.setChildren(mergeTrees(before, after.left), after.right);
  }
}
