package dev.tiller.server.http.routing;

import com.google.common.base.Splitter;
import dev.tiller.client.Api;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Page;
import dev.tiller.core.model.Token;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.StreamedContent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectReader;

/** One operation. Both the router and the OpenAPI document are built from the list of routes. */
public final class Route {
  final String method;
  final String path;
  final List<String> segments;
  final String operationId;
  final String summary;
  final Token.@Nullable Role role;
  final Token.@Nullable Permission permission;
  final List<Parameter<?>> parameters;
  final @Nullable ObjectReader bodyReader;
  final @Nullable JavaType responseType;
  final String responseMediaType;
  final boolean monitoring;
  final Function<Exchange, CompletableFuture<?>> handler;

  private Route(Builder builder, Function<Exchange, CompletableFuture<?>> handler) {
    this.method = builder.method;
    this.path = builder.path;
    this.segments = Splitter.on('/').omitEmptyStrings().splitToList(path);
    this.operationId = builder.operationId;
    this.summary = builder.summary;
    this.role = builder.role;
    this.permission = builder.permission;
    if (Api.isNamespaced(path)) {
      builder.withParameters(NamespaceScope.PARAMETER);
    }
    this.parameters = List.copyOf(builder.parameters);
    this.bodyReader =
        builder.bodyType == null ? null : ApiJson.createStrictReader(builder.bodyType);
    this.responseType = builder.responseType;
    this.responseMediaType = builder.responseMediaType;
    this.monitoring = builder.monitoring;
    this.handler = handler;
  }

  /** Returns whether the route changes one job or one drain, which have entity tags. */
  boolean takesPrecondition() {
    return path.startsWith("/v1/jobs/{name}") || path.equals("/v1/workers/{name}/drain");
  }

  /** Returns the text that follows the name of the route's role. */
  String describePermission() {
    return permission == null ? "" : ", or the permission " + ApiJson.formatEnum(permission);
  }

  /** Returns whether the request may change the cluster. */
  boolean isWrite() {
    // A login has no token to order its writes by.
    return !method.equals("GET")
        && role != null
        && (role != Token.Role.READ || method.equals("DELETE"));
  }

  /**
   * Starts a route. One segment of {@code path} may be "{name}" or "{id}". A null {@code role}
   * admits requests without a token.
   */
  public static Builder defineRoute(
      String method, String path, Token.@Nullable Role role, String operationId, String summary) {
    return new Builder(method, path, role, operationId, summary);
  }

  /** Returns the value of the path's variable, "" if it has none, or null if it does not match. */
  @Nullable String matchPath(List<String> requestSegments) {
    if (requestSegments.size() != segments.size()) {
      return null;
    }
    String variable = "";
    for (int index = 0; index < segments.size(); index++) {
      if (segments.get(index).charAt(0) == '{') {
        variable = requestSegments.get(index);
      } else if (!segments.get(index).equals(requestSegments.get(index))) {
        return null;
      }
    }
    return variable;
  }

  /** Collects the optional parts of a route. */
  public static final class Builder {
    private final String method;
    private final String path;
    private final Token.@Nullable Role role;
    private final String operationId;
    private final String summary;
    private final List<Parameter<?>> parameters = new ArrayList<>();
    private @Nullable Class<?> bodyType;
    private @Nullable JavaType responseType;
    private String responseMediaType = Content.JSON;
    private boolean monitoring;
    private Token.@Nullable Permission permission;

    private Builder(
        String method, String path, Token.@Nullable Role role, String operationId, String summary) {
      this.method = method;
      this.path = path;
      this.role = role;
      this.operationId = operationId;
      this.summary = summary;
    }

    public Builder withParameters(Parameter<?>... added) {
      parameters.addAll(List.of(added));
      return this;
    }

    public Builder withBody(Class<?> type) {
      bodyType = type;
      return this;
    }

    /** Also admits a token of a lower role that has {@code granted}. */
    public Builder withPermission(Token.Permission granted) {
      permission = granted;
      return this;
    }

    /** Exempts the route from the limits that other requests can exhaust. */
    public Builder forMonitoring() {
      monitoring = true;
      return this;
    }

    public <T> Route buildJson(Class<T> type, Function<Exchange, CompletableFuture<T>> handler) {
      responseType = ApiJson.MAPPER.constructType(type);
      return new Route(this, handler::apply);
    }

    public <T> Route buildPaged(
        Class<T> itemType, Function<Exchange, CompletableFuture<Page<T>>> handler) {
      responseType = ApiJson.MAPPER.getTypeFactory().constructParametricType(Page.class, itemType);
      return new Route(withParameters(Paging.LIMIT, Paging.PAGE_TOKEN), handler::apply);
    }

    /** Each item is created only while it is encoded. */
    public <T> Route buildArray(
        Class<T> itemType, Function<Exchange, CompletableFuture<Supplier<Stream<T>>>> handler) {
      responseType = ApiJson.MAPPER.getTypeFactory().constructArrayType(itemType);
      return new Route(
          this, exchange -> handler.apply(exchange).thenApply(StreamedContent::encodeArray));
    }

    public Route buildStream(
        String mediaType, Function<Exchange, CompletableFuture<StreamedContent>> handler) {
      responseMediaType = mediaType;
      return new Route(this, handler::apply);
    }

    public Route buildContent(
        String mediaType, Function<Exchange, CompletableFuture<Content>> handler) {
      responseMediaType = mediaType;
      return new Route(this, handler::apply);
    }
  }
}
