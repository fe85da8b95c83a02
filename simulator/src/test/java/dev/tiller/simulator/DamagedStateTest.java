package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Slot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.NamespaceUsage;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** F2 and P4: damage is repaired or rejected explicitly, and the damaged job schedules again. */
class DamagedStateTest extends DirectedTest {
  private Damage damage;

  @BeforeEach
  void startWithTwoJobs() {
    startCluster(5, 3);
    runJob(Jobs.createService("damaged", 2));
    runJob(Jobs.createService("other", 2));
    damage = new Damage(cluster);
    requireAllLeases();
  }

  @Test
  void staleCountsOnAllReplicasAreRebuilt() {
    cluster.servers.forEach(server -> damage.falsifyTaskCounts(server, "damaged"));

    assertJobScales("damaged");
    assertThat(awaitIncidents(Incident.Kind.DERIVED_REBUILT, 5))
        .allMatch(incident -> incident.getSubject().equals("job:damaged"));
  }

  @Test
  void staleCountsOnOneReplicaAreRebuilt() {
    Server follower = getFollower();
    damage.falsifyTaskCounts(follower, "damaged");

    assertJobScales("damaged");
    assertThat(awaitIncidents(Incident.Kind.DERIVED_REBUILT, 1).getFirst().getServerId())
        .isEqualTo(follower.id);
    assertThat(follower.getNode().getLocalState().findJob("damaged").storedSummary().runningCount())
        .isEqualTo(4);
  }

  /** A job summary lacks a task group: https://github.com/hashicorp/nomad/issues/8097 */
  @Test
  void missingCountsAreRebuilt() {
    cluster.servers.forEach(server -> damage.removeTaskCounts(server, "damaged"));

    assertJobScales("damaged");
    awaitIncidents(Incident.Kind.DERIVED_REBUILT, 5);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000_000, -1_000_000})
  void staleQuotaUsageIsRebuiltAndFailsNoOtherChange(long falseCpuMillis) {
    long cpuMillis = getJob("other").getSpec().getTask().getResources().getCpuMillis();
    execute(
        Command.newBuilder()
            .setPutNamespace(
                Namespace.newBuilder().setName("default").setQuotaCpuMillis(6 * cpuMillis)));
    var usage = new NamespaceUsage(2, falseCpuMillis, 0, 0, 0);
    for (Server server : cluster.servers) {
      server.getNode().transformState(state -> state.withNamespaceUsage("default", usage));
    }

    assertThat(execute(Jobs.scaleJob("other", 1)).getCode()).isEqualTo(Code.APPLIED);
    assertThat(awaitIncidents(Incident.Kind.DERIVED_REBUILT, 5))
        .allMatch(incident -> incident.getSubject().equals("namespace:default"));
    assertJobScales("damaged");
    assertThat(
            cluster
                .findLeader()
                .getNode()
                .getLocalState()
                .getNamespaces()
                .getUsage("default")
                .cpuMillis())
        .isEqualTo(5 * cpuMillis);
  }

  @Test
  void workersThatSeemFullAreUsedAfterTheRebuild() {
    for (Machine machine : cluster.machines) {
      cluster.servers.forEach(server -> damage.falsifyUsage(server, machine.info.getName(), true));
    }

    execute(Jobs.scaleJob("damaged", 4));

    assertThat(awaitRunning("damaged", 4, 20 * SECOND)).isLessThan(2 * SECOND);
  }

  @Test
  void workersThatSeemEmptyAreNotOverfilled() {
    runJob(setCpu(Jobs.createService("large", 3), 3_000));
    for (Machine machine : cluster.machines) {
      cluster.servers.forEach(server -> damage.falsifyUsage(server, machine.info.getName(), false));
    }

    execute(Jobs.scaleJob("large", 6));
    cluster.runUntilSettled();

    assertThat(getRuns("large")).hasSize(3);
    assertThat(getJob("large").record().getBlockedReason()).contains("cpu");
  }

  @Test
  void tasksWhoseJobIsGoneAreStoppedAndTheNameIsReusable() {
    damage.removeJobRecord(cluster.findLeader(), "damaged");

    awaitIncidents(Incident.Kind.PRIMARY_REPAIRED, 1);
    awaitRunning("damaged", 0, SECOND);
    runJob(Jobs.createService("damaged", 3));

    assertThat(getRunning("damaged")).hasSize(3);
    assertThat(getRuns("other")).hasSize(2);
  }

  @Test
  void jobWithoutASpecIsQuarantinedWithItsTasksRunning() {
    damage.removeJobSpec(cluster.findLeader(), "damaged");

    awaitIncidents(Incident.Kind.JOB_QUARANTINED, 1);
    assertJobScales("other");
    assertThat(getRunning("damaged")).hasSize(2);

    runJob(Jobs.createService("damaged", 3));
    assertThat(getRunning("damaged")).hasSize(3);
  }

  /** N631. A launch of this size makes the gateway withhold the next one for the same worker. */
  @Test
  void taskWhoseSpecIsLostBeforeItsLaunchIsRequestedFreesItsCapacity() {
    JobSpec.Builder spec = setCpu(Jobs.createService("large", 6), 1_500);
    // Repeated chunks would be sent once.
    String content = IntStream.range(0, 10_000).mapToObj(Integer::toString).collect(joining("\n"));
    spec.getTaskBuilder().addFilesBuilder().setPath("data").setContent(content);
    List<Runnable> resumes = cluster.machines.stream().map(Machine::pauseAgent).toList();
    execute(Jobs.putJob(spec));
    cluster.runFor(50 * MILLISECOND);
    assertThat(getJob("large").slots().toList()).filteredOn(Slot::hasTask).hasSize(6);
    damage.removeJobSpec(cluster.findLeader(), "large");
    awaitIncidents(Incident.Kind.JOB_QUARANTINED, 1);
    Faults.combineUndos(resumes).run();
    cluster.runFor(SECOND);
    assertThat(getRuns("large")).hasSize(3);

    execute(Jobs.putJob(setCpu(Jobs.createService("next", 3), 1_500)));

    awaitRunning("next", 3, 5 * SECOND);
    assertThat(getRuns("large")).hasSize(3).allMatch(Run::isRunning);
  }

  @Test
  void secondTaskOfASlotNeverRunsBesideTheFirst() {
    List<Runnable> resumes = cluster.machines.stream().map(Machine::pauseAgent).toList();
    damage.duplicateTask(cluster.findLeader(), "damaged");

    awaitIncidents(Incident.Kind.PRIMARY_REPAIRED, 1);
    Faults.combineUndos(resumes).run();
    cluster.runUntilSettled();

    assertThat(getJob("damaged").slots().get(0).getPredecessorsList()).isEmpty();
    assertJobScales("damaged");
  }

  /** Applying a record crashes every server: https://github.com/hashicorp/nomad/issues/7757 */
  @Test
  void badRecordsAreRejectedAlikeOnEveryReplicaAndInAReplay() {
    damage.commitUndecodableEntry(cluster.findLeader());
    assertJobScales("damaged");
    Server leader = cluster.findLeader();
    // Behind an entry in flight, it would be skipped for its predecessor and not rejected.
    cluster.runUntil(
        "no entry is in flight", SECOND, () -> !leader.getLog().hasUncommittedProposal());
    damage.commitThrowingEntry(leader);
    assertJobScales("other");

    awaitIncidents(Incident.Kind.ENTRY_REJECTED, 2);
    assertThat(cluster.committedLog.getRejectionReasons())
        .satisfiesExactly(
            reason -> assertThat(reason).startsWith("undecodable"),
            reason -> assertThat(reason).contains("IllegalArgumentException"));
    assertRejectionsOnEveryServer(2);

    cluster.servers.forEach(server -> server.crashProcess(true));
    cluster.servers.forEach(Server::start);
    assertRejectionsOnEveryServer(2);
  }

  @Test
  void badRecordOfAnEarlierTermIsReportedOnce() {
    Server leader = cluster.findLeader();
    damage.commitUndecodableEntry(leader);
    Runnable restoreProposals = faults.dropProposals(leader, 100);
    cluster.runUntil(
        "the followers reject the entry",
        SECOND,
        () ->
            cluster.getFollowers().stream()
                .allMatch(server -> server.getNode().getCounters().rejectedEntries.sum() == 1));

    changeLeader();
    restoreProposals.run();

    assertThat(awaitIncidents(Incident.Kind.ENTRY_REJECTED, 1).getFirst().getDetail())
        .startsWith("undecodable");
    cluster.runUntilSettled();
    changeLeader();
    cluster.runUntilSettled();
    assertThat(cluster.logChecker.getIncidents(Incident.Kind.ENTRY_REJECTED)).hasSize(1);
  }

  @Test
  void successorReportsTheLatest500Rejections() {
    Server leader = cluster.findLeader();
    long startIndex = leader.getLog().getStatus().lastIndex();
    for (int count = 0; count < 510; count++) {
      damage.commitUndecodableEntry(leader);
    }
    Runnable restoreProposals = faults.dropProposals(leader, 100);
    cluster.runUntil(
        "the followers reject the entries",
        SECOND,
        () ->
            cluster.getFollowers().stream()
                .allMatch(server -> server.getNode().getCounters().rejectedEntries.sum() == 510));

    changeLeader();
    restoreProposals.run();

    assertThat(awaitIncidents(Incident.Kind.ENTRY_REJECTED, 500))
        .anyMatch(incident -> incident.getSubject().equals("entry:" + (startIndex + 510)));
  }

  @Test
  void writesInFlightBehindABadRecordAreDecidedAgain() {
    Server leader = cluster.findLeader();
    damage.corruptNextProposal(leader);
    damage.commitDeletions(leader, List.of("absent"));
    cluster.runFor(MILLISECOND / 10);

    CommandResult result = executeOn(leader, Jobs.scaleJob("other", 3));

    assertThat(result.getCode()).isEqualTo(Code.APPLIED);
    assertThat(leader.getNode().getCounters().skippedEntries.sum()).isPositive();
    awaitRunning("other", 3, SECOND / 10);
  }

  @Test
  void followerThatMissesABadRecordAcknowledgesOnlyWhatTheOthersApply() {
    Server follower = getFollower();
    Server leader = cluster.findLeader();
    // The bad record enters the log just before the write's entry.
    Faults.addFilter(
        leader.inboundFilters,
        message -> {
          if (message.getCommands().getCommandsList().stream()
              .anyMatch(forwarded -> forwarded.getCommand().hasScaleJob())) {
            follower.getLog().skipNextEntry();
            damage.commitUndecodableEntry(leader);
          }
          return message;
        });

    CommandResult result = executeOn(follower, Jobs.scaleJob("other", 3));

    assertThat(result.getCode()).isEqualTo(Code.APPLIED);
    assertThat(cluster.committedLog.getRejectionReasons()).hasSize(1);
    assertThat(follower.getNode().getCounters().rejectedEntries.sum()).isZero();
    awaitRunning("other", 3, SECOND / 10);
  }

  @Test
  void recordsCommittedTwiceAreSkipped() {
    int lastIndex = cluster.committedLog.getLastIndex();
    // The founding snapshot and the leader's no-op precede the first record.
    for (int index = 3; index <= lastIndex; index++) {
      damage.commitEntryAgain(cluster.findLeader(), index);
    }

    assertJobScales("damaged");
    assertThat(getFollower().getNode().getCounters().skippedEntries.sum()).isEqualTo(lastIndex - 2);
    assertThat(getRuns("other")).hasSize(2);
  }

  /** Deleting an absent job fails its batch: https://github.com/hashicorp/nomad/issues/4446 */
  @Test
  void deletingARemovedJobAgainFailsNoOtherItem() {
    List<String> names = List.of("damaged", "absent", "other");

    assertThat(purgeJobs(names)).containsExactly(Code.APPLIED, Code.UNCHANGED, Code.APPLIED);
    assertThat(purgeJobs(names)).containsOnly(Code.UNCHANGED);
    damage.commitDeletions(cluster.findLeader(), names);
    runJob(Jobs.createService("damaged", 1));

    assertThat(cluster.getState().getJobCount()).isEqualTo(1);
    assertRejectionsOnEveryServer(0);
  }

  /**
   * A replica skips an entry:
   * https://github.com/etcd-io/etcd/blob/main/Documentation/postmortems/v3.5-data-inconsistency.md
   */
  @Test
  void followerThatSkipsAnEntryAnswersNoReadUntilItHasReloaded() {
    Server follower = getFollower();
    follower.getLog().skipNextEntry();
    executeOn(cluster.findLeader(), Jobs.scaleJob("damaged", 4));

    CompletableFuture<ClusterState> read = cluster.clients.readState(follower);
    cluster.runUntil("the read ends", 6 * SECOND, read::isDone);

    assertThat(
            read.isCompletedExceptionally() || follower.getNode().getCounters().reloads.sum() == 1)
        .isTrue();
    assertThat(awaitIncidents(Incident.Kind.REPLICA_RELOADED, 1).getFirst().getServerId())
        .isEqualTo(follower.id);
  }

  /** A server that installed it would miss the same entry, and the two could form a majority. */
  @Test
  void stateThatLacksTheSnapshotsLastEntryIsNotStored() {
    Server follower = getFollower();
    long startIndex = follower.getLog().getStatus().commitIndex();
    cluster.runUntil(
        "an entry commits", SECOND, () -> follower.getLog().getStatus().commitIndex() > startIndex);
    cluster.runFor(10 * MILLISECOND);
    follower.getLog().skipNextEntry();

    // The peers still report the state before the missed entry, which equals the follower's.
    var capture = follower.getNode().captureSnapshot(follower.getLog().getDeliveredIndex() + 1);
    cluster.runUntil("the capture ends", 5 * SECOND, capture::isDone);

    assertThat(capture).isCompletedExceptionally();
  }

  @Test
  void corruptLeaderAcknowledgesNothingThatFollowersReject() {
    Server leader = cluster.findLeader();
    damage.divergeState(leader, "damaged");

    Clients.Write write = cluster.clients.createWrite(Jobs.scaleJob("other", 3));
    cluster.clients.sendWrite(write, leader);

    assertThat(awaitIncidents(Incident.Kind.REPLICA_RELOADED, 1).getFirst().getServerId())
        .isEqualTo(leader.id);
    cluster.runUntilSettled();
    assertThat(getRuns("damaged")).hasSize(2).allMatch(Run::isRunning);
    assertJobScales("damaged");
  }

  @Test
  void corruptLeaderCannotOverwriteTheJobThatItHasLost() {
    runJob(Jobs.createService("idle", 0));
    damage.divergeState(cluster.findLeader(), "idle");

    CommandResult result =
        executeOn(getFollower(), Jobs.putJob(setCommand(Jobs.createService("idle", 0), "v2")));

    assertThat(result.getJobVersion()).isEqualTo(2);
  }

  @Test
  void recordThatChangesInTheLeadersMemoryIsFoundByTheScrubber() {
    Server leader = cluster.findLeader();
    damage.corruptRecord(leader, "damaged");

    assertThat(awaitIncidents(Incident.Kind.REPLICA_RELOADED, 1).getFirst().getDetail())
        .contains("do not sum");
    cluster.runUntilSettled();
    assertJobScales("damaged");
  }

  @Test
  void serverThatWaitsForAReloadRebuildsDerivedRecords() {
    Server follower = getFollower();
    Runnable restoreTransfers = follower.getLog().blockFetches();
    damage.corruptRecord(follower, "other");
    cluster.runUntil("the follower leaves service", 5 * SECOND, () -> !follower.isServing());

    damage.falsifyTaskCounts(follower, "damaged");
    cluster.runFor(5 * SECOND);

    assertThat(follower.getNode().getLocalState().findJob("damaged").storedSummary().runningCount())
        .isEqualTo(2);
    assertThat(follower.isServing()).isFalse();
    restoreTransfers.run();
    awaitIncidents(Incident.Kind.REPLICA_RELOADED, 1);
  }

  /** The accepted sequence is that old if the transfer of the snapshot took more than 4 s. */
  @Test
  void reloadIncidentThatIsRefusedAsLateIsRecordedOnce() {
    Server follower = getFollower();
    var firstRequestId = new AtomicLong();
    Runnable restoreCommands =
        faults.changeCommands(
            follower,
            command -> {
              if (command.getCommand().hasRecordIncident()) {
                firstRequestId.compareAndSet(0, command.getRequestId());
              }
              if (command.getRequestId() == firstRequestId.get()) {
                command.setAcceptedSequence(1);
              }
            });
    damage.corruptRecord(follower, "other");

    awaitIncidents(Incident.Kind.REPLICA_RELOADED, 1);
    cluster.runFor(10 * SECOND);

    assertThat(cluster.logChecker.getIncidents(Incident.Kind.REPLICA_RELOADED)).hasSize(1);
    restoreCommands.run();
  }

  @Test
  void incidentOfAnIsolatedServerIsRecordedAfterItsCommandHasTimedOut() {
    Server follower = getFollower();
    Runnable heal = faults.isolateHost(follower.hostId);
    damage.falsifyTaskCounts(follower, "damaged");
    cluster.runFor(10 * SECOND);
    assertThat(follower.getNode().getCounters().derivedRebuilds.sum()).isOne();

    heal.run();

    awaitIncidents(Incident.Kind.DERIVED_REBUILT, 1);
  }

  @Test
  void divergedLeaderDoesNotSpreadItsStateInASnapshot() {
    Server leader = cluster.findLeader();
    Server follower = getFollower();
    follower.wipeDisk();
    // Without statuses the leader cannot learn that it has diverged.
    Runnable restoreStatuses =
        Faults.addFilter(leader.inboundFilters, message -> message.hasStatus() ? null : message);
    damage.divergeState(leader, "damaged");
    cluster.runFor(MILLISECOND);
    leader.getLog().requestSnapshot();
    cluster.runFor(100 * MILLISECOND);

    follower.start();
    cluster.runUntil(
        "the follower has a state",
        SECOND,
        () -> follower.getNode().getLocalState().getJobCount() > 0);

    assertThat(cluster.committedLog.hasReached(follower.getNode().getLocalState())).isTrue();
    restoreStatuses.run();
  }

  private List<Code> purgeJobs(List<String> names) {
    List<Clients.Write> writes =
        names.stream()
            .map(name -> cluster.clients.submitCommand(Jobs.stopJob(name, true)))
            .toList();
    cluster.runUntilSettled();
    return writes.stream().map(write -> write.result.getCode()).toList();
  }

  private void assertJobScales(String name) {
    execute(Jobs.scaleJob(name, 4));
    awaitRunning(name, 4, SECOND / 10);
    cluster.runFor(SECOND / 10);
  }

  private List<Incident> awaitIncidents(Incident.Kind kind, int count) {
    cluster.runUntil(
        kind + " is reported",
        5 * SECOND,
        () -> cluster.logChecker.getIncidents(kind).size() == count);
    return cluster.logChecker.getIncidents(kind);
  }

  private void assertRejectionsOnEveryServer(int count) {
    cluster.runUntilSettled();
    for (Server server : cluster.servers) {
      assertThat(server.getNode().getCounters().rejectedEntries.sum()).isEqualTo(count);
      assertThat(server.getNode().getLocalState().findToken("partial")).isNull();
    }
  }
}
