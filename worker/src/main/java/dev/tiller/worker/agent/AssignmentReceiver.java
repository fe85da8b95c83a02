package dev.tiller.worker.agent;

import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.TaskLaunches;
import java.util.List;

/** Merges the assignments and launches of all connections. See journal/redundant-paths.md. */
final class AssignmentReceiver {
  interface Listener {
    boolean acceptsDeltas();

    /**
     * Gets each assignment that is newer than all before it. A task with an id above {@code
     * baseLastTaskId} is absent unless it is listed.
     */
    void onAssignment(Assignment assignment, long baseLastTaskId);

    /** Withheld launches may have arrived. */
    void onLaunches();
  }

  private final GatewayLinks links;
  private final TaskTable tasks;
  private final LaunchFetcher fetcher;
  private final FollowedHistory history;
  private final Listener listener;
  private long version;
  private boolean needsFullAssignment;

  AssignmentReceiver(
      GatewayLinks links,
      TaskTable tasks,
      LaunchFetcher fetcher,
      FollowedHistory history,
      Listener listener) {
    this.links = links;
    this.tasks = tasks;
    this.fetcher = fetcher;
    this.history = history;
    this.listener = listener;
  }

  /** Returns the version of the newest assignment. */
  long getVersion() {
    return version;
  }

  /** No gateway of the new history would answer a request with a position of the old one. */
  void recordHistoryChange() {
    version = 0;
    links.listLinks().forEach(link -> link.assignments.awaitsLaunches = false);
  }

  /** A gateway with a damaged state corrects its assignments only while it stays connected. */
  void recordClosedLink(GatewayLink link) {
    needsFullAssignment |= link.assignments.getVersion() != 0;
  }

  boolean needsFullAssignment() {
    return needsFullAssignment;
  }

  void recordAssignment(GatewayLink link, Assignment packed) {
    link.assignments.recordAssignment(packed);
    boolean isNewer = packed.getVersion() > version;
    List<TaskLaunch> launches =
        link.unpackLaunches(
            packed.getLaunchesList(), taskId -> isNewer || tasks.isLaunchWithheld(taskId));
    if (launches == null) {
      return;
    }
    if (isNewer) {
      Assignment unpacked = packed.toBuilder().clearLaunches().addAllLaunches(launches).build();
      fetcher.runBackdated(packed.getDelayNanos(), () -> acceptAssignment(link, unpacked));
    } else if (!launches.isEmpty() && history.isContinuedBy(HistoryProof.of(packed))) {
      fetcher.addLaunches(launches);
      listener.onLaunches();
    }
    if (packed.getWithheldTaskIdsCount() > 0 && links.isPrimary(link)) {
      fetcher.requestFromPrimary();
    }
    if (packed.getNeedsConfirmation()) {
      links.updateStandby(link);
    }
  }

  void recordLaunches(GatewayLink link, TaskLaunches answer) {
    List<TaskLaunch> packed = answer.getLaunchesList();
    link.assignments.awaitsLaunches = false;
    List<TaskLaunch> launches = link.unpackLaunches(packed, tasks::isLaunchWithheld);
    if (launches == null || history.hasLeft(answer.getPosition())) {
      return;
    }
    fetcher.addLaunches(launches);
    answer.getUnlaunchableTaskIdsList().forEach(tasks::endWithheldTask);
    if (!launches.isEmpty()) {
      links.recordFirstAnswer(link);
    }
    if (!packed.isEmpty()) {
      fetcher.requestFromPrimary();
    }
    listener.onLaunches();
  }

  private void acceptAssignment(GatewayLink link, Assignment assignment) {
    boolean isDelta = assignment.getBaseVersion() != 0;
    HistoryProof proof = HistoryProof.of(assignment);
    if (!history.isContinuedBy(proof)
        || (isDelta
            && !(listener.acceptsDeltas() && link.assignments.isApplicable(assignment, version)))) {
      links.requestFullAssignment(link);
      return;
    }
    if (!history.acceptPosition(proof)) {
      return;
    }
    boolean followsApplied = isDelta && assignment.getBaseVersion() == version;
    needsFullAssignment &= isDelta;
    version = assignment.getVersion();
    history.storePosition();
    listener.onAssignment(
        assignment, followsApplied ? Long.MAX_VALUE : link.assignments.getBaseLastTaskId());
  }
}
