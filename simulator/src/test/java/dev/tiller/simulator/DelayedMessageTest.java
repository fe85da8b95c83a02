package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.AddServer;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.PeerMessage;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message that arrives late changes nothing that is newer. */
class DelayedMessageTest extends DirectedTest {
  private WorkerState getWorker(Machine machine) {
    return cluster.getState().findWorker(machine.info.getName());
  }

  /** Returns a machine whose primary gateway is a follower. */
  private Machine findMachineOnFollower() {
    return cluster.machines.stream()
        .filter(machine -> machine.getAgent().getPrimaryServerId() != cluster.findLeader().id)
        .findFirst()
        .orElseThrow();
  }

  private Server getGateway(Machine machine) {
    return cluster.getServer(machine.getAgent().getPrimaryServerId());
  }

  /** Fails if the worker's record differs from the present one at any time within 3 s. */
  private void assertRecordStays(Machine machine) {
    Worker record = getWorker(machine).worker();
    // A gateway repeats a closed primary connection as a disconnection within 6 s.
    for (int step = 0; step < 1400; step++) {
      cluster.runFor(5 * MILLISECOND);
      assertThat(getWorker(machine).worker()).isEqualTo(record);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void oldRegistrationDoesNotRetireTheLiveIncarnation(int delaySeconds) {
    startCluster(3, 4);
    Machine machine = findMachineOnFollower();
    Server gateway = getGateway(machine);
    machine.crashMachine();
    cluster.runFor(100 * MILLISECOND);

    machine.start();
    long deadIncarnation = machine.getIncarnation();
    var delayedCount = new AtomicInteger();
    Runnable deliver =
        faults.delayMessages(
            gateway,
            message -> registers(message, deadIncarnation) && delayedCount.incrementAndGet() > 0);
    cluster.runUntil("its registration is on the way", SECOND, () -> delayedCount.get() > 0);
    machine.crashMachine();
    machine.start();
    cluster.runUntil("it joins", SECOND, () -> machine.getAgent().hasJoined());
    cluster.runFor((delaySeconds - 1) * SECOND);

    deliver.run();
    assertRecordStays(machine);
    assertThat(getWorker(machine).incarnation()).isEqualTo(machine.getIncarnation());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commandIsSentAgainAtOnceIfItOrItsDecisionIsLostWithAConnection(boolean losesDecision) {
    startCluster(3, 1);
    Server follower = getFollower();
    Runnable endLoss =
        Faults.addFilter(
            losesDecision ? follower.inboundFilters : follower.outboundFilters, _ -> null);
    Clients.Write write = cluster.clients.createWrite(Jobs.putJob(Jobs.createService("job", 1)));
    cluster.clients.sendWrite(write, follower);
    cluster.runFor(20 * MILLISECOND);
    endLoss.run();
    assertThat(write.result).isNull();

    follower.getNode().onPeerMessagesLost(cluster.findLeader().id);

    cluster.runUntil("the write is answered", 10 * MILLISECOND, () -> write.result != null);
    cluster.runUntilSettled();
    assertThat(getRuns("job")).hasSize(1);
  }

  private static boolean registers(PeerMessage message, long incarnation) {
    return message.getCommands().getCommandsList().stream()
        .flatMap(command -> command.getCommand().getWorkerBatch().getRegistrationsList().stream())
        .anyMatch(registration -> registration.getIncarnation() == incarnation);
  }

  @Test
  void oldRenewalDoesNotMarkADeadWorkerReady() {
    startCluster(3, 4);
    Machine machine = findMachineOnFollower();
    Runnable deliver = faults.delayCommands(getGateway(machine));
    cluster.runFor(2300 * MILLISECOND);
    Runnable heal = faults.isolateHost(machine.hostId);
    cluster.runUntil(
        "it is down", 30 * SECOND, () -> getWorker(machine).status() == Worker.Status.DOWN);

    deliver.run();
    assertRecordStays(machine);
    heal.run();
  }

  @Test
  void oldRenewalDoesNotPostponeTheExpiryOfADeadWorker() {
    startCluster(3, 4);
    Machine machine = findMachineOnFollower();
    Runnable deliver = faults.delayCommands(getGateway(machine));
    cluster.runFor(2300 * MILLISECOND);
    Runnable heal = faults.isolateHost(machine.hostId);
    cluster.runFor(15 * SECOND);

    deliver.run();
    cluster.runUntil(
        "it is down", 8 * SECOND, () -> getWorker(machine).status() == Worker.Status.DOWN);
    heal.run();
  }

  @Test
  void renewalThatWasDelayedOnItsWayToTheGatewayDoesNotMarkADeadWorkerReady() {
    startCluster(3, 4);
    Machine machine = cluster.machines.getFirst();
    Runnable heal = faults.isolateHost(machine.hostId);
    cluster.runFor(2300 * MILLISECOND);
    Runnable resume = machine.pauseAgent();
    cluster.runUntil(
        "it is down", 30 * SECOND, () -> getWorker(machine).status() == Worker.Status.DOWN);

    heal.run();
    assertRecordStays(machine);
    resume.run();
    cluster.runUntil(
        "it is ready", SECOND, () -> getWorker(machine).status() == Worker.Status.READY);
  }

  @Test
  void oldDisconnectionDoesNotMarkALiveWorkerDisconnected() {
    startCluster(3, 4);
    Machine machine = findMachineOnFollower();
    Runnable deliver = faults.delayCommands(getGateway(machine));
    machine.crashAgent();
    cluster.runFor(50 * MILLISECOND);
    machine.start();
    cluster.runUntil("it joins", 10 * SECOND, () -> machine.getAgent().hasJoined());

    deliver.run();
    assertRecordStays(machine);
    assertThat(getWorker(machine).status()).isEqualTo(Worker.Status.READY);
  }

  @Test
  void writeThatTimedOutDoesNotOverwriteALaterOne() {
    startCluster(3, 1);
    runJob(Jobs.createService("job", 1));
    Server follower = getFollower();
    Runnable deliver = faults.delayCommands(follower);
    cluster.clients.sendWrite(cluster.clients.createWrite(Jobs.scaleJob("job", 2)), follower);
    cluster.runFor(5100 * MILLISECOND);
    assertThat(executeOn(cluster.findLeader(), Jobs.scaleJob("job", 3)).getCode())
        .isEqualTo(Code.APPLIED);

    deliver.run();
    cluster.runFor(SECOND);
    assertThat(getJob("job").getSpec().getCount()).isEqualTo(3);
  }

  /** Syncs of 1.5 s raise the age limit of renewals to 9 s, and that of commands must stay. */
  @Test
  void writeThatTimedOutOnSlowDisksHasNoEffect() {
    startCluster(3, 1);
    runJob(Jobs.createService("job", 1));
    cluster.servers.forEach(server -> server.disk.syncNanos = 1500 * MILLISECOND);
    cluster.runFor(30 * SECOND);
    Server follower = getFollower();
    Runnable deliver = faults.delayCommands(follower);
    var result = follower.getNode().submitCommand(Jobs.scaleJob("job", 2).build());
    cluster.runUntil("the write times out", 6 * SECOND, result::isDone);
    assertThat(result.join().getCode()).isEqualTo(Code.OUTCOME_UNKNOWN);

    deliver.run();
    cluster.runFor(10 * SECOND);

    assertThat(getJob("job").getSpec().getCount()).isEqualTo(1);
    cluster.servers.forEach(server -> server.disk.syncNanos = 0);
  }

  @Test
  void delayedMembershipCommandOfACrashedServerChangesNothing() {
    startCluster(3, 1);
    Server origin = getFollower();
    Runnable deliver = faults.delayCommands(origin);
    Member added = origin.getMember().toBuilder().setId(9).setWorkerPort(9).setVoter(false).build();
    var _ =
        origin
            .getNode()
            .submitCommand(
                Command.newBuilder().setAddServer(AddServer.newBuilder().setMember(added)).build());
    cluster.runFor(100 * MILLISECOND);
    origin.crashProcess(true);
    cluster.runFor(5 * SECOND);

    deliver.run();
    cluster.runFor(SECOND);

    assertThat(cluster.findLeader().getLog().getMembers()).hasSize(3);
    origin.start();
  }
}
