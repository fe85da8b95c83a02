package dev.tiller.server.http.routing;

import static dev.tiller.client.json.InvalidFieldException.findNearestName;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import com.google.common.collect.Iterables;
import dev.tiller.client.Api;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.controller.commands.KeyRetention;
import dev.tiller.core.controller.commands.MembershipRequests;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.BeginBatch;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.RecordAudit;
import dev.tiller.core.model.Token;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.http.limits.ReadLane;
import dev.tiller.server.http.messages.Caller;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.views.LeaseEnds;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.http.writes.AuditRecords;
import dev.tiller.server.http.writes.ServerClock;
import dev.tiller.server.http.writes.WriteRequest;
import dev.tiller.server.node.ServerNode;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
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

  private static final int AUDIT_ITEM_NUMBER = 1;
  private static final Map<CommandResult.Code, Integer> ITEM_NUMBERS_BY_CODE =
      Map.of(CommandResult.Code.APPLIED, 2, CommandResult.Code.UNCHANGED, 3);

  private final Route route;
  private final String pathVariable;
  private final MultiMap query;
  private final HttpServerRequest request;
  private final HttpServerResponse response;
  private final @Nullable WriteRequest write;
  private final NamespaceScope scope;
  private final Caller caller;
  private final Flow flow;
  private final RequestBody body;
  private final ServerNode node;
  private final Executor eventLoop;
  private final RequestResources resources;
  private final LongSupplier pausedNanos;
  private final ServerClock.Deadline deadline;
  private final long startNanos = System.nanoTime();
  private @Nullable String entityTag;
  private final AtomicReference<ReadLane.@Nullable Permit> permit = new AtomicReference<>();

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
    this.deadline = deadline;
    this.pausedNanos = pausedNanos;
    this.route = route;
    this.pathVariable = pathVariable;
    this.query = parseQuery(request);
    this.request = request;
    this.response = request.response();
    this.caller = caller;
    this.flow = flow;
    this.body = body;
    this.node = node;
    this.eventLoop = eventLoop;
    this.resources = resources;
    if (route.role != null) {
      query.names().forEach(this::checkParameterName);
    }
    write =
        route.isWrite()
            ? new WriteRequest(caller, request.headers(), route.takesPrecondition())
            : null;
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

  /** Returns a name that only a repeat of this write has too. */
  public String createRequestId() {
    return Objects.requireNonNull(write).createRequestId();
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
    ReadLane.Permit held = permit.getAndSet(null);
    if (held != null) {
      held.release();
    }
  }

  ReadLane.@Nullable Permit getPermit() {
    return permit.get();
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
              () -> reader.apply(state));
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
    return submitItem(command, 0);
  }

  /**
   * Decides the key and the predecessor of a batch before any of its items, so that a key that was
   * used for another request changes nothing.
   */
  public CompletableFuture<?> beginBatch() {
    return Objects.requireNonNull(write).hasKeyOrPredecessor()
        ? submitCommand(createUnauditedCommand())
        : CompletableFuture.completedFuture(true);
  }

  /**
   * Completes once the predecessor is decided, for a write that reads the state before it submits
   * its command. If the predecessor is unknown, it fails, and the refusal is final for the key.
   */
  public CompletableFuture<?> awaitPredecessor() {
    WriteRequest request = Objects.requireNonNull(write);
    if (!request.hasPredecessor() || findEarlierResult(0) != null) {
      return CompletableFuture.completedFuture(true);
    }
    return submitItem(createUnauditedCommand(), WriteRequest.PREDECESSOR_ITEM_NUMBER)
        .exceptionallyCompose(failure -> {
          CommandResult result = findEarlierResult(WriteRequest.PREDECESSOR_ITEM_NUMBER);
          if (result == null || result.getCode() != CommandResult.Code.PREDECESSOR_UNKNOWN) {
            return CompletableFuture.failedFuture(failure);
          }
          request.markPredecessorUnknown();
          return submitCommand(createEmptyCommand());
        });
  }

  /** Returns this server's record of the result of an earlier write with the same key, if any. */
  public @Nullable CommandResult findEarlierResult(int itemNumber) {
    return Objects.requireNonNull(write).findResult(node.getLocalState(), itemNumber);
  }

  /**
   * For a write that this server could not submit: returns the result of an earlier write with the
   * same key, or fails with {@code failure}.
   */
  public CompletableFuture<CommandResult> recoverEarlierResult(int itemNumber, Throwable failure) {
    if (!Objects.requireNonNull(write).hasKeyOrPredecessor()) {
      return CompletableFuture.failedFuture(failure);
    }
    // The local state may have lacked that result, which one after a read barrier has.
    return readState(_ -> Optional.ofNullable(findEarlierResult(itemNumber)))
        .thenCompose(earlier ->
            earlier
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.failedFuture(failure)));
  }

  boolean isKeyRefused() {
    return write != null && write.isKeyRefused(node.getLocalState());
  }

  /** Submits an item of a batch. {@code itemNumber} counts from 1, and gives it its own key. */
  public CompletableFuture<CommandResult> submitItem(Command.Builder command, int itemNumber) {
    WriteRequest request = Objects.requireNonNull(write);
    ClusterState state = node.getLocalState();
    CommandResult earlier =
        request.getKeyAgeMillis() > 0 && node.isAcceptingRequests()
            ? request.findResult(state, itemNumber)
            : null;
    if (earlier != null) {
      // The leader could drop the record before the command reaches it.
      return CompletableFuture.completedFuture(earlier).thenApply(ProblemException::requireSuccess);
    }
    long keyAgeMillis =
        request.getKeyAgeMillis()
            + deadline.transitMillis()
            + TimeUnit.NANOSECONDS.toMillis(
                System.nanoTime() - startNanos + pausedNanos.getAsLong());
    if (resources.idempotencyRetention.mayHaveExpired(state, keyAgeMillis)
        && request.isKeyMissing(state, itemNumber)) {
      return CompletableFuture.failedFuture(
          new ProblemException(
              409,
              "Idempotency-Key was first sent %d ms ago, so the result of an earlier attempt may have expired"
                  .formatted(keyAgeMillis),
              /* outcomeUnknown= */ true));
    }
    return CompletableFuture.completedFuture(command)
        .thenCompose(_ -> forwardItem(command, itemNumber));
  }

  /**
   * Uses the key of a batch's item without a change, so that a repeat of it gets BATCH_BEGUN, and
   * fails with {@code failure}. If another attempt has decided the item, returns that result.
   */
  public CompletableFuture<CommandResult> skipItem(int itemNumber, Throwable failure) {
    if (!Objects.requireNonNull(write).hasKeyOrPredecessor()) {
      return CompletableFuture.failedFuture(failure);
    }
    return submitItem(createUnauditedCommand(), itemNumber)
        .thenCompose(result ->
            result.getCode() == CommandResult.Code.BATCH_BEGUN
                ? CompletableFuture.failedFuture(failure)
                : CompletableFuture.completedFuture(result));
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
    if (response.closed()) {
      throw new ProblemException(503, "the client no longer waits for the response");
    }
  }

  private CompletableFuture<CommandResult> forwardItem(Command.Builder command, int itemNumber) {
    return forwardCommand(command, itemNumber)
        .thenApplyAsync(result -> requireSuccess(result, itemNumber), eventLoop);
  }

  private CompletableFuture<CommandResult> forwardCommand(Command.Builder command, int itemNumber) {
    checkClientIsWaiting();
    // The token may have expired while the body or a registry was awaited.
    Authenticator.requireUnexpired(caller.token(), readWallMillis());
    String namespace =
        Api.isNamespaced(route.path)
            ? Objects.requireNonNullElse(scope.findRequested(), Namespaces.DEFAULT)
            : "";
    command.setAudit(
        AuditRecords.describeCommand(command.build(), namespace, pathVariable)
            .setTokenName(caller.token().getName()));
    return node.submitCommand(
        Objects.requireNonNull(write).completeCommand(command, itemNumber).build(),
        pausedNanos.getAsLong(),
        deadline.remainingNanos().getAsLong(),
        () -> !response.closed() && !deadline.hasPassed());
  }

  private CommandResult requireSuccess(CommandResult result, int itemNumber) {
    ClusterState state = node.getLocalState();
    if (result.getCode() == CommandResult.Code.INVALID
        && KeyRetention.mayHaveLegacyRecords(state)
        && Objects.requireNonNull(write).hasRecordOfOtherHash(state, itemNumber)) {
      throw new ProblemException(
          400,
          "Idempotency-Key was used before, possibly for this request before the upgrade from 0.1.0; read the job to learn the outcome",
          /* outcomeUnknown= */ true);
    }
    return ProblemException.requireSuccess(result);
  }

  /**
   * For a change that the controller does not decide, and so cannot order: checks the token and
   * records {@code audit}, before the change is made.
   */
  public CompletableFuture<?> recordAudit(AuditRecord.Builder audit) {
    return recordAudit(audit, RecordAudit.newBuilder());
  }

  private CompletableFuture<CommandResult> recordAudit(
      AuditRecord.Builder audit, RecordAudit.Builder command) {
    if (Objects.requireNonNull(write).hasPredecessor()) {
      throw new InvalidFieldException("Tiller-After", "does not apply to this request");
    }
    return beginBatch()
        .thenCompose(_ ->
            submitItem(
                Command.newBuilder().setRecordAudit(command).setAudit(audit), AUDIT_ITEM_NUMBER));
  }

  /** Returns whether an earlier request with the same key has passed {@link #recordAudit}. */
  public boolean hasEarlierAuditRecord() {
    return findEarlierResult(AUDIT_ITEM_NUMBER) != null;
  }

  /**
   * Records {@code audit}, and submits a command that the controller does not decide. Its success
   * is recorded as a further item, so that a repeat gets the same result.
   */
  public CompletableFuture<CommandResult> submitMembershipCommand(
      AuditRecord.Builder audit, Command.Builder command) {
    return recordAudit(audit, RecordAudit.newBuilder().setReturnsPosition(true))
        .thenCompose(recorded -> {
          if (recorded.hasPosition()) {
            command.setPosition(recorded.getPosition());
          }
          return forwardMembershipCommand(command.build());
        });
  }

  private CompletableFuture<CommandResult> forwardMembershipCommand(Command command) {
    for (Map.Entry<CommandResult.Code, Integer> item : ITEM_NUMBERS_BY_CODE.entrySet()) {
      if (findEarlierResult(item.getValue()) != null) {
        return CompletableFuture.completedFuture(
            CommandResult.newBuilder().setCode(item.getKey()).build());
      }
    }
    return prepareWrite(state ->
            Optional.ofNullable(MembershipRequests.checkAuditLog(state.getAuditLog(), command)))
        .thenComposeAsync(
            checked ->
                checked.isPresent()
                    ? forwardCommand(checked.get().toBuilder(), 0)
                    : CompletableFuture.completedFuture(MembershipRequests.SUPERSEDED),
            eventLoop)
        .thenComposeAsync(
            result -> {
              if (result.getCode() == CommandResult.Code.PRECONDITION_FAILED) {
                throw new ProblemException(409, result.getMessage(), /* outcomeUnknown= */ true);
              }
              return recordSuccess(requireSuccess(result, 0)).thenApply(_ -> result);
            },
            eventLoop);
  }

  /** A server that has removed itself can record nothing, and must answer nevertheless. */
  private CompletableFuture<?> recordSuccess(CommandResult result) {
    int itemNumber = Objects.requireNonNull(ITEM_NUMBERS_BY_CODE.get(result.getCode()));
    return node.submitCommand(
            Objects.requireNonNull(write).completeCommand(createEmptyCommand(), itemNumber).build())
        .copy()
        .completeOnTimeout(result, Timeouts.STALL_NANOS, TimeUnit.NANOSECONDS);
  }

  private static Command.Builder createUnauditedCommand() {
    return Command.newBuilder().setBeginBatch(BeginBatch.getDefaultInstance());
  }

  private static Command.Builder createEmptyCommand() {
    return Command.newBuilder().setRecordAudit(RecordAudit.getDefaultInstance());
  }

  static MultiMap parseQuery(HttpServerRequest request) {
    try {
      return request.params();
    } catch (IllegalArgumentException invalid) {
      throw new ProblemException(400, "the query string is malformed");
    }
  }

  /** A misspelt parameter, such as that of a compare-and-set, must not be ignored. */
  private void checkParameterName(String name) {
    List<String> validNames = route.parameters.stream().map(Parameter::name).toList();
    if (!validNames.contains(name)) {
      throw new InvalidFieldException(
          name,
          validNames.isEmpty()
              ? "this request takes no query parameters"
              : "unknown query parameter; the nearest valid name is "
                  + quoteValue(findNearestName(name, validNames)));
    }
    if (query.getAll(name).size() > 1) {
      throw new InvalidFieldException(name, "is given more than once");
    }
  }
}
