package dev.tiller.server.http.routing;

import com.google.common.collect.Iterables;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Token;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.http.limits.ReadLane;
import dev.tiller.server.http.messages.Caller;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.views.LeaseEnds;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.http.writes.ServerClock;
import dev.tiller.server.http.writes.WriteRequest;
import dev.tiller.server.node.ServerNode;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One authenticated request, and a handler's only way to read and change the cluster. */
public final class Exchange {

  /** A read of up to this many records takes well under a millisecond. */
  private static final int MAX_INLINE_RECORD_COUNT = 256;

  /** A read of more records is a scan. */
  public static final int MAX_LOOKUP_RECORD_COUNT = 5000;

  final Route route;
  private final String pathVariable;
  private final MultiMap query;
  private final HttpServerRequest request;
  private final HttpServerResponse response;
  private final @Nullable WriteRequest write;
  private final NamespaceScope scope;
  private final Caller caller;
  private final Flow flow;
  private final RequestBody body;
  final ServerNode node;
  final Executor eventLoop;
  final RequestResources resources;
  private final LongSupplier pausedNanos;
  private final ServerClock.Deadline deadline;
  private final @Nullable CommandSubmitter submitter;
  private final long startNanos = System.nanoTime();
  private @Nullable String entityTag;
  private final AtomicReference<ReadLane.@Nullable Permit> permit = new AtomicReference<>();
  private volatile ClusterState permitState = ClusterState.EMPTY;

  Exchange(
      Route route,
      String pathVariable,
      HttpServerRequest request,
      Caller caller,
      Flow flow,
      RequestBody body,
      ServerNode node,
      Executor eventLoop,
      RequestResources resources,
      LongSupplier pausedNanos,
      ServerClock.Deadline deadline) {
    this.route = route;
    this.pathVariable = pathVariable;
    this.request = request;
    this.query = QueryParameters.parseQuery(request);
    this.response = request.response();
    this.caller = caller;
    this.flow = flow;
    this.body = body;
    this.node = node;
    this.eventLoop = eventLoop;
    this.resources = resources;
    this.pausedNanos = pausedNanos;
    this.deadline = deadline;
    if (route.role != null) {
      QueryParameters.checkNames(route, query);
    }
    write =
        route.isWrite()
            ? new WriteRequest(caller, request.headers(), route.takesPrecondition())
            : null;
    submitter = write == null ? null : new CommandSubmitter(this, write, pausedNanos, deadline);
    try {
      scope =
          new NamespaceScope(
              caller.token(), route.role == null ? null : findParameter(NamespaceScope.PARAMETER));
    } catch (ProblemException refusal) {
      // A state in which the token has lost the namespace has every write that it made there.
      throw write != null && write.isKeyApplied(node.getLocalState())
          ? new ProblemException(
              403,
              refusal.getMessage() + "; an earlier request with this Idempotency-Key has succeeded",
              /* outcomeUnknown= */ true)
          : refusal;
    }
    Map<String, String> sortedQuery = new TreeMap<>();
    query.forEach(parameter -> sortedQuery.put(parameter.getKey(), parameter.getValue()));
    addToRequestHash(List.of(route.operationId, pathVariable, sortedQuery));
  }

  /** Returns the decoded "{name}" of the route's path. */
  public String getPathName() {
    return pathVariable;
  }

  /** Returns the state's name for the job of the route's path, in the request's namespace. */
  public String getJobName() {
    return scope.qualifyName(pathVariable);
  }

  /** Like {@link #getJobName}, for the job that {@code parameter} names. */
  public @Nullable String findJobName(Parameter<String> parameter) {
    String name = findParameter(parameter);
    return name == null ? null : scope.qualifyName(name);
  }

  /** Returns the host and port by which the client has reached this server. */
  public String getAuthority() {
    var authority = request.authority();
    if (authority == null) {
      throw new ProblemException(400, "the request has no valid Host header");
    }
    return authority.port() < 0 ? authority.host() : authority.host() + ":" + authority.port();
  }

  public NamespaceScope getScope() {
    return scope;
  }

  public long getPathId() {
    return Parameter.parseLong("id", pathVariable);
  }

  public <T> @Nullable T findParameter(Parameter<T> parameter) {
    String text = query.get(parameter.name());
    return text == null ? null : parameter.parseValue(text);
  }

  public <T> T getParameter(Parameter<T> parameter, T defaultValue) {
    return Objects.requireNonNullElse(findParameter(parameter), defaultValue);
  }

  public int getMaxLeaseMillis() {
    return node.getMaxLeaseMillis();
  }

  /** See {@link ServerNode#readWallMillis}. */
  public long readWallMillis() {
    return node.readWallMillis();
  }

  public LeaseEnds createLeaseEnds() {
    return new LeaseEnds(node::getAgesBySequence, node::readWallMillis);
  }

  public Token getToken() {
    return caller.token();
  }

  /** Returns the flow that pays for this request. */
  public Flow getFlow() {
    return flow;
  }

  /** Returns the {@link System#nanoTime} at which the request's handler started. */
  public long getStartNanos() {
    return startNanos;
  }

  public Visibility getVisibility() {
    return Visibility.forToken(caller.token());
  }

  /** Parses the body as the route's type. Call it once, before the handler returns. */
  public <T> T parseBody(Class<T> type) {
    return parseBody(type, value -> value);
  }

  /** A repeat of the write may have another body with the same {@code getIdentity}. */
  public <T> T parseBody(Class<T> type, Function<T, Object> getIdentity) {
    T value = type.cast(body.parseValue(Objects.requireNonNull(route.bodyReader)));
    addToRequestHash(getIdentity.apply(value));
    return value;
  }

  /** Makes {@code part} one of the values that a repeat of a write must have too. */
  public void addToRequestHash(Object part) {
    if (write != null) {
      write.addToHash(part);
    }
  }

  /** Gives the response an ETag. */
  public void setEntityTag(String tag) {
    entityTag = tag;
  }

  @Nullable String findEntityTag() {
    return entityTag;
  }

  /** Runs {@code reader}, which must be quick, on a state that reflects every earlier write. */
  public <T> CompletableFuture<T> readState(Function<ClusterState, T> reader) {
    return readState(_ -> 0, reader);
  }

  /**
   * Like {@link #readState(Function)}, for a {@code reader} that visits and renders about as many
   * records as {@code countRecords} returns. Unless those are few, it waits for a permit, which it
   * holds until the response is written or {@link #releasePermit} is called.
   */
  public <T> CompletableFuture<T> readState(
      ToLongFunction<ClusterState> countRecords, Function<ClusterState, T> reader) {
    return readFrom(node.readState(), countRecords, reader);
  }

  /** Like {@link #readState}, for a {@code reader} that may visit the whole cluster. */
  public <T> CompletableFuture<T> scanState(Function<ClusterState, T> reader) {
    return readState(_ -> Long.MAX_VALUE, reader);
  }

  /** Like {@link #readState}, on this server's latest state, which may be stale. */
  public <T> CompletableFuture<T> readLocalState(
      ToLongFunction<ClusterState> countRecords, Function<ClusterState, T> reader) {
    return readFrom(CompletableFuture.completedFuture(node.getLocalState()), countRecords, reader);
  }

  /** Like {@link #scanState}, on the threads of writes, which never wait for a read. */
  public <T> CompletableFuture<T> prepareWrite(Function<ClusterState, T> reader) {
    return readState(state -> state)
        .thenCompose(state ->
            resources.runParser(
                flow, () -> CompletableFuture.completedFuture(reader.apply(state))));
  }

  /** Runs {@code reader} on the threads that only monitoring uses. */
  public <T> CompletableFuture<T> runMonitoring(Supplier<T> reader) {
    return runInLane(resources.monitoring, reader);
  }

  /** Runs {@code lookup}, which may block, within the token's share of {@code namespace}. */
  public <T> CompletableFuture<T> runRegistryLookup(String namespace, Supplier<T> lookup) {
    return resources.runRegistryLookup(
        NamespaceScope.selectFlow(node.getLocalState(), caller.token(), namespace), lookup);
  }

  /** Starts {@code read}, which asks a worker for a task's output, in the turn of the flow. */
  public <T> CompletableFuture<T> runLogRead(
      String workerName, Supplier<CompletableFuture<T>> read) {
    return resources.runLogRead(flow, workerName, read);
  }

  /** Lets other reads run. Call it before waiting for anything else than the client. */
  public void releasePermit() {
    permitState = ClusterState.EMPTY;
    ReadLane.Permit held = permit.getAndSet(null);
    if (held != null) {
      held.release();
    }
  }

  ReadLane.@Nullable Permit getPermit() {
    return permit.get();
  }

  /** Returns the state that was read under the permit, which the response may refer to. */
  ClusterState getPermitState() {
    return permitState;
  }

  /** Runs the route's handler, off the event loop if it has a large body to parse. */
  CompletableFuture<?> runHandler() {
    return body.isLarge() ? runOffEventLoop(this::callHandler) : callHandler();
  }

  /** Runs {@code validation} of the parsed body, off the event loop if {@code isCostly}. */
  public <T> CompletableFuture<T> runValidation(
      boolean isCostly, Supplier<CompletableFuture<T>> validation) {
    // The handler of a large body has left the event loop already.
    return isCostly && !body.isLarge() ? runOffEventLoop(validation) : validation.get();
  }

  private <T> CompletableFuture<T> runOffEventLoop(Supplier<CompletableFuture<T>> step) {
    if (route.isWrite()) {
      return resources.runParser(flow, step);
    }
    return acquirePermit(resources.lookups)
        .thenCompose(granted ->
            CompletableFuture.completedFuture(this).thenComposeAsync(_ -> step.get(), granted));
  }

  private CompletableFuture<?> callHandler() {
    if (route.bodyReader == null && !body.isEmpty()) {
      // A misplaced parameter, such as that of a compare-and-set, must not be ignored.
      JsonNode fields = (JsonNode) body.parseValue(ApiJson.createStrictReader(JsonNode.class));
      if (!fields.isNull() && !(fields.isObject() && fields.isEmpty())) {
        throw new InvalidFieldException(
            StringUtils.abbreviate(Iterables.getFirst(fields.propertyNames(), ""), 64),
            "this request takes no body; its parameters belong in the query");
      }
    }
    return route.handler.apply(this);
  }

  private <T> CompletableFuture<T> readFrom(
      CompletableFuture<ClusterState> source,
      ToLongFunction<ClusterState> countRecords,
      Function<ClusterState, T> reader) {
    return source.thenComposeAsync(
        state -> {
          long recordCount = countRecords.applyAsLong(checkToken(state));
          if (recordCount <= MAX_INLINE_RECORD_COUNT) {
            return CompletableFuture.completedFuture(reader.apply(state));
          }
          return runInLane(
              recordCount <= MAX_LOOKUP_RECORD_COUNT ? resources.lookups : resources.scans,
              () -> {
                permitState = state;
                return reader.apply(state);
              });
        },
        eventLoop);
  }

  private <T> CompletableFuture<T> runInLane(ReadLane lane, Supplier<T> reader) {
    return acquirePermit(lane)
        .thenCompose(granted -> CompletableFuture.supplyAsync(reader, granted));
  }

  private CompletableFuture<ReadLane.Permit> acquirePermit(ReadLane lane) {
    releasePermit();
    return lane.acquirePermit(flow, route.operationId)
        .thenApply(granted -> {
          permit.set(granted);
          return granted;
        });
  }

  /** Throws unless the request's token is valid in {@code state}, and unchanged. */
  public ClusterState checkToken(ClusterState state) {
    if (!Authenticator.requireUnexpired(state.findToken(caller.token().getHash()), readWallMillis())
        .equals(caller.token())) {
      // The token is still valid, but this request's scope was derived from its former namespaces.
      throw new ProblemException(503, "the token has changed meanwhile; repeat the request");
    }
    return state;
  }

  /**
   * Submits the request's command. The result fails with a problem unless the command succeeded.
   */
  public CompletableFuture<CommandResult> submitCommand(Command.Builder command) {
    return getSubmitter().submitItem(command, 0);
  }

  /** Only a write has one. */
  public CommandSubmitter getSubmitter() {
    return Objects.requireNonNull(submitter);
  }

  boolean isKeyRefused() {
    return write != null && write.isKeyRefused(node.getLocalState());
  }

  /** Throws if the client may have given up, so that the request could undo its later changes. */
  public void checkClientIsWaiting() {
    if (pausedNanos.getAsLong() >= Timeouts.MAX_COMMAND_DELAY_NANOS) {
      throw ProblemException.createPaused();
    }
    deadline.requireNotPassed();
    checkRequestIsOpen();
  }

  /** Throws once the client has closed the request. Thread-safe. */
  public void checkRequestIsOpen() {
    if (isClosed()) {
      throw new ProblemException(503, "the client no longer waits for the response");
    }
  }

  boolean isClosed() {
    return response.closed();
  }
}
