package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MICROSECOND;
import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.state.ClusterState;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** P1, P2 and P5 as clients see them, also under overload. */
class ConsistencyTest extends DirectedTest {
  @BeforeEach
  void startWithAService() {
    startCluster(3, 4);
    runJob(setLease(Jobs.createService("service", 4), 10_000));
  }

  @Test
  void laggingFollowerAnswersAReadOnlyWithTheLatestWrite() {
    Server follower = getFollower();
    Runnable endStall = follower.getLog().withholdEntries();
    executeOn(cluster.findLeader(), Jobs.scaleJob("service", 5));

    CompletableFuture<ClusterState> read = cluster.clients.readState(follower);
    cluster.runFor(100 * MILLISECOND);
    assertThat(read).isNotDone();
    endStall.run();
    cluster.runUntil("the read ends", SECOND, read::isDone);

    assertThat(read.join().findJob("service").getSpec().getCount()).isEqualTo(5);
  }

  @Test
  void deposedLeaderAnswersNoReadFromItsOldState() {
    Server leader = cluster.findLeader();
    Runnable resume = faults.pauseServer(leader);
    Runnable heal = faults.isolateHost(leader.id);
    execute(Jobs.scaleJob("service", 5));

    CompletableFuture<ClusterState> read = cluster.clients.readState(leader);
    resume.run();
    cluster.runUntil("the read ends", 6 * SECOND, read::isDone);

    assertThat(read).isCompletedExceptionally();
    heal.run();
  }

  @Test
  void retryOnAnotherServerAfterALeaderChangeAppliesOnce() {
    JobSpec.Builder template = Jobs.createBatch("template", 1, 10);
    template.getParametersBuilder().addOptional("REGION");
    runJob(template);
    Clients.Write write = cluster.clients.createWrite(Jobs.dispatchJob("template"));
    cluster.clients.sendWrite(write, cluster.findLeader());
    CommandResult first = awaitResult(write);
    changeLeader();

    write.result = null;
    cluster.clients.sendWrite(write, cluster.findLeader());

    assertThat(awaitResult(write)).isEqualTo(first);
    cluster.runUntilSettled();
    assertThat(cluster.getState().getJobCount()).isEqualTo(3);
  }

  @Test
  void writesThatArriveInReverseApplyInTheirOrder() {
    List<Clients.Write> writes = createOrderedWrites(30);

    for (int index = writes.size() - 1; index >= 0; index--) {
      cluster.clients.sendWrite(writes.get(index), cluster.getServer(index % 3 + 1));
      cluster.runFor(MILLISECOND);
    }
    cluster.runFor(10 * MILLISECOND);

    assertVersionsAreConsecutive(writes);
  }

  @Test
  void orderedWritesInFlightSurviveTheLeadersCrash() {
    List<Clients.Write> writes = createOrderedWrites(30);
    Server leader = cluster.findLeader();
    List<Server> followers = cluster.getFollowers();

    for (int index = 0; index < writes.size(); index++) {
      cluster.clients.sendWrite(writes.get(index), followers.get(index % 2));
      cluster.runFor(200 * MICROSECOND);
      if (index == 15) {
        leader.crashProcess(true);
      }
    }
    awaitResult(writes.getLast());
    leader.start();
    cluster.runUntilSettled();

    assertVersionsAreConsecutive(writes);
  }

  @Test
  void successorsOfAMissingWriteAreRefusedAlsoAfterItArrives() {
    List<Clients.Write> writes = createOrderedWrites(3);
    cluster.clients.sendWrite(writes.get(1), getFollower());
    assertThat(awaitResult(writes.get(1)).getCode()).isEqualTo(Code.PREDECESSOR_UNKNOWN);

    writes.get(1).result = null;
    writes.forEach(write -> cluster.clients.sendWrite(write, cluster.findLeader()));

    assertThat(writes)
        .extracting(write -> awaitResult(write).getCode())
        .containsExactly(Code.APPLIED, Code.PREDECESSOR_UNKNOWN, Code.PREDECESSOR_UNKNOWN);
  }

  private List<Clients.Write> createOrderedWrites(int count) {
    List<Clients.Write> writes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      writes.add(
          cluster.clients.createWriteAfter(
              index == 0 ? null : writes.getLast(), Jobs.scaleJob("service", 1 + index % 3)));
    }
    return writes;
  }

  private static void assertVersionsAreConsecutive(List<Clients.Write> writes) {
    for (int index = 0; index < writes.size(); index++) {
      assertThat(writes.get(index).result.getJobVersion()).isEqualTo(index + 2);
    }
  }

  /** T3: only a server that is slower than its peers leaves service, not one that is busier. */
  @Test
  void healthyServersRefuseNothingDuringABurst() {
    Server busyServer = getFollower();
    List<Clients.Write> writes = new ArrayList<>();
    List<CompletableFuture<ClusterState>> reads = new ArrayList<>();

    for (int index = 0; index < 5_000; index++) {
      writes.add(cluster.clients.createWrite(Jobs.putJob(Jobs.createService("job-" + index, 0))));
      cluster.clients.sendWrite(writes.getLast(), busyServer);
      reads.add(cluster.clients.readState(cluster.getServer(index % 3 + 1)));
      cluster.runFor(500 * MICROSECOND);
    }
    cluster.runFor(SECOND);

    assertThat(cluster.clients.getAnswerCount(Code.UNAVAILABLE)).isZero();
    assertThat(writes).allMatch(write -> write.result.getCode() == Code.APPLIED);
    assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
  }

  @Test
  void serverWithoutAQuorumRefusesWrites() {
    Server leader = cluster.findLeader();
    List<Server> followers = cluster.getFollowers();
    followers.forEach(follower -> follower.crashProcess(false));
    cluster.runFor(2 * SECOND);

    cluster.clients.sendWrite(cluster.clients.createWrite(Jobs.scaleJob("service", 5)), leader);
    cluster.runFor(MILLISECOND);
    followers.forEach(Server::start);
    cluster.runUntilSettled();

    assertThat(cluster.clients.getAnswerCount(Code.UNAVAILABLE)).isEqualTo(1);
    assertThat(getJob("service").getSpec().getCount()).isEqualTo(4);
  }

  /** The leader's disk writes 250 of these changes a second, and clients send 2,500. */
  @Test
  void tenfoldOverloadRefusesClientsAndLapsesNoLease() {
    requireAllLeases();
    cluster.servers.forEach(server -> server.diskBytesPerSecond = 4_000_000);
    JobSpec.Builder spec = Jobs.createService("large", 0);
    InlineFile.Builder file = spec.getTaskBuilder().addFilesBuilder().setPath("data");
    byte[] content = new byte[12_000];

    for (int index = 0; index < 30_000; index++) {
      // Content that the state already has would not reach the disk.
      cluster.events.random.nextBytes(content);
      file.setContent(Base64.getEncoder().encodeToString(content));
      Command.Builder command = Jobs.putJob(spec);
      cluster.clients.sendWrite(
          cluster.clients.createWrite(command), cluster.getServer(index % 3 + 1));
      cluster.runFor(400 * MICROSECOND);
    }

    assertThat(cluster.clients.getAnswerCount(Code.OVERLOADED)).isGreaterThan(15_000);
    assertThat(cluster.clients.getAnswerCount(Code.APPLIED)).isGreaterThan(1_000);
    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(1);
  }
}
