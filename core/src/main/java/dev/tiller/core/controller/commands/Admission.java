package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.StateBudget;
import java.util.function.Function;

/** Refuses the commands that would grow the state beyond its budget. */
public final class Admission {
  private Admission() {}

  public static CommandResult decideWithinBudget(
      ProposedState proposed, Command command, Function<Command, CommandResult> decide) {
    ProposedState.Savepoint savepoint = proposed.createSavepoint();
    CommandResult result = decide.apply(command);
    String name =
        switch (command.getKindCase()) {
          case PUT_SECRET -> command.getPutSecret().getName();
          case RELEASE -> command.getRelease().getName();
          default -> Commands.getJobName(command);
        };
    String refusal =
        name.isEmpty()
            ? StateBudget.findRefusal(savepoint.state(), proposed.getState())
            : StateBudget.findRefusal(savepoint.state(), proposed.getState(), name);
    if (refusal == null || isExempt(savepoint.state(), command)) {
      return result;
    }
    proposed.rollBack(savepoint);
    return Results.createError(Code.CONFLICT, "%s", refusal);
  }

  /** These may add a version that shares its content, of which a job keeps only a few. */
  private static boolean isExempt(ClusterState before, Command command) {
    return switch (command.getKindCase()) {
      case STOP_JOB, REPAIR_JOB, WORKER_BATCH -> true;
      case SCALE_JOB -> {
        JobState job = before.findVisibleJob(command.getScaleJob().getName());
        yield job != null && command.getScaleJob().getCount() < job.getSpec().getCount();
      }
      default -> false;
    };
  }

  public static void recordBudget(ProposedState proposed, long budgetBytes) {
    ClusterInfo info = proposed.getState().getClusterInfo();
    if (info.getStateBudgetBytes() != budgetBytes) {
      proposed.commitTransaction(
          Transaction.newBuilder()
              .setClusterInfo(info.toBuilder().setStateBudgetBytes(budgetBytes))
              .build());
    }
  }
}
