package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.DEPLOY;
import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.collect.Streams;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.VolumeInfo;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Slot;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Parameter;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.jobspec.Fields;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The routes of slots' volumes, which outlast their jobs. */
public final class VolumeEndpoints {
  private static final Parameter<String> JOB =
      new Parameter<>("job", String.class, "Only this job's volumes.");
  private static final Parameter<Long> SLOT =
      new Parameter<>("slot", Long.class, "The slot's index. Required.");

  private VolumeEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/volumes",
                READ,
                "listVolumes",
                "List the slots that have volumes, by id")
            .withParameters(JOB)
            .buildPaged(VolumeInfo.class, VolumeEndpoints::listVolumes),
        Route.defineRoute(
                "DELETE",
                "/v1/jobs/{name}/volumes",
                DEPLOY,
                "deleteVolume",
                "Delete the volumes of a slot that has no live task")
            .withParameters(SLOT)
            .buildJson(Acknowledgement.class, VolumeEndpoints::deleteVolume));
  }

  private static CompletableFuture<Page<VolumeInfo>> listVolumes(Exchange exchange) {
    var paging = new Paging(exchange);
    String jobName = exchange.findJobName(JOB);
    Predicate<String> isListed =
        jobName == null ? exchange.getScope().createListFilter() : jobName::equals;
    return exchange.scanState(state ->
        paging.selectByNumber(
            Streams.stream(state.getJobs())
                .filter(job -> isListed.test(job.name()))
                .flatMap(VolumeEndpoints::renderVolumes),
            VolumeInfo::id,
            volume -> volume));
  }

  private static Stream<VolumeInfo> renderVolumes(JobState job) {
    return job.slots().toList().stream()
        .filter(Slot::hasVolume)
        .map(slot ->
            new VolumeInfo(
                slot.getVolume().getId(),
                Namespaces.getNamespace(job.name()),
                Namespaces.getLocalName(job.name()),
                slot.getIndex(),
                slot.getVolume().getWorkerName(),
                slot.hasTask()));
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
