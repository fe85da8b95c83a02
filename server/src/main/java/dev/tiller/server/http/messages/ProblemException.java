package dev.tiller.server.http.messages;

import com.google.common.base.Throwables;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.Problem;
import dev.tiller.core.model.CommandResult;
import dev.tiller.server.admission.RefusedException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOError;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Ends a request with a problem document. It has no stack trace, so that refusing is cheap. */
public final class ProblemException extends RuntimeException {
  private static final Logger logger = LoggerFactory.getLogger(ProblemException.class);
  private static final int OUTCOME_UNKNOWN_STATUS = 504;

  private final int status;
  private final boolean outcomeUnknown;
  private final @Nullable String field;

  public ProblemException(int status, String detail) {
    this(status, detail, status == OUTCOME_UNKNOWN_STATUS);
  }

  public ProblemException(int status, String detail, boolean outcomeUnknown) {
    this(status, detail, outcomeUnknown, null);
  }

  private ProblemException(
      int status, String detail, boolean outcomeUnknown, @Nullable String field) {
    super(detail, null, false, false);
    this.field = field;
    this.status = status;
    this.outcomeUnknown = outcomeUnknown;
  }

  public static ProblemException createNotFound(String kind, Object name) {
    return new ProblemException(
        404, "%s %s does not exist".formatted(kind, InvalidFieldException.quoteValue(name)));
  }

  /** The field tells a client that the cause is what it names, and not this server. */
  public static ProblemException createForField(int status, String field, String reason) {
    return new ProblemException(status, field + ": " + reason, false, field);
  }

  public static ProblemException createPaused() {
    return new ProblemException(
        503, "this server was paused, and the request may have outlasted its client's timeout");
  }

  public static ProblemException createUnauthorized() {
    return new ProblemException(401, "the token is unknown, revoked or expired");
  }

  /** Returns {@code result} if its command succeeded, and otherwise throws. */
  public static CommandResult requireSuccess(CommandResult result) {
    if (!isSuccess(result)) {
      throw createRefusal(result);
    }
    return result;
  }

  public static boolean isSuccess(CommandResult result) {
    return result.getCode() == CommandResult.Code.APPLIED
        || result.getCode() == CommandResult.Code.UNCHANGED
        || result.getCode() == CommandResult.Code.BATCH_BEGUN;
  }

  private static ProblemException createRefusal(CommandResult result) {
    int status =
        switch (result.getCode()) {
          case INVALID -> 400;
          case UNAUTHORIZED -> 401;
          case FORBIDDEN -> 403;
          case NOT_FOUND -> 404;
          case PRECONDITION_FAILED -> 412;
          case PREDECESSOR_UNKNOWN -> 424;
          case CONFLICT -> 409;
          case OVERLOADED -> 429;
          case INTERNAL_ERROR, APPLIED, UNCHANGED, BATCH_BEGUN -> 500;
          case UNAVAILABLE -> 503;
          case OUTCOME_UNKNOWN, UNRECOGNIZED -> OUTCOME_UNKNOWN_STATUS;
        };
    return status == 401 ? createUnauthorized() : new ProblemException(status, result.getMessage());
  }

  /** Returns whether {@code failure} comes from a mapped file that is overwritten or unreadable. */
  public static boolean isFileFailure(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> cause instanceof IOError || cause instanceof InternalError);
  }

  /** Describes any failure of a request, and logs one that is a fault of the server. */
  public static Problem describeFailure(Throwable failure) {
    return switch (failure) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          describeFailure(wrapper.getCause());
      // A page renders its items while it is encoded.
      case JacksonException wrapper when wrapper.getCause() instanceof ProblemException cause ->
          describeFailure(cause);
      // A read has no effect, whatever became of its barrier.
      case RefusedException refused ->
          createProblem(
              refused.getCode() == CommandResult.Code.OVERLOADED ? 429 : 503,
              refused.getMessage(),
              false,
              null);
      case ProblemException known ->
          createProblem(known.status, known.getMessage(), known.outcomeUnknown, known.field);
      case InvalidFieldException invalid ->
          createProblem(
              400,
              invalid.getMessage(),
              false,
              invalid.getField().isEmpty() ? null : invalid.getField());
      case RejectedExecutionException _ ->
          createProblem(503, "the server is stopping", false, null);
      case Error error when isFileFailure(error) ->
          createProblem(503, "this server cannot read its snapshot", true, null);
      default -> {
        logger.error("request failed", failure);
        yield createProblem(500, "internal error; see the server's log", true, null);
      }
    };
  }

  private static Problem createProblem(
      int status, @Nullable String detail, boolean outcomeUnknown, @Nullable String field) {
    return new Problem(
        "about:blank",
        HttpResponseStatus.valueOf(status).reasonPhrase(),
        status,
        String.valueOf(detail),
        outcomeUnknown ? Problem.Outcome.UNKNOWN : Problem.Outcome.REFUSED,
        field);
  }
}
