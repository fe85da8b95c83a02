package dev.tiller.server.http.routing;

import static dev.tiller.client.json.InvalidFieldException.findNearestName;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.tiller.client.ApiHeaders;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.replica.ServerNode;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpServerRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One authenticated request, and a handler's only way to read and change the cluster. */
public final class Exchange {
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;
  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  private final Route route;
  private final String pathVariable;
  private final MultiMap query;
  private final @Nullable String idempotencyKey;
  private final String tokenHash;
  private final byte[] body;
  private final ServerNode node;
  private final Executor eventLoop;
  private final Executor scanExecutor;
  private boolean scan;

  Exchange(
      Route route,
      String pathVariable,
      HttpServerRequest request,
      String tokenHash,
      byte[] body,
      ServerNode node,
      Executor eventLoop,
      Executor scanExecutor) {
    this.route = route;
    this.pathVariable = pathVariable;
    this.query = parseQuery(request);
    this.idempotencyKey = request.getHeader(ApiHeaders.IDEMPOTENCY_KEY);
    this.tokenHash = tokenHash;
    this.body = body;
    this.node = node;
    this.eventLoop = eventLoop;
    this.scanExecutor = scanExecutor;
    if (route.role != null) {
      query.names().forEach(this::checkParameterName);
    }
    if (idempotencyKey != null
        && (idempotencyKey.isEmpty() || idempotencyKey.length() > MAX_IDEMPOTENCY_KEY_LENGTH)) {
      throw new InvalidFieldException(
          "Idempotency-Key", "must have 1 to %d characters".formatted(MAX_IDEMPOTENCY_KEY_LENGTH));
    }
  }

  /** Returns the decoded "{name}" of the route's path. */
  public String getPathName() {
    return pathVariable;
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

  /** Parses the body as the route's type. An empty body is an object without fields. */
  public <T> T parseBody(Class<T> type) {
    Object value;
    try {
      value =
          Objects.requireNonNull(route.bodyReader)
              .readValue(body.length == 0 ? EMPTY_OBJECT : body);
    } catch (JacksonException failure) {
      throw InvalidFieldException.from(failure);
    }
    if (value == null) {
      throw new InvalidFieldException("", "the body must be a JSON object");
    }
    return type.cast(value);
  }

  /** Runs {@code reader}, which must be quick, on a state that reflects every earlier write. */
  public <T> CompletableFuture<T> readState(Function<ClusterState, T> reader) {
    return node.readState().thenApplyAsync(state -> reader.apply(checkToken(state)), eventLoop);
  }

  /**
   * Like {@link #readState}, but off the event loops, for a {@code reader} that visits many
   * records.
   */
  public <T> CompletableFuture<T> scanState(Function<ClusterState, T> reader) {
    return node.readState()
        .thenApplyAsync(state -> reader.apply(checkToken(state)), getScanExecutor());
  }

  /** Returns the executor of {@link #scanState}, for work that needs no read barrier. */
  public Executor getScanExecutor() {
    scan = true;
    return scanExecutor;
  }

  boolean isScan() {
    return scan;
  }

  /** Throws unless the request's token is valid in {@code state}. */
  public ClusterState checkToken(ClusterState state) {
    Authenticator.requireValidToken(state, tokenHash);
    return state;
  }

  /**
   * Submits the request's command. The result fails with a problem unless the command succeeded.
   */
  public CompletableFuture<CommandResult> submitCommand(Command.Builder command) {
    return submitItem(command, 0);
  }

  /** Submits one of the request's commands, each of which has its own idempotency key. */
  public CompletableFuture<CommandResult> submitItem(Command.Builder command, int itemIndex) {
    command.setTokenHash(tokenHash).setIdempotencyKey(createIdempotencyKey(itemIndex));
    return node.submitCommand(command.build())
        .thenApplyAsync(ProblemException::requireSuccess, eventLoop);
  }

  /** Includes the token, so that one caller can neither replay nor block another's request. */
  private IdempotencyKey createIdempotencyKey(int itemIndex) {
    String key = idempotencyKey == null ? UUID.randomUUID().toString() : idempotencyKey;
    ByteBuffer hash =
        ByteBuffer.wrap(
            Hashing.sha256().hashString(tokenHash + itemIndex + ':' + key, UTF_8).asBytes());
    return IdempotencyKey.newBuilder().setHigh(hash.getLong()).setLow(hash.getLong()).build();
  }

  private static MultiMap parseQuery(HttpServerRequest request) {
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
