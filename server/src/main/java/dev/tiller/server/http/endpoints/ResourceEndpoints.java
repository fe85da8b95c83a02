package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.ADMIN;
import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.collect.Sets;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.ResourceInfo;
import dev.tiller.client.model.ResourceLimit;
import dev.tiller.core.decision.ClusterResources;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.CountTotals;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.jobspec.CountFields;
import dev.tiller.server.jobspec.Fields;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The counted resources of the cluster. */
public final class ResourceEndpoints {
  private ResourceEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/resources",
                READ,
                "listResources",
                "List the cluster's counted resources by name")
            .buildPaged(ResourceInfo.class, ResourceEndpoints::listResources),
        Route.defineRoute(
                "PUT",
                "/v1/resources/{name}",
                ADMIN,
                "putResource",
                "Create a counted resource, or change its limit")
            .withBody(ResourceLimit.class)
            .buildJson(Acknowledgement.class, ResourceEndpoints::putResource),
        Route.defineRoute(
                "DELETE",
                "/v1/resources/{name}",
                ADMIN,
                "deleteResource",
                "Delete a counted resource; its tasks keep running")
            .withParameters(Deletions.FORCE)
            .buildJson(Acknowledgement.class, ResourceEndpoints::deleteResource));
  }

  private static CompletableFuture<Page<ResourceInfo>> listResources(Exchange exchange) {
    var paging = new Paging(exchange);
    return exchange.readState(
        state -> state.getNamespaces().getRecordCount(),
        state -> {
          NamedCounts limits = ClusterResources.getLimits(state);
          CountTotals used = state.getNamespaces().getHeldClusterResources();
          return paging.selectByName(
              Sets.union(limits.getNames(), used.getNames()).stream(),
              name -> name,
              name -> new ResourceInfo(name, limits.getCount(name), used.getCount(name)));
        });
  }

  private static CompletableFuture<Acknowledgement> putResource(Exchange exchange) {
    int limit = Fields.requirePresent("limit", exchange.parseBody(ResourceLimit.class).limit());
    Fields.requireRange("limit", limit, 1, ClusterResources.MAX_UNIT_COUNT);
    return Results.submitAndAcknowledge(exchange, createCommand(parseName(exchange), limit));
  }

  private static CompletableFuture<Acknowledgement> deleteResource(Exchange exchange) {
    String name = parseName(exchange);
    return Deletions.submitUnlessUsed(
        exchange, createCommand(name, 0), state -> describeUse(state, name));
  }

  private static Optional<String> describeUse(ClusterState state, String name) {
    if (ClusterResources.getLimits(state).getCount(name) == 0) {
      return Optional.empty();
    }
    return Deletions.streamUnfinishedJobs(state)
        .filter(job ->
            Deletions.streamStartableSpecs(job)
                .anyMatch(spec -> ClusterResources.getDemand(spec).getCount(name) > 0))
        .findAny()
        .map(job ->
            "job=%s uses resource=%s, and could start no task without it; stop the job, or force the deletion"
                .formatted(job.name(), name));
  }

  private static String parseName(Exchange exchange) {
    return CountFields.parseName("name", exchange.getPathName());
  }

  private static Command.Builder createCommand(String name, int limit) {
    return Command.newBuilder().setSetClusterResource(NamedCounts.createEntry(name, limit));
  }
}
