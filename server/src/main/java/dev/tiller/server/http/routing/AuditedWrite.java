package dev.tiller.server.http.routing;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.controller.commands.MembershipRequests;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.RecordAudit;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.http.messages.ProblemException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A write that the controller does not decide, and so cannot order or record by itself. */
public final class AuditedWrite {
  private static final int AUDIT_ITEM_NUMBER = 1;
  private static final Map<CommandResult.Code, Integer> ITEM_NUMBERS_BY_CODE =
      Map.of(CommandResult.Code.APPLIED, 2, CommandResult.Code.UNCHANGED, 3);

  private final Exchange exchange;
  private final CommandSubmitter submitter;

  public AuditedWrite(Exchange exchange) {
    this.exchange = exchange;
    this.submitter = exchange.getSubmitter();
  }

  /** Checks the token and records {@code audit}, before the change is made. */
  public CompletableFuture<?> recordAudit(AuditRecord.Builder audit) {
    return recordAudit(audit, RecordAudit.newBuilder());
  }

  private CompletableFuture<CommandResult> recordAudit(
      AuditRecord.Builder audit, RecordAudit.Builder command) {
    if (submitter.request.hasPredecessor()) {
      throw new InvalidFieldException("Tiller-After", "does not apply to this request");
    }
    return submitter
        .beginBatch()
        .thenCompose(_ ->
            submitter.submitItem(
                Command.newBuilder().setRecordAudit(command).setAudit(audit), AUDIT_ITEM_NUMBER));
  }

  /** Returns whether an earlier request with the same key has passed {@link #recordAudit}. */
  public boolean hasEarlierAuditRecord() {
    return submitter.findEarlierResult(AUDIT_ITEM_NUMBER) != null;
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
      if (submitter.findEarlierResult(item.getValue()) != null) {
        return CompletableFuture.completedFuture(
            CommandResult.newBuilder().setCode(item.getKey()).build());
      }
    }
    return exchange
        .prepareWrite(state ->
            Optional.ofNullable(MembershipRequests.checkAuditLog(state.getAuditLog(), command)))
        .thenComposeAsync(
            checked ->
                checked.isPresent()
                    ? submitter.forwardCommand(checked.get().toBuilder(), 0)
                    : CompletableFuture.completedFuture(MembershipRequests.SUPERSEDED),
            exchange.eventLoop)
        .thenComposeAsync(
            result -> {
              if (result.getCode() == CommandResult.Code.PRECONDITION_FAILED) {
                throw new ProblemException(409, result.getMessage(), /* outcomeUnknown= */ true);
              }
              return recordSuccess(submitter.requireSuccess(result, 0)).thenApply(_ -> result);
            },
            exchange.eventLoop);
  }

  /** A server that has removed itself can record nothing, and must answer nevertheless. */
  private CompletableFuture<?> recordSuccess(CommandResult result) {
    int itemNumber = Objects.requireNonNull(ITEM_NUMBERS_BY_CODE.get(result.getCode()));
    return exchange
        .node
        .submitCommand(
            submitter
                .request
                .completeCommand(CommandSubmitter.createEmptyCommand(), itemNumber)
                .build())
        .copy()
        .completeOnTimeout(result, Timeouts.STALL_NANOS, TimeUnit.NANOSECONDS);
  }
}
