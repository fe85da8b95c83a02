package dev.tiller.server.inputs;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.templates.FileTemplate;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Finds the secrets for whose absence {@link InputRenderer} would fail a task's start. */
public final class MissingSecrets {
  private MissingSecrets() {}

  /** Returns one warning for each missing secret, by name. {@code spec} must be unpacked. */
  public static List<String> listWarnings(ClusterState state, JobSpec spec) {
    String namespace = Namespaces.getNamespace(spec.getName());
    return listSecretNames(spec.getTask()).stream()
        .filter(
            name -> state.getSecrets().findSecret(Namespaces.qualifyName(namespace, name)) == null)
        .map("secret %s does not exist, so tasks would fail to start"::formatted)
        .toList();
  }

  private static SortedSet<String> listSecretNames(TaskTemplate task) {
    SortedSet<String> names = new TreeSet<>();
    task.getSecretsList().forEach(variable -> names.add(variable.getSecretName()));
    for (InlineFile file : task.getFilesList()) {
      if (file.getTemplate()) {
        names.addAll(new FileTemplate(file.getContent()).getSecretNames());
      }
    }
    if (!task.getRegistrySecret().isEmpty()) {
      names.add(task.getRegistrySecret());
    }
    return names;
  }
}
