package dev.tiller.server.gateway;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tiller.core.model.DeviceLimits;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.GangPeers;
import dev.tiller.core.state.JobState;
import dev.tiller.protocol.wire.TaskLaunch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds what a worker needs to start a task. */
final class Launches {
  /** Bounds the job's name and the other fields beside the template and the ports. */
  private static final int MAX_HEADER_BYTES = 352;

  private static final int MAX_PORT_BYTES = 3;

  /** A larger launch that the worker may have from elsewhere is sent only on request. */
  private static final int MAX_SMALL_BYTES = 1024;

  /** All tasks of a gang have the same template, which takes a visit of each slot to build. */
  private static final Cache<JobState, TaskTemplate> GANG_TEMPLATES =
      CacheBuilder.newBuilder().weakKeys().maximumSize(64).build();

  private Launches() {}

  /**
   * Returns a launch with a packed template, or null if the task's spec is gone or its slot holds a
   * second task by damage.
   */
  static @Nullable TaskLaunch createLaunch(
      ClusterState state, String jobName, Slot slot, Task task) {
    JobState job = state.findJob(jobName);
    JobVersion version = job == null ? null : job.findRevision(task.getRevision());
    if (job == null || version == null || !mayStart(slot, task)) {
      return null;
    }
    JobSpec spec = version.getSpec();
    TaskTemplate template =
        task.getGangSize() == 0 ? spec.getTask() : addPeers(state, job, slot, task, spec.getTask());
    if (template == null || template.getLeaseMs() != task.getLeaseMs()) {
      return null;
    }
    long volumeId = Volumes.hasSlotVolume(spec) ? slot.getVolume().getId() : 0;
    TaskLaunch.Builder launch = TaskLaunch.newBuilder();
    // A task of a gang must not restart in place, without its peers.
    if (spec.getType() != JobType.BATCH && !spec.getGang()) {
      launch.setRestart(spec.getRestart());
    }
    return launch
        .setTaskId(task.getId())
        .setJobName(jobName)
        .setSlotIndex(slot.getIndex())
        .setSlotCount(spec.getGang() ? task.getGangSize() : spec.getCount())
        .setJobVersion(task.getJobVersion())
        .setJobType(spec.getType())
        .setTemplate(template)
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

  /** A packed template may have variables too, so a worker of any release sets these. */
  private static @Nullable TaskTemplate addPeers(
      ClusterState state, JobState job, Slot slot, Task task, TaskTemplate template) {
    TaskTemplate cached = GANG_TEMPLATES.getIfPresent(job);
    if (cached != null) {
      return cached;
    }
    List<Variable> variables =
        GangPeers.listVariables(
            state, job, slot.getIndex(), task, template.getResources().getPortNamesList());
    if (variables == null) {
      return null;
    }
    TaskTemplate withPeers = template.toBuilder().addAllEnv(variables).build();
    GANG_TEMPLATES.put(job, withPeers);
    return withPeers;
  }

  /** Bounds the size of {@code launch} with all its content. It is constant for a task. */
  static int getMaxBytes(TaskLaunch launch) {
    return getMaxBytes(launch.getTemplate(), launch.getPortsCount());
  }

  static boolean isLarge(TaskLaunch launch) {
    return getMaxBytes(launch) > MAX_SMALL_BYTES;
  }

  /** Like {@link #isLarge(TaskLaunch)}, without building the launch. */
  static boolean isLarge(ClusterState state, String jobName, Task task) {
    JobState job = state.findJob(jobName);
    JobVersion version = job == null ? null : job.findRevision(task.getRevision());
    return version != null
        && getMaxBytes(version.getSpec().getTask(), task.getPortsCount()) > MAX_SMALL_BYTES;
  }

  private static int getMaxBytes(TaskTemplate template, int portCount) {
    return MAX_HEADER_BYTES
        + MAX_PORT_BYTES * portCount
        + DeviceLimits.MAX_DEVICE_BYTES * (int) DeviceLimits.countDevices(template.getResources())
        + template.getSerializedSize()
        + template.getContentBytes()
        // The tag and length of a chunk take less than its id.
        + template.getContentIds().size();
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
