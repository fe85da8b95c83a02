package dev.tiller.server.http.routing;

import dev.tiller.client.Api;
import dev.tiller.core.controller.commands.KeyRetention;
import dev.tiller.core.model.BeginBatch;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.RecordAudit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.writes.AuditRecords;
import dev.tiller.server.http.writes.ServerClock;
import dev.tiller.server.http.writes.WriteRequest;
import dev.tiller.server.node.ServerNode;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Submits the commands of one write, under its idempotency key and before its deadline. */
public final class CommandSubmitter {
  final WriteRequest request;
  private final Exchange exchange;
  private final ServerNode node;
  private final LongSupplier pausedNanos;
  private final ServerClock.Deadline deadline;

  CommandSubmitter(
      Exchange exchange,
      WriteRequest request,
      LongSupplier pausedNanos,
      ServerClock.Deadline deadline) {
    this.exchange = exchange;
    this.request = request;
    this.node = exchange.node;
    this.pausedNanos = pausedNanos;
    this.deadline = deadline;
  }

  /** Returns a name that only a repeat of this write has too. */
  public String createRequestId() {
    return request.createRequestId();
  }

  /**
   * Decides the key and the predecessor of a batch before any of its items, so that a key that was
   * used for another request changes nothing.
   */
  public CompletableFuture<?> beginBatch() {
    return request.hasKeyOrPredecessor()
        ? exchange.submitCommand(createUnauditedCommand())
        : CompletableFuture.completedFuture(true);
  }

  /**
   * Completes once the predecessor is decided, for a write that reads the state before it submits
   * its command. If the predecessor is unknown, it fails, and the refusal is final for the key.
   */
  public CompletableFuture<?> awaitPredecessor() {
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
          return exchange.submitCommand(createEmptyCommand());
        });
  }

  public boolean hasKeyOrPredecessor() {
    return request.hasKeyOrPredecessor();
  }

  /**
   * Returns whether this server knows of another request with the key, which the leader refuses.
   */
  public boolean isKeyReused() {
    return request.hasRecordOfOtherHash(node.getLocalState(), 0);
  }

  /** Returns this server's record of the result of an earlier write with the same key, if any. */
  public @Nullable CommandResult findEarlierResult(int itemNumber) {
    return request.findResult(node.getLocalState(), itemNumber);
  }

  /**
   * For a write that this server could not submit: returns the result of an earlier write with the
   * same key, or fails with {@code failure}.
   */
  public CompletableFuture<CommandResult> recoverEarlierResult(int itemNumber, Throwable failure) {
    if (!request.hasKeyOrPredecessor()) {
      return CompletableFuture.failedFuture(failure);
    }
    // The local state may have lacked that result, which one after a read barrier has.
    return exchange
        .readState(_ -> Optional.ofNullable(findEarlierResult(itemNumber)))
        .thenCompose(earlier ->
            earlier
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.failedFuture(failure)));
  }

  /** Submits an item of a batch. {@code itemNumber} counts from 1, and gives it its own key. */
  public CompletableFuture<CommandResult> submitItem(Command.Builder command, int itemNumber) {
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
                System.nanoTime() - exchange.getStartNanos() + pausedNanos.getAsLong());
    if (exchange.resources.idempotencyRetention.mayHaveExpired(state, keyAgeMillis)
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
    if (!request.hasKeyOrPredecessor()) {
      return CompletableFuture.failedFuture(failure);
    }
    return submitItem(createUnauditedCommand(), itemNumber)
        .thenCompose(result ->
            result.getCode() == CommandResult.Code.BATCH_BEGUN
                ? CompletableFuture.failedFuture(failure)
                : CompletableFuture.completedFuture(result));
  }

  private CompletableFuture<CommandResult> forwardItem(Command.Builder command, int itemNumber) {
    return forwardCommand(command, itemNumber)
        .thenApplyAsync(result -> requireSuccess(result, itemNumber), exchange.eventLoop);
  }

  CompletableFuture<CommandResult> forwardCommand(Command.Builder command, int itemNumber) {
    exchange.checkClientIsWaiting();
    // The token may have expired while the body or a registry was awaited.
    Authenticator.requireUnexpired(exchange.getToken(), exchange.readWallMillis());
    String namespace =
        Api.isNamespaced(exchange.route.path)
            ? Objects.requireNonNullElse(exchange.getScope().findRequested(), Namespaces.DEFAULT)
            : "";
    command.setAudit(
        AuditRecords.describeCommand(command.build(), namespace, exchange.getPathName())
            .setTokenName(exchange.getToken().getName()));
    return node.submitCommand(
        request.completeCommand(command, itemNumber).build(),
        pausedNanos.getAsLong(),
        deadline.remainingNanos().getAsLong(),
        () -> !exchange.isClosed() && !deadline.hasPassed());
  }

  CommandResult requireSuccess(CommandResult result, int itemNumber) {
    ClusterState state = node.getLocalState();
    if (result.getCode() == CommandResult.Code.INVALID
        && KeyRetention.mayHaveLegacyRecords(state)
        && request.hasRecordOfOtherHash(state, itemNumber)) {
      throw new ProblemException(
          400,
          "Idempotency-Key was used before, possibly for this request before the upgrade from 0.1.0; read the job to learn the outcome",
          /* outcomeUnknown= */ true);
    }
    return ProblemException.requireSuccess(result);
  }

  private static Command.Builder createUnauditedCommand() {
    return Command.newBuilder().setBeginBatch(BeginBatch.getDefaultInstance());
  }

  static Command.Builder createEmptyCommand() {
    return Command.newBuilder().setRecordAudit(RecordAudit.getDefaultInstance());
  }
}
