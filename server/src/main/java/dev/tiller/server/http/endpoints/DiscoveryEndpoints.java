package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.PrometheusTargetGroup;
import dev.tiller.client.model.TaskAddress;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.Discovery;
import dev.tiller.server.http.views.TaskEntry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes that give the addresses of healthy tasks. */
public final class DiscoveryEndpoints {
  private static final Parameter<String> JOB =
      new Parameter<>("job", String.class, "Only this job's tasks.");
  private static final Parameter<String> PORT =
      new Parameter<>("port", String.class, "Only ports with this name.");
  private static final Parameter<String> TAG =
      new Parameter<>("tag", String.class, "Only tasks of jobs with this tag.");

  private DiscoveryEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/jobs/{name}/addresses",
                READ,
                "listJobAddresses",
                "List the addresses of a job's healthy tasks")
            .withParameters(TAG)
            .buildPaged(TaskAddress.class, DiscoveryEndpoints::listJobAddresses),
        Route.defineRoute(
                "GET",
                "/v1/discovery/prometheus",
                READ,
                "listPrometheusTargets",
                "List the ports of healthy tasks for Prometheus's HTTP service discovery")
            .withParameters(JOB, PORT, TAG)
            .buildArray(PrometheusTargetGroup.class, DiscoveryEndpoints::listPrometheusTargets));
  }

  private static CompletableFuture<Page<TaskAddress>> listJobAddresses(Exchange exchange) {
    var paging = new Paging(exchange);
    return exchange.readState(
        state -> countSlots(state, exchange.getJobName()),
        state -> {
          var discovery = new Discovery(state);
          return paging.selectByNumber(
              Stream.of(JobReadEndpoints.requireJob(state, exchange.getJobName()))
                  .map(JobVerifier::verifyAllRecords)
                  .flatMap(job -> discovery.listTasks(job).stream())
                  .filter(task -> hasTag(discovery, task, exchange.findParameter(TAG))),
              task -> task.slot().getIndex(),
              discovery::renderAddress);
        });
  }

  /** An absent job gives an empty list, because on an error Prometheus keeps its old targets. */
  private static CompletableFuture<Supplier<Stream<PrometheusTargetGroup>>> listPrometheusTargets(
      Exchange exchange) {
    String jobName = exchange.findJobName(JOB);
    Predicate<String> inScope = exchange.getScope().createListFilter();
    String portName = exchange.findParameter(PORT);
    String tag = exchange.findParameter(TAG);
    return exchange.readState(
        state -> jobName == null ? Long.MAX_VALUE : countSlots(state, jobName),
        state -> {
          var discovery = new Discovery(state);
          return () ->
              (jobName == null
                      ? Streams.stream(state.getJobs())
                      : Stream.ofNullable(state.findJob(jobName)))
                  .filter(job ->
                      inScope.test(job.name())
                          && job.isVisible()
                          && hasPorts(job)
                          && mayHaveTag(job, tag))
                  .map(JobVerifier::verifyAllRecords)
                  .<TaskEntry.Live>mapMulti(
                      (job, action) -> discovery.listTasks(job).forEach(action))
                  .filter(task -> hasTag(discovery, task, tag))
                  .mapMulti((task, action) ->
                      forEachTargetGroup(
                          task.jobName(), discovery.renderAddress(task), portName, action));
        });
  }

  /** A slot is rendered once for each of its ports. */
  private static long countSlots(ClusterState state, String jobName) {
    JobState job = state.findVisibleJob(jobName);
    return job == null
        ? 0
        : job.slots().size() * (1L + job.getSpec().getTask().getResources().getPortNamesCount());
  }

  private static boolean mayHaveTag(JobState job, @Nullable String tag) {
    return tag == null
        || job.versions().stream()
            .anyMatch(version -> version.getSpec().getTagsList().contains(tag));
  }

  private static boolean hasTag(Discovery discovery, TaskEntry.Live task, @Nullable String tag) {
    return tag == null || discovery.getTags(task).contains(tag);
  }

  /** The commas around each tag let a Prometheus rule match it wherever it stands. */
  private static String formatTags(List<String> tags) {
    return tags.isEmpty() ? "" : "," + String.join(",", tags) + ",";
  }

  private static boolean hasPorts(JobState job) {
    return job.versions().stream()
        .anyMatch(version -> version.getSpec().getTask().getResources().getPortNamesCount() > 0);
  }

  /** An older worker may have registered with a port in its address, or with no valid host. */
  static @Nullable String findHost(String workerAddress) {
    try {
      return HostAndPort.fromString(workerAddress).getHost();
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  static void forEachTargetGroup(
      String jobName,
      TaskAddress address,
      @Nullable String portName,
      Consumer<PrometheusTargetGroup> action) {
    String host = findHost(address.address());
    if (host == null) {
      return;
    }
    address
        .ports()
        .forEach((name, port) -> {
          if (portName == null || name.equals(portName)) {
            action.accept(
                new PrometheusTargetGroup(
                    List.of(HostAndPort.fromParts(host, port).toString()),
                    Map.of(
                        "__meta_tiller_namespace",
                        Namespaces.getNamespace(jobName),
                        "__meta_tiller_job",
                        Namespaces.getLocalName(jobName),
                        "__meta_tiller_slot",
                        Integer.toString(address.slot()),
                        "__meta_tiller_task_id",
                        Long.toString(address.taskId()),
                        "__meta_tiller_worker",
                        address.worker(),
                        "__meta_tiller_datacenter",
                        address.datacenter(),
                        "__meta_tiller_tags",
                        formatTags(address.tags()),
                        "__meta_tiller_port",
                        name)));
          }
        });
  }
}
