package dev.tiller.server.admission;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import dev.tiller.core.controller.commands.CommandConditions;
import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.decision.Work;
import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.config.Timeouts;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The users' commands that wait for the controller, by flow. One that its server sends again is
 * queued once. One whose predecessor is undecided is deferred. A command that does not fit, or
 * waits too long for its flow's turn, is refused with its successors. See journal/leader-shares.md.
 */
public final class CommandQueue {
  /** Of the ready commands, and again of the deferred ones. */
  static final int MAX_SIZE = 16_384;

  /** One pass over a job serves all the changes of its turn. */
  static final int COMMANDS_PER_JOB_TURN = 16;

  private static final int MAX_CYCLE_LENGTH = 64;

  /** A command that is ready or deferred. */
  private static final class Node {
    private final Flow flow;
    private final long arrivalNanos;
    private final long arrivalServiceNanos;
    private QueuedCommand queued;
    private FairQueue.@Nullable Entry<Node> entry;
    private boolean isDeferred;
    private boolean hasExpired;

    private Node(QueuedCommand queued, Flow flow, long serviceNanos) {
      this.queued = queued;
      this.flow = flow;
      this.arrivalNanos = queued.receivedNanos();
      this.arrivalServiceNanos = serviceNanos;
    }

    private Command getCommand() {
      return queued.message().getCommand();
    }
  }

  private final Supplier<ClusterState> stateSupplier;
  private final Predicate<IdempotencyKey> isUndecided;
  private final ShareMeters meters;
  private final Consumer<Flow> onReady;
  private final FairQueue<Node> ready;
  private final FairQueue<Node> deferred;
  // In the order of arrival.
  private final SequencedMap<Long, Node> nodesById = new LinkedHashMap<>();
  // Several servers may forward one request.
  private final ListMultimap<IdempotencyKey, Node> nodesByKey = ArrayListMultimap.create(0, 1);
  // Further copies of requests that have had their turn.
  private final ArrayDeque<Node> copies = new ArrayDeque<>();
  private final SetMultimap<IdempotencyKey, Node> deferredByPredecessor =
      MultimapBuilder.linkedHashKeys().linkedHashSetValues(1).build();
  // In the order of their deadlines.
  private final SequencedMap<Node, Long> deadlinesByDeferred = new LinkedHashMap<>();
  private final SequencedMap<Long, QueuedCommand> refusedById = new LinkedHashMap<>();
  private final RecentRefusals refusedIds = new RecentRefusals();
  private final RecentRefusals refusedKeys = new RecentRefusals();
  private long nowNanos;
  // Advances only while the leader takes commands, so that a stall refuses none.
  private long serviceNanos;

  /**
   * @param stateSupplier returns the proposed state's state
   * @param isUndecided accepts the key of each polled command that awaits its decision
   * @param onReady gets the flow of each command that becomes ready
   */
  public CommandQueue(
      Supplier<ClusterState> stateSupplier,
      Predicate<IdempotencyKey> isUndecided,
      ShareMeters meters,
      Consumer<Flow> onReady) {
    this.isUndecided = isUndecided;
    this.onReady = onReady;
    this.stateSupplier = stateSupplier;
    this.meters = meters;
    this.ready = new FairQueue<>(this::getWeight, Work.MAX_DEBT, 0, COMMANDS_PER_JOB_TURN);
    this.deferred = new FairQueue<>(this::getWeight, Work.MAX_DEBT);
  }

  private int getWeight(String namespace) {
    return stateSupplier.get().getNamespaces().getWeight(namespace);
  }

  public void addCommand(QueuedCommand queued) {
    long requestId = queued.message().getRequestId();
    Node node = nodesById.get(requestId);
    if (node != null) {
      node.queued = queued;
    } else if (refusedIds.containsId(requestId)) {
      // Its server may already have told the client that it had no effect.
      refusedById.put(requestId, queued);
    } else {
      Command command = queued.message().getCommand();
      node = new Node(queued, Commands.getFlow(stateSupplier.get(), command), serviceNanos);
      nodesById.put(requestId, node);
      nodesByKey.put(command.getIdempotencyKey(), node);
      refusedKeys.removeId(command.getIdempotencyKey().getLow());
      enqueueNode(node, ready);
    }
  }

  public boolean hasReadyCommand(Flow flow) {
    return ready.countItems(flow) > 0 || !copies.isEmpty();
  }

  /** Returns the size of the command of {@code flow} whose turn is next, or 0. */
  public int getNextCommandBytes(Flow flow) {
    var entry = ready.peekFlowEntry(flow);
    return entry == null ? 0 : entry.getItem().getCommand().getSerializedSize();
  }

  /** Call it before each round in which the leader takes commands. */
  public void advanceTime(long newNowNanos) {
    serviceNanos += Math.clamp(newNowNanos - nowNanos, 0, Timeouts.PAUSE_NANOS);
    nowNanos = newNowNanos;
    refusedIds.advanceTime(nowNanos);
    refusedKeys.advanceTime(nowNanos);
    while (!deadlinesByDeferred.isEmpty()
        && nowNanos - deadlinesByDeferred.firstEntry().getValue() >= 0) {
      expireNode(deadlinesByDeferred.firstEntry().getKey());
    }
    while (!nodesById.isEmpty()) {
      Node oldest = nodesById.sequencedValues().getFirst();
      if (serviceNanos - oldest.arrivalServiceNanos < Timeouts.MAX_QUEUE_WAIT_NANOS) {
        break;
      }
      refuseNode(oldest);
    }
  }

  /** Returns the next command of {@code flow}, which the caller must submit at once. */
  public @Nullable QueuedCommand pollCommand(Flow flow) {
    if (!copies.isEmpty()) {
      return copies.remove().queued;
    }
    for (var entry = ready.pollFlowEntry(flow); entry != null; entry = ready.pollFlowEntry(flow)) {
      Node node = entry.getItem();
      if (node.queued.isAbandoned(nowNanos)) {
        removeNode(node);
      } else if (!node.hasExpired && awaitsPredecessor(node.getCommand())) {
        deferNode(node);
      } else {
        removeNode(node);
        ready.chargeFlow(flow, 1);
        takeCopies(node.getCommand());
        for (Node successor : listSuccessors(node)) {
          resumeNode(successor);
        }
        meters.getMeter(Resource.COMMANDS, node.flow).recordWait(nowNanos - node.arrivalNanos);
        return node.queued;
      }
    }
    return null;
  }

  /**
   * Returns a command that was refused. No later copy of it is decided in this term, but an earlier
   * one may have been.
   */
  public @Nullable QueuedCommand pollRefusal() {
    return refusedById.isEmpty() ? null : refusedById.pollFirstEntry().getValue();
  }

  private boolean awaitsPredecessor(Command command) {
    return CommandConditions.awaitsPredecessor(stateSupplier.get(), command)
        && !isUndecided.test(command.getPredecessorKey())
        && !isUndecided.test(command.getIdempotencyKey());
  }

  private void takeCopies(Command command) {
    if (command.hasIdempotencyKey() && nodesByKey.containsKey(command.getIdempotencyKey())) {
      for (Node copy : List.copyOf(nodesByKey.get(command.getIdempotencyKey()))) {
        // One with another predecessor must wait for that, in case this command is late.
        if (copy.getCommand().getPredecessorKey().equals(command.getPredecessorKey())) {
          removeNode(copy);
          copies.add(copy);
        }
      }
    }
  }

  private void enqueueNode(Node node, FairQueue<Node> queue) {
    node.entry = queue.addItem(node.flow, Commands.getJobName(node.getCommand()), node);
    if (!node.isDeferred) {
      onReady.accept(node.flow);
    }
    if (queue.size() > MAX_SIZE) {
      refuseNode(Objects.requireNonNull(queue.pollExcessEntry()).getItem());
    }
  }

  private void deferNode(Node node) {
    Command command = node.getCommand();
    if (refusedKeys.containsId(command.getPredecessorKey().getLow())) {
      refuseNode(node);
      return;
    }
    node.isDeferred = true;
    deferredByPredecessor.put(command.getPredecessorKey(), node);
    deadlinesByDeferred.put(node, nowNanos + Timeouts.PREDECESSOR_NANOS);
    enqueueNode(node, deferred);
  }

  /** Unless its predecessor is here, the command is decided without it, in its flow's turn. */
  private void expireNode(Node node) {
    if (nodesByKey.containsKey(node.getCommand().getPredecessorKey()) && !isInCycle(node)) {
      deadlinesByDeferred.putLast(node, nowNanos + Timeouts.PREDECESSOR_NANOS);
    } else {
      node.hasExpired = true;
      resumeNode(node);
    }
  }

  /** The commands of a longer cycle are refused once they have waited too long. */
  private boolean isInCycle(Node node) {
    IdempotencyKey key = node.getCommand().getIdempotencyKey();
    Node ancestor = node;
    for (int length = 0; length < MAX_CYCLE_LENGTH && ancestor != null; length++) {
      IdempotencyKey predecessorKey = ancestor.getCommand().getPredecessorKey();
      if (predecessorKey.equals(key)) {
        return true;
      }
      ancestor =
          ancestor.isDeferred ? Iterables.getFirst(nodesByKey.get(predecessorKey), null) : null;
    }
    return false;
  }

  /** Does nothing if the command has been refused meanwhile. */
  private void resumeNode(Node node) {
    if (node.isDeferred) {
      dequeueNode(node);
      enqueueNode(node, ready);
    }
  }

  private void refuseNode(Node first) {
    var nodes = new ArrayDeque<>(List.of(first));
    for (Node node = nodes.poll(); node != null; node = nodes.poll()) {
      if (!removeNode(node)) {
        continue;
      }
      long requestId = node.queued.message().getRequestId();
      refusedIds.addId(requestId);
      refusedById.put(requestId, node.queued);
      meters.getMeter(Resource.COMMANDS, node.flow).refusedCount.increment();
      IdempotencyKey key = node.getCommand().getIdempotencyKey();
      if (!nodesByKey.containsKey(key)) {
        refusedKeys.addId(key.getLow());
        nodes.addAll(listSuccessors(node));
      }
    }
  }

  private List<Node> listSuccessors(Node node) {
    return deferredByPredecessor.isEmpty()
        ? List.of()
        : List.copyOf(deferredByPredecessor.get(node.getCommand().getIdempotencyKey()));
  }

  /** Returns false if it has been removed before. */
  private boolean removeNode(Node node) {
    if (!nodesById.remove(node.queued.message().getRequestId(), node)) {
      return false;
    }
    nodesByKey.remove(node.getCommand().getIdempotencyKey(), node);
    dequeueNode(node);
    return true;
  }

  private void dequeueNode(Node node) {
    (node.isDeferred ? deferred : ready).removeEntry(Objects.requireNonNull(node.entry));
    if (node.isDeferred) {
      node.isDeferred = false;
      deferredByPredecessor.remove(node.getCommand().getPredecessorKey(), node);
      deadlinesByDeferred.remove(node);
    }
  }
}
