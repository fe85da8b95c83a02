package dev.tiller.core.fairness;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One level of start-time fair queuing. Each member has a virtual time, which its charges advance,
 * and the waiting member with the lowest is served next.
 */
final class ShareGroup<V> {
  private static final int MIN_SWEEP_SIZE = 64;
  private static final Comparator<Member<?>> SERVICE_ORDER =
      Comparator.<Member<?>>comparingDouble(member -> member.virtualTime)
          .thenComparingLong(member -> member.turn);

  static final class Member<V> {
    final String name;
    final V value;
    int itemCount;
    private int nonBulkItemCount;
    private double virtualTime;
    // The group's virtual time when the member began to wait, or was last served.
    private double waitStartTime;
    private long turn;

    private Member(String name, V value) {
      this.name = name;
      this.value = value;
    }
  }

  private final Supplier<V> valueFactory;
  private final double maxCredit;
  private final Map<String, Member<V>> membersByName = new HashMap<>();
  // A member that has items is in exactly one of these.
  private final Set<Member<V>> nonBulkMembers = new TreeSet<>(SERVICE_ORDER);
  private final Set<Member<V>> bulkOnlyMembers = new TreeSet<>(SERVICE_ORDER);
  private double virtualTime;
  private long lastTurn;
  private int sweepSize = MIN_SWEEP_SIZE;

  ShareGroup(Supplier<V> valueFactory, double maxCredit) {
    this.valueFactory = valueFactory;
    this.maxCredit = maxCredit;
  }

  Member<V> getMember(String name) {
    Member<V> member = membersByName.get(name);
    if (member == null) {
      removeSettledMembers();
      member = new Member<>(name, valueFactory.get());
      member.virtualTime = getMinTime();
      membersByName.put(name, member);
    }
    return member;
  }

  @Nullable Member<V> findMember(String name) {
    return membersByName.get(name);
  }

  /** Returns them in the order of service, with or without those that have only bulk items. */
  Iterable<Member<V>> getWaitingMembers(boolean includesBulk) {
    if (!includesBulk || bulkOnlyMembers.isEmpty()) {
      return nonBulkMembers;
    }
    return nonBulkMembers.isEmpty()
        ? bulkOnlyMembers
        : Iterables.mergeSorted(List.of(nonBulkMembers, bulkOnlyMembers), SERVICE_ORDER);
  }

  private Set<Member<V>> getWaitingSet(Member<V> member) {
    return member.nonBulkItemCount > 0 ? nonBulkMembers : bulkOnlyMembers;
  }

  /** A member that was idle goes before those that were served since. */
  void addItem(Member<V> member, boolean isBulk) {
    boolean isFirstNonBulkItem = !isBulk && member.nonBulkItemCount++ == 0;
    if (member.itemCount++ == 0) {
      member.virtualTime = Math.max(member.virtualTime, getMinTime());
      member.waitStartTime = virtualTime;
      member.turn = ++lastTurn;
      getWaitingSet(member).add(member);
    } else if (isFirstNonBulkItem) {
      bulkOnlyMembers.remove(member);
      nonBulkMembers.add(member);
    }
  }

  void removeItem(Member<V> member, boolean isBulk) {
    Set<Member<V>> waiting = getWaitingSet(member);
    boolean isLastNonBulkItem = !isBulk && --member.nonBulkItemCount == 0;
    if (--member.itemCount == 0) {
      waiting.remove(member);
    } else if (isLastNonBulkItem) {
      nonBulkMembers.remove(member);
      bulkOnlyMembers.add(member);
    }
  }

  void recordService(Member<V> member) {
    virtualTime = Math.max(virtualTime, member.virtualTime);
    member.waitStartTime = virtualTime;
  }

  /**
   * The member's lead over the group's virtual time does not grow beyond {@code maxDebt}. While it
   * waits, the lead counts from the start of its wait, so that repeated charges cannot starve it.
   */
  void chargeMember(Member<V> member, double cost, double maxDebt) {
    Set<Member<V>> waiting = getWaitingSet(member);
    boolean isReordered = member.itemCount > 0 && waiting.size() > 1 && waiting.remove(member);
    double maxTime = (member.itemCount > 0 ? member.waitStartTime : virtualTime) + maxDebt;
    member.virtualTime = Math.min(Math.max(member.virtualTime, getMinTime()) + cost, maxTime);
    member.turn = ++lastTurn;
    if (isReordered) {
      waiting.add(member);
    }
  }

  /** A member that uses less than its share falls behind the group's virtual time, down to this. */
  private double getMinTime() {
    return virtualTime - maxCredit;
  }

  /** Sweeps each time that the size has doubled. Debts that delay nobody are dropped too. */
  private void removeSettledMembers() {
    if (membersByName.size() >= sweepSize) {
      boolean isIdle = nonBulkMembers.isEmpty() && bulkOnlyMembers.isEmpty();
      membersByName
          .values()
          .removeIf(
              member -> member.itemCount == 0 && (isIdle || member.virtualTime <= getMinTime()));
      sweepSize = Math.max(MIN_SWEEP_SIZE, 2 * membersByName.size());
    }
  }
}
