package dev.tiller.server.http.views;

import dev.tiller.client.model.TaskAddress;
import dev.tiller.core.jobs.versions.TagChanges;
import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which tasks of one state may receive traffic, and where. Not thread-safe. */
public final class Discovery {
  private final ClusterState state;
  private @Nullable Boolean majoritySilent;

  public Discovery(ClusterState state) {
    this.state = state;
  }

  public ClusterState getState() {
    return state;
  }

  /**
   * Returns the job's healthy tasks in the order of slots, or if it has none, those whose health
   * check fails. A check that fails everywhere usually shows a fault of something else.
   */
  public List<TaskEntry.Live> listTasks(JobState job) {
    List<TaskEntry.Live> healthyTasks = listHealthyTasks(job);
    return healthyTasks.isEmpty() ? listFailingTasks(job) : healthyTasks;
  }

  public List<TaskEntry.Live> listHealthyTasks(JobState job) {
    return listRunningTasks(job, Task::getHealthy);
  }

  /** Returns the tasks that have been healthy, and whose health check fails now. */
  public List<TaskEntry.Live> listFailingTasks(JobState job) {
    return listRunningTasks(job, task -> task.getCheckFailure() != CheckFailure.NO_CHECK_FAILURE);
  }

  /**
   * A task of a worker that is down runs until its lease ends, so it is listed if the job has no
   * other, or if most workers are silent, which points to a fault between the servers and the
   * agents.
   */
  private List<TaskEntry.Live> listRunningTasks(JobState job, Predicate<Task> filter) {
    List<TaskEntry.Live> tasks = new ArrayList<>();
    List<TaskEntry.Live> confirmedTasks = new ArrayList<>();
    job.slots()
        .forEach(slot -> {
          Task task = slot.getTask();
          WorkerState worker =
              filter.test(task) && !Slots.isStopping(task)
                  ? state.findWorker(task.getWorkerId())
                  : null;
          if (worker == null || worker.incarnation() != task.getIncarnation()) {
            return;
          }
          var entry = new TaskEntry.Live(job.name(), slot, task);
          if (worker.status() != Worker.Status.DOWN) {
            confirmedTasks.add(entry);
            tasks.add(entry);
          } else if (!worker.isRevoked() && !worker.worker().getDeclaredOff()) {
            tasks.add(entry);
          }
        });
    return confirmedTasks.size() == tasks.size() || confirmedTasks.isEmpty() || isMajoritySilent()
        ? tasks
        : confirmedTasks;
  }

  public TaskAddress renderAddress(TaskEntry.Live task) {
    WorkerInfo worker = Objects.requireNonNull(state.findWorker(task.getWorkerId())).info();
    return new TaskAddress(
        task.getId(),
        task.slot().getIndex(),
        worker.getName(),
        worker.getDatacenter(),
        worker.getAddress(),
        task.getPorts(state),
        getTags(task));
  }

  /**
   * Returns the tags of the newest version that would not replace {@code task}, with each later
   * change of tags that replaced no tasks.
   */
  public List<String> getTags(TaskEntry.Live task) {
    JobState job = state.findVisibleJob(task.jobName());
    if (job == null) {
      return List.of();
    }
    JobVersion version = job.findRevision(task.task().getRevision());
    if (version == null || version.getVersion() == job.record().getVersion()) {
      return job.getSpec().getTagsList();
    }
    return TagChanges.listTags(job, version);
  }

  private boolean isMajoritySilent() {
    if (majoritySilent == null) {
      List<WorkerState> silentWorkers = new ArrayList<>(state.getWorkers().toList());
      silentWorkers.removeIf(worker -> worker.status() == Worker.Status.READY);
      int readyCount = state.getWorkers().size() - silentWorkers.size();
      // The records of machines that were switched off before this silence began do not count.
      long silenceSequence =
          silentWorkers.stream()
              .filter(worker -> worker.getSlotCount() > 0)
              .mapToLong(worker -> state.getRenewalSequence(worker.id()))
              .min()
              .orElse(Long.MAX_VALUE);
      silentWorkers.removeIf(worker ->
          worker.status() == Worker.Status.DOWN
              && worker.worker().getStatusSequence() < silenceSequence);
      majoritySilent = silentWorkers.size() > readyCount;
    }
    return majoritySilent;
  }
}
