package dev.tiller.server.http.endpoints;

import dev.tiller.client.model.JobChange;
import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A change of a job that is ready for the leader.
 *
 * @param earlierResult if not null, the request repeats a decided one, and is not submitted again
 */
record PreparedChange(
    Command.Builder command, @Nullable CommandResult earlierResult, List<String> warnings) {

  PreparedChange(Command.Builder command) {
    this(command, null, List.of());
  }

  /** {@code itemNumber} is 0 for the request's own change, and counts a batch's items from 1. */
  CompletableFuture<JobChange> submitChange(Exchange exchange, int itemNumber) {
    CompletableFuture<CommandResult> decided =
        earlierResult == null
            ? exchange.getSubmitter().submitItem(command, itemNumber)
            : CompletableFuture.completedFuture(earlierResult)
                .thenApply(ProblemException::requireSuccess);
    return decided.thenApply(result -> {
      if (result.getCode() == CommandResult.Code.BATCH_BEGUN) {
        throw new ProblemException(
            409,
            "the item failed in another attempt with this Idempotency-Key; submit it with a new key");
      }
      return Results.renderJobChange(Commands.getJobName(command.build()), result)
          .withWarnings(warnings);
    });
  }
}
