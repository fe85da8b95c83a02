package dev.tiller.server.inputs;

import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.protocol.wire.IdentityStamp;
import dev.tiller.server.admission.ShareContext;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose JWTs the signing threads sign next. Namespaces share them by weight, and within a
 * namespace first JWTs and renewals share equally. Confined to the thread of its executor. See
 * journal/task-identity.md.
 */
final class IdentityScheduler {
  /** What a signature needs to know of its server. */
  interface Environment {
    long readWallMillis();

    /** Returns false if the task's lease may have ended, or this server's state may be stale. */
    boolean isLeased(ClusterState state, Task task);
  }

  /** Keeps the signing threads busy between two steps. No later task can overtake these. */
  static final int MAX_SIGNING_COUNT = 16;

  private static final int MAX_DEBT_SIGNATURES = 256;
  private static final int POLLS_PER_STEP = 64;
  private static final int RENEWAL_RETRY_MILLIS = 1000;

  /** An estimate for the metrics. */
  private static final long NANOS_PER_SIGNATURE = 200_000;

  /** One task. Until its removal, it is either waiting for its time, queued, or being signed. */
  static final class Entry {
    private final String jobName;
    private final long taskId;
    private final Supplier<@Nullable AssignedSlot> findSlot;
    private final Runnable onSigned;
    private TaskIdentity identity = TaskIdentity.NONE;
    private long dueMillis;
    private FairQueue.@Nullable Entry<Entry> queueEntry;
    // Selects the queue, so it changes only while queueEntry is null.
    private boolean isHedged;
    private boolean isSigning;
    private boolean isRemoved;

    /**
     * @param findSlot returns null if no connection needs the task's inputs
     * @param onSigned runs after each signature, also a failed one
     */
    Entry(
        String jobName, long taskId, Supplier<@Nullable AssignedSlot> findSlot, Runnable onSigned) {
      this.jobName = jobName;
      this.taskId = taskId;
      this.findSlot = findSlot;
      this.onSigned = onSigned;
    }

    TaskIdentity getIdentity() {
      return identity;
    }
  }

  private final Executor executor;
  private final Executor signingExecutor;
  private final ShareContext shares;
  private final IdentitySigner signer;
  private final Environment environment;
  private final NavigableSet<Entry> waitingEntries =
      new TreeSet<>(
          Comparator.<Entry>comparingLong(entry -> entry.dueMillis)
              .thenComparingLong(entry -> entry.taskId));
  private final FairQueue<Entry> queue;

  /**
   * The requests of standby connections, whose primary signs for the same task. They take only idle
   * time, or each late signature would cause two more when all servers are busy.
   */
  private final FairQueue<Entry> hedgedQueue;

  private long origin;
  private int signingCount;

  /** After each task that it gives to {@code executor}, {@link #startSignatures} may have work. */
  IdentityScheduler(
      Executor executor,
      Executor signingExecutor,
      ShareContext shares,
      IdentitySigner signer,
      Environment environment) {
    this.executor = executor;
    this.signingExecutor = signingExecutor;
    this.shares = shares;
    this.signer = signer;
    this.environment = environment;
    this.queue = new FairQueue<>(shares.weights(), MAX_DEBT_SIGNATURES);
    this.hedgedQueue = new FairQueue<>(shares.weights(), MAX_DEBT_SIGNATURES);
  }

  /** {@code stamp} is that of the JWTs in the task's files, or null if the worker needs some. */
  void recordRequest(
      ClusterState state, Entry entry, @Nullable IdentityStamp stamp, boolean isHedged) {
    refreshOrigin(state);
    unscheduleEntry(entry);
    entry.isHedged = isHedged;
    if (stamp != null) {
      entry.identity = TaskIdentity.fromStamp(stamp);
    } else if (entry.identity.isOnWorkerOnly()) {
      entry.identity = TaskIdentity.NONE;
    }
    if (!entry.isSigning) {
      scheduleEntry(entry);
    }
  }

  void removeEntry(Entry entry) {
    unscheduleEntry(entry);
    entry.isRemoved = true;
  }

  /** Queues the tasks that are due, and visits no others unless the key or issuer has changed. */
  void handleTimer(ClusterState state) {
    refreshOrigin(state);
    long nowMillis = environment.readWallMillis();
    while (!waitingEntries.isEmpty() && waitingEntries.first().dueMillis <= nowMillis) {
      queueEntry(waitingEntries.removeFirst());
    }
  }

  /** Does a bounded amount of work, and returns whether more may be ready. */
  boolean startSignatures(ClusterState state) {
    for (int count = 0; count < POLLS_PER_STEP; count++) {
      FairQueue<Entry> source = queue.isEmpty() ? hedgedQueue : queue;
      FairQueue.Entry<Entry> polled = signingCount < MAX_SIGNING_COUNT ? source.pollEntry() : null;
      if (polled == null) {
        return false;
      }
      polled.getItem().queueEntry = null;
      source.chargeFlow(polled.getFlow(), 1);
      startSignature(state, polled.getItem(), source, polled.getFlow());
    }
    return true;
  }

  private void startSignature(ClusterState state, Entry entry, FairQueue<Entry> source, Flow flow) {
    // Read before the check, so that a JWT is issued at a time when its task had a lease.
    long nowMillis = environment.readWallMillis();
    AssignedSlot assigned = entry.findSlot.get();
    Task task = assigned == null ? null : Slots.findTask(assigned.slot(), entry.taskId);
    JobState job = state.findJob(entry.jobName);
    // A stopping task can outlive its revision, and with it the content of its template.
    JobVersion version =
        job == null || task == null ? null : job.findTaskVersion(task.getRevision());
    if (assigned == null || task == null || version == null || !environment.isLeased(state, task)) {
      boolean delaysStart = task != null && !Slots.isStarted(task);
      waitUntil(entry, nowMillis + (delaysStart ? 0 : RENEWAL_RETRY_MILLIS));
      return;
    }
    TaskTemplate template = version.getSpec().getTask();
    entry.isSigning = true;
    signingCount++;
    signingExecutor.execute(() -> {
      TaskIdentity identity = signer.signTokens(state, assigned, task, template, nowMillis);
      executor.execute(() -> {
        chargeSignatures(source, flow, identity.tokensByPath().size());
        recordSignature(entry, identity, nowMillis);
      });
    });
  }

  /** The poll has charged the first one. */
  private void chargeSignatures(FairQueue<Entry> source, Flow flow, int signatureCount) {
    if (signatureCount > 1) {
      source.chargeFlow(flow, signatureCount - 1);
    }
    shares
        .meters()
        .getMeter(ShareMeters.Resource.INPUTS, new Flow(flow.namespace(), ""))
        .usedNanos
        .add(signatureCount * NANOS_PER_SIGNATURE);
  }

  private void recordSignature(Entry entry, TaskIdentity identity, long issuedMillis) {
    signingCount--;
    entry.isSigning = false;
    if (entry.isRemoved) {
      return;
    }
    entry.identity = identity;
    entry.onSigned.run();
    // The timer signs again if the key has changed meanwhile.
    waitUntil(entry, identity.origin() == origin ? identity.renewAtMillis() : issuedMillis);
  }

  private void refreshOrigin(ClusterState state) {
    long newOrigin = IdentitySigner.computeOrigin(state, environment.readWallMillis());
    if (newOrigin != origin) {
      origin = newOrigin;
      List<Entry> entries = List.copyOf(waitingEntries);
      waitingEntries.clear();
      entries.forEach(this::scheduleEntry);
    }
  }

  private void scheduleEntry(Entry entry) {
    if (entry.identity.origin() == origin
        && entry.identity.renewAtMillis() > environment.readWallMillis()) {
      waitUntil(entry, entry.identity.renewAtMillis());
    } else {
      queueEntry(entry);
    }
  }

  private void waitUntil(Entry entry, long dueMillis) {
    entry.dueMillis = dueMillis;
    waitingEntries.add(entry);
  }

  private void queueEntry(Entry entry) {
    boolean isFirst = entry.identity.equals(TaskIdentity.NONE);
    entry.isHedged &= isFirst;
    var flow = new Flow(Namespaces.getNamespace(entry.jobName), isFirst ? "first" : "renewal");
    entry.queueEntry = getQueue(entry).addItem(flow, entry.jobName, entry);
  }

  private void unscheduleEntry(Entry entry) {
    waitingEntries.remove(entry);
    if (entry.queueEntry != null) {
      getQueue(entry).removeEntry(entry.queueEntry);
      entry.queueEntry = null;
    }
  }

  private FairQueue<Entry> getQueue(Entry entry) {
    return entry.isHedged ? hedgedQueue : queue;
  }
}
