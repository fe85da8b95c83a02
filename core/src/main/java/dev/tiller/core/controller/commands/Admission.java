package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.StateBudget;
import java.util.function.Function;

/**
 * Refuses the commands that would grow the state beyond its budget, whatever their kind. Stops,
 * scale-downs and purges always pass because they add nothing to the charge.
 */
public final class Admission {
  private Admission() {}

  public static CommandResult decideWithinBudget(
      ProposedState proposed, Command command, Function<Command, CommandResult> decide) {
    if (command.hasWorkerBatch()) {
      // It holds the changes of many workers, each of which is admitted by itself.
      return decide.apply(command);
    }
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
    if (refusal == null) {
      return result;
    }
    proposed.rollBack(savepoint);
    return Results.createError(Code.CONFLICT, "%s", refusal);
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
