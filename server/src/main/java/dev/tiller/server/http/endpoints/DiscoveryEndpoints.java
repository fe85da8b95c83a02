package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.net.HostAndPort;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.PrometheusTargetGroup;
import dev.tiller.client.model.TaskAddress;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Parameter;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.TaskEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The routes that give the addresses of healthy tasks. */
public final class DiscoveryEndpoints {
  private static final Parameter<String> JOB =
      new Parameter<>("job", String.class, "Only this job's tasks.");
  private static final Parameter<String> PORT =
      new Parameter<>("port", String.class, "Only ports with this name.");

  private DiscoveryEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/jobs/{name}/addresses",
                READ,
                "listJobAddresses",
                "List the addresses of a job's healthy tasks")
            .buildPaged(TaskAddress.class, DiscoveryEndpoints::listJobAddresses),
        Route.defineRoute(
                "GET",
                "/v1/discovery/prometheus",
                READ,
                "listPrometheusTargets",
                "List the ports of healthy tasks for Prometheus's HTTP service discovery")
            .withParameters(JOB, PORT)
            .buildJson(PrometheusTargetGroup[].class, DiscoveryEndpoints::listPrometheusTargets));
  }

  private static CompletableFuture<Page<TaskAddress>> listJobAddresses(Exchange exchange) {
    var paging = new Paging(exchange);
    return exchange.scanState(state ->
        paging.selectByNumber(
            listAddresses(state, JobReadEndpoints.requireJob(state, exchange.getPathName()))
                .stream(),
            TaskAddress::slot,
            address -> address));
  }

  /** An absent job gives an empty list, because on an error Prometheus keeps its old targets. */
  private static CompletableFuture<PrometheusTargetGroup[]> listPrometheusTargets(
      Exchange exchange) {
    String jobName = exchange.findParameter(JOB);
    String portName = exchange.findParameter(PORT);
    return exchange.scanState(state -> {
      List<PrometheusTargetGroup> groups = new ArrayList<>();
      for (JobState job : state.getJobs()) {
        if ((jobName == null || job.name().equals(jobName)) && job.isVisible() && hasPorts(job)) {
          listAddresses(state, job)
              .forEach(address -> addTargetGroups(job.name(), address, portName, groups));
        }
      }
      return groups.toArray(PrometheusTargetGroup[]::new);
    });
  }

  private static boolean hasPorts(JobState job) {
    return job.versions().stream()
        .anyMatch(version -> version.getSpec().getTask().getResources().getPortNamesCount() > 0);
  }

  private static void addTargetGroups(
      String jobName,
      TaskAddress address,
      @Nullable String portName,
      List<PrometheusTargetGroup> groups) {
    address
        .ports()
        .forEach((name, port) -> {
          if (portName == null || name.equals(portName)) {
            groups.add(
                new PrometheusTargetGroup(
                    List.of(HostAndPort.fromParts(address.address(), port).toString()),
                    Map.of(
                        "__meta_tiller_job",
                        jobName,
                        "__meta_tiller_slot",
                        Integer.toString(address.slot()),
                        "__meta_tiller_task_id",
                        Long.toString(address.taskId()),
                        "__meta_tiller_worker",
                        address.worker(),
                        "__meta_tiller_datacenter",
                        address.datacenter(),
                        "__meta_tiller_port",
                        name)));
          }
        });
  }

  private static List<TaskAddress> listAddresses(ClusterState state, JobState job) {
    List<TaskAddress> addresses = new ArrayList<>();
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
            addresses.add(
                new TaskAddress(
                    task.getId(),
                    slot.getIndex(),
                    worker.info().getName(),
                    worker.info().getDatacenter(),
                    worker.info().getAddress(),
                    new TaskEntry.Live(job.name(), slot, task).getPorts(state)));
          }
        });
    return addresses;
  }
}
