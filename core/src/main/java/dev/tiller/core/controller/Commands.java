package dev.tiller.core.controller;

import dev.tiller.core.model.Command;

/** Functions on commands. */
public final class Commands {
  private Commands() {}

  /** Returns the qualified name of the job that {@code command} changes, or an empty string. */
  public static String getJobName(Command command) {
    return switch (command.getKindCase()) {
      case PUT_JOB -> command.getPutJob().getSpec().getName();
      case SCALE_JOB -> command.getScaleJob().getName();
      case STOP_JOB -> command.getStopJob().getName();
      case REVERT_JOB -> command.getRevertJob().getName();
      case PROMOTE_JOB -> command.getPromoteJob().getName();
      case REBALANCE_JOB -> command.getRebalanceJob().getName();
      case DELETE_VOLUME -> command.getDeleteVolume().getJobName();
      case RESTART_JOB -> command.getRestartJob().getName();
      case DISPATCH_JOB -> command.getDispatchJob().getName();
      case STOP_TASK -> command.getStopTask().getJobName();
      case REPAIR_JOB -> command.getRepairJob().getName();
      default -> "";
    };
  }

  /** Returns the command's kind and the name that it concerns, if any. */
  static String describeCommand(Command command) {
    String name =
        command.hasRemoveWorker() ? command.getRemoveWorker().getName() : getJobName(command);
    return name.isEmpty() ? command.getKindCase().name() : command.getKindCase() + " " + name;
  }
}
