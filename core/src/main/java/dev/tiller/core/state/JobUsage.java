package dev.tiller.core.state;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.state.ExcessUsage.Allowance;
import dev.tiller.core.state.ExcessUsage.Amount;
import org.jspecify.annotations.Nullable;

/**
 * Derived: what a job may occupy, whether or not its tasks are placed, and what its live tasks hold
 * beyond that. See journal/namespaces.md.
 *
 * @param cpuMillisPerWorker of a system job, which counts for every worker
 * @param heldClusterResources only what live tasks hold
 */
record JobUsage(
    int jobCount,
    long cpuMillis,
    long memoryMib,
    long cpuMillisPerWorker,
    long memoryMibPerWorker,
    NamedCounts devices,
    NamedCounts devicesPerWorker,
    NamedCounts heldClusterResources) {
  static final JobUsage EMPTY = new JobUsage(0, 0, 0, 0, 0);

  private static final JobUsage IDLE_JOB = new JobUsage(1, 0, 0, 0, 0);

  private JobUsage(
      int jobCount,
      long cpuMillis,
      long memoryMib,
      long cpuMillisPerWorker,
      long memoryMibPerWorker) {
    this(
        jobCount,
        cpuMillis,
        memoryMib,
        cpuMillisPerWorker,
        memoryMibPerWorker,
        NamedCounts.NONE,
        NamedCounts.NONE,
        NamedCounts.NONE);
  }

  /** What a job's record and versions request, whatever its slots hold. */
  record Request(JobUsage usage, Allowance allowance) {
    private static final Request NONE = new Request(EMPTY, Allowance.NONE);

    static Request ofJob(@Nullable JobState job) {
      if (job == null) {
        return NONE;
      }
      JobUsage usage = ofRequests(job);
      return new Request(usage, usage.getAllowance(job));
    }
  }

  static JobUsage ofJob(@Nullable JobState job, Request request, ExcessUsage excess) {
    if (job == null) {
      return EMPTY;
    }
    NamedCounts held = job.getSummary().heldClusterResources();
    JobUsage requested =
        held.isEmpty() ? request.usage() : request.usage().withClusterResources(held);
    Allowance allowance = request.allowance();
    if (allowance.slotCount() == Allowance.PER_WORKER) {
      return requested.raiseTo(excess.beyondSlots());
    }
    if (allowance.slotCount() > 0) {
      Amount peak = excess.beyondSlots().plus(allowance.getTaskSize(), allowance.slotCount());
      int parallelism = job.getSpec().getParallelism();
      if (parallelism == 0) {
        return requested.raiseTo(peak);
      }
      // After any start at most so many slots are live, and the larger tasks may be among them.
      requested =
          requested.raiseTo(
              peak.min(excess.beyondSize().plus(allowance.getTaskSize(), parallelism)));
    }
    JobSummary summary = job.getSummary();
    return requested.raiseTo(
        new Amount(summary.heldCpuMillis(), summary.heldMemoryMib(), summary.heldDevices()));
  }

  private JobUsage withClusterResources(NamedCounts held) {
    return new JobUsage(
        jobCount,
        cpuMillis,
        memoryMib,
        cpuMillisPerWorker,
        memoryMibPerWorker,
        devices,
        devicesPerWorker,
        held);
  }

  private JobUsage raiseTo(Amount minimum) {
    return minimum.cpuMillis() <= cpuMillis
            && minimum.memoryMib() <= memoryMib
            && devices.coversDemand(minimum.devices())
        ? this
        : new JobUsage(
            jobCount,
            Math.max(cpuMillis, minimum.cpuMillis()),
            Math.max(memoryMib, minimum.memoryMib()),
            cpuMillisPerWorker,
            memoryMibPerWorker,
            devices.max(minimum.devices()),
            devicesPerWorker,
            heldClusterResources);
  }

  /** This must be the result of {@link #ofRequests} for {@code job}. */
  private Allowance getAllowance(JobState job) {
    if (cpuMillisPerWorker != 0 || memoryMibPerWorker != 0) {
      return new Allowance(
          Allowance.PER_WORKER,
          (int) cpuMillisPerWorker,
          (int) memoryMibPerWorker,
          devicesPerWorker);
    } else if (cpuMillis == 0 && memoryMib == 0) {
      return Allowance.NONE;
    }
    int slotCount = (int) countSlots(job.getSpec());
    Resources size = job.getSpec().getTask().getResources();
    boolean isArray = job.getSpec().getParallelism() > 0;
    return isArray || hasStableRevision(job)
        ? new Allowance(
            isArray ? job.getSpec().getCount() : slotCount,
            size.getCpuMillis(),
            size.getMemoryMib(),
            NamedCounts.of(size.getDevicesList()))
        : new Allowance(
            slotCount,
            (int) (cpuMillis / slotCount),
            (int) (memoryMib / slotCount),
            devices.dividedBy(slotCount));
  }

  private static boolean hasStableRevision(JobState job) {
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    return stable != null && stable.getRevision() == job.getCurrentVersion().getRevision();
  }

  private static JobUsage ofRequests(JobState job) {
    if (!job.isVisible()) {
      return EMPTY;
    }
    Job record = job.record();
    JobSpec spec = job.getSpec();
    if (record.getStopped() || record.getFinishedAtMs() != 0 || JobSpecs.isTemplate(spec)) {
      return IDLE_JOB;
    }
    long cpuMillis = spec.getTask().getResources().getCpuMillis();
    long memoryMib = spec.getTask().getResources().getMemoryMib();
    NamedCounts currentDevices = NamedCounts.of(spec.getTask().getResources().getDevicesList());
    NamedCounts devices = currentDevices;
    long slotCount = countSlots(spec);
    long largerSlotCount = 0;
    if (record.hasRollout()
        && (record.getRollout().getStatus() != Rollout.Status.SUCCEEDED
            || record.getStableVersion() != record.getVersion())) {
      // Any slot may still run an earlier version of this run, or be reverted to it.
      for (JobVersion version : job.getHistory()) {
        Resources earlier = version.getSpec().getTask().getResources();
        NamedCounts earlierDevices = NamedCounts.of(earlier.getDevicesList());
        if ((earlier.getCpuMillis() > cpuMillis
                || earlier.getMemoryMib() > memoryMib
                || !devices.coversDemand(earlierDevices))
            && mayHaveTasks(record, version)) {
          cpuMillis = Math.max(cpuMillis, earlier.getCpuMillis());
          memoryMib = Math.max(memoryMib, earlier.getMemoryMib());
          devices = devices.max(earlierDevices);
        }
        Resources size = spec.getTask().getResources();
        if (earlier.getCpuMillis() > size.getCpuMillis()
            || earlier.getMemoryMib() > size.getMemoryMib()
            || !currentDevices.coversDemand(earlierDevices)) {
          boolean isBounded =
              version.getSpec().getType() != JobType.SYSTEM
                  && job.findVersion(version.getVersion() - 1) != null;
          largerSlotCount =
              Math.max(largerSlotCount, isBounded ? countSlots(version.getSpec()) : slotCount);
        }
      }
    }
    // A return to the stable version starts no larger task, so only the existing ones count so.
    long largeCount = hasStableRevision(job) ? Math.min(slotCount, largerSlotCount) : slotCount;
    long otherCount = slotCount - largeCount;
    Resources resources = spec.getTask().getResources();
    return spec.getType() == JobType.SYSTEM
        ? new JobUsage(1, 0, 0, cpuMillis, memoryMib, NamedCounts.NONE, devices, NamedCounts.NONE)
        : new JobUsage(
            1,
            largeCount * cpuMillis + otherCount * resources.getCpuMillis(),
            largeCount * memoryMib + otherCount * resources.getMemoryMib(),
            0,
            0,
            devices.times(largeCount).plus(currentDevices.times(otherCount)),
            NamedCounts.NONE,
            NamedCounts.NONE);
  }

  private static long countSlots(JobSpec spec) {
    return (long) JobSpecs.countConcurrentSlots(spec) + spec.getUpdate().getMaxSurge();
  }

  private static boolean mayHaveTasks(Job job, JobVersion version) {
    return job.getStableVersion() != 0
        ? version.getVersion() >= job.getStableVersion()
        : version.getRevision() == JobSpecs.computeRevision(version.getSpec(), job.getRunId());
  }
}
