package dev.tiller.bench.search;

import static dev.tiller.server.gateway.BatchWeights.MAX_BATCH_WEIGHT;
import static dev.tiller.server.gateway.BatchWeights.REGISTRATION_WEIGHT;
import static dev.tiller.server.gateway.BatchWeights.REPORT_WEIGHT;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.HostVolumes;
import dev.tiller.core.model.LostConnection;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.IntTrie;
import dev.tiller.server.gateway.BatchWeights;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stands for the workers and their gateways: it turns assignments into batches of reports. */
final class WorkerModel {
  /** The mutable side of one worker. */
  static final class Node {
    WorkerInfo info;
    long incarnation;
    boolean silent;
    boolean faulty;
    boolean registered;

    /** Null until the worker has had a volume. */
    @Nullable VolumeDisk disk;

    Node(WorkerInfo info, long incarnation) {
      this.info = info;
      this.incarnation = incarnation;
    }

    VolumeDisk getOrCreateDisk() {
      if (disk == null) {
        disk = new VolumeDisk();
      }
      return disk;
    }
  }

  private record DueReport(long atMs, long order, Node node, Task task, TaskReport report) {}

  static final String DEVICE_KIND = "gpu";

  private static final int RENEWAL_INTERVAL_MS = 2_000;

  private final List<Node> nodes = new ArrayList<>();
  private final Map<String, Node> nodesByName = new HashMap<>();
  private final Function<String, TaskBehavior> findBehavior;
  private final SequencedSet<Node> renewingNodes = new LinkedHashSet<>();
  private final SequencedSet<Node> disconnectedNodes = new LinkedHashSet<>();
  private final PriorityQueue<DueReport> dueReports =
      new PriorityQueue<>(
          Comparator.comparingLong(DueReport::atMs).thenComparingLong(DueReport::order));
  private final Queue<WorkerBatch> queuedBatches = new ArrayDeque<>();
  private final LongSet startedTaskIds = new LongOpenHashSet();
  private final LongSet stoppedTaskIds = new LongOpenHashSet();
  private ClusterState state;
  private long nowMs;
  private long reportCount;

  WorkerModel(ClusterState state, long nowMs, Function<String, TaskBehavior> findBehavior) {
    this.state = state;
    this.nowMs = nowMs;
    this.findBehavior = findBehavior;
    state
        .getWorkers()
        .forEach(worker -> addNode(worker.info(), worker.incarnation()).registered = true);
  }

  List<Node> listNodes() {
    return nodes;
  }

  /** One worker in ten has no capabilities, and one in eight has devices. */
  void addWorker(WorkerInfo info) {
    WorkerInfo.Builder capable = info.toBuilder().clearAttributes();
    if (nodes.size() % 10 != 9) {
      Capabilities.FEATURES.stream()
          .sorted()
          .map(Capabilities::createAttribute)
          .forEach(capable::addAttributes);
      capable.addAttributes(Capabilities.createAttribute(Capabilities.HOST_VOLUME + ".data"));
      capable
          .addAttributesBuilder()
          .setName(HostVolumes.getAttributeName("data"))
          .setValue(Namespaces.ALL);
    }
    for (int index = 0; index < (nodes.size() % 8 == 0 ? 8 : 0); index++) {
      capable.addDevicesBuilder().setKind(DEVICE_KIND).setPath("/dev/gpu" + index);
    }
    renewingNodes.add(addNode(capable.addAllAttributes(info.getAttributesList()).build(), 1));
  }

  /** Registers the worker again, which it must after a change of its info or incarnation. */
  void reconnectWorker(Node node) {
    node.silent = false;
    node.registered = false;
    renewingNodes.add(node);
    readAssignment(null, state.findWorker(node.info.getName()));
  }

  void queueBatch(WorkerBatch.Builder batch) {
    queuedBatches.add(batch.build());
  }

  void silenceWorker(Node node, boolean closesConnection) {
    node.silent = true;
    if (closesConnection) {
      disconnectedNodes.add(node);
    }
  }

  void observeState(ClusterState newState) {
    IntTrie<WorkerState> previous = state.getWorkers();
    state = newState;
    state
        .getWorkers()
        .forEachChangedKey(previous, id -> readAssignment(previous.get(id), state.findWorker(id)));
  }

  /** Each worker renews at its own offset within the interval. */
  void advanceTime(long newNowMs) {
    long first =
        Math.max(nowMs, newNowMs - RENEWAL_INTERVAL_MS) * nodes.size() / RENEWAL_INTERVAL_MS;
    for (long turn = first; turn < newNowMs * nodes.size() / RENEWAL_INTERVAL_MS; turn++) {
      renewingNodes.add(nodes.get((int) (turn % nodes.size())));
    }
    nowMs = newNowMs;
  }

  boolean hasPendingRenewals() {
    return !renewingNodes.isEmpty();
  }

  boolean hasDueReports() {
    return !dueReports.isEmpty() && dueReports.element().atMs() <= nowMs;
  }

  boolean hasQueuedBatches() {
    return !queuedBatches.isEmpty();
  }

  /** Returns null if the workers have nothing to send. */
  @Nullable Command pollBatch() {
    var batch = WorkerBatch.newBuilder();
    int weight = 0;
    while (weight < MAX_BATCH_WEIGHT && !renewingNodes.isEmpty()) {
      Node node = renewingNodes.removeFirst();
      weight += addRenewal(node, batch);
      if (!node.silent && node.disk != null) {
        weight += node.disk.addDifferences(state, node.info.getName(), node.incarnation, batch);
      }
    }
    for (;
        weight < MAX_BATCH_WEIGHT && !disconnectedNodes.isEmpty();
        weight += BatchWeights.STATUS_CHANGE_WEIGHT) {
      WorkerState worker = state.findWorker(disconnectedNodes.removeFirst().info.getName());
      if (worker != null && worker.id() % 2 == 0) {
        batch.addDisconnections(createSession(worker.id(), worker.incarnation()));
      } else if (worker != null) {
        batch.addLostConnections(
            LostConnection.newBuilder()
                .setSession(createSession(worker.id(), worker.incarnation()))
                .setServerId(1)
                .setConnectionCount(1));
      }
    }
    while (weight < MAX_BATCH_WEIGHT && hasDueReports()) {
      DueReport due = dueReports.remove();
      Task task = due.task();
      if (due.node().silent) {
        startedTaskIds.remove(task.getId());
        stoppedTaskIds.remove(task.getId());
      } else if (due.node().incarnation == task.getIncarnation()) {
        batch.addReports(
            WorkerReports.newBuilder()
                .setSession(createSession(task.getWorkerId(), task.getIncarnation()))
                .addReports(due.report()));
        weight += REPORT_WEIGHT;
      }
    }
    if (weight == 0 && hasQueuedBatches()) {
      return Command.newBuilder().setWorkerBatch(queuedBatches.remove()).build();
    }
    return weight == 0 ? null : Command.newBuilder().setWorkerBatch(batch).build();
  }

  private Node addNode(WorkerInfo info, long incarnation) {
    var node = new Node(info, incarnation);
    nodes.add(node);
    nodesByName.put(info.getName(), node);
    return node;
  }

  private int addRenewal(Node node, WorkerBatch.Builder batch) {
    if (node.silent) {
      return 0;
    }
    WorkerState worker = state.findWorker(node.info.getName());
    if (worker != null && node.registered) {
      batch.addRenewals(createSession(worker.id(), node.incarnation));
      return BatchWeights.getRenewalWeight(worker);
    }
    node.registered = true;
    batch.addRegistrations(
        Registration.newBuilder().setInfo(node.info).setIncarnation(node.incarnation));
    return REGISTRATION_WEIGHT;
  }

  private void readAssignment(@Nullable WorkerState previous, @Nullable WorkerState worker) {
    Node node = worker == null ? null : nodesByName.get(worker.info().getName());
    if (worker == null || node == null || node.silent) {
      return;
    }
    if (node.disk != null) {
      worker.worker().getDeletedVolumeIdsList().forEach(node.disk::deleteVolume);
    }
    worker.forEachChangedTask(
        previous,
        (_, jobName, _, slot) -> {
          if (slot != null) {
            readSlot(node, findBehavior.apply(jobName), slot);
            createVolume(node, jobName, slot);
          }
        });
  }

  private void createVolume(Node node, String jobName, Slot slot) {
    if (slot.getVolume().getCreationPending() && Volumes.isOnWorker(slot, node.info)) {
      node.getOrCreateDisk()
          .putVolume(
              SlotVolumes.createManifest(
                  state, Objects.requireNonNull(state.findJob(jobName)), slot));
    }
  }

  private void readSlot(Node node, TaskBehavior behavior, Slot slot) {
    for (Task task : Slots.getLiveTasks(slot)) {
      if (Slots.isStopping(task)) {
        if (task.getShutdownDelayMs() == 0 && stoppedTaskIds.add(task.getId())) {
          addReport(
              behavior.stopMs(),
              node,
              task,
              TaskReport.newBuilder().setStopReason(StopReason.JOB_STOPPED));
        }
      } else if (!Slots.isStarted(task)
          && slot.getPredecessorsCount() == 0
          && startedTaskIds.add(task.getId())) {
        startTask(node, task, node.faulty ? TaskBehavior.START_FAILURE : behavior);
      }
    }
  }

  private void startTask(Node node, Task task, TaskBehavior behavior) {
    if (behavior.endReason() != StopReason.START_FAILED) {
      addReport(
          0,
          node,
          task,
          TaskReport.newBuilder().setReportNumber(1).setHealthy(behavior.healthyMs() == 0));
    }
    if (behavior.healthyMs() > 0) {
      addReport(
          behavior.healthyMs(),
          node,
          task,
          TaskReport.newBuilder().setReportNumber(2).setHealthy(true));
    }
    if (behavior.endReason() != StopReason.NONE) {
      addReport(
          behavior.runMs(),
          node,
          task,
          TaskReport.newBuilder()
              .setStopReason(behavior.endReason())
              .setExitCode(behavior.endReason() == StopReason.COMPLETED ? 0 : 1));
    }
  }

  private void addReport(long delayMs, Node node, Task task, TaskReport.Builder report) {
    dueReports.add(
        new DueReport(
            nowMs + delayMs, reportCount++, node, task, report.setTaskId(task.getId()).build()));
  }

  private static WorkerSession.Builder createSession(int workerId, long incarnation) {
    return WorkerSession.newBuilder().setWorkerId(workerId).setIncarnation(incarnation);
  }
}
