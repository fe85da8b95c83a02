package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P3 while NTP slews the clocks by chrony's default limit. TaskChecker finds any overlap. */
class SlewedClockTest extends DirectedTest {
  private static final double SLEW = 0.083;
  private static final int LEASE_MILLIS = 300_000;

  private static final WorkerInfo OLD_INFO =
      Cluster.createWorkerInfo(0).toBuilder()
          .addAttributes(0, Variable.newBuilder().setName("driver").setValue("exec"))
          .build();
  private static final WorkerInfo CURRENT_INFO =
      OLD_INFO.toBuilder()
          .addAttributes(0, Capabilities.createAttribute(Capabilities.RAW_CLOCK))
          .build();

  @Test
  void workerWhoseClockIsSlewedStopsItsTaskBeforeTheReplacement() {
    Machine machine = startTask();

    machine.clock.setSlewFactor(1 - SLEW);

    assertThat(replaceTask(machine, Cluster.createWorkerInfo(1))).isLessThan(315 * SECOND);
  }

  @Test
  void serversWhoseClocksAreSlewedWaitForTheWholeLease() {
    Machine machine = startTask();

    cluster.servers.forEach(server -> server.clock.setSlewFactor(1 + SLEW));

    assertThat(replaceTask(machine, Cluster.createWorkerInfo(1))).isLessThan(315 * SECOND);
  }

  /** An old supervisor has no raw clock, so the slew affects its deadlines as a drift does. */
  @Test
  void serversWaitLongerForAnOldSupervisor() {
    Machine machine = startTaskOfOldSupervisor();

    machine.clock.setSpeedFactor(1 - SLEW);
    cluster.servers.forEach(server -> server.clock.setSlewFactor(1 + SLEW));

    assertThat(replaceTask(machine, Cluster.createWorkerInfo(1))).isLessThan(350 * SECOND);
  }

  @Test
  void serversWaitLongerForAnOldSupervisorWhoseNameANewOneHasTaken() {
    Machine machine = startTaskOfOldSupervisor();

    machine.clock.setSpeedFactor(1 - SLEW);

    assertThat(replaceTask(machine, CURRENT_INFO)).isLessThan(350 * SECOND);
  }

  /** Leaves the record and the lease as a gateway of 0.3.0 did, which accepted such a worker. */
  private Machine startTaskOfOldSupervisor() {
    Machine machine = startTask();
    Runnable reconnect = faults.blockTraffic(List.of(machine.hostId), faults.getServerIds());
    cluster.runFor(SECOND);
    cluster
        .findLeader()
        .getNode()
        .commitTransaction(state ->
            Transaction.newBuilder()
                .addPutWorkers(
                    state.findWorker(OLD_INFO.getName()).worker().toBuilder().setInfo(OLD_INFO))
                .build());
    // No time passes before replaceTask blocks the traffic again.
    reconnect.run();
    return machine;
  }

  private Machine startTask() {
    startCluster(3, 0);
    Machine machine = cluster.addMachine(CURRENT_INFO);
    machine.start();
    runJob(setLease(Jobs.createService("service", 1), LEASE_MILLIS));
    return machine;
  }

  /** Cuts {@code machine} off, and returns the time until its task starts on a new machine. */
  private long replaceTask(Machine machine, WorkerInfo successorInfo) {
    Runnable reconnect = faults.blockTraffic(List.of(machine.hostId), faults.getServerIds());
    cluster.addMachine(successorInfo).start();
    long elapsedNanos =
        cluster.runUntil(
            "the replacement starts", 400 * SECOND, () -> getRuns("service").size() == 2);
    reconnect.run();
    return elapsedNanos;
  }
}
