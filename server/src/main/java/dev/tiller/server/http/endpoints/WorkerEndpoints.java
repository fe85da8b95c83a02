package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.ADMIN;
import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.DrainRequest;
import dev.tiller.client.model.DrainState;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.VolumeInfo;
import dev.tiller.client.model.WorkerDetail;
import dev.tiller.client.model.WorkerRemoval;
import dev.tiller.client.model.WorkerStatus;
import dev.tiller.client.model.WorkerSummary;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CordonWorker;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.RemoveWorker;
import dev.tiller.core.model.RevokeWorker;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.VolumeEntry;
import dev.tiller.server.http.views.WorkerViews;
import dev.tiller.server.jobspec.LabelSelector;
import dev.tiller.server.jobspec.Units;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The routes of workers. */
public final class WorkerEndpoints {
  private enum SortOrder {
    NAME,
    CPU,
    MEMORY,
    TASKS
  }

  /** Allocated fractions are compared in these units. */
  private static final long PARTS_PER_WHOLE = 1_000_000;

  /** About 2,000 volumes. */
  private static final int MAX_RECORDED_REPLY_BYTES = 256 << 10;

  private static final long MAX_LOAD = 999_999_999;

  private static final Parameter<String> DATACENTER =
      new Parameter<>("datacenter", String.class, "Only workers in this datacenter.");
  private static final Parameter<WorkerStatus> STATUS =
      new Parameter<>("status", WorkerStatus.class, "Only workers with this status.");
  private static final Parameter<DrainState> DRAIN =
      new Parameter<>("drain", DrainState.class, "Only workers in this drain state.");
  private static final Parameter<String> META =
      new Parameter<>(
          "meta",
          String.class,
          "Only workers whose meta attributes match, such as rack=r1,os!=old.");
  private static final Parameter<SortOrder> SORT =
      new Parameter<>(
          "sort",
          SortOrder.class,
          "By name, the default, or descending by the allocated fraction or the task count. A worker"
              + " whose load changes between two pages may be repeated or omitted.");
  private static final Parameter<Boolean> FORCE =
      new Parameter<>(
          "force", Boolean.class, "Declares that the machine is off, and frees its slots at once.");

  private WorkerEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute("GET", "/v1/workers", READ, "listWorkers", "List workers and their load")
            .withParameters(
                NameFilter.PREFIX, DATACENTER, STATUS, NameFilter.SEARCH, DRAIN, SORT, META)
            .buildPaged(WorkerSummary.class, WorkerEndpoints::listWorkers),
        Route.defineRoute(
                "GET",
                "/v1/workers/{name}",
                READ,
                "getWorker",
                "Get a worker, its tasks and what blocks its drain")
            .buildJson(WorkerDetail.class, WorkerEndpoints::getWorker),
        Route.defineRoute(
                "DELETE",
                "/v1/workers/{name}",
                ADMIN,
                "removeWorker",
                "Remove a worker that is down, and list the volumes that it held")
            .withParameters(FORCE)
            .buildJson(WorkerRemoval.class, WorkerEndpoints::removeWorker),
        Route.defineRoute(
                "POST",
                "/v1/workers/{name}/revoke",
                ADMIN,
                "revokeWorker",
                "Revoke a worker's key and close its connections")
            .buildJson(Acknowledgement.class, WorkerEndpoints::revokeWorker),
        Route.defineRoute(
                "POST",
                "/v1/workers/{name}/drain",
                ADMIN,
                "drainWorker",
                "Move all tasks off a worker")
            .withPermission(Token.Permission.DRAIN)
            .withBody(DrainRequest.class)
            .buildJson(Acknowledgement.class, WorkerEndpoints::drainWorker),
        Route.defineRoute("DELETE", "/v1/workers/{name}/drain", ADMIN, "cancelDrain", "End a drain")
            .withPermission(Token.Permission.DRAIN)
            .buildJson(
                Acknowledgement.class, exchange -> submitDrain(exchange, DrainWorker.newBuilder())),
        Route.defineRoute(
                "POST",
                "/v1/workers/{name}/cordon",
                ADMIN,
                "cordonWorker",
                "Place no new task on a worker, and leave its tasks running")
            .withPermission(Token.Permission.DRAIN)
            .buildJson(Acknowledgement.class, exchange -> submitCordon(exchange, true)),
        Route.defineRoute(
                "DELETE", "/v1/workers/{name}/cordon", ADMIN, "uncordonWorker", "End a cordon")
            .withPermission(Token.Permission.DRAIN)
            .buildJson(Acknowledgement.class, exchange -> submitCordon(exchange, false)));
  }

  private static CompletableFuture<Acknowledgement> submitCordon(
      Exchange exchange, boolean enable) {
    return Results.submitAndAcknowledge(
        exchange,
        Command.newBuilder()
            .setCordonWorker(
                CordonWorker.newBuilder().setName(exchange.getPathName()).setEnable(enable)));
  }

  static WorkerState requireWorker(ClusterState state, String name) {
    WorkerState worker = state.findWorker(name);
    if (worker == null) {
      throw ProblemException.createNotFound("worker", name);
    }
    return worker;
  }

  /**
   * Returns {@code worker} with the usage that its tasks give, unless their records or its own are
   * damaged. {@code verifiedJobNames} collects the jobs that this request has verified.
   */
  private static WorkerState verifyWorker(
      ClusterState state, WorkerState worker, Set<String> verifiedJobNames) {
    if (!worker.hasIntactRecord()) {
      throw new ProblemException(
          503, "worker=%s is damaged in this server's memory".formatted(worker.info().getName()));
    }
    if (worker.usage().equals(worker.sumUsage())) {
      return worker;
    }
    worker.slots().forEach(slot -> JobVerifier.verifyJob(state, slot.jobName(), verifiedJobNames));
    return worker.withUsage(worker.computeUsage());
  }

  private static CompletableFuture<Page<WorkerSummary>> listWorkers(Exchange exchange) {
    var paging = new Paging(exchange);
    NameFilter names = NameFilter.parse(exchange);
    DrainState drain = exchange.findParameter(DRAIN);
    SortOrder order = exchange.getParameter(SORT, SortOrder.NAME);
    String datacenter = exchange.findParameter(DATACENTER);
    WorkerStatus status = exchange.findParameter(STATUS);
    String metaText = exchange.findParameter(META);
    LabelSelector meta = metaText == null ? null : LabelSelector.parse(META.name(), metaText);
    return exchange.readState(
        state -> state.getWorkers().size(),
        state -> {
          Stream<WorkerState> workers =
              state.getWorkers().toList().stream()
                  .filter(worker -> names.matchesName(worker.info().getName()))
                  .filter(worker -> drain == null || WorkerViews.getDrainState(worker) == drain)
                  .filter(worker ->
                      datacenter == null || worker.info().getDatacenter().equals(datacenter))
                  .filter(worker ->
                      meta == null || meta.matchesValues(key -> WorkerViews.findMeta(worker, key)))
                  .filter(worker -> status == null || WorkerViews.getStatus(worker) == status);
          Set<String> verifiedJobNames = new HashSet<>();
          return paging.selectByName(
              workers,
              worker -> formatSortKey(worker, order),
              worker -> WorkerViews.renderSummary(verifyWorker(state, worker, verifiedJobNames)));
        });
  }

  /** Returns a unique key whose lexicographic order is {@code order}, with ties by name. */
  private static String formatSortKey(WorkerState worker, SortOrder order) {
    var info = worker.info();
    return switch (order) {
          case NAME -> "";
          case CPU -> formatLoadKey(computeParts(worker.usage().cpuMillis(), info.getCpuMillis()));
          case MEMORY ->
              formatLoadKey(computeParts(worker.usage().memoryMib(), info.getMemoryMib()));
          case TASKS -> formatLoadKey(worker.countLiveTasks());
        }
        + info.getName();
  }

  private static long computeParts(long used, long capacity) {
    return used * PARTS_PER_WHOLE / Math.max(1, capacity);
  }

  private static String formatLoadKey(long load) {
    return Strings.padStart(Long.toString(MAX_LOAD - Math.min(load, MAX_LOAD)), 9, '0') + ":";
  }

  private static CompletableFuture<WorkerDetail> getWorker(Exchange exchange) {
    return exchange.readState(
        state -> estimateDetailCost(requireWorker(state, exchange.getPathName())),
        state ->
            WorkerViews.renderDetail(
                state,
                verifyWorker(state, requireWorker(state, exchange.getPathName()), new HashSet<>()),
                exchange.getVisibility(),
                exchange.createLeaseEnds(),
                task -> exchange.getScope().isTaskPermitted(state, task.jobName(), task.getId()),
                Namespaces.hasAllNamespaces(exchange.getToken())));
  }

  /** To explain a drain's wait, the view visits every slot of each of the worker's jobs. */
  private static long estimateDetailCost(WorkerState worker) {
    return Math.max(
        worker.getSlotCount(), worker.isDraining() ? Exchange.MAX_LOOKUP_RECORD_COUNT : 0);
  }

  private static CompletableFuture<WorkerRemoval> removeWorker(Exchange exchange) {
    String name = exchange.getPathName();
    RemoveWorker.Builder command =
        RemoveWorker.newBuilder().setName(name).setForce(exchange.getParameter(FORCE, false));
    return exchange
        .prepareWrite(state ->
            VolumeEntry.streamEntries(state, _ -> true, /* isAdmin= */ true)
                .filter(entry -> entry.workerName().equals(name))
                .sorted(Comparator.comparingLong(entry -> entry.manifest().getId()))
                .toList())
        .thenCompose(entries -> {
          entries.stream()
              .filter(entry -> entry.slot() != null)
              .limit(Volumes.MAX_HELD_COUNT)
              .forEach(entry -> command.addVolumes(entry.manifest()));
          return submitRemoval(
              exchange, command, entries.stream().map(VolumeEntry::renderInfo).toList());
        });
  }

  private static CompletableFuture<WorkerRemoval> submitRemoval(
      Exchange exchange, RemoveWorker.Builder command, List<VolumeInfo> volumes) {
    byte[] reply = ApiJson.MAPPER.writeValueAsBytes(volumes);
    if (reply.length <= MAX_RECORDED_REPLY_BYTES) {
      command.setReply(ByteString.copyFrom(reply));
    }
    return exchange
        .submitCommand(Command.newBuilder().setRemoveWorker(command))
        .thenApply(result ->
            new WorkerRemoval(
                Results.renderAcknowledgement(result).outcome(),
                result.getReply().isEmpty()
                    ? volumes
                    : List.of(
                        ApiJson.MAPPER.readValue(
                            result.getReply().toByteArray(), VolumeInfo[].class))));
  }

  private static CompletableFuture<Acknowledgement> revokeWorker(Exchange exchange) {
    return Results.submitAndAcknowledge(
        exchange,
        Command.newBuilder()
            .setRevokeWorker(RevokeWorker.newBuilder().setName(exchange.getPathName())));
  }

  private static CompletableFuture<Acknowledgement> drainWorker(Exchange exchange) {
    long deadlineMillis =
        Units.parseDuration(
            "deadline",
            exchange.parseBody(DrainRequest.class).deadline(),
            Units.HOUR,
            0,
            30 * Units.DAY);
    return submitDrain(
        exchange, DrainWorker.newBuilder().setEnable(true).setDeadlineMs(deadlineMillis));
  }

  private static CompletableFuture<Acknowledgement> submitDrain(
      Exchange exchange, DrainWorker.Builder command) {
    return Results.submitAndAcknowledge(
        exchange, Command.newBuilder().setDrainWorker(command.setName(exchange.getPathName())));
  }
}
