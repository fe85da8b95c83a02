package dev.tiller.server.gateway;

import dev.tiller.core.model.DeviceLimits;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkIds;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.TaskLaunch;
import org.jspecify.annotations.Nullable;

/** Builds what a worker needs to start a task. */
final class Launches {
  /** Bounds the job's name and the other fields beside the template and the ports. */
  private static final int MAX_HEADER_BYTES = 352;

  private static final int MAX_PORT_BYTES = 3;

  /** A larger launch that the worker may have from elsewhere is sent only on request. */
  private static final int MAX_SMALL_BYTES = 1024;

  /** The length of an IPv4 address. */
  private static final int MIN_ADDRESS_LENGTH = 15;

  /** The brackets of an address, a port and two separators. */
  private static final int PEER_OVERHEAD_BYTES = 9;

  /**
   * A task that can be launched.
   *
   * @param maxBytes bounds the size of its launch with all content; it is constant for a task
   */
  record Pending(JobState job, JobSpec spec, Slot slot, Task task, int maxBytes) {
    boolean isLarge() {
      return maxBytes > MAX_SMALL_BYTES;
    }
  }

  private Launches() {}

  /**
   * Returns null if the task's spec is gone or its slot holds a second task by damage. Its cost
   * does not depend on the size of the launch.
   */
  static @Nullable Pending findPending(ClusterState state, String jobName, Slot slot, Task task) {
    JobState job = state.findJob(jobName);
    JobVersion version = job == null ? null : job.findRevision(task.getRevision());
    if (job == null
        || version == null
        || !mayStart(slot, task)
        || version.getSpec().getTask().getLeaseMs() != task.getLeaseMs()) {
      return null;
    }
    JobSpec spec = version.getSpec();
    return new Pending(job, spec, slot, task, getMaxBytes(state, spec.getTask(), task));
  }

  /** Returns a launch with a packed template, and without the peers of a gang. */
  static TaskLaunch createLaunch(ClusterState state, Pending pending) {
    String jobName = pending.job().name();
    JobSpec spec = pending.spec();
    Slot slot = pending.slot();
    Task task = pending.task();
    long volumeId = Volumes.hasSlotVolume(spec) ? slot.getVolume().getId() : 0;
    TaskLaunch.Builder launch = TaskLaunch.newBuilder();
    // A task of a gang must not restart in place, without its peers.
    if (spec.getType() != JobType.BATCH && !spec.getGang()) {
      launch.setRestart(spec.getRestart());
    }
    if (spec.getType() == JobType.BATCH) {
      launch.setWorkId(WorkIds.computeId(pending.job(), slot.getIndex(), task.getRevision()));
    }
    return launch
        .setTaskId(task.getId())
        .setJobName(jobName)
        .setSlotIndex(slot.getIndex())
        .setSlotCount(spec.getGang() ? task.getGangSize() : spec.getCount())
        .setJobVersion(task.getJobVersion())
        .setJobType(spec.getType())
        .setTemplate(spec.getTask())
        .setUsesImageStopSignal(spec.getUsesImageStopSignal())
        .setVolumeId(volumeId)
        .setClusterId(volumeId == 0 ? 0 : state.getClusterInfo().getClusterId())
        // Below feature level 3 no creation is recorded, and only the first task may create it.
        .setVolumeCreated(
            volumeId != 0 && volumeId != task.getId() && !slot.getVolume().getCreationPending())
        .setNamespaceCreationId(state.getNamespaces().getCreationId(jobName))
        .addAllPorts(task.getPortsList())
        .addAllDevices(task.getDevicesList())
        .setLeaseAfterSequence(task.getLeaseAfterSequence())
        .setReportsCheckFailures(
            spec.getTask().hasHealthCheck()
                && spec.getType() != JobType.BATCH
                && FeatureLevels.hasLevel4(state))
        .setMinHealthyMs(
            task.getMinHealthyMs() > 0
                ? task.getMinHealthyMs()
                : spec.getUpdate().getMinHealthyMs())
        .build();
  }

  static boolean isLarge(ClusterState state, String jobName, Task task) {
    JobState job = state.findJob(jobName);
    JobVersion version = job == null ? null : job.findRevision(task.getRevision());
    return version != null
        && getMaxBytes(state, version.getSpec().getTask(), task) > MAX_SMALL_BYTES;
  }

  private static int getMaxBytes(ClusterState state, TaskTemplate template, Task task) {
    return MAX_HEADER_BYTES
        + MAX_PORT_BYTES * task.getPortsCount()
        + estimatePeerBytes(state, task)
        + DeviceLimits.MAX_DEVICE_BYTES * (int) DeviceLimits.countDevices(template.getResources())
        + template.getSerializedSize()
        + template.getContentBytes()
        // The tag and length of a chunk take less than its id.
        + template.getContentIds().size();
  }

  /** Assumes that no peer's address is longer than an IPv4 address or that of the task's worker. */
  private static int estimatePeerBytes(ClusterState state, Task task) {
    WorkerState worker = task.getGangSize() == 0 ? null : state.findWorker(task.getWorkerId());
    if (worker == null) {
      return 0;
    }
    int addressLength = Math.max(MIN_ADDRESS_LENGTH, worker.info().getAddress().length());
    return task.getGangSize() * (1 + task.getPortsCount()) * (addressLength + PEER_OVERHEAD_BYTES);
  }

  private static boolean mayStart(Slot slot, Task task) {
    for (Task predecessor : slot.getPredecessorsList()) {
      if (!Slots.isStopping(predecessor)
          || predecessor.getWorkerId() != task.getWorkerId()
          || predecessor.getIncarnation() != task.getIncarnation()) {
        return false;
      }
    }
    return true;
  }
}
