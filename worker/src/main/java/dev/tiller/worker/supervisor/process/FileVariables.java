package dev.tiller.worker.supervisor.process;

import com.google.common.base.Suppliers;
import dev.tiller.core.model.EnvFile;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.worker.supervisor.TaskContext;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;

/** Inserts a task's variables into its rendered templates, within one budget. */
public final class FileVariables {
  private static final int MAX_INSERTED_LENGTH = 1 << 20;

  private final Supplier<Map<String, String>> variables;
  private int remainingLength = MAX_INSERTED_LENGTH;

  public FileVariables(TaskContext task) {
    this.variables = Suppliers.memoize(() -> getVariables(task));
  }

  /** Omits those of env files, which may themselves read variables. */
  private static Map<String, String> getVariables(TaskContext task) {
    Path workDirectory =
        task.getTemplate().getImage().isEmpty()
            ? task.getWorkDirectory()
            : Path.of(TaskPaths.CONTAINER_TASK_DIRECTORY);
    return new TaskEnvironment(task, task.getTemplate().getEnvList(), Map.of(), workDirectory)
        .getVariables();
  }

  /** Throws an {@link IllegalArgumentException} if the values are too long, or a quote is open. */
  public InlineFile insertValues(InlineFile file) {
    if (!file.getReadsVariables()) {
      return file;
    }
    try {
      return file.toBuilder()
          .setContent(
              file.getEnv()
                  ? EnvFile.replacePlaceholders(file.getContent(), this::chargeValue)
                  : EnvFile.insertValues(file.getContent(), this::chargeValue))
          .build();
    } catch (IllegalArgumentException invalid) {
      throw new IllegalArgumentException(
          "template %s: %s".formatted(file.getPath(), invalid.getMessage()), invalid);
    }
  }

  private String chargeValue(String key) {
    String value =
        variables.get().getOrDefault(key.substring(EnvFile.VARIABLE_KEY_PREFIX.length()), "");
    remainingLength -= value.length();
    if (remainingLength < 0) {
      throw new IllegalArgumentException(
          "the inserted variables total more than %d characters".formatted(MAX_INSERTED_LENGTH));
    }
    return value;
  }
}
