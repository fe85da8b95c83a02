package dev.tiller.core.state;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable hash trie of jobs by name. Versions share structure, so that comparing two of them
 * costs time in proportion to their difference.
 */
final class JobTable implements Iterable<JobState> {
  static final JobTable EMPTY = new JobTable(null, 0);

  private static final int BITS = 4;
  private static final int WIDTH = 1 << BITS;

  // A node is null, a JobState, an array of WIDTH nodes, or below the last bit a Collision.
  private final @Nullable Object root;
  private final int size;

  private record Collision(List<JobState> jobs) {}

  private JobTable(@Nullable Object root, int size) {
    this.root = root;
    this.size = size;
  }

  int size() {
    return size;
  }

  @Nullable JobState get(String name) {
    Object node = root;
    for (long hash = hashName(name); node instanceof Object[] children; hash >>>= BITS) {
      node = children[(int) hash & (WIDTH - 1)];
    }
    return findInLeaf(node, name);
  }

  /** Returns a table that has {@code job} under {@code name}, or nothing if that is null. */
  JobTable with(String name, @Nullable JobState job) {
    int newSize = size + (job == null ? 0 : 1) - (get(name) == null ? 0 : 1);
    return new JobTable(copyPath(root, hashName(name), 0, name, job), newSize);
  }

  /** Visits the old and the new object of each job that is not the same in {@code before}. */
  void forEachChange(JobTable before, BiConsumer<@Nullable JobState, @Nullable JobState> action) {
    visitChanges(before.root, root, 0, action);
  }

  @Override
  public Iterator<JobState> iterator() {
    ArrayDeque<Object> pending = new ArrayDeque<>();
    if (root != null) {
      pending.push(root);
    }
    return new AbstractIterator<>() {
      @Override
      protected @Nullable JobState computeNext() {
        while (!pending.isEmpty()) {
          Object node = pending.pop();
          if (node instanceof JobState job) {
            return job;
          }
          Object[] children = node instanceof Object[] array ? array : listLeaf(node).toArray();
          for (Object child : children) {
            if (child != null) {
              pending.push(child);
            }
          }
        }
        return endOfData();
      }
    };
  }

  /** Ordinary names collide in {@link String#hashCode}, such as "Aa" and "BB". */
  private static long hashName(String name) {
    long hash = 0;
    for (int index = 0; index < name.length(); index++) {
      hash = Long.rotateLeft((hash + name.charAt(index)) * 0x9e3779b97f4a7c15L, 29);
    }
    return HashCommon.mix(hash);
  }

  private static @Nullable JobState findInLeaf(@Nullable Object leaf, String name) {
    if (leaf instanceof JobState job) {
      return job.name().equals(name) ? job : null;
    }
    return leaf instanceof Collision(List<JobState> jobs)
        ? jobs.stream().filter(job -> job.name().equals(name)).findAny().orElse(null)
        : null;
  }

  private static List<JobState> listLeaf(@Nullable Object leaf) {
    return switch (leaf) {
      case JobState job -> List.of(job);
      case Collision(List<JobState> jobs) -> jobs;
      case null, default -> List.of();
    };
  }

  private static @Nullable Object copyPath(
      @Nullable Object node, long hash, int shift, String name, @Nullable JobState job) {
    if (node == null || (node instanceof JobState old && old.name().equals(name))) {
      return job;
    }
    if (shift == Long.SIZE) {
      List<JobState> jobs = new ArrayList<>(listLeaf(node));
      jobs.removeIf(old -> old.name().equals(name));
      if (job != null) {
        jobs.add(job);
      }
      return jobs.isEmpty() ? null : new Collision(jobs);
    }
    @Nullable Object[] children = getChildren(node, shift).clone();
    int index = (int) (hash >>> shift) & (WIDTH - 1);
    children[index] = copyPath(children[index], hash, shift + BITS, name, job);
    return job == null ? collapseNode(children) : children;
  }

  /** Keeps the shape, and so the order of iteration, a function of the names alone. */
  private static @Nullable Object collapseNode(@Nullable Object[] children) {
    Object only = null;
    for (Object child : children) {
      if (child != null && (only != null || !(child instanceof JobState))) {
        return children;
      }
      only = child == null ? only : child;
    }
    return only;
  }

  private static @Nullable Object[] getChildren(@Nullable Object node, int shift) {
    if (node instanceof Object[] children) {
      return children;
    }
    @Nullable Object[] children = new Object[WIDTH];
    if (node instanceof JobState job) {
      children[(int) (hashName(job.name()) >>> shift) & (WIDTH - 1)] = job;
    }
    return children;
  }

  @SuppressWarnings("ReferenceEquality")
  private static void visitChanges(
      @Nullable Object before,
      @Nullable Object after,
      int shift,
      BiConsumer<@Nullable JobState, @Nullable JobState> action) {
    if (before == after) {
      return;
    }
    if (before instanceof Object[] || after instanceof Object[]) {
      @Nullable Object[] oldChildren = getChildren(before, shift);
      @Nullable Object[] newChildren = getChildren(after, shift);
      for (int index = 0; index < WIDTH; index++) {
        visitChanges(oldChildren[index], newChildren[index], shift + BITS, action);
      }
      return;
    }
    for (JobState old : listLeaf(before)) {
      if (findInLeaf(after, old.name()) == null) {
        action.accept(old, null);
      }
    }
    for (JobState job : listLeaf(after)) {
      JobState old = findInLeaf(before, job.name());
      if (old != job) {
        action.accept(old, job);
      }
    }
  }
}
