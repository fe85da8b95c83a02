package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.READ;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import dev.tiller.server.http.routing.Content;
import dev.tiller.server.http.routing.ProblemException;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.replica.ServerNode;
import java.util.List;
import java.util.function.Supplier;

/** The routes that describe one server, and need no quorum. */
public final class MonitoringEndpoints {
  private static final Content OK = new Content(Content.TEXT, "ok\n".getBytes(UTF_8));
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private MonitoringEndpoints() {}

  public static List<Route> createRoutes(
      ServerNode node, Supplier<String> metrics, Supplier<byte[]> openApiRenderer) {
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
            .buildContent(Content.TEXT, _ -> completedFuture(checkReadiness(node))),
        Route.defineRoute(
                "GET", "/metrics", READ, "getMetrics", "Get this server's Prometheus metrics")
            .forMonitoring()
            .buildContent(
                Content.TEXT,
                exchange ->
                    exchange.runMonitoring(
                        () -> new Content(PROMETHEUS_TEXT, metrics.get().getBytes(UTF_8)))),
        Route.defineRoute("GET", "/openapi.json", null, "getOpenApiDocument", "Get this document")
            .buildContent(Content.JSON, exchange -> exchange.runMonitoring(openApi)));
  }

  private static Content checkReadiness(ServerNode node) {
    String reason = node.getStatus().unavailableReason();
    if (!reason.isEmpty()) {
      throw new ProblemException(503, reason);
    }
    return OK;
  }
}
