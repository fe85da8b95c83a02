package dev.tiller.worker.supervisor.logs;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import dev.tiller.core.model.SecretVariable;
import dev.tiller.core.model.Variable;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.wire.SecretValues;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The values of the secrets that a supervisor's tasks have received. Thread-safe. */
public final class TaskSecrets {
  /**
   * A program may still print a value that was replaced, so a task's earlier values are kept up to
   * this total length.
   */
  private static final int MAX_EARLIER_LENGTH = 128 << 10;

  private static final int MAX_EARLIER_VALUE_COUNT = 256;

  private final Interner<String> interner = Interners.newWeakInterner();

  /** The values in rendered files, the newest first. */
  private final Map<Long, List<String>> valuesByTask = new ConcurrentHashMap<>();

  public void addValues(SecretValues added) {
    Set<String> values = new LinkedHashSet<>();
    int totalLength = 0;
    int maxLength =
        MAX_EARLIER_LENGTH + added.getValuesList().stream().mapToInt(String::length).sum();
    for (String value :
        Iterables.concat(
            added.getValuesList(), valuesByTask.getOrDefault(added.getTaskId(), List.of()))) {
      if (totalLength + value.length() <= maxLength
          && values.size() < added.getValuesCount() + MAX_EARLIER_VALUE_COUNT
          && values.add(interner.intern(value))) {
        totalLength += value.length();
      }
    }
    valuesByTask.put(added.getTaskId(), List.copyOf(values));
  }

  public void removeTask(long taskId) {
    valuesByTask.remove(taskId);
  }

  /** Replaces the values in the task's secret variables and rendered files in {@code text}. */
  public String maskText(TaskLaunch launch, String text) {
    return createMask(launch).maskText(text);
  }

  /** Returns a mask of the values in the task's secret variables and rendered files. */
  public TextMask createMask(TaskLaunch launch) {
    List<String> values = new ArrayList<>(valuesByTask.getOrDefault(launch.getTaskId(), List.of()));
    List<String> names =
        launch.getTemplate().getSecretsList().stream().map(SecretVariable::getName).toList();
    for (Variable variable : launch.getTemplate().getEnvList()) {
      if (names.contains(variable.getName())) {
        values.add(variable.getValue());
      }
    }
    return new TextMask(values);
  }
}
