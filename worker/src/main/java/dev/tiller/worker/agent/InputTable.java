package dev.tiller.worker.agent;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.protocol.wire.InputRequest;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.Driver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The secrets and rendered files of a worker's tasks, and what follows when the files change. */
final class InputTable {
  private static final Logger logger = LoggerFactory.getLogger(InputTable.class);
  private static final String RESTART = "restart";
  private static final String NO_ACTION = "none";

  private static final class Entry {
    @Nullable TaskInputs inputs;

    /** The files that the task has, by path; null until it has started. */
    @Nullable Map<String, InlineFile> writtenFiles;

    boolean stale;
  }

  private final Driver driver;
  private final Map<Long, Entry> entriesByTask = new LinkedHashMap<>();
  private final Set<Long> unrequestedIds = new LinkedHashSet<>();

  InputTable(Driver driver) {
    this.driver = driver;
  }

  /** If {@code started}, the launch is the one that the driver retains, with rendered files. */
  void addTask(TaskLaunch launch, boolean started) {
    if (JobSpecs.hasInputs(launch.getTemplate())) {
      var entry = new Entry();
      entry.writtenFiles = started ? indexFiles(launch.getTemplate().getFilesList()) : null;
      entriesByTask.put(launch.getTaskId(), entry);
      unrequestedIds.add(launch.getTaskId());
    }
  }

  void removeTask(long taskId) {
    if (!entriesByTask.isEmpty()) {
      entriesByTask.remove(taskId);
      unrequestedIds.remove(taskId);
    }
  }

  /** Call it when the primary connection has changed. */
  void requestAllInputs() {
    unrequestedIds.addAll(entriesByTask.keySet());
  }

  @Nullable InputRequest pollRequest() {
    if (unrequestedIds.isEmpty()) {
      return null;
    }
    InputRequest.Builder request = InputRequest.newBuilder().addAllTaskIds(unrequestedIds);
    entriesByTask.forEach((taskId, entry) -> {
      if (entry.stale && unrequestedIds.contains(taskId)) {
        request.addStaleTaskIds(taskId);
      }
    });
    unrequestedIds.clear();
    return request.build();
  }

  /**
   * Returns the task's inputs, which are empty if it needs none, or null if they have not arrived.
   */
  @Nullable TaskInputs findInputs(long taskId) {
    Entry entry = entriesByTask.isEmpty() ? null : entriesByTask.get(taskId);
    return entry == null ? TaskInputs.getDefaultInstance() : entry.inputs;
  }

  /** Starts the task with {@code inputs}, which must have no error. */
  void startTask(TaskLaunch launch, TaskInputs inputs) {
    if (inputs.getTaskIdsCount() == 0) {
      driver.startTask(launch);
      return;
    }
    Map<String, InlineFile> renderedFiles = indexFiles(inputs.getFilesList());
    TaskTemplate.Builder template = launch.getTemplate().toBuilder().addAllEnv(inputs.getEnvList());
    for (int index = 0; index < template.getFilesCount(); index++) {
      InlineFile file = template.getFiles(index);
      template.setFiles(index, renderedFiles.getOrDefault(file.getPath(), file));
    }
    entriesByTask.computeIfAbsent(launch.getTaskId(), _ -> new Entry()).writtenFiles =
        renderedFiles;
    driver.startTask(launch.toBuilder().setTemplate(template).build());
  }

  void recordInputs(TaskInputs inputs) {
    for (long taskId : inputs.getTaskIdsList()) {
      Entry entry = entriesByTask.get(taskId);
      if (entry == null
          || (entry.inputs != null && entry.inputs.getSequence() > inputs.getSequence())) {
        continue;
      }
      entry.inputs = inputs;
      if (entry.writtenFiles != null) {
        updateFiles(taskId, entry, entry.writtenFiles, inputs);
      }
    }
  }

  private void updateFiles(
      long taskId, Entry entry, Map<String, InlineFile> writtenFiles, TaskInputs inputs) {
    if (!inputs.getError().isEmpty()) {
      logger.warn("task {} keeps its old inputs: {}", taskId, inputs.getError());
    }
    List<InlineFile> changedFiles = new ArrayList<>();
    Set<String> signals = new LinkedHashSet<>();
    for (InlineFile file : inputs.getFilesList()) {
      if (Objects.equals(file, writtenFiles.get(file.getPath()))) {
        continue;
      }
      if (file.getOnChange().equals(RESTART)) {
        // The file stays as it is, so that the next agent notices the difference too.
        if (!entry.stale) {
          entry.stale = true;
          unrequestedIds.add(taskId);
        }
        continue;
      }
      writtenFiles.put(file.getPath(), file);
      changedFiles.add(file);
      signals.add(file.getOnChange());
    }
    signals.remove(NO_ACTION);
    if (!changedFiles.isEmpty()) {
      driver.updateFiles(taskId, changedFiles, List.copyOf(signals));
    }
  }

  private static Map<String, InlineFile> indexFiles(List<InlineFile> files) {
    Map<String, InlineFile> filesByPath = new HashMap<>();
    files.forEach(file -> filesByPath.put(file.getPath(), file));
    return filesByPath;
  }
}
