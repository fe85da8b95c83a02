package dev.tiller.core.model;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import java.util.List;

/**
 * Finds the uses of what {@link Capabilities#TASK_CONFIGURATION} stands for. A server or worker of
 * 0.3.0 would ignore or refuse each of them.
 */
final class ContainerFeatures {
  private static final CharMatcher NON_SHELL_CHARACTER = CharMatcher.anyOf(".-");

  private ContainerFeatures() {}

  /** {@code task} must be unpacked. */
  static boolean isUsedBy(TaskTemplate task) {
    if (task.getArgCount() > 0
        || task.getCapAddCount() + task.getCapDropCount() > 0
        || task.getResources().getCpuLimitMillis() != 0
        || task.getResources().getMemoryLimitMib() != 0
        || task.getUser().contains(":")
        || isUsedBy(task.getEnvList())) {
      return true;
    }
    for (InlineFile file : task.getFilesList()) {
      if (file.getEnv() || file.getReadsVariables() || TaskPaths.isAbsolute(file.getPath())) {
        return true;
      }
    }
    for (SecretVariable secret : task.getSecretsList()) {
      if (NON_SHELL_CHARACTER.matchesAnyOf(secret.getName())) {
        return true;
      }
    }
    for (Artifact artifact : task.getArtifactsList()) {
      if (TaskPaths.isAbsolute(artifact.getPath())) {
        return true;
      }
    }
    for (VolumeMount volume : task.getVolumesList()) {
      if (!volume.getSubPath().isEmpty()
          || task.getVolumesList().stream()
              .anyMatch(other -> volume.getPath().startsWith(other.getPath() + "/"))) {
        return true;
      }
    }
    return Iterables.any(
        Iterables.concat(task.getInitCommandsList(), task.getSidecarsList()),
        command -> command.getArgCount() > 0 || isUsedBy(command.getEnvList()));
  }

  private static boolean isUsedBy(List<Variable> variables) {
    for (Variable variable : variables) {
      if (variable.getHasReferences() || NON_SHELL_CHARACTER.matchesAnyOf(variable.getName())) {
        return true;
      }
    }
    return false;
  }
}
