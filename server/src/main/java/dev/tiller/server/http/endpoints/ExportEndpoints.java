package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.READ;

import dev.tiller.client.model.ExportedService;
import dev.tiller.client.model.Page;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.StreamedContent;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.Discovery;
import dev.tiller.server.http.views.ExportViews;
import dev.tiller.server.ingress.TraefikConfiguration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** The routes that list the jobs that are exported to the request's namespace. */
public final class ExportEndpoints {
  private static final Parameter<String> TAG =
      new Parameter<>("tag", String.class, "Only jobs with this tag.");

  private ExportEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/discovery/exports",
                READ,
                "listExports",
                "List the jobs that are exported to a namespace, with their routes and tasks")
            .withParameters(TAG)
            .buildPaged(ExportedService.class, ExportEndpoints::listExports),
        Route.defineRoute(
                "GET",
                "/v1/discovery/traefik",
                READ,
                "getTraefikConfiguration",
                "Get the jobs that are exported to a namespace for Traefik's HTTP provider")
            .withParameters(TAG)
            .buildStream(
                Content.JSON, exchange -> readExports(exchange, ExportEndpoints::renderTraefik)));
  }

  private static CompletableFuture<Page<ExportedService>> listExports(Exchange exchange) {
    var paging = new Paging(exchange);
    return readExports(
        exchange,
        (discovery, jobs) ->
            paging.selectByName(
                jobs,
                JobState::name,
                job -> ExportViews.renderService(discovery, JobVerifier.verifyAllRecords(job))));
  }

  private static <T> CompletableFuture<T> readExports(
      Exchange exchange, BiFunction<Discovery, Stream<JobState>, T> reader) {
    String namespace = exchange.getScope().getNamespace();
    String tag = exchange.findParameter(TAG);
    return exchange.readState(
        state -> countRecords(state, namespace),
        state ->
            reader.apply(
                new Discovery(state),
                ExportViews.listJobs(state, namespace).stream()
                    .filter(job -> tag == null || job.getSpec().getTagsList().contains(tag))));
  }

  /** Stops counting once the read needs a permit anyway. */
  private static long countRecords(ClusterState state, String namespace) {
    long recordCount = 0;
    for (JobState job : state.getExportedJobs(namespace)) {
      recordCount += (1L + job.getSpec().getTagsCount()) * (1 + job.slots().size());
      if (recordCount > Exchange.MAX_LOOKUP_RECORD_COUNT) {
        return Long.MAX_VALUE;
      }
    }
    return recordCount;
  }

  private static StreamedContent renderTraefik(Discovery discovery, Stream<JobState> jobs) {
    List<JobState> verifiedJobs = jobs.map(JobVerifier::verifyAllRecords).toList();
    return new StreamedContent(
        Content.JSON,
        output ->
            TraefikConfiguration.writeJobs(
                () ->
                    verifiedJobs.stream().flatMap(job -> TraefikServers.createJob(discovery, job)),
                output));
  }
}
