package dev.tiller.core.fairness;

import dev.tiller.core.fairness.ShareGroup.Member;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a shared resource serves its users. Namespaces share it by weight, the flows
 * of a namespace equally, and the subjects of a flow, such as jobs, take turns. The items of one
 * subject keep their order. What a flow leaves unused goes to the others.
 *
 * <p>The owner charges each flow for what its items cost, in any one unit, when it knows that. Not
 * thread-safe. See journal/fair-queue.md.
 */
public final class FairQueue<T> {
  /** One queued item. */
  public static final class Entry<T> {
    private final Flow flow;
    private final T item;
    private final boolean isBulk;
    private final Member<ShareGroup<Subjects<T>>> namespace;
    private final Member<Subjects<T>> member;
    // Null once the entry has left the queue.
    private @Nullable Subject<T> subject;
    private @Nullable Entry<T> previous;
    private @Nullable Entry<T> next;

    private Entry(
        Flow flow,
        T item,
        boolean isBulk,
        Member<ShareGroup<Subjects<T>>> namespace,
        Member<Subjects<T>> member) {
      this.namespace = namespace;
      this.member = member;
      this.flow = flow;
      this.item = item;
      this.isBulk = isBulk;
    }

    public Flow getFlow() {
      return flow;
    }

    public T getItem() {
      return item;
    }
  }

  /** The items of one subject. They are linked directly, because most subjects have only one. */
  private static final class Subject<T> {
    final Object key;
    @Nullable Entry<T> first;
    @Nullable Entry<T> last;
    long turnCost;

    Subject(Object key) {
      this.key = key;
    }

    void linkEntry(Entry<T> entry) {
      entry.subject = this;
      entry.previous = last;
      if (last == null) {
        first = entry;
      } else {
        last.next = entry;
      }
      last = entry;
    }

    void linkFirstEntry(Entry<T> entry) {
      entry.subject = this;
      entry.next = first;
      if (first == null) {
        last = entry;
      } else {
        first.previous = entry;
      }
      first = entry;
    }

    void unlinkEntry(Entry<T> entry) {
      if (entry.previous == null) {
        first = entry.next;
      } else {
        entry.previous.next = entry.next;
      }
      if (entry.next == null) {
        last = entry.previous;
      } else {
        entry.next.previous = entry.previous;
      }
      entry.subject = null;
      entry.previous = null;
      entry.next = null;
    }
  }

  /** The items of one flow, with its subjects in the order of their turns. */
  private static final class Subjects<T> {
    final SequencedMap<Object, Subject<T>> subjectsByKey = new LinkedHashMap<>();
    @Nullable Subject<T> lastServed;

    void startTurn(Subject<T> subject) {
      subjectsByKey.putFirst(subject.key, subject);
      if (subject.equals(lastServed)) {
        lastServed = null;
      }
    }

    /** Returns the first item of the first subject, in turn, for which that item is eligible. */
    @Nullable Entry<T> selectEntry(
        long maxTurnCost, boolean acceptsBulk, Predicate<? super T> isEligible) {
      if (lastServed != null && lastServed.first != null && lastServed.turnCost >= maxTurnCost) {
        lastServed.turnCost = 0;
        subjectsByKey.putLast(lastServed.key, lastServed);
        lastServed = null;
      }
      for (Subject<T> subject : subjectsByKey.values()) {
        Entry<T> first = Objects.requireNonNull(subject.first);
        if ((acceptsBulk || !first.isBulk) && isEligible.test(first.item)) {
          lastServed = subject;
          return first;
        }
      }
      return null;
    }
  }

  private final ToIntFunction<String> weights;
  private final long maxDebt;
  private final long maxTurnCost;
  private final ShareGroup<ShareGroup<Subjects<T>>> namespaces;
  private int size;

  /**
   * @param weights returns the present weight of a namespace, which is at least 1
   * @param maxDebt the most cost that a flow can be ahead of its share. It must exceed the cost of
   *     the largest item, and bounds how long a flow waits for what it used while others were idle.
   */
  public FairQueue(ToIntFunction<String> weights, long maxDebt) {
    this(weights, maxDebt, 0, 0);
  }

  /**
   * @param maxCredit the most unused share that a flow of weight 1 saves. A flow that stays below
   *     its share on average then goes ahead of the backlogged ones also during its bursts.
   * @param maxTurnCost a subject keeps its turn, within its flow, until it has been charged this
   */
  public FairQueue(ToIntFunction<String> weights, long maxDebt, long maxCredit, long maxTurnCost) {
    double credit = (double) maxCredit;
    this.namespaces = new ShareGroup<>(() -> new ShareGroup<>(Subjects::new, credit), credit);
    this.weights = weights;
    this.maxDebt = maxDebt;
    this.maxTurnCost = maxTurnCost;
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public int countItems(Flow flow) {
    var member = findMember(flow);
    return member == null ? 0 : member.itemCount;
  }

  /** Like {@link #addItem}, but ahead of the other items of {@code subject}. */
  public Entry<T> addFirstItem(Flow flow, Object subject, T item) {
    Entry<T> entry = addItem(flow, subject, item);
    Subject<T> owner = Objects.requireNonNull(entry.subject);
    owner.unlinkEntry(entry);
    owner.linkFirstEntry(entry);
    return entry;
  }

  /** Like {@link #addItem}, but ahead of all the other items of {@code flow}. */
  public Entry<T> addNextItem(Flow flow, Object subject, T item) {
    Entry<T> entry = addFirstItem(flow, subject, item);
    entry.member.value.startTurn(Objects.requireNonNull(entry.subject));
    return entry;
  }

  public Entry<T> addItem(Flow flow, Object subject, T item) {
    return addItem(flow, subject, item, /* isBulk= */ false);
  }

  /** {@link #pollEligibleItem} can leave out bulk items. They get no smaller share. */
  public Entry<T> addItem(Flow flow, Object subject, T item, boolean isBulk) {
    var namespace = namespaces.getMember(flow.namespace());
    var member = namespace.value.getMember(flow.tokenName());
    var entry = new Entry<>(flow, item, isBulk, namespace, member);
    member.value.subjectsByKey.computeIfAbsent(subject, Subject::new).linkEntry(entry);
    namespace.value.addItem(member, isBulk);
    namespaces.addItem(namespace, isBulk);
    size++;
    return entry;
  }

  /** Removes the next item. Until its flow is charged, that flow is also the next one served. */
  public @Nullable Entry<T> pollEntry() {
    return pollEligibleItem(/* acceptsBulk= */ true, _ -> true);
  }

  /** The same among the flows that are eligible. It takes time for each flow that it skips. */
  public @Nullable Entry<T> pollEntry(Predicate<Flow> isEligible) {
    return pollMatch(
        (namespace, member) -> isEligible.test(new Flow(namespace, member)),
        /* acceptsBulk= */ true,
        _ -> true);
  }

  /**
   * The same among the subjects whose first item is eligible. A skipped one keeps its turn. If
   * {@code acceptsBulk} is false, the flows that have only bulk items take no time.
   */
  public @Nullable Entry<T> pollEligibleItem(boolean acceptsBulk, Predicate<? super T> isEligible) {
    return pollMatch((_, _) -> true, acceptsBulk, isEligible);
  }

  private @Nullable Entry<T> pollMatch(
      BiPredicate<String, String> acceptsFlow,
      boolean acceptsBulk,
      Predicate<? super T> acceptsItem) {
    for (var namespace : namespaces.getWaitingMembers(acceptsBulk)) {
      for (var member : namespace.value.getWaitingMembers(acceptsBulk)) {
        Entry<T> entry =
            acceptsFlow.test(namespace.name, member.name)
                ? member.value.selectEntry(maxTurnCost, acceptsBulk, acceptsItem)
                : null;
        if (entry != null) {
          namespaces.recordService(namespace);
          namespace.value.recordService(member);
          removeEntry(entry);
          return entry;
        }
      }
    }
    return null;
  }

  /** Removes the next item of {@code flow}, for an owner that chooses the flow elsewhere. */
  public @Nullable Entry<T> pollFlowEntry(Flow flow) {
    Entry<T> entry = peekFlowEntry(flow);
    if (entry != null) {
      removeEntry(entry);
    }
    return entry;
  }

  /** Returns the entry that {@link #pollFlowEntry} would remove. */
  public @Nullable Entry<T> peekFlowEntry(Flow flow) {
    var member = findMember(flow);
    return member == null
        ? null
        : member.value.selectEntry(maxTurnCost, /* acceptsBulk= */ true, _ -> true);
  }

  private @Nullable Member<Subjects<T>> findMember(Flow flow) {
    var namespace = namespaces.findMember(flow.namespace());
    return namespace == null ? null : namespace.value.findMember(flow.tokenName());
  }

  /** Returns false if {@code entry} has already left the queue. */
  public boolean removeEntry(Entry<T> entry) {
    Subject<T> subject = entry.subject;
    if (subject == null) {
      return false;
    }
    var namespace = entry.namespace;
    var member = entry.member;
    subject.unlinkEntry(entry);
    if (subject.first == null) {
      member.value.subjectsByKey.remove(subject.key);
    }
    namespace.value.removeItem(member, entry.isBulk);
    namespaces.removeItem(namespace, entry.isBulk);
    size--;
    return true;
  }

  /** Also call it for later work that the flow has caused, whether or not it has an item. */
  public void chargeFlow(Flow flow, long cost) {
    double weight = weights.applyAsInt(flow.namespace());
    var namespace = namespaces.getMember(flow.namespace());
    namespaces.chargeMember(namespace, cost / weight, maxDebt / weight);
    var member = namespace.value.getMember(flow.tokenName());
    namespace.value.chargeMember(member, (double) cost, (double) maxDebt);
    if (member.value.lastServed != null) {
      member.value.lastServed.turnCost += cost;
    }
  }

  /**
   * Removes a recent item of the flow that is furthest over its share of the queue's length. The
   * owner of a bounded queue adds every item, and refuses this one if the queue is then too long.
   */
  public @Nullable Entry<T> pollExcessEntry() {
    var namespace = findLongest(namespaces, weights);
    var member = namespace == null ? null : findLongest(namespace.value, _ -> 1);
    if (member == null) {
      return null;
    }
    Entry<T> entry =
        Objects.requireNonNull(member.value.subjectsByKey.sequencedValues().getLast().last);
    removeEntry(entry);
    return entry;
  }

  private static <V> @Nullable Member<V> findLongest(
      ShareGroup<V> group, ToIntFunction<String> memberWeights) {
    Member<V> longest = null;
    double maxLength = 0;
    for (Member<V> member : group.getWaitingMembers(/* includesBulk= */ true)) {
      double length = (double) member.itemCount / memberWeights.applyAsInt(member.name);
      if (length >= maxLength) {
        longest = member;
        maxLength = length;
      }
    }
    return longest;
  }
}
