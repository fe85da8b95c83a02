package dev.tiller.core.state.collections;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;

/**
 * An immutable multiset of strings, as a radix tree. An operation takes time in proportion to its
 * key's length, whatever the size. Equal multisets have equal trees.
 *
 * @param label the characters between the parent and this node
 * @param count the occurrences of the key that ends here
 * @param totalCount also those of all longer keys
 * @param children ordered by their labels' first characters, which differ
 */
public record PrefixMultiset(
    String label, int count, int totalCount, List<PrefixMultiset> children) {
  public static final PrefixMultiset EMPTY = new PrefixMultiset("", 0, 0, List.of());

  /** Counts the elements that are a prefix of {@code key}, or have it as a prefix. */
  public int countOverlaps(String key) {
    int sum = 0;
    int offset = 0;
    PrefixMultiset node = this;
    while (key.regionMatches(
        offset, node.label, 0, Math.min(node.label.length(), key.length() - offset))) {
      offset += node.label.length();
      if (offset >= key.length()) {
        return sum + node.totalCount;
      }
      sum += node.count;
      int index = node.findChild(key.charAt(offset));
      if (index < 0) {
        break;
      }
      node = node.children.get(index);
    }
    return sum;
  }

  /** Adds {@code change} occurrences of {@code key}. A negative one removes as many as exist. */
  public PrefixMultiset addCount(String key, int change) {
    if (totalCount == 0) {
      return createNode(key, change, List.of());
    }
    String common = Strings.commonPrefix(label, key);
    int newCount = count;
    List<PrefixMultiset> newChildren = new ArrayList<>(children);
    if (common.length() < label.length()) {
      newCount = 0;
      newChildren.clear();
      newChildren.add(createNode(label.substring(common.length()), count, children));
    }
    String rest = key.substring(common.length());
    if (rest.isEmpty()) {
      return createNode(common, newCount + change, newChildren);
    }
    int index = 0;
    while (index < newChildren.size() && newChildren.get(index).label.charAt(0) < rest.charAt(0)) {
      index++;
    }
    boolean hasChild =
        index < newChildren.size() && newChildren.get(index).label.charAt(0) == rest.charAt(0);
    PrefixMultiset child = (hasChild ? newChildren.remove(index) : EMPTY).addCount(rest, change);
    if (child.totalCount > 0) {
      newChildren.add(index, child);
    }
    return createNode(common, newCount, newChildren);
  }

  public PrefixMultiset addAll(PrefixMultiset other) {
    return other.addTo(this, "");
  }

  private PrefixMultiset addTo(PrefixMultiset target, String prefix) {
    String key = prefix + label;
    PrefixMultiset result = count == 0 ? target : target.addCount(key, count);
    for (PrefixMultiset child : children) {
      result = child.addTo(result, key);
    }
    return result;
  }

  private int findChild(char firstCharacter) {
    for (int index = 0; index < children.size(); index++) {
      if (children.get(index).label.charAt(0) == firstCharacter) {
        return index;
      }
    }
    return -1;
  }

  private static PrefixMultiset createNode(String label, int count, List<PrefixMultiset> children) {
    if (count <= 0 && children.isEmpty()) {
      return EMPTY;
    } else if (count <= 0 && children.size() == 1) {
      PrefixMultiset child = children.getFirst();
      return new PrefixMultiset(label + child.label, child.count, child.totalCount, child.children);
    }
    int ownCount = Math.max(0, count);
    int totalCount = ownCount + children.stream().mapToInt(PrefixMultiset::totalCount).sum();
    return new PrefixMultiset(label, ownCount, totalCount, List.copyOf(children));
  }
}
