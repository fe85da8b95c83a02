package dev.tiller.worker.agent;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.protocol.inputs.FileDeltas;
import dev.tiller.protocol.inputs.FileVariances;
import dev.tiller.protocol.wire.FileVariance;
import dev.tiller.protocol.wire.IdentityStamp;
import dev.tiller.protocol.wire.InputRequest;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.agent.ContentBudget.Reservation;
import dev.tiller.worker.driver.Driver;
import dev.tiller.worker.driver.SharedContent;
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
  private static final String RESTART = Driver.RESTART_ACTION;
  private static final String NO_ACTION = "none";
  private static final String BUDGET_ERROR =
      "the commands, variables and files of this namespace's tasks exceed its share of the worker's %d MiB for them"
          .formatted(ContentBudget.BUDGET_BYTES >> 20);

  private static final class Entry {
    @Nullable TaskInputs inputs;

    /** The files that the task has, by path; null until it has started. */
    @Nullable Map<String, InlineFile> writtenFiles;

    /** Those with which the task started. */
    Map<String, ByteString> sourceDigests = Map.of();

    /** Of the JWTs in {@link #writtenFiles}; null if unknown. */
    @Nullable IdentityStamp identityStamp;

    boolean stale;

    /** The task's main command has started. */
    boolean running;

    /** The current primary has sent no inputs for the task yet. */
    boolean awaitsPrimary = true;

    Reservation inputsReservation = Reservation.EMPTY;
    final String namespace;

    Entry(TaskLaunch launch) {
      namespace = Namespaces.getNamespace(launch.getJobName());
    }
  }

  private final Driver driver;
  private final ContentBudget budget = new ContentBudget();

  /** For the content with which each task started, which the supervisor holds until its end. */
  private final Map<Long, Reservation> reservationsByTask = new HashMap<>();

  private final Map<Long, Entry> entriesByTask = new LinkedHashMap<>();
  private final Set<Long> unrequestedIds = new LinkedHashSet<>();

  /** The tasks that cannot start until their inputs arrive. */
  private final Set<Long> awaitedIds = new LinkedHashSet<>();

  /**
   * The tasks whose files are newer than those that the primary has sent. It would send no update
   * if they changed back.
   */
  private final Set<Long> unconfirmedIds = new LinkedHashSet<>();

  InputTable(Driver driver) {
    this.driver = driver;
  }

  /** If {@code started}, the launch is the one that the driver retains, with rendered files. */
  void addTask(TaskLaunch launch, boolean started) {
    if (started) {
      reservationsByTask.put(
          launch.getTaskId(),
          budget.reserveUnchecked(
              Namespaces.getNamespace(launch.getJobName()), launch.getTemplate()));
    }
    if (JobSpecs.hasInputs(launch.getTemplate())) {
      var entry = new Entry(launch);
      entry.writtenFiles = started ? indexFiles(launch.getTemplate().getFilesList()) : null;
      entry.sourceDigests = launch.getSourceDigestsMap();
      entriesByTask.put(launch.getTaskId(), entry);
      unrequestedIds.add(launch.getTaskId());
      if (!started) {
        awaitedIds.add(launch.getTaskId());
      }
    }
  }

  /** Charges a launch until its task starts or is removed. Returns false if it does not fit. */
  boolean tryReserveLaunch(TaskLaunch launch) {
    return tryReserveContent(launch, launch.getTemplate());
  }

  private boolean tryReserveContent(TaskLaunch launch, TaskTemplate... templates) {
    Reservation reservation =
        budget.tryReserve(Namespaces.getNamespace(launch.getJobName()), templates);
    if (reservation != null) {
      releaseContent(launch.getTaskId());
      reservationsByTask.put(launch.getTaskId(), reservation);
    }
    return reservation != null;
  }

  private void releaseContent(long taskId) {
    Reservation reservation =
        reservationsByTask.isEmpty() ? null : reservationsByTask.remove(taskId);
    if (reservation != null) {
      budget.releaseReservation(reservation);
    }
  }

  /** Call it once the task's main command has started. */
  void recordRunning(long taskId) {
    Entry entry = entriesByTask.isEmpty() ? null : entriesByTask.get(taskId);
    if (entry != null) {
      entry.running = true;
    }
  }

  void removeTask(long taskId) {
    releaseContent(taskId);
    Entry entry = entriesByTask.isEmpty() ? null : entriesByTask.remove(taskId);
    if (entry != null) {
      budget.releaseReservation(entry.inputsReservation);
      unrequestedIds.remove(taskId);
      unconfirmedIds.remove(taskId);
      awaitedIds.remove(taskId);
    }
  }

  /** Call it when the primary connection has changed. */
  void requestAllInputs() {
    unrequestedIds.addAll(entriesByTask.keySet());
    entriesByTask.values().forEach(entry -> entry.awaitsPrimary = true);
  }

  /** Call it after a grant, which shows that the primary has caught up. */
  void requestUnconfirmedInputs() {
    if (!unconfirmedIds.isEmpty()) {
      unrequestedIds.addAll(unconfirmedIds);
      unconfirmedIds.clear();
    }
  }

  boolean isAwaitingInputs(long taskId) {
    return awaitedIds.contains(taskId);
  }

  InputRequest.@Nullable Builder pollRequest() {
    if (unrequestedIds.isEmpty()) {
      return null;
    }
    InputRequest.Builder request =
        InputRequest.newBuilder().setAcceptsDeltas(true).addAllTaskIds(unrequestedIds);
    entriesByTask.forEach((taskId, entry) -> {
      if (entry.inputs != null
          && !entry.inputs.getDigest().isEmpty()
          && unrequestedIds.contains(taskId)) {
        request.putBaseDigests(taskId, entry.inputs.getDigest());
      }
      if (entry.identityStamp != null && unrequestedIds.contains(taskId)) {
        request.putIdentityStamps(taskId, entry.identityStamp);
      }
      if (entry.stale && unrequestedIds.contains(taskId)) {
        request.addStaleTaskIds(taskId);
      }
    });
    unrequestedIds.clear();
    return request;
  }

  /**
   * Returns the task's inputs, which are empty if it needs none, or null if they have not arrived.
   */
  @Nullable TaskInputs findInputs(long taskId) {
    Entry entry = entriesByTask.isEmpty() ? null : entriesByTask.get(taskId);
    return entry == null ? TaskInputs.getDefaultInstance() : entry.inputs;
  }

  /**
   * Starts the task with {@code inputs}, which must have no error.
   *
   * @return why the task cannot start, or null
   */
  @Nullable String startTask(TaskLaunch launch, TaskInputs inputs) {
    TaskLaunch rendered = launch;
    Entry entry = inputs.getTaskIdsCount() == 0 ? null : entriesByTask.get(launch.getTaskId());
    if (entry != null) {
      Map<String, InlineFile> renderedFiles = indexFiles(inputs.getFilesList());
      TaskTemplate.Builder template =
          launch.getTemplate().toBuilder().addAllEnv(inputs.getEnvList());
      for (int index = 0; index < template.getFilesCount(); index++) {
        InlineFile file = template.getFiles(index);
        template.setFiles(index, renderedFiles.getOrDefault(file.getPath(), file));
      }
      entry.writtenFiles = renderedFiles;
      entry.identityStamp = inputs.hasIdentityStamp() ? inputs.getIdentityStamp() : null;
      entry.sourceDigests = inputs.getSourceDigestsMap();
      rendered =
          SharedContent.internLaunch(
              launch.toBuilder()
                  .setTemplate(template)
                  .putAllSourceDigests(entry.sourceDigests)
                  .setRegistryAuth(inputs.getRegistryAuth())
                  .build());
    }
    // The agent keeps the launch with its unrendered files.
    if ((entry != null
            || launch.getTemplate().getSerializedSize() >= SharedContent.MIN_SHARED_BYTES)
        && !tryReserveContent(launch, launch.getTemplate(), rendered.getTemplate())) {
      return BUDGET_ERROR;
    }
    driver.addSecretValues(launch.getTaskId(), inputs.getSecretValuesList());
    driver.startTask(rendered);
    return null;
  }

  void recordInputs(TaskInputs received, boolean isFromPrimary) {
    if (received.getBaseDigest().isEmpty()) {
      recordCompleteInputs(received, isFromPrimary);
      return;
    }
    for (long taskId : received.getTaskIdsList()) {
      Entry entry = entriesByTask.get(taskId);
      if (entry != null
          && entry.inputs != null
          && entry.inputs.getDigest().equals(received.getBaseDigest())) {
        recordCompleteInputs(FileDeltas.applyDeltas(entry.inputs, received), isFromPrimary);
        return;
      }
    }
    received.getTaskIdsList().stream()
        .filter(entriesByTask::containsKey)
        .forEach(unrequestedIds::add);
  }

  private void recordCompleteInputs(TaskInputs received, boolean isFromPrimary) {
    // A template is the unit in which texts are interned and charged.
    TaskTemplate content =
        SharedContent.internTemplate(
            TaskTemplate.newBuilder()
                .addAllCommand(received.getSecretValuesList())
                .addAllEnv(received.getEnvList())
                .addAllFiles(received.getFilesList())
                .build());
    TaskInputs inputs =
        received.toBuilder()
            .setRegistryAuth(SharedContent.internText(received.getRegistryAuth()))
            .clearEnv()
            .addAllEnv(content.getEnvList())
            .clearSecretValues()
            .addAllSecretValues(content.getCommandList())
            .clearFiles()
            .addAllFiles(content.getFilesList())
            .build();
    for (long taskId : inputs.getTaskIdsList()) {
      Entry entry = entriesByTask.get(taskId);
      if (entry == null) {
        continue;
      }
      if (entry.inputs != null) {
        boolean isOlder = inputs.getSequence() < entry.inputs.getSequence();
        if ((isFromPrimary ? isOlder : !isOlder)
            && !(entry.inputs.getFilesList().equals(inputs.getFilesList())
                && entry.inputs.getVariancesMap().equals(inputs.getVariancesMap()))) {
          unconfirmedIds.add(taskId);
        }
        if (isOlder) {
          continue;
        }
      }
      awaitedIds.remove(taskId);
      Reservation reservation = budget.tryReserve(entry.namespace, content);
      if (reservation == null) {
        rejectInputs(taskId, entry, inputs.getSequence());
        continue;
      }
      budget.releaseReservation(entry.inputsReservation);
      entry.inputsReservation = reservation;
      if (entry.writtenFiles != null) {
        updateFiles(taskId, entry, entry.writtenFiles, inputs, isFromPrimary);
      }
      entry.inputs = inputs;
      entry.awaitsPrimary &= !isFromPrimary;
    }
  }

  /** A running task is replaced, which frees its content, so it does not stay on outdated files. */
  private void rejectInputs(long taskId, Entry entry, long sequence) {
    entry.inputs = TaskInputs.newBuilder().setSequence(sequence).setError(BUDGET_ERROR).build();
    if (entry.writtenFiles != null) {
      logger.warn("task {} must be replaced: {}", taskId, BUDGET_ERROR);
      markStale(taskId, entry);
    }
  }

  private void markStale(long taskId, Entry entry) {
    if (!entry.stale) {
      entry.stale = true;
      unrequestedIds.add(taskId);
    }
  }

  private void updateFiles(
      long taskId,
      Entry entry,
      Map<String, InlineFile> writtenFiles,
      TaskInputs inputs,
      boolean isFromPrimary) {
    if (!inputs.getError().isEmpty()) {
      logger.warn("task {} keeps its old inputs: {}", taskId, inputs.getError());
    }
    // The slower answer to a hedged request has other JWTs, but no better ones.
    boolean keepsIdentity = !isFromPrimary && entry.identityStamp != null;
    if (inputs.hasIdentityStamp() && !keepsIdentity) {
      entry.identityStamp = inputs.getIdentityStamp();
    }
    List<InlineFile> changedFiles = new ArrayList<>();
    Set<String> signals = new LinkedHashSet<>();
    for (InlineFile file : inputs.getFilesList()) {
      if (Objects.equals(file, writtenFiles.get(file.getPath()))
          || (file.hasIdentity() && keepsIdentity)) {
        continue;
      }
      if (file.getOnChange().equals(RESTART)) {
        if (!isWithinVariance(entry, inputs, file, writtenFiles.get(file.getPath()))) {
          markStale(taskId, entry);
        }
        // An init command may wait for the change, and the restart waits for the main command.
        if (entry.running || !entry.stale) {
          continue;
        }
      }
      writtenFiles.put(file.getPath(), file);
      changedFiles.add(file);
      signals.add(file.getOnChange());
    }
    signals.remove(NO_ACTION);
    signals.remove(RESTART);
    if (!changedFiles.isEmpty()) {
      driver.updateFiles(taskId, changedFiles, List.copyOf(signals), inputs.getSecretValuesList());
    }
  }

  /**
   * A server that lacks an address cannot judge the written file, but its later changes are real.
   */
  private static boolean isWithinVariance(
      Entry entry, TaskInputs inputs, InlineFile file, @Nullable InlineFile written) {
    FileVariance variance = inputs.getVariancesMap().get(file.getPath());
    if (variance == null || written == null) {
      return false;
    }
    boolean isUnchanged =
        entry.inputs != null && file.equals(FileDeltas.findFile(entry.inputs, file.getPath()));
    return (variance.getLacksAddress()
            && !hasNewSecret(entry, inputs, file, written)
            && !hasChangedList(entry, inputs, file)
            && (entry.awaitsPrimary || isUnchanged))
        || FileVariances.equalsExceptTaskIds(file.getContent(), variance, written.getContent());
  }

  /** A job has no digest if the server that rendered the file lacked one of its addresses. */
  private static boolean hasChangedList(Entry entry, TaskInputs inputs, InlineFile file) {
    String prefix = FileVariances.getListKeyPrefix(file.getPath());
    return entry.sourceDigests.entrySet().stream()
        .filter(start -> start.getKey().startsWith(prefix))
        .anyMatch(start ->
            !inputs
                .getSourceDigestsOrDefault(start.getKey(), start.getValue())
                .equals(start.getValue()));
  }

  private static boolean hasNewSecret(
      Entry entry, TaskInputs inputs, InlineFile file, InlineFile written) {
    ByteString startDigest = entry.sourceDigests.get(file.getPath());
    if (startDigest != null) {
      return !startDigest.equals(inputs.getSourceDigestsMap().get(file.getPath()));
    }
    return inputs.getSecretValuesList().stream()
        .anyMatch(
            value -> file.getContent().contains(value) && !written.getContent().contains(value));
  }

  private static Map<String, InlineFile> indexFiles(List<InlineFile> files) {
    Map<String, InlineFile> filesByPath = new HashMap<>();
    files.forEach(file -> filesByPath.put(file.getPath(), file));
    return filesByPath;
  }
}
