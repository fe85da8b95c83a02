package dev.tiller.server.http.endpoints;

import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.JobChange;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Namespaces;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Renders the results of commands that succeeded. */
final class Results {
  private Results() {}

  static CompletableFuture<Acknowledgement> submitAndAcknowledge(
      Exchange exchange, Command.Builder command) {
    return exchange.submitCommand(command).thenApply(Results::renderAcknowledgement);
  }

  /** Gives a repeat of a decided write its first result, and any other write {@code failure}. */
  static CompletableFuture<Acknowledgement> acknowledgeRepeat(
      Exchange exchange, Throwable failure) {
    return exchange
        .getSubmitter()
        .recoverEarlierResult(0, failure)
        .thenApply(ProblemException::requireSuccess)
        .thenApply(Results::renderAcknowledgement);
  }

  static Acknowledgement renderAcknowledgement(CommandResult result) {
    return new Acknowledgement(getOutcome(result));
  }

  /**
   * Renders the first result of a write whose repeat has failed validation.
   *
   * @param namespace the one in the request's body, if any
   */
  static JobChange renderRepeatedChange(
      Exchange exchange, @Nullable String namespace, String localName, CommandResult result) {
    String selected =
        namespace == null
            ? Objects.requireNonNullElse(exchange.getScope().findRequested(), Namespaces.DEFAULT)
            : namespace;
    return renderJobChange(
        Namespaces.qualifyName(selected, localName), ProblemException.requireSuccess(result));
  }

  static JobChange renderJobChange(String requestedName, CommandResult result) {
    String name = result.getJobName().isEmpty() ? requestedName : result.getJobName();
    return new JobChange(
        Namespaces.getLocalName(name),
        result.getJobVersion(),
        getOutcome(result),
        Namespaces.getNamespace(name),
        null,
        result.getRunId() == 0 ? null : result.getRunId());
  }

  private static ChangeOutcome getOutcome(CommandResult result) {
    if (result.getCode() == CommandResult.Code.UNCHANGED) {
      return ChangeOutcome.UNCHANGED;
    }
    return result.getCreated() ? ChangeOutcome.CREATED : ChangeOutcome.UPDATED;
  }
}
