package dev.tiller.server.inputs;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.SecretStore;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.IdentityStamp;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.server.admission.ShareContext;
import dev.tiller.server.inputs.InputRenderer.Rendering;
import dev.tiller.server.secrets.SecretsKeyFile;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Which connection has asked for the inputs of which tasks. Inputs go only to the worker on which
 * the state has a live task that names them. A subscription keeps only a digest: the inputs are
 * rendered when its turn to send comes. Confined to the thread of its executor.
 */
final class InputSubscriptions {
  static final int MAX_CACHED_BYTES = 32 << 20;
  static final int MAX_UNWRITTEN_LARGE_BYTES = 32 << 20;
  private static final int MAX_UNWRITTEN_SMALL_BYTES = 8 << 20;

  /** The objects of a rendering or a message, and of each of its files and variables. */
  private static final int OVERHEAD_BYTES = 512;

  private static final int SMALL_SENDS_PER_STEP = 64;

  /** The updates of one job are spaced so that at most 33 MB/s are sent for it. */
  private static final long UPDATE_NANOS_PER_SENT_BYTE = 30;

  /** A worker rewrites the whole file, also for a small delta. */
  private static final long UPDATE_NANOS_PER_FILE_BYTE = 5;

  private static final long UPDATE_BURST_NANOS = InputService.INTERVAL_MILLIS * 1_000_000L;

  private static final long KEY_RETRY_NANOS = 1_000_000_000;
  private static final long SWEEP_INTERVAL_NANOS = 5_000_000_000L;

  private static final int SWEPT_GROUPS_PER_STEP = 64;

  /** {@code taskId} is 0, unless each task has its own inputs because they hold its identity. */
  private record Revision(String jobName, long revision, long taskId) {}

  /** The subscriptions to one revision. */
  private static final class Group {
    final Revision revision;
    final String namespace;
    final Map<InputConnection, Subscription> subscriptions = new HashMap<>(2);
    // Of the latest rendering.
    int[] sourceHashes = {};
    int byteCount;
    boolean awaitsKey;
    boolean isComplete;
    @Nullable HashCode restartDigest;
    // The job's version when restartDigest last changed.
    long changeVersion;
    // Those whose inputs may have changed, the longest waiting first.
    final SequencedSet<Subscription> outdated = new LinkedHashSet<>(0);
    boolean invalidated;
    long nextUpdateNanos;
    IdentityScheduler.@Nullable Entry identityEntry;

    Group(Revision revision, long nowNanos) {
      this.revision = revision;
      this.namespace = Namespaces.getNamespace(revision.jobName());
      this.nextUpdateNanos = nowNanos;
    }

    TaskIdentity getIdentity() {
      return identityEntry == null ? TaskIdentity.NONE : identityEntry.getIdentity();
    }
  }

  private static final class Subscription {
    final Group group;
    final InputConnection connection;
    final LongSet taskIds = new LongLinkedOpenHashSet(1);
    // Null while one of the tasks has not been sent any inputs.
    @Nullable HashCode sentDigest;
    // Of the inputs that the worker had at its request, until that is answered.
    @Nullable HashCode baseDigest;

    Subscription(Group group, InputConnection connection) {
      this.group = group;
      this.connection = connection;
    }
  }

  private final ServiceCache services = new ServiceCache();
  private final ExportCache exports = new ExportCache();
  private final DeltaEncoder deltaEncoder = new DeltaEncoder();
  private final SecretCache secrets;
  private final InputRenderer renderer;
  private final IdentityScheduler identities;
  private final SendQueue<Subscription> smallQueue;
  private final SendQueue<Subscription> largeQueue;
  private final Map<Revision, Group> groups = new HashMap<>();

  // There can be a group for each task, so the timer visits only these subsets.
  private final Set<Group> groupsWithSources = new LinkedHashSet<>();
  private final Set<Group> groupsWithUpdates = new LinkedHashSet<>();

  /** What the sweep in progress has yet to visit. */
  private final Queue<Group> unsweptGroups = new ArrayDeque<>();

  private final Cache<Group, Rendering> renderings =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .<Group, Rendering>weigher((_, rendering) -> weighRendering(rendering))
          .build();
  private final Set<InputConnection> closedConnections = new HashSet<>();

  /** Those that were closed before the sweep in progress began. */
  private List<InputConnection> sweptConnections = List.of();

  private ClusterState state = ClusterState.EMPTY;
  private long nowNanos;
  private long sweptNanos;
  private long keyRetriedNanos;

  /** After each task that it gives to {@code executor}, {@link #sendInputs} may have work. */
  InputSubscriptions(
      Executor executor,
      Executor signingExecutor,
      ShareContext shares,
      SecretsKeyFile keyFile,
      IdentityScheduler.Environment environment,
      long nowNanos) {
    this.secrets = new SecretCache(keyFile);
    this.renderer = new InputRenderer(secrets, services, exports);
    this.identities =
        new IdentityScheduler(
            executor, signingExecutor, shares, new IdentitySigner(keyFile), environment);
    this.smallQueue = new SendQueue<>(executor, shares, MAX_UNWRITTEN_SMALL_BYTES, nowNanos);
    this.largeQueue = new SendQueue<>(executor, shares, MAX_UNWRITTEN_LARGE_BYTES, nowNanos);
    this.nowNanos = nowNanos;
    this.sweptNanos = nowNanos;
    this.keyRetriedNanos = nowNanos;
  }

  /** Subscribes to those of {@code taskIds} that are the worker's, and queues their inputs. */
  void addTasks(
      ClusterState newState,
      InputConnection connection,
      List<Long> taskIds,
      Map<Long, ByteString> baseDigests,
      Map<Long, IdentityStamp> identityStamps) {
    advanceState(newState);
    for (long taskId : taskIds) {
      AssignedSlot assigned = findSlot(connection, taskId);
      Task task = assigned == null ? null : Slots.findTask(assigned.slot(), taskId);
      if (assigned == null || task == null) {
        continue;
      }
      Group group =
          groups.computeIfAbsent(getRevision(assigned.jobName(), task), this::createGroup);
      Subscription subscription =
          group.subscriptions.computeIfAbsent(connection, _ -> new Subscription(group, connection));
      subscription.taskIds.add(taskId);
      subscription.sentDigest = null;
      ByteString baseDigest = baseDigests.getOrDefault(taskId, ByteString.EMPTY);
      if (!baseDigest.isEmpty()) {
        subscription.baseDigest = HashCode.fromBytes(baseDigest.toByteArray());
      }
      if (group.identityEntry != null) {
        identities.recordRequest(
            state, group.identityEntry, identityStamps.get(taskId), connection.isStandby());
      }
      queueSubscription(subscription);
    }
  }

  private Group createGroup(Revision revision) {
    var group = new Group(revision, nowNanos);
    if (revision.taskId() != 0) {
      group.identityEntry =
          new IdentityScheduler.Entry(
              revision.jobName(),
              revision.taskId(),
              () -> findSubscribedSlot(group),
              () -> group.subscriptions.values().forEach(this::queueSubscription));
    }
    return group;
  }

  private @Nullable JobVersion findVersion(String jobName, long revision) {
    JobState job = state.findJob(jobName);
    return job == null ? null : job.findTaskVersion(revision);
  }

  /** Returns the slot of the one task of {@code group}, if a connection still needs its inputs. */
  private @Nullable AssignedSlot findSubscribedSlot(Group group) {
    for (Subscription subscription : group.subscriptions.values()) {
      dropEndedTasks(subscription);
      if (!subscription.taskIds.isEmpty()) {
        return findSlot(subscription.connection, group.revision.taskId());
      }
    }
    return null;
  }

  private Revision getRevision(String jobName, Task task) {
    JobVersion version = findVersion(jobName, task.getRevision());
    boolean hasIdentity = version != null && version.getSpec().getTask().getHasIdentity();
    return new Revision(jobName, task.getRevision(), hasIdentity ? task.getId() : 0);
  }

  /** Returns the job's version when the inputs of {@code task} last changed here, or 0. */
  long getChangeVersion(String jobName, Task task) {
    Group group = groups.get(getRevision(jobName, task));
    return group == null ? 0 : group.changeVersion;
  }

  /** Returns whether the latest rendering of the inputs of {@code task} here had no error. */
  boolean hasCompleteInputs(String jobName, Task task) {
    Group group = groups.get(getRevision(jobName, task));
    return group != null && group.isComplete;
  }

  void removeConnection(InputConnection connection) {
    closedConnections.add(connection);
    smallQueue.removeConnection(connection);
    largeQueue.removeConnection(connection);
  }

  /** Queues the subscriptions whose inputs may have changed. */
  void queueChanges(ClusterState newState, long newNowNanos) {
    nowNanos = newNowNanos;
    advanceState(newState);
    smallQueue.handleTimer(nowNanos);
    largeQueue.handleTimer(nowNanos);
    if (nowNanos - sweptNanos >= SWEEP_INTERVAL_NANOS && unsweptGroups.isEmpty()) {
      sweptNanos = nowNanos;
      unsweptGroups.addAll(groups.values());
      sweptConnections = List.copyOf(closedConnections);
      sweepGroups();
    }
    IntSet changedHashes = new IntOpenHashSet();
    services
        .pollChangedNames(state, !groups.isEmpty(), nowNanos)
        .forEach(name -> changedHashes.addAll(Sources.getJobHashes(name)));
    exports
        .pollChangedNamespaces(state, nowNanos)
        .forEach(namespace -> changedHashes.add(Sources.hashExports(namespace)));
    invalidateGroups(changedHashes);
    if (nowNanos - keyRetriedNanos >= KEY_RETRY_NANOS) {
      keyRetriedNanos = nowNanos;
      groupsWithSources.stream().filter(group -> group.awaitsKey).forEach(this::invalidateGroup);
    }
    groupsWithUpdates.forEach(this::queueUpdates);
    groupsWithUpdates.removeIf(group -> group.outdated.isEmpty());
    identities.handleTimer(state);
  }

  /** Queues a few at each timer, because a burst to all workers would delay their assignments. */
  private void queueUpdates(Group group) {
    if (group.invalidated) {
      group.invalidated = false;
      group.outdated.addAll(group.subscriptions.values());
    }
    if (nowNanos - group.nextUpdateNanos > UPDATE_BURST_NANOS) {
      group.nextUpdateNanos = nowNanos - UPDATE_BURST_NANOS;
    }
    while (!group.outdated.isEmpty() && nowNanos - group.nextUpdateNanos >= 0) {
      group.nextUpdateNanos +=
          group.byteCount * UPDATE_NANOS_PER_FILE_BYTE
              + OVERHEAD_BYTES * UPDATE_NANOS_PER_SENT_BYTE;
      queueSubscription(group.outdated.removeFirst());
    }
  }

  /** Does a bounded amount of work, and returns whether more may be ready. */
  boolean sendInputs() {
    boolean hasSignatures = identities.startSignatures(state);
    int smallCount = 0;
    while (smallCount < SMALL_SENDS_PER_STEP && sendNextItem(true)) {
      smallCount++;
    }
    boolean hasInputs = sendNextItem(false) || smallCount == SMALL_SENDS_PER_STEP;
    if (!unsweptGroups.isEmpty()) {
      sweepGroups();
    }
    return hasSignatures || hasInputs || !unsweptGroups.isEmpty();
  }

  private boolean sendNextItem(boolean small) {
    SendQueue<Subscription> queue = small ? smallQueue : largeQueue;
    Subscription subscription = queue.pollItem();
    if (subscription == null) {
      return false;
    }
    Group group = subscription.group;
    dropEndedTasks(subscription);
    JobVersion version = findVersion(group.revision.jobName(), group.revision.revision());
    if (subscription.taskIds.isEmpty() || version == null || awaitsSignature(group)) {
      return true;
    }
    Rendering rendering = getRendering(group, version, small);
    if (rendering == null || (small && group.byteCount > InputRenderer.SMALL_BYTES)) {
      queueSubscription(largeQueue, subscription);
    } else if (!rendering.digest().equals(subscription.sentDigest)) {
      TaskInputs.Builder inputs =
          group.byteCount > InputRenderer.SMALL_BYTES
              ? deltaEncoder.encodeInputs(
                  rendering,
                  subscription.sentDigest == null
                      ? subscription.baseDigest
                      : subscription.sentDigest)
              : rendering.inputs().toBuilder();
      GatewayMessage message =
          GatewayMessage.newBuilder()
              .setTaskInputs(
                  inputs.addAllTaskIds(subscription.taskIds).setSequence(state.getSequence()))
              .build();
      if (subscription.sentDigest != null) {
        group.nextUpdateNanos += message.getSerializedSize() * UPDATE_NANOS_PER_SENT_BYTE;
      }
      subscription.sentDigest = rendering.digest();
      subscription.baseDigest = null;
      queue.sendMessage(subscription.connection, group.namespace, message);
    }
    return true;
  }

  private @Nullable Rendering getRendering(Group group, JobVersion version, boolean small) {
    Rendering rendering = renderings.getIfPresent(group);
    if (rendering == null) {
      rendering =
          renderer.renderInputs(
              state,
              group.namespace,
              state.unpackTemplate(version.getSpec().getTask()),
              group.getIdentity(),
              small,
              nowNanos);
      if (rendering != null) {
        // The inputs of a single task are sent once, and would only evict those that tasks share.
        if (group.identityEntry == null) {
          renderings.put(group, rendering);
        }
        group.sourceHashes = rendering.sources().getHashes();
        if (group.sourceHashes.length > 0) {
          groupsWithSources.add(group);
        }
        group.byteCount = rendering.inputs().getSerializedSize();
        group.awaitsKey = rendering.awaitsKey();
        group.isComplete = rendering.inputs().getError().isEmpty();
        JobState job = state.findJob(group.revision.jobName());
        if (job != null && !rendering.restartDigest().equals(group.restartDigest)) {
          // A first rendering has seen no change, but secrets tell the time of theirs.
          group.changeVersion =
              group.restartDigest == null && !rendering.restartsForJobs()
                  ? findVersionAt(job, rendering.secretsUpdatedAtMs())
                  : job.record().getVersion();
          group.restartDigest = rendering.restartDigest();
        }
      }
      (small ? smallQueue : largeQueue)
          .chargeBytes(
              group.namespace, rendering == null ? InputRenderer.SMALL_BYTES : group.byteCount);
    }
    return rendering;
  }

  private static long findVersionAt(JobState job, long wallMillis) {
    return job.getHistory().stream()
        .filter(version -> version.getCreatedAtMs() < wallMillis)
        .mapToLong(JobVersion::getVersion)
        .max()
        .orElse(0);
  }

  private void queueSubscription(Subscription subscription) {
    Group group = subscription.group;
    if (!awaitsSignature(group)) {
      queueSubscription(
          group.byteCount > InputRenderer.SMALL_BYTES ? largeQueue : smallQueue, subscription);
    }
  }

  private static boolean awaitsSignature(Group group) {
    return group.identityEntry != null && group.getIdentity().equals(TaskIdentity.NONE);
  }

  private void queueSubscription(SendQueue<Subscription> queue, Subscription subscription) {
    if (!closedConnections.contains(subscription.connection)) {
      queue.addItem(
          subscription.connection,
          subscription.group.namespace,
          subscription,
          subscription.sentDigest == null);
    }
  }

  /** Notices changed secrets at once, so that no task starts with a value older than itself. */
  @SuppressWarnings("ReferenceEquality")
  private void advanceState(ClusterState newState) {
    SecretStore oldSecrets = state.getSecrets();
    state = newState;
    if (oldSecrets != state.getSecrets()) {
      IntSet changedHashes = new IntOpenHashSet();
      addUnmatchedSecrets(oldSecrets, state.getSecrets(), changedHashes);
      addUnmatchedSecrets(state.getSecrets(), oldSecrets, changedHashes);
      invalidateGroups(changedHashes);
      secrets.clearValues();
    }
  }

  private static void addUnmatchedSecrets(SecretStore store, SecretStore other, IntSet hashes) {
    for (Secret secret : store) {
      if (!Objects.equals(secret, other.findSecret(secret.getName()))) {
        hashes.addAll(Sources.getSecretHashes(secret.getName()));
      }
    }
  }

  private void invalidateGroups(IntSet changedHashes) {
    if (!changedHashes.isEmpty()) {
      for (Group group : groupsWithSources) {
        if (Arrays.stream(group.sourceHashes).anyMatch(changedHashes::contains)) {
          invalidateGroup(group);
        }
      }
    }
  }

  private void invalidateGroup(Group group) {
    renderings.invalidate(group);
    group.invalidated = true;
    groupsWithUpdates.add(group);
  }

  /** Drops the ended tasks of a few groups, so that no request waits for a visit of all. */
  private void sweepGroups() {
    for (int count = 0; count < SWEPT_GROUPS_PER_STEP && !unsweptGroups.isEmpty(); count++) {
      Group group = unsweptGroups.remove();
      group.subscriptions.values().forEach(this::dropEndedTasks);
      group.subscriptions.values().removeIf(subscription -> subscription.taskIds.isEmpty());
      if (group.subscriptions.isEmpty()) {
        removeGroup(group);
      }
    }
    if (unsweptGroups.isEmpty()) {
      finishSweep();
    }
  }

  private void removeGroup(Group group) {
    groups.remove(group.revision);
    groupsWithSources.remove(group);
    groupsWithUpdates.remove(group);
    renderings.invalidate(group);
    if (group.identityEntry != null) {
      identities.removeEntry(group.identityEntry);
    }
  }

  private void finishSweep() {
    sweptConnections.forEach(closedConnections::remove);
    sweptConnections = List.of();
    IntSet usedHashes = new IntOpenHashSet();
    groupsWithSources.forEach(group -> Arrays.stream(group.sourceHashes).forEach(usedHashes::add));
    exports.retainNamespaces(namespace -> usedHashes.contains(Sources.hashExports(namespace)));
    services.dropUnusedEntries(
        name -> Sources.getJobHashes(name).intStream().anyMatch(usedHashes::contains), nowNanos);
  }

  private void dropEndedTasks(Subscription subscription) {
    boolean closed = closedConnections.contains(subscription.connection);
    subscription.taskIds.removeIf(id -> closed || !needsInputs(subscription.connection, id));
  }

  private boolean needsInputs(InputConnection connection, long taskId) {
    AssignedSlot assigned = findSlot(connection, taskId);
    Task task = assigned == null ? null : Slots.findTask(assigned.slot(), taskId);
    return task != null && !(connection.isStandby() && Slots.isStarted(task));
  }

  private @Nullable AssignedSlot findSlot(InputConnection connection, long taskId) {
    WorkerState worker = state.findWorker(connection.getWorkerName());
    AssignedSlot assigned =
        worker == null || !connection.isAuthorizedIn(state) ? null : worker.findSlotOfTask(taskId);
    // A task of a deleted namespace may still be stopping, and must not get its successor's
    // secrets.
    return assigned == null || state.getNamespaces().isFormerTask(assigned.jobName(), taskId)
        ? null
        : assigned;
  }

  private static int weighRendering(Rendering rendering) {
    int partCount =
        rendering.inputs().getFilesCount()
            + rendering.inputs().getEnvCount()
            + rendering.inputs().getSecretValuesCount();
    return rendering.inputs().getSerializedSize() + (2 + partCount) * OVERHEAD_BYTES;
  }
}
