package dev.tiller.core.controller.commands;

import dev.tiller.core.fairness.Flow;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.ClusterState;

/** Functions on commands. */
public final class Commands {
  private Commands() {}

  public static boolean isMembershipCommand(Command command) {
    return command.hasAddServer() || command.hasRemoveServer() || command.hasTransferLeader();
  }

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
      case ADOPT_VOLUME -> command.getAdoptVolume().getJobName();
      case RESTART_JOB -> command.getRestartJob().getName();
      case DISPATCH_JOB -> command.getDispatchJob().getName();
      case STOP_TASK -> command.getStopTask().getJobName();
      case REPAIR_JOB -> command.getRepairJob().getName();
      default -> "";
    };
  }

  /** Returns the qualified name of the secret that {@code command} changes, or an empty string. */
  static String getSecretName(Command command) {
    return command.hasPutSecret()
        ? command.getPutSecret().getName()
        : command.getDeleteSecret().getName();
  }

  /** Returns the flow that pays for {@code command}. An invented namespace gains no share. */
  public static Flow getFlow(ClusterState state, Command command) {
    String namespace = command.getAudit().getNamespace();
    if (!command.hasAudit() && !getJobName(command).isEmpty()) {
      namespace = Namespaces.getNamespace(getJobName(command));
    }
    return new Flow(
        state.getNamespaces().findNamespace(namespace) == null ? Flow.NO_NAMESPACE : namespace,
        command.getAudit().getTokenName());
  }

  /** Returns the command's kind and the name that it concerns, if any. */
  public static String describeCommand(Command command) {
    String name =
        switch (command.getKindCase()) {
          case REMOVE_WORKER -> command.getRemoveWorker().getName();
          case RELEASE -> command.getRelease().getName();
          case DELETE_NAMESPACE -> command.getDeleteNamespace().getName();
          default -> getJobName(command);
        };
    return name.isEmpty() ? command.getKindCase().name() : command.getKindCase() + " " + name;
  }
}
