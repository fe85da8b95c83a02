package dev.tiller.core.commands;

import dev.tiller.core.decision.Results;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Precondition;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a command that needs a higher feature level than the cluster has. The server that accepts
 * the command must check this, because an older leader ignores or stores the fields that it lacks.
 */
public final class FeatureGate {
  private FeatureGate() {}

  public static @Nullable CommandResult findRefusal(ClusterState state, Command command) {
    String feature = FeatureLevels.hasLevel3(state) ? null : findLevel3Feature(command);
    return feature == null
        ? null
        : Results.createError(
            CommandResult.Code.CONFLICT, "%s requires version 0.3.0 on every server", feature);
  }

  private static @Nullable String findLevel3Feature(Command command) {
    if (command.getPutNamespace().getWeight() != 0) {
      return "weight";
    } else if (command.getStopJob().getForce() || command.getStopTask().getForce()) {
      return "force=true";
    } else if (command.hasAdoptVolume() || command.getDeleteVolume().hasVolumeId()) {
      return "selecting a volume by its id";
    }
    Precondition precondition = command.getPrecondition();
    int runTagCount =
        precondition.getIfMatch().getRunVersionsCount()
            + precondition.getIfNoneMatch().getRunVersionsCount();
    return runTagCount > 0 ? "an entity tag with a creation id" : null;
  }
}
