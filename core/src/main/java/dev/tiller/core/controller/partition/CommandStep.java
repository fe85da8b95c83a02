package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.commands.Admission;
import dev.tiller.core.controller.commands.CommandConditions;
import dev.tiller.core.controller.commands.CommandRecords;
import dev.tiller.core.controller.commands.Commands;
import dev.tiller.core.controller.commands.KeyRetention;
import dev.tiller.core.controller.commands.NamespaceCommands;
import dev.tiller.core.decision.ProposedFork;
import dev.tiller.core.decision.Results;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.StateBudget;
import java.util.function.Consumer;

/** A user's command. A partition decides it only if it succeeds, and for the first time. */
final class CommandStep extends JobStep {
  private static final int COST = 300;
  private static final int TASK_COUNT = 6;

  final SubmittedCommand submitted;
  private final String namespace;
  private final Consumer<SubmittedCommand> decideSerially;

  /** Its predecessor is an earlier step of its job, whose record a partition cannot read. */
  boolean followsPredecessor;

  private CommandResult result = Results.UNCHANGED;
  private long keepUntilMillis;

  CommandStep(SubmittedCommand submitted, Flow flow, Consumer<SubmittedCommand> decideSerially) {
    super(Phase.COMMANDS, Commands.getJobName(submitted.command()), flow, COST);
    this.submitted = submitted;
    this.namespace = flow.namespace();
    this.decideSerially = decideSerially;
  }

  @Override
  int estimateTaskCount() {
    return TASK_COUNT;
  }

  @Override
  void runInPartition(Partition partition) {
    ProposedFork fork = partition.fork;
    ClusterState state = fork.getState();
    Command command = submitted.command();
    if (command.hasIdempotencyKey()
        && (state.findIdempotencyRecord(command.getIdempotencyKey()) != null
            || submitted.acceptedSequence() < state.getPreviousGeneration().firstSequence())) {
      fork.requireSerial();
    }
    Command conditions =
        followsPredecessor ? command.toBuilder().clearPredecessorKey().build() : command;
    if (CommandConditions.findRefusal(state, conditions) != null) {
      fork.requireSerial();
    }
    fork.setTokenName(command.getAudit().getTokenName());
    result =
        Admission.decideWithinBudget(
            fork,
            command,
            _ ->
                NamespaceCommands.decideWithinLimits(
                    fork, command, partition.jobCommands::decideCommand));
    // A refusal is final for its key, so it must not rest on a part of the state.
    if (result.getCode() != Code.APPLIED && result.getCode() != Code.UNCHANGED) {
      fork.requireSerial();
    }
    if (partition.shared.placements().findUnannouncedSystemJob(fork.getState(), jobName) != null) {
      fork.requireSerial();
    }
    if (command.hasIdempotencyKey()) {
      CommandRecords.appendRecords(fork, keepUntilMillis, command, result);
    }
  }

  /** Call it before {@link #runInPartition}. The record of a success has no text. */
  void reserveProtection(KeyRetention keyRetention) {
    if (submitted.command().hasIdempotencyKey()) {
      keepUntilMillis =
          keyRetention.reserveProtection(namespace, StateBudget.IDEMPOTENCY_RECORD_BYTES);
    }
  }

  /** Call it if the partition has not decided the command. */
  void releaseProtection(KeyRetention keyRetention) {
    if (keepUntilMillis != 0) {
      keyRetention.releaseProtection(namespace, StateBudget.IDEMPOTENCY_RECORD_BYTES);
    }
  }

  @Override
  void recordOutcome(SharedComponents shared, Outcome joined) {
    submitted.onDecided().accept(result, joined.byteCount());
  }

  @Override
  void runSerially(SharedComponents shared) {
    decideSerially.accept(submitted);
  }
}
