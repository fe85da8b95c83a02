package dev.tiller.core.state;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import org.jspecify.annotations.Nullable;

/**
 * Derived: what the jobs of a namespace may occupy, whether or not their tasks are placed, or what
 * their live tasks hold if that is more. See journal/namespaces.md.
 *
 * @param cpuMillisPerWorker of system jobs, which count for every worker
 */
public record NamespaceUsage(
    int jobCount,
    long cpuMillis,
    long memoryMib,
    long cpuMillisPerWorker,
    long memoryMibPerWorker) {
  public static final NamespaceUsage EMPTY = new NamespaceUsage(0, 0, 0, 0, 0);

  private static final NamespaceUsage IDLE_JOB = new NamespaceUsage(1, 0, 0, 0, 0);

  static NamespaceUsage ofJob(@Nullable JobState job) {
    if (job == null) {
      return EMPTY;
    }
    NamespaceUsage requested = ofRequests(job);
    JobSummary summary = job.getSummary();
    long liveCount = summary.getLiveSlotCount();
    return requested.raiseTo(
        summary.heldCpuMillis() - liveCount * requested.cpuMillisPerWorker,
        summary.heldMemoryMib() - liveCount * requested.memoryMibPerWorker);
  }

  private NamespaceUsage raiseTo(long minCpuMillis, long minMemoryMib) {
    return minCpuMillis <= cpuMillis && minMemoryMib <= memoryMib
        ? this
        : new NamespaceUsage(
            jobCount,
            Math.max(cpuMillis, minCpuMillis),
            Math.max(memoryMib, minMemoryMib),
            cpuMillisPerWorker,
            memoryMibPerWorker);
  }

  /** Returns an upper bound of {@link #includePeakUsage}, in constant time. */
  public NamespaceUsage addTaskUsage(JobState job) {
    JobSummary summary = job.getSummary();
    return replaceUsage(
        EMPTY, new NamespaceUsage(0, summary.heldCpuMillis(), summary.heldMemoryMib(), 0, 0));
  }

  /**
   * Returns this usage once every slot of {@code job} has its task while the other live tasks are
   * still stopping. Takes time in proportion to the job's slots.
   */
  public NamespaceUsage includePeakUsage(JobState job) {
    NamespaceUsage requested = ofRequests(job);
    if (requested.cpuMillis == 0 && requested.memoryMib == 0) {
      return this;
    }
    int count = job.getSpec().getCount();
    Resources size = job.getSpec().getTask().getResources();
    long peakCpuMillis = (long) count * size.getCpuMillis();
    long peakMemoryMib = (long) count * size.getMemoryMib();
    for (Slot slot : job.slots().toList()) {
      WorkerUsage held = WorkerUsage.ofSlot(slot);
      boolean regular = slot.getIndex() < count;
      peakCpuMillis += Math.max(0, held.cpuMillis() - (regular ? size.getCpuMillis() : 0));
      peakMemoryMib += Math.max(0, held.memoryMib() - (regular ? size.getMemoryMib() : 0));
    }
    NamespaceUsage current = ofJob(job);
    return replaceUsage(current, current.raiseTo(peakCpuMillis, peakMemoryMib));
  }

  private static NamespaceUsage ofRequests(JobState job) {
    if (!job.isVisible()) {
      return EMPTY;
    }
    Job record = job.job();
    JobSpec spec = job.getSpec();
    if (record.getStopped() || record.getFinishedAtMs() != 0 || JobSpecs.isTemplate(spec)) {
      return IDLE_JOB;
    }
    long cpuMillis = spec.getTask().getResources().getCpuMillis();
    long memoryMib = spec.getTask().getResources().getMemoryMib();
    long slotCount = countSlots(spec);
    long largerSlotCount = 0;
    if (record.hasRollout()
        && (record.getRollout().getStatus() != Rollout.Status.SUCCEEDED
            || record.getStableVersion() != record.getVersion())) {
      // Any slot may still run an earlier version of this run, or be reverted to it.
      for (JobVersion version : job.versions()) {
        Resources earlier = version.getSpec().getTask().getResources();
        if ((earlier.getCpuMillis() > cpuMillis || earlier.getMemoryMib() > memoryMib)
            && mayHaveTasks(record, version)) {
          cpuMillis = Math.max(cpuMillis, earlier.getCpuMillis());
          memoryMib = Math.max(memoryMib, earlier.getMemoryMib());
        }
        Resources size = spec.getTask().getResources();
        if (earlier.getCpuMillis() > size.getCpuMillis()
            || earlier.getMemoryMib() > size.getMemoryMib()) {
          boolean isBounded =
              version.getSpec().getType() != JobType.SYSTEM
                  && job.findVersion(version.getVersion() - 1) != null;
          largerSlotCount =
              Math.max(largerSlotCount, isBounded ? countSlots(version.getSpec()) : slotCount);
        }
      }
    }
    // A return to the stable version starts no larger task, so only the existing ones count so.
    JobVersion stable = job.findVersion(record.getStableVersion());
    boolean isStable =
        stable != null && stable.getRevision() == job.getCurrentVersion().getRevision();
    long largeCount = isStable ? Math.min(slotCount, largerSlotCount) : slotCount;
    long otherCount = slotCount - largeCount;
    Resources resources = spec.getTask().getResources();
    return spec.getType() == JobType.SYSTEM
        ? new NamespaceUsage(1, 0, 0, cpuMillis, memoryMib)
        : new NamespaceUsage(
            1,
            largeCount * cpuMillis + otherCount * resources.getCpuMillis(),
            largeCount * memoryMib + otherCount * resources.getMemoryMib(),
            0,
            0);
  }

  private static long countSlots(JobSpec spec) {
    return (long) spec.getCount() + spec.getUpdate().getMaxSurge();
  }

  private static boolean mayHaveTasks(Job job, JobVersion version) {
    return job.getStableVersion() != 0
        ? version.getVersion() >= job.getStableVersion()
        : version.getRevision() == JobSpecs.computeRevision(version.getSpec(), job.getRunId());
  }

  public long getTotalCpuMillis(int workerCount) {
    return cpuMillis + cpuMillisPerWorker * workerCount;
  }

  public long getTotalMemoryMib(int workerCount) {
    return memoryMib + memoryMibPerWorker * workerCount;
  }

  NamespaceUsage replaceUsage(NamespaceUsage removed, NamespaceUsage added) {
    return new NamespaceUsage(
        jobCount - removed.jobCount + added.jobCount,
        cpuMillis - removed.cpuMillis + added.cpuMillis,
        memoryMib - removed.memoryMib + added.memoryMib,
        cpuMillisPerWorker - removed.cpuMillisPerWorker + added.cpuMillisPerWorker,
        memoryMibPerWorker - removed.memoryMibPerWorker + added.memoryMibPerWorker);
  }
}
