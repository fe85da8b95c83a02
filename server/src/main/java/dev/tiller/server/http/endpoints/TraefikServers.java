package dev.tiller.server.http.endpoints;

import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import dev.tiller.client.model.TaskAddress;
import dev.tiller.core.ingress.TraefikTags;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.views.Discovery;
import dev.tiller.server.http.views.ExportViews;
import dev.tiller.server.http.views.TaskEntry;
import dev.tiller.server.ingress.TraefikConfiguration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Lists the URLs of one job's tasks for each of its Traefik services. */
final class TraefikServers {
  private record Target(String scheme, String portName) {}

  private final Discovery discovery;
  private final JobState job;
  private final TraefikTags tags;
  private final Supplier<List<TaskEntry.Live>> tasks;

  private TraefikServers(Discovery discovery, JobState job, TraefikTags tags) {
    this.discovery = discovery;
    this.job = job;
    this.tags = tags;
    tasks = Suppliers.memoize(() -> discovery.listTasks(job));
  }

  /** The stream is empty if Traefik does not get {@code job}. */
  static Stream<TraefikConfiguration.Job> createJob(Discovery discovery, JobState job) {
    String id = Namespaces.getNamespace(job.name()) + ":" + Namespaces.getLocalName(job.name());
    return Stream.ofNullable(TraefikTags.findUsableTags(job.getSpec()))
        .map(tags ->
            new TraefikConfiguration.Job(
                id,
                tags,
                job.record().getStopped(),
                new TraefikServers(discovery, job, tags)::listUrls));
  }

  private Stream<String> listUrls(String serviceName) {
    Map<Long, Target> targetsByRevision = new HashMap<>();
    return tasks.get().stream()
        .mapMulti((task, urls) -> {
          Target target =
              targetsByRevision.computeIfAbsent(
                  task.task().getRevision(), revision -> selectTarget(serviceName, revision));
          TaskAddress address = discovery.renderAddress(task);
          String host = DiscoveryEndpoints.findHost(address.address());
          Integer port = address.ports().get(target.portName());
          if (host != null && port != null) {
            urls.accept(target.scheme() + "://" + HostAndPort.fromParts(host, port));
          }
        });
  }

  /**
   * A rollout may rename a port or change its scheme, so the task's own revision decides. If that
   * lacks the service, a service of the exported port stands for the revision's exported port.
   */
  private Target selectTarget(String serviceName, long revision) {
    JobSpec spec = ExportViews.getExportingSpec(job, revision);
    TraefikTags revisionTags = spec.equals(job.getSpec()) ? tags : TraefikTags.findUsableTags(spec);
    if (revisionTags != null && revisionTags.getServices().containsKey(serviceName)) {
      return getTarget(spec, revisionTags, serviceName);
    }
    Target current = getTarget(job.getSpec(), tags, serviceName);
    return current.portName().equals(job.getSpec().getExport().getPortName())
        ? new Target(current.scheme(), spec.getExport().getPortName())
        : current;
  }

  private static Target getTarget(JobSpec spec, TraefikTags tags, String serviceName) {
    Map<String, Object> options = tags.getServices().getOrDefault(serviceName, Map.of());
    return new Target(
        options.getOrDefault(TraefikTags.SCHEME_OPTION, "http").toString(),
        options.getOrDefault(TraefikTags.PORT_OPTION, spec.getExport().getPortName()).toString());
  }
}
