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
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.server.admission.ShareContext;
import dev.tiller.server.inputs.InputRenderer.Rendering;
import dev.tiller.server.secrets.SecretsKeyFile;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** A signature takes as long as rendering and sending this many bytes. */
  private static final int BYTES_PER_SIGNATURE = 32 << 10;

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
    @Nullable HashCode digest;
    // The job's version when digest last changed.
    long changeVersion;
    // Those whose inputs may have changed, the longest waiting first.
    final SequencedSet<Subscription> outdated = new LinkedHashSet<>(0);
    boolean invalidated;
    long nextUpdateNanos;
    TaskIdentity identity = TaskIdentity.NONE;

    Group(Revision revision, long nowNanos) {
      this.revision = revision;
      this.namespace = Namespaces.getNamespace(revision.jobName());
      this.nextUpdateNanos = nowNanos;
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

    // By path, the hash codes of the contents that the last message omitted.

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
  private final IdentitySigner signer;
  private final SendQueue<Subscription> smallQueue;
  private final SendQueue<Subscription> largeQueue;
  private final Map<Revision, Group> groups = new HashMap<>();
  private final Cache<Group, Rendering> renderings =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .<Group, Rendering>weigher((_, rendering) -> weighRendering(rendering))
          .build();
  private final Set<InputConnection> closedConnections = new HashSet<>();
  private ClusterState state = ClusterState.EMPTY;
  private long nowNanos;
  private long sweptNanos;
  private long keyRetriedNanos;

  /** After each task that it gives to {@code executor}, {@link #sendInputs} may have work. */
  InputSubscriptions(
      Executor executor,
      ShareContext shares,
      SecretsKeyFile keyFile,
      IdentitySigner.Environment environment,
      long nowNanos) {
    this.secrets = new SecretCache(keyFile);
    this.renderer = new InputRenderer(secrets, services, exports);
    this.signer = new IdentitySigner(secrets, environment);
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
      Map<Long, ByteString> baseDigests) {
    advanceState(newState);
    for (long taskId : taskIds) {
      AssignedSlot assigned = findSlot(connection, taskId);
      Task task = assigned == null ? null : Slots.findTask(assigned.slot(), taskId);
      if (assigned == null || task == null) {
        continue;
      }
      Group group =
          groups.computeIfAbsent(
              getRevision(assigned.jobName(), task), revision -> new Group(revision, nowNanos));
      Subscription subscription =
          group.subscriptions.computeIfAbsent(connection, _ -> new Subscription(group, connection));
      subscription.taskIds.add(taskId);
      subscription.sentDigest = null;
      ByteString baseDigest = baseDigests.getOrDefault(taskId, ByteString.EMPTY);
      if (!baseDigest.isEmpty()) {
        subscription.baseDigest = HashCode.fromBytes(baseDigest.toByteArray());
      }
      queueSubscription(subscription);
    }
  }

  private Revision getRevision(String jobName, Task task) {
    JobState job = state.findJob(jobName);
    JobVersion version = job == null ? null : job.findRevision(task.getRevision());
    boolean hasIdentity = version != null && version.getSpec().getTask().getHasIdentity();
    return new Revision(jobName, task.getRevision(), hasIdentity ? task.getId() : 0);
  }

  /** Returns the job's version when the inputs of {@code task} last changed here, or 0. */
  long getChangeVersion(String jobName, Task task) {
    Group group = groups.get(getRevision(jobName, task));
    return group == null ? 0 : group.changeVersion;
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
    if (nowNanos - sweptNanos >= SWEEP_INTERVAL_NANOS) {
      sweptNanos = nowNanos;
      dropEndedTasks();
    }
    IntSet changedHashes = new IntOpenHashSet();
    services
        .pollChangedNames(state, !groups.isEmpty(), nowNanos)
        .forEach(name -> changedHashes.addAll(Sources.getJobHashes(name)));
    exports
        .pollChangedNamespaces(state, nowNanos)
        .forEach(namespace -> changedHashes.add(Sources.hashExports(namespace)));
    invalidateGroups(changedHashes);
    boolean retriesKey = nowNanos - keyRetriedNanos >= KEY_RETRY_NANOS;
    keyRetriedNanos = retriesKey ? nowNanos : keyRetriedNanos;
    String origin = signer.getOrigin(state);
    long wallMillis = signer.readWallMillis();
    for (Group group : groups.values()) {
      if (retriesKey && group.awaitsKey) {
        invalidateGroup(group);
      }
      group.invalidated |= needsSignature(group, origin, wallMillis);
      queueUpdates(group);
    }
  }

  private static boolean needsSignature(Group group, String origin, long wallMillis) {
    return group.revision.taskId() != 0
        && (wallMillis >= group.identity.renewAtMillis()
            || !origin.equals(group.identity.origin()));
  }

  /** Without a lease a task keeps the JWTs that it has, and the timer queues it again. */
  private void renewIdentity(Subscription subscription, JobVersion version) {
    Group group = subscription.group;
    AssignedSlot assigned = findSlot(subscription.connection, group.revision.taskId());
    Task task = assigned == null ? null : Slots.findTask(assigned.slot(), group.revision.taskId());
    if (assigned != null && task != null && signer.isLeased(state, task)) {
      group.identity =
          signer.signTokens(
              state, assigned, task, state.unpackTemplate(version.getSpec().getTask()));
      renderings.invalidate(group);
      largeQueue.chargeBytes(
          group.namespace, BYTES_PER_SIGNATURE * group.identity.tokensByPath().size());
    }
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
    int smallCount = 0;
    while (smallCount < SMALL_SENDS_PER_STEP && sendNextItem(true)) {
      smallCount++;
    }
    return sendNextItem(false) || smallCount == SMALL_SENDS_PER_STEP;
  }

  private boolean sendNextItem(boolean small) {
    SendQueue<Subscription> queue = small ? smallQueue : largeQueue;
    Subscription subscription = queue.pollItem();
    if (subscription == null) {
      return false;
    }
    Group group = subscription.group;
    dropEndedTasks(subscription);
    JobState job = state.findJob(group.revision.jobName());
    JobVersion version = job == null ? null : job.findRevision(group.revision.revision());
    if (subscription.taskIds.isEmpty() || version == null) {
      return true;
    }
    if (group.revision.taskId() != 0
        && needsSignature(group, signer.getOrigin(state), signer.readWallMillis())) {
      renewIdentity(subscription, version);
      if (group.identity.equals(TaskIdentity.NONE)) {
        return true;
      }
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
              group.identity,
              small,
              nowNanos);
      if (rendering != null) {
        renderings.put(group, rendering);
        group.sourceHashes = rendering.sources().getHashes();
        group.byteCount = rendering.inputs().getSerializedSize();
        group.awaitsKey = rendering.awaitsKey();
        JobState job = state.findJob(group.revision.jobName());
        if (job != null && !rendering.digest().equals(group.digest)) {
          group.digest = rendering.digest();
          group.changeVersion = job.record().getVersion();
        }
      }
      (small ? smallQueue : largeQueue)
          .chargeBytes(
              group.namespace, rendering == null ? InputRenderer.SMALL_BYTES : group.byteCount);
    }
    return rendering;
  }

  private void queueSubscription(Subscription subscription) {
    // Signatures go with the large inputs, so that the small ones of other jobs wait for none.
    boolean large =
        subscription.group.byteCount > InputRenderer.SMALL_BYTES
            || subscription.group.revision.taskId() != 0;
    queueSubscription(large ? largeQueue : smallQueue, subscription);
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
      for (Group group : groups.values()) {
        if (Arrays.stream(group.sourceHashes).anyMatch(changedHashes::contains)) {
          invalidateGroup(group);
        }
      }
    }
  }

  private void invalidateGroup(Group group) {
    renderings.invalidate(group);
    group.invalidated = true;
  }

  private void dropEndedTasks() {
    IntSet usedHashes = new IntOpenHashSet();
    for (Group group : groups.values()) {
      group.subscriptions.values().forEach(this::dropEndedTasks);
      group.subscriptions.values().removeIf(subscription -> subscription.taskIds.isEmpty());
      if (group.subscriptions.isEmpty()) {
        renderings.invalidate(group);
      } else {
        Arrays.stream(group.sourceHashes).forEach(usedHashes::add);
      }
    }
    groups.values().removeIf(group -> group.subscriptions.isEmpty());
    closedConnections.clear();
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
