package dev.tiller.core.releases;

import dev.tiller.core.controller.Controller;
import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Quotas;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.placement.search.InlinePlanners;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Finds the jobs of a change set whose tasks would fit on no worker. It runs the real controller on
 * a copy of the state, in which every job is updated at once and tasks stop at once.
 */
public final class CapacityPreview {
  private static final int MAX_ROUND_COUNT = 20;

  private final ProposedState proposed;
  private final Controller controller;
  private final Runnable checkCancellation;

  private CapacityPreview(ClusterState state, long wallMillis, Runnable checkCancellation) {
    this.checkCancellation = checkCancellation;
    proposed = new ProposedState(state, 0, 0);
    proposed.setTime(0, wallMillis);
    var random = new Random(0);
    var planners = new InlinePlanners(proposed, random);
    controller = new Controller(proposed, planners, random, new ControllerCounters(_ -> {}));
    planners.setPlanReceiver(controller::addPlan);
  }

  /**
   * Returns why each such job would be blocked, by name. An exception of {@code checkCancellation},
   * which is called between bounded steps, ends the preview.
   */
  public static SortedMap<String, String> findBlockedJobs(
      ClusterState state, ReleaseCheck check, long wallMillis, Runnable checkCancellation) {
    var preview = new CapacityPreview(state, wallMillis, checkCancellation);
    preview.removeQuotas();
    List<String> earlyPruneNamespaces = check.parameters().getEarlyPruneNamespacesList();
    List<String> jobNames = new ArrayList<>();
    List<String> portHolderNames = new ArrayList<>();
    for (ReleaseChange change : check.changes()) {
      JobState job = state.findVisibleJob(change.getJobName());
      if (change.getAction() == ReleaseChange.Action.KEEP
          && (job == null || !change.hasInput() || Releases.isSettled(state, job))) {
        continue;
      }
      if (change.hasInput()) {
        preview.putJob(
            Releases.createPut(state, check.parameters().getChangeSetId(), change.getInput()));
        jobNames.add(change.getJobName());
      } else if (earlyPruneNamespaces.contains(Namespaces.getNamespace(change.getJobName()))) {
        // Any other pruned job keeps its tasks until those of the release have started.
        preview.decideCommand(
            Command.newBuilder().setStopJob(StopJob.newBuilder().setName(change.getJobName())));
      } else if (!Releases.listStaticPorts(state.findJob(change.getJobName())).isEmpty()) {
        portHolderNames.add(change.getJobName());
      }
    }
    ClusterState checked = state;
    for (int round = 0; round < MAX_ROUND_COUNT && !jobNames.isEmpty(); round++) {
      preview.scheduleJobs();
      if (!portHolderNames.isEmpty()) {
        jobNames.forEach(name -> preview.prunePortHolder(name, portHolderNames));
        preview.scheduleJobs();
      }
      ClusterState scheduled = preview.proposed.getState();
      if (!preview.endStoppingTasks(checked)) {
        break;
      }
      checked = scheduled;
    }
    SortedMap<String, String> reasons = new TreeMap<>();
    for (String name : jobNames) {
      JobState job = preview.proposed.getState().findVisibleJob(name);
      // A job that awaits its dependencies has a reason too.
      if (job != null
          && !job.record().getBlockedReason().isEmpty()
          && !JobSpecs.isTemplate(job.getSpec())
          && (job.getSpec().getDependsOnCount() == 0 || job.record().getDependenciesMet())) {
        reasons.put(name, job.record().getBlockedReason());
      }
    }
    return reasons;
  }

  /** Stops the first of {@code holderNames} that keeps the job {@code name} from a static port. */
  private void prunePortHolder(String name, List<String> holderNames) {
    ClusterState state = proposed.getState();
    JobState job = state.findJob(name);
    if (job != null && Releases.mayAwaitStaticPort(job)) {
      checkCancellation.run();
      holderNames.stream()
          .map(state::findVisibleJob)
          .filter(holder -> holder != null && Releases.holdsStaticPort(state, holder, job))
          .findFirst()
          .ifPresent(holder ->
              decideCommand(
                  Command.newBuilder().setStopJob(StopJob.newBuilder().setName(holder.name()))));
    }
  }

  private void removeQuotas() {
    Transaction.Builder transaction = Transaction.newBuilder();
    for (Namespace namespace : proposed.getState().getNamespaces().listNamespaces()) {
      transaction.addPutNamespaces(Quotas.removeQuota(namespace));
    }
    proposed.commitTransaction(transaction.build());
  }

  private void putJob(PutJob command) {
    PutJob.Builder put = command.toBuilder();
    put.getSpecBuilder().getUpdateBuilder().setMaxParallel(0).setCanary(0).setMaxSurge(0);
    decideCommand(Command.newBuilder().setPutJob(put));
  }

  private void decideCommand(Command.Builder command) {
    var _ = controller.decideCommand(command.build(), 0, 0);
    if (proposed.isEntryFull()) {
      checkCancellation.run();
      proposed.sealEntry();
    }
  }

  private void scheduleJobs() {
    boolean hasWork = true;
    while (hasWork) {
      checkCancellation.run();
      hasWork = controller.scheduleJobs() || proposed.hasTransactions();
      proposed.sealEntry();
    }
  }

  /** Reports the stopping tasks of the jobs that differ from {@code before}, if there are any. */
  private boolean endStoppingTasks(ClusterState before) {
    List<Task> tasks = new ArrayList<>();
    proposed
        .getState()
        .forEachChangedJob(
            before,
            (_, job) -> {
              for (Slot slot : job == null ? List.<Slot>of() : job.slots().toList()) {
                Slots.getLiveTasks(slot).stream().filter(Slots::isStopping).forEach(tasks::add);
              }
            });
    for (Task task : tasks) {
      WorkerReports.Builder reports = WorkerReports.newBuilder();
      reports
          .getSessionBuilder()
          .setWorkerId(task.getWorkerId())
          .setIncarnation(task.getIncarnation());
      reports
          .addReportsBuilder()
          .setTaskId(task.getId())
          .setStopReason(task.getStopReason())
          .setReportNumber(task.getReportNumber() + 1);
      decideCommand(
          Command.newBuilder().setWorkerBatch(WorkerBatch.newBuilder().addReports(reports)));
    }
    return !tasks.isEmpty();
  }
}
