package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.StateBudget;

/** Writes the idempotency record and the audit record of a decided command. */
public final class CommandRecords {
  private CommandRecords() {}

  /** Returns the hash that tells a repeat of {@code command} from another use of its key. */
  public static long hashCommand(Command command) {
    return command.hasRequestHash() ? command.getRequestHash() : Digests.hashRecord(0, command);
  }

  /** A refusal is recorded too: a delayed copy of the command must not succeed later. */
  public static void writeRecords(
      ProposedState proposed,
      KeyRetention keyRetention,
      Command command,
      long commandHash,
      CommandResult result) {
    IdempotencyRecord.Builder record = createRecord(command, commandHash, result);
    record.setKeepUntilMs(
        keyRetention.reserveProtection(
            Commands.getFlow(proposed.getState(), command).namespace(),
            StateBudget.chargeIdempotencyRecord(record)));
    Transaction.Builder transaction = Transaction.newBuilder().addIdempotencyRecords(record);
    if (isAudited(command, result)) {
      transaction.setAudit(AuditPolicy.createWrite(proposed, command.getAudit(), result));
    }
    proposed.commitTransaction(transaction.build());
  }

  /**
   * The same in a partition, which sees no other's records. So {@code keepUntilMillis} is reserved
   * before the round, and {@link #writeAuditChunks} follows it.
   */
  public static void appendRecords(
      ProposedState proposed, long keepUntilMillis, Command command, CommandResult result) {
    Transaction.Builder transaction =
        Transaction.newBuilder()
            .addIdempotencyRecords(
                createRecord(command, hashCommand(command), result)
                    .setKeepUntilMs(keepUntilMillis));
    if (isAudited(command, result)) {
      transaction.setAudit(
          AuditWrite.newBuilder()
              .addRecords(AuditPolicy.createRecord(proposed, command.getAudit(), result)));
    }
    proposed.commitTransaction(transaction.build());
  }

  /** Bounds the audit log after at most {@code recordCount} records were appended. */
  public static void writeAuditChunks(ProposedState proposed, long recordCount) {
    for (int count = 0; count < recordCount; count++) {
      AuditWrite write = AuditPolicy.createChunkWrite(proposed);
      if (write.equals(AuditWrite.getDefaultInstance())) {
        return;
      }
      proposed.commitTransaction(Transaction.newBuilder().setAudit(write).build());
    }
  }

  private static IdempotencyRecord.Builder createRecord(
      Command command, long commandHash, CommandResult result) {
    return IdempotencyRecord.newBuilder()
        .setKey(command.getIdempotencyKey())
        .setCommandHash(commandHash)
        .setResult(result);
  }

  private static boolean isAudited(Command command, CommandResult result) {
    return command.hasAudit() && result.getCode() == CommandResult.Code.APPLIED;
  }
}
