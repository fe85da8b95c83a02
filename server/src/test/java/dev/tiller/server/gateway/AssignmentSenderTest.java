package dev.tiller.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.TermMark;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Histories;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.LaunchRequest;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Standby;
import dev.tiller.protocol.wire.TaskLaunch;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AssignmentSenderTest implements WorkerConnection {
  private final List<Assignment> sent = new ArrayList<>();
  private final List<TaskLaunch> requestedLaunches = new ArrayList<>();
  private ClusterState state = ClusterState.EMPTY;
  private long sequence;
  private TaskTemplate template;

  @Override
  public String getWorkerName() {
    return "";
  }

  @Override
  public boolean checkAuthorization() {
    return true;
  }

  @Override
  public void sendToWorker(GatewayMessage message) {
    assertThat(message.getSerializedSize()).isLessThan(Limits.WORKER.maxFrameBytes());
    sent.add(message.getAssignment());
    requestedLaunches.addAll(message.getLaunches().getLaunchesList());
  }

  private AssignmentSender createSender() {
    return new AssignmentSender(this, new LaunchVerifier(), new PeerContents());
  }

  private void writeJob(JobWrite.Builder write) {
    Transaction.Builder transaction =
        Transaction.newBuilder()
            .setRepair(true)
            .addPutWorkers(Worker.getDefaultInstance())
            .addJobWrites(write.setName("job"));
    state = TransactionApplier.applyTransaction(state, transaction.build(), ++sequence);
  }

  private void placeTasks(int taskCount, int fileBytes) {
    String text =
        new Random(1)
            .ints(fileBytes, 0, 10)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining());
    template = TaskTemplate.newBuilder().addFiles(InlineFile.newBuilder().setContent(text)).build();
    JobWrite.Builder write =
        JobWrite.newBuilder()
            .setJob(Job.newBuilder().setVersion(1))
            .addPutVersions(
                JobVersion.newBuilder()
                    .setVersion(1)
                    .setSpec(JobSpec.newBuilder().setTask(template)));
    for (int index = 0; index < taskCount; index++) {
      write.addPutSlots(Slot.newBuilder().setIndex(index).setTask(Task.newBuilder().setId(index)));
    }
    writeJob(write);
  }

  private void recordStarts(List<Long> taskIds) {
    JobWrite.Builder write = JobWrite.newBuilder();
    for (long taskId : taskIds) {
      write.addPutSlots(
          Slot.newBuilder()
              .setIndex((int) taskId)
              .setTask(Task.newBuilder().setId(taskId).setStartedAtMs(1).setHealthy(true)));
    }
    writeJob(write);
  }

  private List<Long> getLaunchedIds() {
    return sent.getLast().getLaunchesList().stream().map(TaskLaunch::getTaskId).toList();
  }

  private void confirmAndSend(AssignmentSender sender) {
    long version = sent.isEmpty() ? 0 : sent.getLast().getVersion();
    sender.recordRenewal(Renew.newBuilder().setAssignmentVersion(version).build());
    sender.sendIfNewer(state, state.findWorker(0));
    sender.recordGrant();
  }

  private long getSentBytes() {
    return sent.stream().mapToLong(Assignment::getSerializedSize).sum();
  }

  @Test
  void launchesBeyondAFrameArriveInTurn() {
    placeTasks(90, 200 << 10);
    var sender = createSender();
    Set<Long> startedIds = new HashSet<>();
    for (int round = 0; round < 3; round++) {
      confirmAndSend(sender);
      assertThat(sent.getLast().getUnhealthyTaskIdsList()).isEmpty();
      startedIds.addAll(getLaunchedIds());
      recordStarts(getLaunchedIds());
    }

    assertThat(startedIds).hasSize(90);
    assertThat(getSentBytes()).isLessThan(300 << 10);
  }

  private void placeGang(String name, long firstTaskId, int taskCount) {
    JobSpec.Builder spec = JobSpec.newBuilder().setGang(true);
    IntStream.range(0, 16)
        .forEach(port -> spec.getTaskBuilder().getResourcesBuilder().addPortNames("p" + port));
    JobWrite.Builder write =
        JobWrite.newBuilder()
            .setName(name)
            .setJob(Job.newBuilder().setVersion(1))
            .addPutVersions(JobVersion.newBuilder().setVersion(1).setSpec(spec));
    for (int index = 0; index < taskCount; index++) {
      Task.Builder task = Task.newBuilder().setId(firstTaskId + index).setGangSize(taskCount);
      // The worker with the id 0 has four of the tasks.
      task.setWorkerId(index < 4 ? 0 : 1);
      IntStream.range(0, 16)
          .forEach(port -> task.addPorts(20_000 + (int) task.getId() % 2000 * 16 + port));
      write.addPutSlots(Slot.newBuilder().setIndex(index).setTask(task));
    }
    Transaction.Builder transaction = Transaction.newBuilder().setRepair(true).addJobWrites(write);
    for (int id = 0; id < 2; id++) {
      transaction.addPutWorkersBuilder().setId(id).getInfoBuilder().setAddress("10.0.0." + id);
    }
    state = TransactionApplier.applyTransaction(state, transaction.build(), ++sequence);
  }

  /** N1754. */
  @Test
  void assignmentThatWithholdsGangsListsNoPeers() {
    for (int index = 0; index < 70; index++) {
      placeGang("gang" + index, index * 256L, 256);
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytes = 0;
    // The first round loads the classes.
    for (int round = 0; round < 2; round++) {
      var sender = createSender();
      sender.recordRenewal(Renew.newBuilder().setRequestsLaunches(true).build());
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      sender.sendIfNewer(state, state.findWorker(0));
      allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    assertThat(sent.getLast().getWithheldTaskIdsList()).contains(0L, 256L);
    assertThat(allocatedBytes).isLessThan(500_000);
  }

  /** N1754. */
  @Test
  void connectionCarriesThePeersOfAGangOnce() {
    placeGang("gang", 0, 256);

    confirmAndSend(createSender());

    List<TaskLaunch> launches = sent.getLast().getLaunchesList();
    assertThat(launches).hasSize(4);
    assertThat(launches.getLast().getSerializedSize()).isLessThan(1000);
    Map<ContentId, ByteString> chunks =
        Maps.uniqueIndex(launches.getFirst().getContentsList(), ContentId::hashData);
    TaskTemplate unpacked =
        PackedSpec.unpackTemplate(launches.getLast().getTemplate(), chunks::get);
    assertThat(unpacked.getEnvList()).hasSize(17);
    assertThat(unpacked.getEnv(2).getName()).isEqualTo("TILLER_PEERS_P1");
    assertThat(unpacked.getEnv(2).getValue())
        .startsWith("10.0.0.0:20001,10.0.0.0:20017,")
        .endsWith(",10.0.0.1:24081");
  }

  /** W16: the first tasks stay in their init commands. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void preparingTasksHoldBackNoLaterTask(boolean requestsLaunches) {
    placeTasks(90, 200 << 10);
    var sender = createSender();
    Set<Long> listedIds = new HashSet<>();
    for (int round = 0; round < 3; round++) {
      sender.recordRenewal(
          Renew.newBuilder()
              .setRequestsLaunches(requestsLaunches)
              .setNeedsFullAssignment(true)
              .setAssignmentVersion(sent.isEmpty() ? 0 : sent.getLast().getVersion())
              .build());
      sender.sendIfNewer(state, state.findWorker(0));
      Set<Long> earlierIds = listedIds;
      listedIds = new HashSet<>(sent.getLast().getUnhealthyTaskIdsList());
      assertThat(listedIds).isSubsetOf(requestsLaunches ? Set.of() : earlierIds);
      listedIds.addAll(getLaunchedIds());
      listedIds.addAll(sent.getLast().getWithheldTaskIdsList());
      assertThat(earlierIds).isSubsetOf(listedIds);
      JobWrite.Builder reports = JobWrite.newBuilder();
      for (long taskId : listedIds) {
        reports.addPutSlots(
            Slot.newBuilder()
                .setIndex((int) taskId)
                .setTask(Task.newBuilder().setId(taskId).setActivity("init").setReportNumber(1)));
      }
      writeJob(reports);
    }

    assertThat(listedIds).hasSize(90);
  }

  /** A worker does not report a waiting task whose namespace has used up its share of content. */
  @Test
  @ExpectedToFail("N166: a launch leaves the window only with its worker's first report")
  void unreportedSuccessorsHoldBackNoLaterTask() {
    placeTasks(0, 200 << 10);
    JobWrite.Builder write = JobWrite.newBuilder();
    for (int index = 0; index < 90; index++) {
      write.addPutSlots(
          Slot.newBuilder()
              .setIndex(index)
              .addPredecessors(
                  Task.newBuilder()
                      .setId(index)
                      .setStartedAtMs(1)
                      .setStopReason(StopReason.UPDATED))
              .setTask(Task.newBuilder().setId(100 + index)));
    }
    writeJob(
        write.addPutSlots(Slot.newBuilder().setIndex(90).setTask(Task.newBuilder().setId(200))));

    confirmAndSend(createSender());

    assertThat(getLaunchedIds()).contains(200L);
  }

  @Test
  @ExpectedToFail("N18: every volume that was recorded below feature level 3 counts as created")
  void volumeOfATaskThatNeverStartedMayBeCreated() {
    placeTasks(0, 0);
    JobSpec.Builder spec = JobSpec.newBuilder();
    spec.getTaskBuilder().addVolumesBuilder().setName("data");
    Slot.Builder slot = Slot.newBuilder().setTask(Task.newBuilder().setId(9));
    slot.getVolumeBuilder().setId(1);
    slot.setFailureCount(8).getLastEndBuilder().setTaskId(8).setReason(StopReason.START_FAILED);
    writeJob(
        JobWrite.newBuilder()
            .addPutVersions(JobVersion.newBuilder().setVersion(1).setSpec(spec))
            .addPutSlots(slot));

    confirmAndSend(createSender());

    assertThat(sent.getLast().getLaunches(0).getVolumeCreated()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobThatChangedInMemoryIsNotLaunched(boolean requestsLaunches) throws Exception {
    placeTasks(1, 10);
    InlineFile file = state.findJob("job").getSpec().getTask().getFiles(0);
    FieldUtils.writeField(file, "content_", "x".repeat(10), /* forceAccess= */ true);
    var sender = createSender();
    WorkerState worker = state.findWorker(0);

    sender.recordRenewal(Renew.newBuilder().setRequestsLaunches(requestsLaunches).build());
    sender.sendIfNewer(state, worker);
    sender.sendLaunches(state, worker, LaunchRequest.newBuilder().addTaskIds(0).build());

    Assignment assignment = sent.getFirst();
    assertThat(assignment.getLaunchesList()).isEmpty();
    assertThat(
            requestsLaunches
                ? assignment.getWithheldTaskIdsList()
                : assignment.getUnhealthyTaskIdsList())
        .containsExactly(0L);
    assertThat(requestedLaunches).isEmpty();
  }

  /** An agent kills a task that a later assignment omits. */
  @Test
  void anotherGatewayListsEveryLaunchThatWasListed() {
    placeTasks(90, 200 << 10);
    confirmAndSend(createSender());
    List<Long> listedIds = getLaunchedIds();
    recordStarts(listedIds.subList(10, 20));

    confirmAndSend(createSender());

    assertThat(getLaunchedIds())
        .containsAll(listedIds.subList(0, 10))
        .containsAll(listedIds.subList(20, listedIds.size()));
  }

  @Test
  void unconfirmedAssignmentsStayWithinTheSendQueue() {
    // Before the first grant, each assignment is whole.
    placeTasks(20_000, 0);
    var sender = createSender();
    for (long taskId = 0; taskId < 100; taskId++) {
      recordStarts(List.of(taskId));
      sender.sendIfUrgent(state, state.findWorker(0), null);
    }
    assertThat(sent.size()).isLessThan(100);
    assertThat(getSentBytes()).isLessThan(Limits.WORKER.maxQueuedBytes());

    confirmAndSend(sender);
    assertThat(getLaunchedIds()).startsWith(100L);
  }

  @Test
  void changeOfOneAmongThousandsOfTasksIsSentAlone() {
    placeTasks(5_000, 0);
    var sender = createSender();
    confirmAndSend(sender);
    recordStarts(List.of(7L));
    writeJob(JobWrite.newBuilder().addDeletedSlotIndexes(8));

    confirmAndSend(sender);

    assertThat(sent.getLast())
        .isEqualTo(
            Assignment.newBuilder()
                .setPosition(Histories.getPosition(state))
                .setVersion(3)
                .setBaseVersion(1)
                .addHealthyTaskIds(7)
                .addRemovedTaskIds(8)
                .build());
  }

  @Test
  void standbySendsALargeLaunchOnlyOnRequest() {
    placeTasks(3, 2000);
    var sender = createSender();
    sender.recordStandby(Standby.newBuilder().setPosition(Histories.getPosition(state)).build());

    sender.sendIfUrgent(state, state.findWorker(0), null);

    assertThat(getLaunchedIds()).isEmpty();
    assertThat(sent.getLast().getWithheldTaskIdsList()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void standbyThatConfirmsOnlyOnRequestGetsEverySmallLaunch() {
    var sender = createSender();
    Standby.Builder standby = Standby.newBuilder().setPosition(Histories.getPosition(state));
    sender.recordStandby(standby.build());
    placeTasks(0, 100);
    for (int index = 0; index < 1000; index++) {
      writeJob(
          JobWrite.newBuilder()
              .addPutSlots(
                  Slot.newBuilder().setIndex(index).setTask(Task.newBuilder().setId(index))));
      sender.sendIfNewer(state, state.findWorker(0));
      assertThat(getLaunchedIds()).containsExactly((long) index);
      if (sent.getLast().getNeedsConfirmation()) {
        sender.recordStandby(
            standby
                .setAssignmentVersion(1)
                .setReceivedVersion(sent.getLast().getVersion())
                .build());
      }
    }
  }

  @Test
  void standbyIsSentNothingFromAStateThatLacksItsPosition() {
    placeTasks(1, 0);
    var sender = createSender();
    sender.recordStandby(
        Standby.newBuilder().setPosition(HistoryPosition.newBuilder().setTermMarkId(7)).build());

    sender.sendIfUrgent(state, state.findWorker(0), null);

    assertThat(sent).isEmpty();
  }

  @Test
  void assignmentListsTheEndOfEachTermSinceTheWorkersPosition() {
    ClusterInfo.Builder info = ClusterInfo.newBuilder();
    for (int term = 1; term <= 5; term++) {
      info.addTermMarks(TermMark.newBuilder().setId(term).setFirstSequence(term * 10L));
    }
    sequence = 50;
    state =
        TransactionApplier.applyTransaction(
            state, Transaction.newBuilder().setClusterInfo(info).build(), sequence);
    placeTasks(1, 0);
    var sender = createSender();
    sender.recordStandby(Standby.newBuilder().setPosition(createPosition(2, 25)).build());

    sender.sendIfUrgent(state, state.findWorker(0), null);

    assertThat(sent.getLast().getContainedPosition()).isEqualTo(createPosition(2, 29));
    assertThat(sent.getLast().getIntermediatePositionsList())
        .containsExactly(createPosition(3, 39), createPosition(4, 49));
  }

  private static HistoryPosition createPosition(long termMarkId, long sequence) {
    return HistoryPosition.newBuilder().setTermMarkId(termMarkId).setSequence(sequence).build();
  }
}
