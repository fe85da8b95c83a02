package dev.tiller.server.http.views;

import com.google.common.collect.Streams;
import dev.tiller.client.model.ExportedService;
import dev.tiller.client.model.TaskAddress;
import dev.tiller.core.model.Export;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Renders exported jobs. Tags and routes are those of the job's current version. */
public final class ExportViews {
  private ExportViews() {}

  /** Returns the jobs that are exported to {@code namespace}, in the order of their names. */
  public static List<JobState> listJobs(ClusterState state, String namespace) {
    return Streams.stream(state.getExportedJobs(namespace))
        .sorted(Comparator.comparing(JobState::name))
        .toList();
  }

  public static ExportedService renderService(Discovery discovery, JobState job) {
    Export export = job.getSpec().getExport();
    return new ExportedService(
        Namespaces.getNamespace(job.name()),
        Namespaces.getLocalName(job.name()),
        job.getSpec().getTagsList(),
        job.record().getStopped() ? List.of() : export.getRoutesList(),
        export.getClaimedRoutesList(),
        listEndpoints(discovery, job));
  }

  /** Omits the tasks that lack the exported port. */
  private static List<ExportedService.Endpoint> listEndpoints(Discovery discovery, JobState job) {
    List<ExportedService.Endpoint> endpoints = new ArrayList<>();
    for (TaskEntry.Live task : discovery.listTasks(job)) {
      TaskAddress address = discovery.renderAddress(task);
      Integer port =
          address
              .ports()
              .get(getExportingSpec(job, task.task().getRevision()).getExport().getPortName());
      if (port != null) {
        endpoints.add(
            new ExportedService.Endpoint(
                address.taskId(),
                address.slot(),
                address.worker(),
                address.datacenter(),
                address.address(),
                port));
      }
    }
    return endpoints;
  }

  /** A rollout may change a port, so a task has the one that its own revision exports. */
  public static JobSpec getExportingSpec(JobState job, long revision) {
    JobVersion version = job.findRevision(revision);
    return version != null && version.getSpec().hasExport() ? version.getSpec() : job.getSpec();
  }
}
