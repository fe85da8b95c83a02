package dev.tiller.core.controller;

import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Plays the workers of a {@link ControllerFixture}, and sends many commands at a time. */
final class Fleet {
  final ControllerFixture fixture = new ControllerFixture();
  int portCountPerWorker;

  /** For a test that needs a command decided before the next round, also a partitioned one. */
  boolean decidesAtOnce;

  private int reportNumber;

  /** Adds workers named "w" and their id, each with its own {@code meta.rack}. */
  void addWorkers(int count, int cpuMillis, String datacenter) {
    int firstId = fixture.getState().getWorkers().size();
    for (int id = firstId; id < firstId + count; id++) {
      submitRegistration(
          WorkerInfo.newBuilder()
              .setName("w" + id)
              .setDatacenter(datacenter)
              .setCpuMillis(cpuMillis)
              .setMemoryMib(1 << 20)
              .setPortCount(portCountPerWorker)
              .addAttributes(Variable.newBuilder().setName("meta.rack").setValue("r" + id)));
    }
    fixture.runUntilSettled();
  }

  /** Registers the worker again, as an agent does that restarts with another configuration. */
  void moveWorker(int workerId, String datacenter) {
    submitRegistration(getWorker(workerId).info().toBuilder().setDatacenter(datacenter));
    fixture.runUntilSettled();
  }

  void submitRegistration(WorkerInfo.Builder info) {
    submitCommand(
        Command.newBuilder()
            .setWorkerBatch(
                WorkerBatch.newBuilder()
                    .addRegistrations(Registration.newBuilder().setInfo(info).setIncarnation(1))));
  }

  WorkerState getWorker(int workerId) {
    return fixture.getState().findWorker(workerId);
  }

  void drainWorker(int workerId, long deadlineMillis) {
    submitDrain(workerId, deadlineMillis);
    fixture.runUntilSettled();
  }

  void submitDrain(int workerId, long deadlineMillis) {
    submitCommand(
        Command.newBuilder()
            .setDrainWorker(
                DrainWorker.newBuilder()
                    .setName("w" + workerId)
                    .setEnable(true)
                    .setDeadlineMs(deadlineMillis)));
  }

  void disconnectWorker(int workerId) {
    fixture.decideBatch(WorkerBatch.newBuilder().addDisconnections(createSession(workerId)));
  }

  void renewWorker(int workerId) {
    fixture.decideBatch(WorkerBatch.newBuilder().addRenewals(createSession(workerId)));
  }

  /** Leaves the scheduling, and in partitioned rounds the decision, to the next round. */
  void submitCommand(Command.Builder command) {
    if (decidesAtOnce) {
      fixture.controller.decideCommand(command.build(), 1, fixture.getState().getSequence());
    } else {
      var _ = fixture.submitCommand(command);
    }
    if (fixture.proposed.isEntryFull()) {
      fixture.runUntilSettled();
    }
  }

  void submitJob(JobSpec.Builder spec) {
    submitCommand(Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec)));
  }

  /** Submits the job, and plays its workers until nothing changes. */
  void runJob(JobSpec.Builder spec) {
    submitJob(spec);
    reportUntilSettled();
  }

  void scaleJob(String name, int count) {
    fixture.decideCommand(
        Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName(name).setCount(count)));
  }

  Slot getSlot(String jobName, int index) {
    return fixture.getJob(jobName).slots().get(index);
  }

  Task getTask(String jobName, int index) {
    return getSlot(jobName, index).getTask();
  }

  /** Returns the indexes of the slots that discovery lists. */
  List<Integer> getHealthyIndexes(String jobName) {
    return fixture.getJob(jobName).slots().toList().stream()
        .filter(slot -> slot.getTask().getHealthy() && !Slots.isStopping(slot.getTask()))
        .map(Slot::getIndex)
        .toList();
  }

  void reportHealth(Task task, boolean healthy) {
    reportTasks(List.of(task), _ -> TaskReport.newBuilder().setHealthy(healthy));
  }

  void reportCheckFailure(List<Task> tasks, CheckFailure failure) {
    reportTasks(tasks, _ -> TaskReport.newBuilder().setCheckFailure(failure));
  }

  void reportEnds(List<Task> tasks, StopReason reason) {
    reportTasks(tasks, _ -> TaskReport.newBuilder().setStopReason(reason));
  }

  /**
   * Reports the exit of each task whose worker was told to stop it, and the healthy start of each
   * task whose slot is free. Returns whether there was one.
   */
  boolean reportChanges() {
    fixture.runUntilSettled();
    List<Task> tasks = new ArrayList<>();
    for (WorkerState worker : fixture.getState().getWorkers().toList()) {
      if (worker.status() != Worker.Status.READY) {
        continue;
      }
      worker.slots().forEach(assigned -> addChangingTasks(assigned.slot(), tasks));
    }
    reportTasks(
        tasks,
        task ->
            Slots.isStopping(task)
                ? TaskReport.newBuilder().setStopReason(StopReason.JOB_STOPPED)
                : TaskReport.newBuilder().setHealthy(true));
    return !tasks.isEmpty();
  }

  void reportUntilSettled() {
    boolean changed = true;
    while (changed) {
      changed = reportChanges();
    }
  }

  private static void addChangingTasks(Slot slot, List<Task> tasks) {
    for (Task task : Slots.getLiveTasks(slot)) {
      if (Slots.isStopping(task)
          ? task.getShutdownDelayMs() == 0
          : !Slots.isStarted(task) && slot.getPredecessorsCount() == 0) {
        tasks.add(task);
      }
    }
  }

  private void reportTasks(List<Task> tasks, Function<Task, TaskReport.Builder> createReport) {
    for (Task task : tasks) {
      TaskReport.Builder report =
          createReport.apply(task).setTaskId(task.getId()).setReportNumber(++reportNumber);
      submitCommand(
          Command.newBuilder()
              .setWorkerBatch(
                  WorkerBatch.newBuilder()
                      .addReports(
                          WorkerReports.newBuilder()
                              .setSession(createSession(task.getWorkerId()))
                              .addReports(report))));
    }
    fixture.runUntilSettled();
  }

  private static WorkerSession.Builder createSession(int workerId) {
    return WorkerSession.newBuilder().setWorkerId(workerId).setIncarnation(1);
  }
}
