package dev.tiller.bench.search;

import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CordonWorker;
import dev.tiller.core.model.DownloadReport;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.EnrolWorker;
import dev.tiller.core.model.RemoveWorker;
import dev.tiller.core.model.RevokeWorker;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.gateway.BatchWeights;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What happens to workers. Each method returns a description of what it chose. */
final class WorkerActions {
  private enum Change {
    DRAIN,
    DRAIN_WITH_SHORT_DEADLINE,
    CANCEL_DRAIN,
    CORDON,
    UNCORDON,
    MISS_PROBES,
    REPORT_EARLIER_TASK,
    ENROL,
    SILENCE,
    DISCONNECT,
    RECONNECT,
    RESTART,
    SWAP_DISKS,
    ERASE_MANIFESTS,
    MOVE,
    SHRINK,
    FAIL_TASKS,
    REVOKE,
    REMOVE
  }

  private final InProcessCluster cluster;
  private final Draws draws;
  private List<WorkerModel.Node> previousNodes = List.of();

  WorkerActions(InProcessCluster cluster, Draws draws) {
    this.cluster = cluster;
    this.draws = draws;
  }

  /** Often changes the workers of the previous action, so that faults end and overlap. */
  String changeWorkers() {
    List<WorkerModel.Node> allNodes = cluster.workers.listNodes();
    if (previousNodes.isEmpty() || draws.drawOneIn(2)) {
      previousNodes =
          draws.drawSubset(allNodes, draws.drawOneIn(10) ? allNodes.size() : allNodes.size() / 5);
    }
    Change change = draws.drawElement(List.of(Change.values()));
    previousNodes.forEach(node -> changeWorker(node, change));
    return "%s of %d workers from %s"
        .formatted(change, previousNodes.size(), previousNodes.getFirst().info.getName());
  }

  /** Each new worker is at a site to which jobs may be pinned. */
  String addWorkers() {
    List<WorkerModel.Node> nodes = cluster.workers.listNodes();
    int count = draws.drawCount(1_000);
    int coreCount = draws.drawElement(List.of(1, 32, 32, 256, 4_096));
    for (int index = 0; index < count; index++) {
      var group =
          new TraceEvent.AddWorkers(
              0,
              MEASURE,
              1,
              "",
              "dc" + index % 5,
              1_000 * coreCount,
              4_096 * coreCount,
              Map.of("site", "site-" + index, "rack", "r" + index));
      cluster.workers.addWorker(
          new WorkerRecord(0, "w-z0-r0-%d-gpu%d".formatted(nodes.size(), index), group, 0)
              .createInfo());
    }
    previousNodes = List.copyOf(nodes.subList(nodes.size() - count, nodes.size()));
    return "add %d workers of %d cores".formatted(count, coreCount);
  }

  /** First moves some disks with volumes to other workers, where those are unclaimed. */
  String resolveUnclaimedVolumes() {
    List<WorkerModel.Node> nodes = cluster.workers.listNodes();
    previousNodes = draws.drawSubset(nodes, nodes.size());
    previousNodes.stream()
        .filter(node -> node.disk != null)
        .forEach(node -> changeWorker(node, Change.SWAP_DISKS));
    cluster.runRounds(3_000, 300);
    boolean adopts = draws.drawOneIn(2);
    for (WorkerState worker : draws.drawSubset(cluster.getState().getWorkers().toList(), 8_000)) {
      for (VolumeManifest volume : worker.worker().getUnclaimedVolumesList()) {
        Command.Builder command = Command.newBuilder();
        if (adopts) {
          command
              .getAdoptVolumeBuilder()
              .setJobName(volume.getJobName())
              .setSlotIndex(volume.getSlotIndex())
              .setVolumeId(volume.getId())
              .setWorkerName(worker.info().getName());
        } else {
          command
              .getDeleteVolumeBuilder()
              .setJobName(volume.getJobName())
              .setVolumeId(volume.getId())
              .setWorkerName(worker.info().getName());
        }
        cluster.submitCommand(command);
      }
    }
    return (adopts ? "adopt" : "delete") + " unclaimed volumes";
  }

  String reportDownloads() {
    SlotDownload.Status status =
        draws.drawOneIn(3) ? SlotDownload.Status.FAILED : SlotDownload.Status.FINISHED;
    List<DownloadReport> reports = new ArrayList<>();
    for (JobState job : cluster.getState().getJobs()) {
      for (Slot slot : job.slots().toList()) {
        if (slot.hasDownload()) {
          reports.add(
              DownloadReport.newBuilder()
                  .setJobName(job.name())
                  .setSlotIndex(slot.getIndex())
                  .setDownload(slot.getDownload().toBuilder().setStatus(status))
                  .build());
        }
      }
    }
    Lists.partition(reports, BatchWeights.MAX_BATCH_WEIGHT / BatchWeights.REPORT_WEIGHT)
        .forEach(part ->
            cluster.workers.queueBatch(WorkerBatch.newBuilder().addAllDownloadReports(part)));
    return "report %d downloads as %s".formatted(reports.size(), status);
  }

  private void changeWorker(WorkerModel.Node node, Change change) {
    WorkerModel workers = cluster.workers;
    switch (change) {
      case DRAIN -> setDrain(node, true, Duration.ofHours(1));
      case DRAIN_WITH_SHORT_DEADLINE -> setDrain(node, true, Duration.ofSeconds(1));
      case CANCEL_DRAIN -> setDrain(node, false, Duration.ZERO);
      case CORDON, UNCORDON ->
          cluster.submitCommand(
              Command.newBuilder()
                  .setCordonWorker(
                      CordonWorker.newBuilder()
                          .setName(node.info.getName())
                          .setEnable(change == Change.CORDON)));
      case MISS_PROBES -> reportMissedProbes(node);
      case REPORT_EARLIER_TASK -> reportEarlierTask(node);
      case ENROL ->
          cluster.submitCommand(
              Command.newBuilder()
                  .setEnrolWorker(
                      EnrolWorker.newBuilder()
                          .setName(node.info.getName() + "-new")
                          .setKeyHash(ByteString.copyFrom(new byte[32]))));
      case SILENCE -> workers.silenceWorker(node, false);
      case DISCONNECT -> workers.silenceWorker(node, true);
      case RECONNECT -> workers.reconnectWorker(node);
      case RESTART -> restartWorker(node);
      case SWAP_DISKS -> {
        WorkerModel.Node other = draws.drawElement(previousNodes);
        VolumeDisk disk = other.getOrCreateDisk();
        other.disk = node.getOrCreateDisk();
        node.disk = disk;
        restartWorker(node);
      }
      case ERASE_MANIFESTS -> {
        // As after an upgrade from release 0.2.0.
        VolumeDisk disk = node.getOrCreateDisk();
        disk.listManifests()
            .forEach(manifest -> disk.putVolume(manifest.toBuilder().clearSlotIndex().build()));
        restartWorker(node);
      }
      case MOVE -> {
        node.info = node.info.toBuilder().setDatacenter("dc9").clearAttributes().build();
        workers.reconnectWorker(node);
      }
      case SHRINK -> {
        node.info =
            node.info.toBuilder().setCpuMillis(Math.ceilDiv(node.info.getCpuMillis(), 2)).build();
        workers.reconnectWorker(node);
      }
      case FAIL_TASKS -> node.faulty = !node.faulty;
      case REVOKE -> {
        workers.silenceWorker(node, true);
        cluster.submitCommand(
            Command.newBuilder()
                .setRevokeWorker(RevokeWorker.newBuilder().setName(node.info.getName())));
      }
      case REMOVE -> {
        workers.silenceWorker(node, true);
        cluster.submitCommand(
            Command.newBuilder()
                .setRemoveWorker(
                    RemoveWorker.newBuilder()
                        .setName(node.info.getName())
                        .setForce(true)
                        .addAllVolumes(node.getOrCreateDisk().listManifests())));
      }
    }
  }

  private void reportMissedProbes(WorkerModel.Node node) {
    WorkerState worker = cluster.getState().findWorker(node.info.getName());
    if (worker == null) {
      return;
    }
    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    for (int serverId = 1; serverId <= 3; serverId++) {
      batch
          .addProbeResultsBuilder()
          .setServerId(serverId)
          .getSessionBuilder()
          .setWorkerId(worker.id())
          .setIncarnation(worker.incarnation())
          .setObservedSequence(cluster.getState().getSequence());
    }
    cluster.workers.queueBatch(batch);
  }

  /** As after a restore from a backup that lacks the task. */
  private void reportEarlierTask(WorkerModel.Node node) {
    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    batch
        .addEarlierTaskReportsBuilder()
        .setWorkerName(node.info.getName())
        .addTasksBuilder()
        .setTaskId(1)
        .setJobName("g0-0")
        .setCompleted(true);
    cluster.workers.queueBatch(batch);
  }

  private void restartWorker(WorkerModel.Node node) {
    node.incarnation++;
    cluster.workers.reconnectWorker(node);
  }

  private void setDrain(WorkerModel.Node node, boolean enabled, Duration deadline) {
    cluster.submitCommand(
        Command.newBuilder()
            .setDrainWorker(
                DrainWorker.newBuilder()
                    .setName(node.info.getName())
                    .setEnable(enabled)
                    .setDeadlineMs(deadline.toMillis())));
  }
}
