package dev.tiller.core.controller.queue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import org.jspecify.annotations.Nullable;

/**
 * The steps that wait for the leader's thread. One fair queue holds commands, passes over jobs and
 * plans, so a flow has one share for all the work that it causes. See journal/leader-shares.md.
 */
public final class WorkQueue {
  /** The cost after which a kind of work yields to its flow's next kind. */
  public static final int COST_PER_TURN = Work.MILLISECOND / 3;

  /** About the backlog that a deploy wave builds during one pause of the collector. */
  private static final int MAX_CREDIT = 5 * Work.MILLISECOND;

  public static final int NO_PRIORITY = -1;

  /** One step. */
  public interface Item {
    /** Within a flow, kinds take turns, and the items of one kind keep their order. */
    Enum<?> getKind();

    boolean isBulk();

    /** An item that is not ready holds back the others of its kind and flow. */
    default boolean isReady() {
      return true;
    }

    /** An item with a priority waits for all items with a higher one, in every flow. */
    default int getPriority() {
      return NO_PRIORITY;
    }

    /** Returns false for a job's step that the cluster caused, and pays for. */
    default boolean isCausedByFlow() {
      return true;
    }
  }

  /** A step that is not for one job, and runs itself. */
  public interface Task extends Item, Runnable {
    /** Returns what the metrics count its cost as. */
    Resource getResource();
  }

  /** An item, and when it was queued. */
  public record Queued(Item item, long sinceNanos) {}

  private record RankedKind(Enum<?> kind, int priority) {}

  private final ProposedState proposed;
  private final ShareMeters meters;
  private final FairQueue<Queued> queue;
  private final Multiset<Flow> smallStepFlows = HashMultiset.create();
  private final SortedMultiset<Integer> priorities = TreeMultiset.create();
  private int runningPriority = NO_PRIORITY;
  private long transferredCost;
  private long reservedCost;

  public WorkQueue(ProposedState proposed, ShareMeters meters) {
    this.proposed = proposed;
    this.meters = meters;
    this.queue =
        new FairQueue<>(
            namespace -> proposed.getState().getNamespaces().getWeight(namespace),
            Work.MAX_DEBT,
            MAX_CREDIT,
            COST_PER_TURN);
  }

  /** Within the cluster's own share, each namespace is one flow. */
  public FairQueue.Entry<Queued> addItem(String jobName, Item item) {
    Flow flow =
        item.isCausedByFlow()
            ? findFlow(jobName)
            : new Flow(Flow.NO_NAMESPACE, "jobs of " + Namespaces.getNamespace(jobName));
    recordAddition(flow, item);
    return queue.addItem(
        flow, getSubject(item), new Queued(item, proposed.getNowNanos()), item.isBulk());
  }

  /** Puts a polled {@code item}, which is no bulk work, back ahead of the others of its kind. */
  public void returnItem(Flow flow, Item item) {
    recordAddition(flow, item);
    queue.addFirstItem(flow, getSubject(item), new Queued(item, proposed.getNowNanos()));
  }

  private static Object getSubject(Item item) {
    return item.getPriority() == NO_PRIORITY
        ? item.getKind()
        : new RankedKind(item.getKind(), item.getPriority());
  }

  private void recordAddition(Flow flow, Item item) {
    if (!item.isBulk()) {
      smallStepFlows.add(flow);
    }
    if (item.getPriority() != NO_PRIORITY) {
      priorities.add(item.getPriority());
    }
  }

  public void addTask(Flow flow, Task task) {
    queue.addItem(flow, task.getKind(), new Queued(task, proposed.getNowNanos()), task.isBulk());
  }

  public void removeEntry(FairQueue.Entry<Queued> entry) {
    if (queue.removeEntry(entry)) {
      recordRemoval(entry);
    }
  }

  private void recordRemoval(FairQueue.Entry<Queued> entry) {
    Item item = entry.getItem().item();
    if (!item.isBulk()) {
      smallStepFlows.remove(entry.getFlow());
    }
    if (item.getPriority() != NO_PRIORITY) {
      priorities.remove(item.getPriority());
    }
  }

  private boolean isEligible(Item item) {
    return item.isReady()
        && (item.getPriority() == NO_PRIORITY
            || item.getPriority() == priorities.elementSet().last());
  }

  /** Returns how many small steps for the jobs of {@code flow} wait. */
  public int countSmallSteps(Flow flow) {
    return smallStepFlows.count(flow);
  }

  /** The caller takes the step, and then calls {@link #chargeEntry}. */
  public FairQueue.@Nullable Entry<Queued> pollEntry(boolean acceptsBulk) {
    FairQueue.Entry<Queued> entry =
        queue.pollEligibleItem(acceptsBulk, queued -> isEligible(queued.item()));
    if (entry != null && !(entry.getItem().item() instanceof Task)) {
      recordRemoval(entry);
      meters
          .getMeter(Resource.SCHEDULING, entry.getFlow())
          .recordWait(proposed.getNowNanos() - entry.getItem().sinceNanos());
    }
    return entry;
  }

  /** Returns the priority of the item that is running, which the items that it causes inherit. */
  public int getRunningPriority() {
    return runningPriority;
  }

  public void setRunningPriority(int priority) {
    runningPriority = priority;
  }

  public void chargeEntry(FairQueue.Entry<Queued> entry, long cost) {
    chargeFlow(
        entry.getFlow(),
        entry.getItem().item() instanceof Task task ? task.getResource() : Resource.SCHEDULING,
        cost);
  }

  /** Charges for work that did not wait here, such as task reports. */
  public void chargeJob(String jobName, long cost) {
    chargeFlow(findFlow(jobName), Resource.SCHEDULING, cost);
  }

  /** Charges in advance for a step that runs later, so that other flows get their turns. */
  public void reserveCost(Flow flow, long cost) {
    reservedCost += cost;
    queue.chargeFlow(flow, cost);
  }

  /** Returns the sum of all {@link #reserveCost} calls. */
  public long getReservedCost() {
    return reservedCost;
  }

  /**
   * Charges or refunds the difference between {@code cost} and the reserved {@code prepaidCost}.
   */
  public void settleCost(Flow flow, Resource resource, long prepaidCost, long cost) {
    if (cost != prepaidCost) {
      queue.chargeFlow(flow, cost - prepaidCost);
    }
    meters.getMeter(resource, flow).usedNanos.add(cost * Work.NANOS_PER_UNIT);
  }

  public void chargeJob(JobState job, long cost) {
    chargeFlow(getFlow(job), Resource.SCHEDULING, cost);
  }

  /** Charges {@code jobName} for a part of the present step, instead of that step's own flow. */
  public void transferCost(String jobName, long cost) {
    transferredCost += cost;
    chargeJob(jobName, cost);
  }

  /** Returns {@link Work#readCost}, less what has been transferred. */
  public long readOwnCost() {
    return Work.readCost(proposed) - transferredCost;
  }

  private void chargeFlow(Flow flow, Resource resource, long cost) {
    if (cost > 0) {
      settleCost(flow, resource, 0, cost);
    }
  }

  public Flow findFlow(String jobName) {
    return findFlow(proposed.getState(), jobName);
  }

  public static Flow findFlow(ClusterState state, String jobName) {
    JobState job = state.findJob(jobName);
    return job == null ? new Flow(Namespaces.getNamespace(jobName), "") : getFlow(job);
  }

  public static Flow getFlow(JobState job) {
    return new Flow(Namespaces.getNamespace(job.name()), job.getTokenName());
  }
}
