package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Visits every state of one job with three slots, three workers and three revisions, in every order
 * of reports, submissions, promotions and deadlines. A path also has a bounded number of faults or
 * other commands, which the system property {@code rollout.faults} raises. Each step runs the real
 * controller as a new leader.
 */
class RolloutSearchTest {
  private static final int ADDED_FAULT_COUNT = Integer.getInteger("rollout.faults", 0);
  private static final int WORKER_CPU_MILLIS = 200;

  enum Policy {
    ROLLING,
    CANARY,
    SURGE,
    CANARY_AND_SURGE,
    VOLUME
  }

  /**
   * How the second revision behaves. The first and the third are healthy, and fit twice on a
   * worker.
   */
  enum Release {
    HEALTHY(100),
    CRASHING(100),
    LARGE(WORKER_CPU_MILLIS),
    OVERSIZED(WORKER_CPU_MILLIS + 1);

    final int cpuMillis;

    Release(int cpuMillis) {
      this.cpuMillis = cpuMillis;
    }
  }

  /** A null {@code command} lets the progress deadline pass. */
  private record Event(@Nullable Command command, boolean isFault) {}

  private record Node(
      ClusterState state,
      long nowMillis,
      int submittedCount,
      @Nullable Node parent,
      @Nullable Event event) {}

  private final RolloutFixture job = new RolloutFixture();
  private final Set<String> visitedKeys = new HashSet<>();
  private final Set<Rollout.Status> statuses = new HashSet<>();
  private Release release;

  @ParameterizedTest(name = "{0} {1} {2} autoRevert={3} faultCount={4}")
  @CsvSource({
    "SERVICE, ROLLING, HEALTHY, true, 0",
    "SERVICE, ROLLING, CRASHING, false, 1",
    "SERVICE, ROLLING, OVERSIZED, false, 1",
    "SERVICE, CANARY, HEALTHY, true, 1",
    "SERVICE, CANARY, CRASHING, true, 1",
    "SERVICE, CANARY, OVERSIZED, false, 1",
    "SERVICE, SURGE, LARGE, false, 1",
    "SERVICE, CANARY_AND_SURGE, HEALTHY, true, 0",
    "SERVICE, VOLUME, LARGE, true, 0",
    "SYSTEM, ROLLING, CRASHING, true, 0",
    "SYSTEM, ROLLING, OVERSIZED, false, 1",
    "SYSTEM, CANARY, HEALTHY, false, 1",
    "SYSTEM, CANARY, CRASHING, false, 1",
    "SYSTEM, VOLUME, HEALTHY, true, 0"
  })
  void everyReachableStateKeepsTheInvariants(
      JobType type, Policy policy, Release release, boolean autoRevert, int defaultFaultCount) {
    int maxFaultCount = defaultFaultCount + ADDED_FAULT_COUNT;
    this.release = release;
    runFirstRevision(type, policy, autoRevert);
    long nowMillis = job.fixture.proposed.getWallMillis();
    List<Node> nodes = List.of(new Node(job.fixture.getState(), nowMillis, 1, null, null));
    for (int faultCount = 0; faultCount <= maxFaultCount; faultCount++) {
      nodes = visitStates(nodes, faultCount < maxFaultCount);
    }

    assertThat(statuses).contains(Rollout.Status.RUNNING, Rollout.Status.SUCCEEDED);
    assertThat(visitedKeys).hasSizeGreaterThan(20);
  }

  private void runFirstRevision(JobType type, Policy policy, boolean autoRevert) {
    job.fleet.addWorkers(3, WORKER_CPU_MILLIS, "dc1");
    if (type == JobType.SYSTEM) {
      job.makeSystemJob();
    }
    if (policy == Policy.VOLUME) {
      job.addVolume();
    }
    job.spec.getRestartBuilder().clearDelayMs().clearMaxDelayMs();
    job.spec
        .getUpdateBuilder()
        .setAutoRevert(autoRevert)
        .setCanary(policy == Policy.ROLLING || policy == Policy.SURGE ? 0 : 1)
        .setMaxSurge(policy == Policy.SURGE || policy == Policy.CANARY_AND_SURGE ? 1 : 0);
    job.runRelease("v1");
  }

  /**
   * Visits all that {@code firstNodes} reach without a fault, and returns the results of one more.
   */
  private List<Node> visitStates(List<Node> firstNodes, boolean allowsFault) {
    Map<String, Node> faultyNodes = new LinkedHashMap<>();
    var pendingNodes = new ArrayDeque<Node>();
    firstNodes.stream().filter(node -> visitedKeys.add(createKey(node))).forEach(pendingNodes::add);
    while (!pendingNodes.isEmpty()) {
      Node node = pendingNodes.remove();
      statuses.add(node.state.findJob(NAME).record().getRollout().getStatus());
      for (Event event : listEvents(node)) {
        if (!event.isFault) {
          Node next = takeStep(node, event);
          if (visitedKeys.add(createKey(next))) {
            pendingNodes.add(next);
          }
        } else if (allowsFault) {
          Node next = takeStep(node, event);
          faultyNodes.putIfAbsent(createKey(next), next);
        }
      }
    }
    return List.copyOf(faultyNodes.values());
  }

  private Node takeStep(Node node, Event event) {
    var leader = new SearchedLeader(node.state, node.nowMillis);
    try {
      DecisionInvariants.checkNoChange(node.state, leader.getState());
      if (event.command == null) {
        leader.advanceClock(DEADLINE_MILLIS);
      } else {
        leader.decideCommand(event.command);
      }
      ClusterState before = leader.getState();
      leader.runUntilPlanned();
      new DecisionInvariants(
              before, leader.getState(), leader.getNowMillis(), event.command == null)
          .checkAll();
    } catch (AssertionError error) {
      throw new AssertionError(
          "%s%n%s"
              .formatted(
                  describePath(
                      new Node(
                          leader.getState(),
                          leader.getNowMillis(),
                          node.submittedCount,
                          node,
                          event)),
                  error.getMessage()),
          error);
    }
    boolean submits = event.command != null && event.command.hasPutJob();
    return new Node(
        leader.getState(),
        leader.getNowMillis(),
        node.submittedCount + (submits ? 1 : 0),
        node,
        event);
  }

  private static String describePath(Node node) {
    if (node.parent == null) {
      return createKey(node);
    }
    Command command = node.event.command;
    String event =
        command == null
            ? "deadline"
            : command.hasPutJob()
                ? "submission"
                : TextFormat.printer().emittingSingleLine(true).printToString(command);
    return "%s%n  after %s%n%s".formatted(describePath(node.parent), event, createKey(node));
  }

  private List<Event> listEvents(Node node) {
    JobState current = node.state.findJob(NAME);
    List<Event> events = new ArrayList<>(List.of(new Event(null, false)));
    BiConsumer<Command.Builder, Boolean> add =
        (command, isFault) -> events.add(new Event(command.build(), isFault));
    if (node.submittedCount < 3) {
      JobSpec.Builder spec = job.spec.clone();
      spec.getTaskBuilder()
          .setCommand(0, "v" + (node.submittedCount + 1))
          .getResourcesBuilder()
          .setCpuMillis(node.submittedCount == 1 ? release.cpuMillis : 100);
      add.accept(
          Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec).setKeepCount(true)),
          false);
    }
    if (current.record().getRollout().getStatus() == Rollout.Status.AWAITING_PROMOTION) {
      add.accept(Command.newBuilder().setPromoteJob(PromoteJob.newBuilder().setName(NAME)), false);
    }
    add.accept(
        Command.newBuilder()
            .setRevertJob(
                RevertJob.newBuilder()
                    .setName(NAME)
                    .setVersion(current.record().getStableVersion())),
        true);
    if (current.getSpec().getType() == JobType.SERVICE) {
      add.accept(
          Command.newBuilder()
              .setScaleJob(
                  ScaleJob.newBuilder()
                      .setName(NAME)
                      .setCount(current.getSpec().getCount() == 3 ? 2 : 3)),
          true);
      add.accept(
          Command.newBuilder().setRebalanceJob(RebalanceJob.newBuilder().setName(NAME)), true);
    }
    node.state.getWorkers().forEach(worker -> addWorkerEvents(current, worker, add));
    return events;
  }

  private void addWorkerEvents(
      JobState current, WorkerState worker, BiConsumer<Command.Builder, Boolean> add) {
    WorkerSession session =
        WorkerSession.newBuilder()
            .setWorkerId(worker.id())
            .setIncarnation(worker.incarnation())
            .build();
    boolean isReady = worker.status() == Worker.Status.READY;
    add.accept(
        Command.newBuilder()
            .setWorkerBatch(
                isReady
                    ? WorkerBatch.newBuilder().addDisconnections(session)
                    : WorkerBatch.newBuilder().addRenewals(session)),
        isReady);
    add.accept(
        Command.newBuilder()
            .setDrainWorker(
                DrainWorker.newBuilder()
                    .setName(worker.info().getName())
                    .setEnable(!worker.isDraining())
                    .setDeadlineMs(DEADLINE_MILLIS / 2)),
        !worker.isDraining());
    for (AssignedSlot assigned : worker.slots()) {
      Task task = Slots.getLiveTask(assigned.slot(), 0);
      if (!isReady) {
        add.accept(createReport(session, task, StopReason.LEASE_EXPIRED), false);
      } else if (Slots.isStopping(task)) {
        add.accept(createReport(session, task, task.getStopReason()), false);
      } else {
        boolean crashes =
            release == Release.CRASHING && getCommand(current, task.getRevision()).equals("v2");
        add.accept(createReport(session, task, StopReason.FAILED), !crashes);
        if (!crashes) {
          add.accept(createReport(session, task, StopReason.NONE), task.getHealthy());
        }
      }
    }
  }

  /** With {@link StopReason#NONE}, the report inverts the task's health. */
  private static Command.Builder createReport(WorkerSession session, Task task, StopReason reason) {
    TaskReport.Builder report =
        TaskReport.newBuilder()
            .setTaskId(task.getId())
            .setReportNumber(task.getReportNumber() + 1)
            .setStopReason(reason)
            .setHealthy(reason == StopReason.NONE && !task.getHealthy());
    return Command.newBuilder()
        .setWorkerBatch(
            WorkerBatch.newBuilder()
                .addReports(WorkerReports.newBuilder().setSession(session).addReports(report)));
  }

  private static String getCommand(JobState job, long revision) {
    JobVersion version = job.findRevision(revision);
    return version == null ? "" : version.getSpec().getTask().getCommand(0);
  }

  /** Leaves out ids, version numbers and timestamps, and keeps how decisions compare them. */
  private static String createKey(Node node) {
    JobState job = node.state.findJob(NAME);
    Job record = job.record();
    Rollout rollout = record.getRollout();
    var key = new StringBuilder();
    key.append(node.submittedCount)
        .append(' ')
        .append(getCommand(job, job.getCurrentVersion().getRevision()))
        .append(" x")
        .append(job.getSpec().getCount())
        .append(' ')
        .append(rollout.getStatus())
        .append(rollout.getPromoted() ? " promoted" : "")
        .append(rollout.getStableBlocked() ? " stableBlocked" : "")
        .append(record.getBlockedReason().isEmpty() ? "" : " blocked")
        .append(record.getRebalanceSequence() == 0 ? "" : " rebalancing")
        .append(" stable=")
        .append(getCommand(job, job.findVersion(record.getStableVersion()).getRevision()));
    job.slots().forEach(slot -> appendSlot(key, job, slot));
    node.state
        .getWorkers()
        .forEach(worker -> {
          key.append(" | ").append(worker.status()).append(Fit.isFaulty(worker) ? " faulty" : "");
          if (worker.status() != Worker.Status.READY
              && worker.worker().getStatusSequence() > rollout.getStartSequence()) {
            key.append(" inRollout");
          }
          if (worker.isDraining()) {
            key.append(
                worker.worker().getDrainDeadlineAtMs() > node.nowMillis ? " draining" : " drained");
          }
        });
    return key.toString();
  }

  private static void appendSlot(StringBuilder key, JobState job, Slot slot) {
    long rolloutVersion = job.record().getRollout().getVersion();
    key.append(" [").append(slot.getIndex());
    for (Task task : Slots.getLiveTasks(slot)) {
      key.append(' ')
          .append(getCommand(job, task.getRevision()))
          .append('@')
          .append(task.getWorkerId())
          .append(
              Slots.isStopping(task)
                  ? " " + task.getStopReason()
                  : task.getHealthy() ? " healthy" : "")
          .append(task.getExtra() ? " extra" : "");
    }
    if (slot.hasLastEnd()) {
      TaskEnd end = slot.getLastEnd();
      key.append(" ended=")
          .append(getCommand(job, end.getRevision()))
          .append('@')
          .append(end.getWorkerId())
          .append(' ')
          .append(end.getReason())
          .append(end.getJobVersion() >= rolloutVersion ? " inRollout" : "")
          .append(" failures=")
          .append(Math.min(3, slot.getFailureCount()))
          .append('/')
          .append(Math.min(2, slot.getWorkerFailureCount()));
    }
    key.append(
            slot.getDesiredRevision() == 0
                ? ""
                : " desires=" + getCommand(job, slot.getDesiredRevision()))
        .append(slot.getInterruptedVersion() >= rolloutVersion ? " interrupted" : "")
        .append(slot.getInterruptedUnhealthy() ? " wasUnhealthy" : "")
        .append(slot.getRestoredRolloutVersion() == rolloutVersion ? " restored" : "")
        .append(slot.hasVolume() ? " volume=" + slot.getVolume().getWorkerName() : "")
        .append(']');
  }
}
