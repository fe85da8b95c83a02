package dev.tiller.cli.admin;

import dev.tiller.cli.job.TaskViews;
import dev.tiller.cli.support.Formats;
import dev.tiller.cli.support.Table;
import dev.tiller.client.model.DrainState;
import dev.tiller.client.model.WorkerDetail;
import dev.tiller.client.model.WorkerFault;
import dev.tiller.client.model.WorkerSummary;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The text form of workers. */
final class WorkerViews {
  private WorkerViews() {}

  static Table<WorkerSummary> createWorkerTable() {
    return createSummaryTable().addColumn("Meta", WorkerSummary::meta);
  }

  private static Table<WorkerSummary> createSummaryTable() {
    return new Table<WorkerSummary>()
        .addColumn("Name", WorkerSummary::name)
        .addColumn("Datacenter", WorkerSummary::datacenter)
        .addColumn("Address", WorkerSummary::address)
        .addColumn("Status", WorkerSummary::status)
        .addColumn("Drain", WorkerViews::describeDrain)
        .addColumn(
            "Fault",
            worker -> worker.diskPressure() ? "disk_pressure" : worker.faulty() ? "faulty" : null)
        .addColumn("CPU", worker -> worker.usedCpuMillis() + "/" + worker.cpuMillis() + "m")
        .addColumn("Memory", worker -> worker.usedMemoryMib() + "/" + worker.memoryMib() + "MiB")
        .addColumn("Tasks", WorkerSummary::taskCount);
  }

  private static @Nullable String describeDevices(WorkerSummary worker) {
    if (worker.devices() == null) {
      return null;
    }
    Map<String, Long> used = Objects.requireNonNullElse(worker.usedDevices(), Map.of());
    var text = new StringJoiner(",");
    worker
        .devices()
        .forEach((kind, count) -> text.add(kind + "=" + used.getOrDefault(kind, 0L) + "/" + count));
    return text.toString();
  }

  private static @Nullable String describeDrain(WorkerSummary worker) {
    if (worker.drain() == DrainState.NONE) {
      return worker.cordoned() ? "cordoned" : null;
    }
    return Formats.formatValue(worker.drain()) + (worker.cordoned() ? ",cordoned" : "");
  }

  static String renderWorker(WorkerDetail worker) {
    Table<WorkerSummary> fields =
        createSummaryTable()
            .addColumn("Drain deadline", _ -> worker.drainDeadline())
            .addColumn("Devices", WorkerViews::describeDevices)
            .addColumn("Key", _ -> worker.keyRevoked() ? "revoked" : null);
    WorkerFault fault = worker.fault();
    if (fault != null) {
      fields
          .addColumn("Fault reason", _ -> fault.reason())
          .addColumn("Avoided until", _ -> fault.retryAt());
    }
    new TreeMap<>(worker.attributes())
        .forEach(
            (name, value) -> fields.addColumn(Formats.escapeControlCharacters(name), _ -> value));
    var text = new StringBuilder(fields.renderFields(worker.summary()));
    if (!worker.tasks().isEmpty()) {
      text.append('\n').append(TaskViews.createTaskTable().renderRows(worker.tasks()));
    }
    for (WorkerDetail.BlockingTask task : worker.blockingTasks()) {
      text.append(describeBlockingTask(task)).append('\n');
    }
    return text.toString();
  }

  static String describeBlockingTask(WorkerDetail.BlockingTask task) {
    return "The drain waits for task %d (job %s, slot %d): %s"
        .formatted(task.id(), task.job(), task.slot(), Formats.formatValue(task.reason()));
  }
}
