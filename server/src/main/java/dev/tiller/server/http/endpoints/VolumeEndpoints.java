package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.DEPLOY;
import static dev.tiller.core.model.Token.Role.READ;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.VolumeInfo;
import dev.tiller.core.model.AdoptVolume;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.NamespaceScope;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.VolumeEntry;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.jobspec.JobSpecParser;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The routes of slots' volumes, which outlast their jobs. */
public final class VolumeEndpoints {
  private static final Parameter<String> JOB =
      new Parameter<>("job", String.class, "Only this job's volumes.");
  private static final Parameter<Long> SLOT =
      new Parameter<>("slot", Long.class, "The slot's index. Required.");
  private static final Parameter<Long> TARGET_SLOT =
      new Parameter<>(
          "slot", Long.class, "The slot that gets it; by default the one it came from.");
  private static final Parameter<String> WORKER =
      new Parameter<>("worker", String.class, "Selects one of several workers that hold this id.");

  private VolumeEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/volumes",
                READ,
                "listVolumes",
                "List the volumes of slots and the unclaimed ones, by id")
            .withParameters(JOB)
            .buildPaged(VolumeInfo.class, VolumeEndpoints::listVolumes),
        Route.defineRoute(
                "DELETE",
                "/v1/jobs/{name}/volumes",
                DEPLOY,
                "deleteVolume",
                "Delete the volumes of a slot that has no live task")
            .withParameters(SLOT)
            .buildJson(Acknowledgement.class, VolumeEndpoints::deleteVolume),
        Route.defineRoute(
                "DELETE",
                "/v1/volumes/{id}",
                DEPLOY,
                "deleteVolumeById",
                "Delete a volume that is unclaimed, or whose slot has no live task")
            .withParameters(WORKER)
            .buildJson(Acknowledgement.class, VolumeEndpoints::deleteVolumeById),
        Route.defineRoute(
                "POST",
                "/v1/volumes/{id}/adopt",
                DEPLOY,
                "adoptVolume",
                "Give an unclaimed volume to a slot of its job that has no live task")
            .withParameters(WORKER, TARGET_SLOT)
            .buildJson(Acknowledgement.class, VolumeEndpoints::adoptVolume));
  }

  private static CompletableFuture<Page<VolumeInfo>> listVolumes(Exchange exchange) {
    var paging = new Paging(exchange);
    String jobName = exchange.findJobName(JOB);
    Predicate<String> isListed =
        jobName == null ? exchange.getScope().createListFilter() : jobName::equals;
    boolean isAdmin = exchange.getScope().isAdmin();
    return exchange.scanState(state ->
        paging.selectByNumberAndName(
            VolumeEntry.streamEntries(state, isListed, isAdmin),
            entry -> entry.manifest().getId(),
            VolumeEntry::workerName,
            VolumeEntry::renderInfo));
  }

  private static CompletableFuture<Acknowledgement> deleteVolumeById(Exchange exchange) {
    return submitAfterScan(
        exchange,
        state -> {
          var command = DeleteVolume.newBuilder().setVolumeId(exchange.getPathId());
          VolumeEntry entry = selectEntry(listEntries(exchange, state));
          if (entry != null) {
            command
                .setJobName(entry.manifest().getJobName())
                .setSlotIndex(entry.manifest().getSlotIndex())
                .setWorkerName(entry.workerName());
          }
          return Command.newBuilder().setDeleteVolume(command);
        });
  }

  private static CompletableFuture<Acknowledgement> adoptVolume(Exchange exchange) {
    Long slotIndex = exchange.findParameter(TARGET_SLOT);
    if (slotIndex != null && (slotIndex < 0 || slotIndex >= JobSpecParser.MAX_TASK_COUNT)) {
      throw new InvalidFieldException(
          "slot",
          "must be from 0 to %d, found %d".formatted(JobSpecParser.MAX_TASK_COUNT - 1, slotIndex));
    }
    return submitAfterScan(
        exchange,
        state -> {
          var command = AdoptVolume.newBuilder().setVolumeId(exchange.getPathId());
          VolumeEntry entry = selectEntryToAdopt(listEntries(exchange, state));
          if (entry != null) {
            command
                .setJobName(entry.manifest().getJobName())
                .setSlotIndex(selectSlotIndex(state, entry, slotIndex))
                .setWorkerName(entry.workerName());
          }
          return Command.newBuilder().setAdoptVolume(command);
        });
  }

  /** Only the user knows which of several existing copies is current. */
  private static @Nullable VolumeEntry selectEntryToAdopt(List<VolumeEntry> entries) {
    List<VolumeEntry> existing =
        entries.stream().filter(entry -> !isMissing(entry.slot())).toList();
    return selectEntry(existing.isEmpty() ? entries : existing);
  }

  private static boolean isMissing(@Nullable Slot slot) {
    return slot != null && slot.getVolume().getMissing();
  }

  private static int selectSlotIndex(
      ClusterState state, VolumeEntry entry, @Nullable Long requested) {
    VolumeManifest manifest = entry.manifest();
    JobState job = state.findVisibleJob(manifest.getJobName());
    boolean perWorker =
        job == null ? manifest.getPerWorker() : job.getSpec().getType() == JobType.SYSTEM;
    if (entry.slot() == null && !perWorker && (requested != null || !manifest.hasSlotIndex())) {
      if (requested == null) {
        throw new InvalidFieldException("slot", "is required, because the volume has no manifest");
      }
      return requested.intValue();
    }
    int index =
        entry.slot() != null
            ? manifest.getSlotIndex()
            : new SlotVolumes(state, WorkerEndpoints.requireWorker(state, entry.workerName()))
                .selectSlotIndex(manifest.toBuilder().setPerWorker(perWorker).build());
    if (requested != null && requested != index) {
      throw new ProblemException(
          409, "volume=%d can only belong to slot=%d".formatted(manifest.getId(), index));
    }
    return index;
  }

  /**
   * A repeat gets the result of its first attempt, also if that has removed the volume or made its
   * id ambiguous.
   */
  private static CompletableFuture<Acknowledgement> submitAfterScan(
      Exchange exchange, Function<ClusterState, Command.Builder> createCommand) {
    CompletableFuture<Command.Builder> prepared = exchange.prepareWrite(createCommand);
    return prepared
        .thenCompose(command -> Results.submitAndAcknowledge(exchange, command))
        .exceptionallyCompose(failure ->
            prepared.isCompletedExceptionally()
                ? Results.acknowledgeRepeat(exchange, failure)
                : CompletableFuture.failedFuture(failure));
  }

  /** Returns the volumes with the path's id, in any namespace unless the request selects one. */
  private static List<VolumeEntry> listEntries(Exchange exchange, ClusterState state) {
    long id = exchange.getPathId();
    String workerName = exchange.findParameter(WORKER);
    NamespaceScope scope = exchange.getScope();
    List<VolumeEntry> entries =
        VolumeEntry.streamEntries(
                state, name -> scope.isCovered(Namespaces.getNamespace(name)), scope.isAdmin())
            .filter(entry -> entry.manifest().getId() == id)
            .filter(entry -> workerName == null || entry.workerName().equals(workerName))
            .toList();
    entries.forEach(entry -> requireUniqueId(state, entry.workerName(), id));
    return entries;
  }

  /** A directory from another cluster may have the id of a volume of any namespace. */
  private static void requireUniqueId(ClusterState state, String workerName, long id) {
    if (VolumeEntry.streamEntries(state, _ -> true, /* isAdmin= */ true)
            .filter(entry -> entry.manifest().getId() == id)
            .filter(entry -> entry.workerName().equals(workerName))
            .count()
        > 1) {
      throw new ProblemException(409, Volumes.describeSharedId(workerName, id));
    }
  }

  private static @Nullable VolumeEntry selectEntry(List<VolumeEntry> entries) {
    if (entries.size() > 1) {
      throw new ProblemException(
          409,
          "volume=%d is on the workers %s; select one with the parameter worker"
              .formatted(
                  entries.getFirst().manifest().getId(),
                  entries.stream().map(VolumeEntry::workerName).toList()));
    }
    return entries.isEmpty() ? null : entries.getFirst();
  }

  private static CompletableFuture<Acknowledgement> deleteVolume(Exchange exchange) {
    long slotIndex = Fields.requirePresent("slot", exchange.findParameter(SLOT));
    return Results.submitAndAcknowledge(
        exchange,
        Command.newBuilder()
            .setDeleteVolume(
                DeleteVolume.newBuilder()
                    .setJobName(exchange.getJobName())
                    .setSlotIndex(Math.clamp(slotIndex, -1, Integer.MAX_VALUE))));
  }
}
