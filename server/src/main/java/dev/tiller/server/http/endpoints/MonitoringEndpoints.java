package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.READ;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.JobMetrics;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.metrics.ShareMetrics;
import dev.tiller.server.node.ServerNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.commons.lang3.StringUtils;

/** The routes that describe one server, and need no quorum. */
public final class MonitoringEndpoints {
  private static final Content OK = new Content(Content.TEXT, "ok\n".getBytes(UTF_8));
  static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private static final Parameter<Long> JOB_LIMIT =
      new Parameter<>(
          "job_limit",
          Long.class,
          "The most jobs that get their own series: 500 by default, and at most 10000.");
  private static final long DEFAULT_JOB_LIMIT = 500;
  private static final int MAX_JOB_LIMIT = 10_000;

  private MonitoringEndpoints() {}

  public static List<Route> createRoutes(
      ServerNode node,
      Supplier<String> metrics,
      Supplier<String> secretsKeyProblem,
      Supplier<byte[]> openApiRenderer) {
    Supplier<Content> openApi =
        Suppliers.memoize(() -> new Content(Content.JSON, openApiRenderer.get()));
    return List.of(
        Route.defineRoute(
                "GET", "/health/live", null, "checkLiveness", "Succeeds while the process answers")
            .buildContent(Content.TEXT, _ -> completedFuture(OK)),
        Route.defineRoute(
                "GET",
                "/health/ready",
                null,
                "checkReadiness",
                "Succeeds while this server can serve requests")
            .buildContent(
                Content.TEXT,
                exchange ->
                    completedFuture(checkReadiness(exchange, node, secretsKeyProblem.get()))),
        Route.defineRoute(
                "GET", "/metrics", READ, "getMetrics", "Get this server's Prometheus metrics")
            .forMonitoring()
            .withParameters(JOB_LIMIT)
            .buildContent(Content.TEXT, exchange -> getMetrics(exchange, node, metrics)),
        Route.defineRoute("GET", "/openapi.json", null, "getOpenApiDocument", "Get this document")
            .buildContent(Content.JSON, exchange -> exchange.runMonitoring(openApi)));
  }

  private static CompletableFuture<Content> getMetrics(
      Exchange exchange, ServerNode node, Supplier<String> metrics) {
    int jobLimit =
        Fields.requireRange(
            JOB_LIMIT.name(),
            Ints.saturatedCast(exchange.getParameter(JOB_LIMIT, DEFAULT_JOB_LIMIT)),
            0,
            MAX_JOB_LIMIT);
    return exchange.runMonitoring(() -> {
      boolean hasRecentState = node.hasRecentState();
      String jobMetrics =
          hasRecentState
              ? JobMetrics.renderMetrics(
                  node.getLocalState(), exchange.getScope()::isCovered, jobLimit)
              : "";
      String serverMetrics =
          ShareMetrics.filterSeries(
              metrics.get(),
              namespace -> hasRecentState && exchange.getScope().isCovered(namespace));
      return new Content(PROMETHEUS_TEXT, (serverMetrics + jobMetrics).getBytes(UTF_8));
    });
  }

  private static Content checkReadiness(
      Exchange exchange, ServerNode node, String secretsKeyProblem) {
    String reason =
        StringUtils.defaultIfEmpty(node.getStatus().unavailableReason(), secretsKeyProblem);
    if (!reason.isEmpty()) {
      throw new ProblemException(503, reason);
    }
    // Just after a pause, a write would be refused.
    exchange.checkClientIsWaiting();
    return OK;
  }
}
