package dev.tiller.client;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Problem;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Why an attempt failed. {@code problem} is null if the server did not answer. */
record AttemptFailure(String message, @Nullable Problem problem) {
  static final AttemptFailure NO_RESPONSE = new AttemptFailure("no server responded", null);

  private static final String FOREIGN_TITLE = "Unexpected response";

  /** Returns whether {@code problem} describes a reply that is not Tiller's, such as a proxy's. */
  static boolean isForeign(Problem problem) {
    return FOREIGN_TITLE.equals(problem.title());
  }

  /** Returns whether any other request could have failed in the same way. */
  boolean isOfServer() {
    return problem == null
        || (problem.status() >= 500 && isForeign(problem))
        || (problem.status() >= 503 && problem.field() == null);
  }

  static AttemptFailure fromException(ServerRoute route, Throwable cause) {
    return new AttemptFailure(
        route.name + ": " + Objects.requireNonNullElse(cause.getMessage(), cause.toString()), null);
  }

  static Problem parseProblem(HttpReply reply) {
    try {
      Problem problem = ApiJson.MAPPER.readValue(reply.body(), Problem.class);
      if (problem != null && problem.detail() != null && problem.outcome() != null) {
        return problem;
      }
    } catch (JacksonException _) {
      // The reply is not Tiller's, for example a proxy's; it is described below.
    }
    return new Problem(
        "about:blank",
        FOREIGN_TITLE,
        reply.status(),
        "HTTP status %d without a problem document".formatted(reply.status()),
        reply.status() < 500 ? Problem.Outcome.REFUSED : Problem.Outcome.UNKNOWN,
        null);
  }
}
