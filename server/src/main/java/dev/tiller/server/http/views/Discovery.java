package dev.tiller.server.http.views;

import dev.tiller.client.model.TaskAddress;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Which tasks may receive traffic, and where. */
public final class Discovery {
  private Discovery() {}

  public static void forEachTask(
      ClusterState state, JobState job, Consumer<TaskEntry.Live> action) {
    job.slots()
        .forEach(slot -> {
          Task task = slot.getTask();
          WorkerState worker =
              task.getHealthy() && !Slots.isStopping(task)
                  ? state.findWorker(task.getWorkerId())
                  : null;
          if (worker != null
              && worker.worker().getStatus() != Worker.Status.DOWN
              && worker.worker().getIncarnation() == task.getIncarnation()) {
            action.accept(new TaskEntry.Live(job.name(), slot, task));
          }
        });
  }

  public static TaskAddress renderAddress(ClusterState state, TaskEntry.Live task) {
    WorkerInfo worker = Objects.requireNonNull(state.findWorker(task.getWorkerId())).info();
    JobState job = state.findVisibleJob(task.jobName());
    return new TaskAddress(
        task.getId(),
        task.slot().getIndex(),
        worker.getName(),
        worker.getDatacenter(),
        worker.getAddress(),
        task.getPorts(state),
        job == null ? List.of() : job.getSpec().getTagsList());
  }
}
