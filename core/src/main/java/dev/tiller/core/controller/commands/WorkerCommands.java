package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.decision.TaskIdFloors;
import dev.tiller.core.decision.TermReleases;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.CordonWorker;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.EnrolWorker;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.LostConnection;
import dev.tiller.core.model.ProbeResult;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.RetiredIncarnation;
import dev.tiller.core.model.RevokeWorker;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.SlewedClocks;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides workers' registrations and renewals, and operators' changes to workers. */
public final class WorkerCommands {
  /** Retired incarnations without tasks are remembered so that they cannot displace a newer one. */
  private static final int MAX_IDLE_RETIRED_COUNT = 8;

  private final ProposedState proposed;
  private final TaskReports taskReports;
  // Of each worker's newest renewal in this term.
  private final Int2LongMap requestIdsByWorker = new Int2LongOpenHashMap();
  private final Int2LongMap reportedDuplicatesByWorker = new Int2LongOpenHashMap();
  private final LostConnections lostConnections = new LostConnections();
  private final ProbeResults probeResults;

  // Each search for a free id continues the previous one.
  private int freeIdCursor;

  public WorkerCommands(ProposedState proposed, TaskReports taskReports) {
    this.proposed = proposed;
    this.taskReports = taskReports;
    this.probeResults = new ProbeResults(proposed);
  }

  /** Returns the record of {@code worker} with a new status, which no earlier message can undo. */
  public static Worker.Builder changeStatus(
      ProposedState proposed, WorkerState worker, Worker.Status status) {
    return worker.worker().toBuilder()
        .setStatus(status)
        .setStatusSequence(proposed.getSequence())
        .clearUnresponsive();
  }

  public CommandResult recordBatch(WorkerBatch batch) {
    batch.getRegistrationsList().forEach(this::registerWorker);
    Transaction.Builder renewals =
        Transaction.newBuilder().setRenewalSequence(proposed.getSequence());
    List<WorkerSession> renewedSessions = new ArrayList<>(0);
    for (WorkerSession session : batch.getRenewalsList()) {
      WorkerState worker = findCurrentWorker(session);
      if (worker == null) {
        continue;
      }
      if (worker.status() != Worker.Status.READY) {
        if (session.hasObservedSequence()
            && predatesRecord(session.getObservedSequence(), worker)) {
          continue;
        }
        renewals.addPutWorkers(
            changeStatus(proposed, worker, Worker.Status.READY).clearLostTasks());
      }
      renewals.addRenewedWorkerIds(worker.id());
      if (session.getTermsSequence() != 0) {
        renewedSessions.add(session);
      }
      requestIdsByWorker.mergeLong(worker.id(), session.getRequestId(), Math::max);
      lostConnections.recordRenewal(worker.id());
    }
    if (renewals.getRenewedWorkerIdsCount() > 0) {
      proposed.commitTransaction(renewals.build());
      TermReleases.releaseWorkers(proposed, renewedSessions);
    }
    taskReports.recordReports(batch.getReportsList());
    for (ProbeResult result : batch.getProbeResultsList()) {
      WorkerState worker = findCurrentWorker(result.getSession());
      if (worker != null) {
        probeResults.recordResult(worker, result);
      }
    }
    List<WorkerSession> disconnections = new ArrayList<>(batch.getDisconnectionsList());
    for (LostConnection lost : batch.getLostConnectionsList()) {
      WorkerSession session =
          findCurrentWorker(lost.getSession()) == null ? null : lostConnections.recordLoss(lost);
      if (session != null) {
        disconnections.add(session);
      }
    }
    for (WorkerSession session : disconnections) {
      WorkerState worker = findCurrentWorker(session);
      if (worker != null && worker.status() == Worker.Status.READY && !hasRenewedSince(session)) {
        putWorker(changeStatus(proposed, worker, Worker.Status.DISCONNECTED));
      }
    }
    return Results.APPLIED;
  }

  private static boolean predatesRecord(long observedSequence, WorkerState worker) {
    return observedSequence < worker.worker().getStatusSequence();
  }

  /** A new leader that knows no request id yet compares the sequences. */
  private boolean hasRenewedSince(WorkerSession disconnection) {
    int workerId = disconnection.getWorkerId();
    return requestIdsByWorker.containsKey(workerId)
        ? requestIdsByWorker.get(workerId) > disconnection.getRequestId()
        : proposed.getState().getRenewalSequence(workerId) > disconnection.getObservedSequence();
  }

  private @Nullable WorkerState findCurrentWorker(WorkerSession session) {
    WorkerState worker = proposed.getState().findWorker(session.getWorkerId());
    return worker != null && worker.incarnation() == session.getIncarnation() && !worker.isRevoked()
        ? worker
        : null;
  }

  private void registerWorker(Registration registration) {
    WorkerState old = proposed.getState().findWorker(registration.getInfo().getName());
    if (old == null ? registration.getNameKnown() : old.isRevoked()) {
      return;
    }
    TaskIdFloors.raiseTaskIds(
        proposed, registration.getInfo().getName(), registration.getFormerIdBase());
    long incarnation = registration.getIncarnation();
    Worker.Builder worker = old == null ? createWorker() : old.worker().toBuilder();
    if (old != null && worker.getIncarnation() != incarnation) {
      retireIncarnation(old, worker, incarnation);
      worker.clearUnresponsive();
    }
    worker.setInfo(registration.getInfo()).setIncarnation(incarnation);
    worker.setStatus(Worker.Status.READY).clearLostTasks();
    Transaction.Builder transaction =
        Transaction.newBuilder()
            .addRenewedWorkerIds(worker.getId())
            .setRenewalSequence(proposed.getSequence());
    if (old == null || !worker.build().equals(old.worker())) {
      if (old != null && !mayChangeRecord(registration, old)) {
        return;
      }
      transaction.addPutWorkers(worker.setStatusSequence(proposed.getSequence()));
    }
    ProposedState.Savepoint savepoint = proposed.createSavepoint();
    proposed.commitTransaction(transaction.build());
    // A known worker's registration is also its renewal, which the budget never refuses.
    if (old == null && StateBudget.findRefusal(savepoint.state(), proposed.getState()) != null) {
      proposed.rollBack(savepoint);
    } else if (old == null || old.incarnation() != incarnation) {
      TermReleases.revokeRelease(proposed, worker.getId());
      requestIdsByWorker.put(worker.getId(), registration.getRequestId());
    } else {
      requestIdsByWorker.mergeLong(worker.getId(), registration.getRequestId(), Math::max);
    }
  }

  private boolean mayChangeRecord(Registration registration, WorkerState old) {
    if (registration.hasObservedSequence()
        && predatesRecord(registration.getObservedSequence(), old)) {
      return false;
    }
    boolean superseded =
        old.worker().getRetiredIncarnationsList().stream()
            .anyMatch(retired -> retired.getIncarnation() == registration.getIncarnation());
    if (superseded && old.status() != Worker.Status.DOWN) {
      reportDuplicate(old, registration);
      return false;
    }
    return true;
  }

  private void retireIncarnation(WorkerState old, Worker.Builder worker, long newIncarnation) {
    List<RetiredIncarnation> previous = old.worker().getRetiredIncarnationsList();
    worker.clearRetiredIncarnations();
    List<AssignedSlot> slots = previous.size() < MAX_IDLE_RETIRED_COUNT ? List.of() : old.slots();
    for (int index = 0; index < previous.size(); index++) {
      long incarnation = previous.get(index).getIncarnation();
      boolean hasTask =
          slots.stream()
              .anyMatch(assigned -> assigned.slot().getTask().getIncarnation() == incarnation);
      if (incarnation != newIncarnation
          && (hasTask || previous.size() - index < MAX_IDLE_RETIRED_COUNT)) {
        worker.addRetiredIncarnations(previous.get(index));
      }
    }
    if (old.incarnation() != 0) {
      worker.addRetiredIncarnations(
          RetiredIncarnation.newBuilder()
              .setIncarnation(old.incarnation())
              .setRenewalSequence(proposed.getState().getRenewalSequence(old.id()))
              .setTermsSequence(
                  Promises.getTermsSequence(proposed.getState().getClusterInfo(), old.id()))
              .setSlewedClock(SlewedClocks.hasSlewedClock(old.info())));
    }
  }

  private void reportDuplicate(WorkerState worker, Registration registration) {
    long incarnation = registration.getIncarnation();
    if (reportedDuplicatesByWorker.put(worker.id(), incarnation) != incarnation) {
      proposed.recordIncident(
          Incident.Kind.DUPLICATE_WORKER,
          "worker:" + worker.info().getName(),
          "two agents use this name: address=%s is refused, and address=%s holds it"
              .formatted(registration.getInfo().getAddress(), worker.info().getAddress()));
    }
  }

  private Worker.Builder createWorker() {
    ClusterState state = proposed.getState();
    // Ids are dense unless a worker was removed. Then one below the count is free.
    int workerId = state.getWorkers().size();
    while (state.findWorker(workerId) != null) {
      workerId = Math.floorMod(freeIdCursor++, state.getWorkers().size());
    }
    return Worker.newBuilder().setId(workerId).setPrecedingTaskId(state.getLastTaskId());
  }

  public CommandResult drainWorker(DrainWorker command) {
    WorkerState worker = proposed.getState().findWorker(command.getName());
    if (worker == null) {
      return Results.createError(Code.NOT_FOUND, "worker=%s does not exist", command.getName());
    }
    if (!command.getEnable() && !worker.isDraining()) {
      return Results.UNCHANGED;
    }
    long deadlineAtMillis =
        command.getEnable() ? Math.max(1, proposed.getWallMillis() + command.getDeadlineMs()) : 0;
    putWorker(worker.worker().toBuilder().setDrainDeadlineAtMs(deadlineAtMillis));
    return Results.APPLIED;
  }

  public CommandResult cordonWorker(CordonWorker command) {
    WorkerState worker = proposed.getState().findWorker(command.getName());
    if (worker == null) {
      return Results.createError(Code.NOT_FOUND, "worker=%s does not exist", command.getName());
    }
    if (worker.isCordoned() == command.getEnable()) {
      return Results.UNCHANGED;
    }
    putWorker(worker.worker().toBuilder().setCordoned(command.getEnable()));
    return Results.APPLIED;
  }

  /** The worker's tasks keep their leases, since it may still run them. */
  public CommandResult revokeWorker(RevokeWorker command) {
    WorkerState worker = proposed.getState().findWorker(command.getName());
    if (worker == null) {
      return Results.createError(Code.NOT_FOUND, "worker=%s does not exist", command.getName());
    }
    if (worker.isRevoked()) {
      return Results.UNCHANGED;
    }
    Worker.Status status =
        worker.status() == Worker.Status.DOWN ? Worker.Status.DOWN : Worker.Status.DISCONNECTED;
    putWorker(changeStatus(proposed, worker, status).setKeyRevoked(true));
    return Results.APPLIED;
  }

  public CommandResult enrolWorker(EnrolWorker command) {
    WorkerState worker = proposed.getState().findWorker(command.getName());
    if (worker != null && worker.isRevoked()) {
      if (worker.worker().getKeyHash().equals(command.getKeyHash())) {
        return Results.createError(
            Code.CONFLICT, "this key of worker=%s was revoked; enrol another", command.getName());
      }
      putWorker(setKey(changeStatus(proposed, worker, worker.status()), command).clearKeyRevoked());
      return Results.APPLIED;
    }
    if (worker != null && worker.isUnenrolled()) {
      // A restore releases every name, since the new cluster has another CA.
      putWorker(setKey(worker.worker().toBuilder(), command));
      return Results.APPLIED;
    }
    if (worker != null) {
      return worker.worker().getKeyHash().equals(command.getKeyHash())
          ? Results.UNCHANGED
          : Results.createError(
              Code.CONFLICT,
              "worker=%s is a member with another key; revoke or remove it first, or use another name",
              command.getName());
    }
    putWorker(
        setKey(createWorker(), command)
            .setInfo(WorkerInfo.newBuilder().setName(command.getName())));
    return Results.APPLIED;
  }

  private Worker.Builder setKey(Worker.Builder worker, EnrolWorker command) {
    worker.setKeyHash(command.getKeyHash()).clearKeyReplacement();
    if (proposed.getState().getClusterInfo().getHoldMs() > 0) {
      worker
          .getKeyReplacementBuilder()
          .setPreviousKeyHash(
              command.getPreviousKeyHash().isEmpty()
                  ? command.getKeyHash()
                  : command.getPreviousKeyHash())
          .setSequence(proposed.getSequence());
    }
    return worker;
  }

  private void putWorker(Worker.Builder worker) {
    proposed.commitTransaction(Transaction.newBuilder().addPutWorkers(worker).build());
  }
}
