package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leases outlast a log that commits nothing while a majority answers, and P3 holds meanwhile. */
class PromiseTest extends DirectedTest {
  private static final long PROMISE_NANOS = Promises.PROMISE_MILLIS * MILLISECOND;
  private static final int MAX_LEASE_MILLIS = 120_000;

  @Override
  void configureCluster() {
    cluster.maxLeaseMillis = MAX_LEASE_MILLIS;
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 20_000, 100_000})
  void tasksOutlastStalledDisksUntilTheLimit(int leaseMillis) {
    startCluster(5, 3);
    JobSpec.Builder spec = setLease(Jobs.createService("service", 3), leaseMillis);
    spec.getTaskBuilder().setStopTimeoutMs(30_000);
    runJob(spec);

    Runnable resume = faults.stallAllDisks();
    cluster.runFor(112 * SECOND);
    assertThat(getRunning("service")).hasSize(3);
    assertThat(getFollower().getNode().getStatus().findPromiseRemainingMillis().orElseThrow())
        .isBetween(3_000L, 11_000L);
    cluster.runFor(11 * SECOND);

    assertThat(getRuns("service")).allMatch(run -> run.stopReason == StopReason.LEASE_EXPIRED);
    resume.run();
  }

  @Test
  void serviceThatCrashesOnPromisesRestartsInPlace() {
    startCluster(3, 1);
    execute(Jobs.putJob(Jobs.makeFailing(Jobs.createService("service", 1), 30_000)));
    awaitRunning("service", 1, SECOND);
    long taskId = getRunning("service").getFirst().launch.getTaskId();

    Runnable resume = faults.stallAllDisks();
    awaitRunning("service", 0, 31 * SECOND);
    awaitRunning("service", 1, 6 * SECOND);

    assertThat(getRunning("service").getFirst().launch.getTaskId()).isEqualTo(taskId);
    resume.run();
    cluster.runFor(15 * SECOND);
    runJob(Jobs.createService("service", 1));
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 0", "1, 0, 1"})
  void restartInPlaceFollowsAChangedPolicy(int oldAttempts, int newAttempts, int expectedCount) {
    startCluster(3, 1);
    JobSpec.Builder spec = Jobs.makeFailing(Jobs.createService("service", 1), 30_000);
    spec.getRestartBuilder().setMaxAttempts(oldAttempts);
    execute(Jobs.putJob(spec));
    awaitRunning("service", 1, SECOND);
    spec.getRestartBuilder().setMaxAttempts(newAttempts);
    execute(Jobs.putJob(spec));
    cluster.runFor(3 * SECOND);

    Runnable resume = faults.stallAllDisks();
    awaitRunning("service", 0, 31 * SECOND);
    cluster.runFor(10 * SECOND);

    assertThat(getRunning("service")).hasSize(expectedCount);
    resume.run();
    cluster.runFor(15 * SECOND);
    runJob(Jobs.createService("service", 1));
  }

  @Test
  void tasksOutlastARestartOfAllServersThatLoadSlowly() {
    startTasks(5);
    Runnable finishLoading = faults.restartAllWithoutState();
    cluster.runFor(60 * SECOND);
    assertThat(cluster.servers)
        .allMatch(server -> server.getNode().getLocalState().getJobCount() == 0);
    finishLoading.run();
    assertTasksContinue();
  }

  @Test
  void tasksOutlastAWaitForTrustDisk() {
    startTasks(3);
    cluster.servers.forEach(Server::losePower);
    List<Server> rebooted = cluster.servers.subList(0, 2);
    rebooted.forEach(Server::start);
    cluster.runFor(60 * SECOND);
    assertThat(rebooted.getFirst().getLog().getStatus().recoveryDetail()).contains("--trust-disk");

    rebooted.forEach(cluster.operator::trustDisk);
    cluster.servers.forEach(Server::start);
    assertTasksContinue();
  }

  @Test
  void tasksOutlastStuckReplicaThreads() {
    startTasks(5);
    List<Runnable> resumes =
        cluster.servers.stream()
            .map(server -> server.getThread(Component.REPLICA).pauseThread())
            .toList();
    cluster.runFor(60 * SECOND);
    resumes.forEach(Runnable::run);
    assertTasksContinue();
  }

  @Test
  void tasksOutlastLeadersThatAllDropRenewals() {
    startTasks(5);
    List<Runnable> undos = cluster.servers.stream().map(faults::dropBatches).toList();
    cluster.runFor(60 * SECOND);
    undos.forEach(Runnable::run);
    assertTasksContinue();
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 10_000})
  void tasksOutlastLeadersWhoseFirstStepTakesSeconds(int leaseMillis) {
    startCluster(5, 40);
    runJob(setLease(Jobs.createService("service", 40), leaseMillis));
    requireAllLeases();
    Runnable heal =
        faults.impairPackets(faults.getServerIds(), faults.getServerIds(), 0, 100 * MILLISECOND);

    pauseEachLeader(4500 * MILLISECOND, 30 * SECOND);
    heal.run();
  }

  /** Each majority differs from the one before, and agents restart. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void tasksOutlastRandomFaultsOfAMinorityDuringAStall(int serverCount) {
    startTasks(serverCount);
    Runnable resume = faults.stallAllDisks();
    for (int round = 0; round < 12; round++) {
      Server server = cluster.events.drawElement(cluster.servers);
      Machine machine = cluster.events.drawElement(cluster.machines);
      machine.crashAgent();
      machine.start();
      Runnable undo =
          round % 2 == 0 ? faults.pauseServer(server) : faults.isolateHost(server.hostId);
      cluster.runFor(cluster.events.random.nextLong(3 * SECOND, 9 * SECOND));
      undo.run();
    }
    resume.run();
    assertTasksContinue();
  }

  /** The new agent must know how little time remains, or it waits too long for a silent server. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void agentThatRestartsOnPromisesPassesOverASilentServer(int silentServerId) {
    startTasks(3);
    Runnable resume = faults.stallAllDisks();
    cluster.runFor(30 * SECOND);
    Runnable heal = faults.isolateHost(cluster.getServer(silentServerId).hostId);
    for (Machine machine : cluster.machines) {
      machine.crashAgent();
    }
    cluster.runFor(3 * SECOND);
    cluster.machines.forEach(Machine::start);
    cluster.runFor(20 * SECOND);

    heal.run();
    resume.run();
    assertTasksContinue();
  }

  @Test
  void workersOnPromisesOpenNoFurtherConnections() {
    startTasks(5);
    Runnable resume = faults.stallAllDisks();
    cluster.runFor(20 * SECOND);
    int socketCount = countSockets();
    cluster.runFor(60 * SECOND);

    assertThat(countSockets()).isEqualTo(socketCount);
    resume.run();
  }

  @Test
  void ordinaryFailoverCausesNoPromise() {
    startTasks(5);
    AtomicInteger promiseCount = countPromises();
    Runnable heal = faults.isolateHost(cluster.findLeader().hostId);
    cluster.runFor(10 * SECOND);

    assertThat(promiseCount).hasValue(0);
    heal.run();
  }

  @Test
  void workerThatKeepsAskingAHealthyClusterPostponesNoLoss() {
    startTasks(3);
    cluster.tasks.mustKeepLease = _ -> false;
    AtomicInteger promiseCount = countPromises();
    Machine asking = cluster.machines.getFirst();
    asking.dropsMessage = GatewayMessage::hasGrant;
    cluster.runFor(22 * SECOND);

    assertThat(promiseCount).hasValue(0);
    assertThat(getRuns("service")).anyMatch(run -> run.stopReason == StopReason.LEASE_EXPIRED);
    asking.dropsMessage = _ -> false;
  }

  @Test
  void taskStopsOnceOnlyAMinorityPromises() {
    Runnable resume = startOnPromises();
    List<Runnable> heals =
        faults.getServerIds().stream()
            .map(id -> faults.blockTraffic(List.of(id), faults.getServerIds()))
            .toList();

    awaitRunning("service", 0, PROMISE_NANOS);
    heals.forEach(Runnable::run);
    resume.run();
  }

  @Test
  void delayedPromiseCountsFromItsRequest() {
    Runnable resume = startOnPromises();
    List<Integer> machineIds = cluster.machines.stream().map(machine -> machine.hostId).toList();
    Runnable releasePromises = faults.blockTraffic(faults.getServerIds(), machineIds);
    cluster.runFor(2 * SECOND);
    Runnable reconnect = faults.blockTraffic(machineIds, faults.getServerIds());
    cluster.runFor(4 * SECOND);
    releasePromises.run();

    awaitRunning("service", 0, PROMISE_NANOS - 4 * SECOND);
    reconnect.run();
    resume.run();
  }

  @Test
  void majorityOfTheFormerVotersExtendsNoLaterGrant() {
    startTasks(3);
    List<Server> founders = List.copyOf(cluster.servers);
    cluster.operator.addServer(0, true);
    cluster.operator.addServer(0, true);
    cluster.runUntilSettled();
    cluster.runFor(3 * SECOND);
    cluster.tasks.mustKeepLease = _ -> false;

    List<Server> stopped =
        cluster.servers.stream()
            .filter(server -> !founders.subList(0, 2).contains(server))
            .toList();
    stopped.forEach(server -> server.crashProcess(true));

    awaitRunning("service", 0, 21 * SECOND);
    stopped.forEach(Server::start);
  }

  /** Server 1 alone was a majority of the former voters. */
  @Test
  void lossWaitsForTheLimitIfTheFormerVotersCannotClearIt() {
    startCluster(1, 2);
    runJob(Jobs.createService("service", 1));
    // The worker keeps renewing, but never learns of the new voters.
    Machine machine = getRunning("service").getFirst().machine;
    machine.dropsMessage = GatewayMessage::hasGrant;
    cluster.operator.addServer(0, true);
    cluster.operator.addServer(0, true);
    cluster.runFor(6 * SECOND);
    assertThat(cluster.getState().getClusterInfo().getPromiseTerms().getVotersCount()).isEqualTo(3);
    Server founder = cluster.getServer(1);
    founder.crashProcess(true);
    Runnable resume = machine.pauseAgent();
    machine.dropsMessage = _ -> false;

    long waitNanos =
        cluster.runUntil(
            "the replacement starts", 130 * SECOND, () -> getRuns("service").size() == 2);
    assertThat(waitNanos).isGreaterThan(110 * SECOND);
    assertThat(cluster.getState().getClusterInfo().getFormerPromiseTermsList()).isEmpty();
    founder.start();
    resume.run();
  }

  /** Its later grants have the new voters, so the former ones can promise it nothing. */
  @Test
  void workerThatRenewedUnderTheNewVotersIsReplacedAfterItsLease() {
    startCluster(1, 2);
    runJob(Jobs.createService("service", 1));
    cluster.operator.addServer(0, true);
    cluster.operator.addServer(0, true);
    cluster.runUntilSettled();
    cluster.runFor(15 * SECOND);
    Server founder = cluster.getServer(1);
    founder.crashProcess(true);
    Runnable resume = getRunning("service").getFirst().machine.pauseAgent();

    cluster.runFor(40 * SECOND);
    int runCount = getRuns("service").size();
    founder.start();
    resume.run();

    assertThat(runCount).isEqualTo(2);
  }

  /** A promise can outlast a later grant, so the worker must not be released while it has one. */
  @Test
  void workerIsReleasedFromTheFormerTermsOnlyAfterItsPromisesHaveEnded() {
    Runnable resume = startOnPromises();
    int workerId = getJob("service").slots().get(0).getTask().getWorkerId();
    resume.run();
    cluster.operator.addServer(0, true);
    execute(Jobs.putJob(setLease(Jobs.createSystemJob("frequent"), 5_000)));

    long waitNanos =
        cluster.runUntil(
            "the worker is released",
            20 * SECOND,
            () -> Promises.getTermsSequence(cluster.getState().getClusterInfo(), workerId) != 0);

    assertThat(waitNanos).isGreaterThan(PROMISE_NANOS - 2 * SECOND);
  }

  /** A pending renewal may have committed before the change, and its grant has the former terms. */
  @Test
  void workerWithAPendingRenewalIsNotReleasedFromTheFormerTerms() {
    Machine machine = startOneTask().machine;
    var grantCount = new AtomicInteger();
    machine.dropsMessage =
        message ->
            message.hasGrant()
                && message.getGrant().getPromiseTerms().getVotersCount() == 4
                && grantCount.incrementAndGet() > 1;
    List<Long> termsSequences = new ArrayList<>();
    machine.messageListener = message -> termsSequences.add(message.getRenew().getTermsSequence());
    cluster.operator.addServer(0, true);
    cluster.runUntil("four grants", 30 * SECOND, () -> grantCount.get() >= 4);
    machine.dropsMessage = _ -> false;

    long changeSequence =
        cluster.getState().getClusterInfo().getFormerPromiseTerms(0).getSequence();
    assertThat(termsSequences).filteredOn(sequence -> sequence >= changeSequence).hasSize(1);
  }

  @Test
  void tasksOfASupersededIncarnationThatHadLeftTheFormerTermsAreReplacedAfterTheirLease() {
    startCluster(1, 2);
    runJob(Jobs.createService("service", 1));
    cluster.operator.addServer(0, true);
    cluster.operator.addServer(0, true);
    cluster.runUntilSettled();
    cluster.runFor(15 * SECOND);
    Server founder = cluster.getServer(1);
    founder.crashProcess(true);
    Machine machine = getRunning("service").getFirst().machine;
    machine.crashMachine();
    machine.start();

    cluster.runUntil("the replacement starts", 40 * SECOND, () -> getRuns("service").size() == 2);
    founder.start();
  }

  /** The voter may have been restored with a memory from before its last promise. */
  @Test
  void voterClearsNothingUntilItsConnectionToTheLeaderIsAsOldAsAPromise() {
    Runnable resume = startOneTask().machine.pauseAgent();
    Server leader = cluster.findLeader();
    cluster.runFor(15 * SECOND);
    cluster.getFollowers().forEach(follower -> follower.getNode().onPeerConnected(leader.id));

    long waitNanos =
        cluster.runUntil(
            "the replacement starts", 13 * SECOND, () -> getRuns("service").size() == 2);

    assertThat(waitNanos).isGreaterThan(PROMISE_NANOS);
    resume.run();
  }

  /** The server that is cut off could be the only survivor of a forced recovery. */
  @Test
  void limitRisesOnlyOnceEveryMemberHasStoredTheHigherMaxLease() {
    startCluster(5, 1);
    Runnable heal = faults.isolateHost(getFollower().hostId);
    cluster.maxLeaseMillis = 2 * MAX_LEASE_MILLIS;
    changeLeader();
    cluster.runFor(5 * SECOND);
    assertThat(cluster.getState().getClusterInfo().getPromiseTerms().getLimitMs())
        .isEqualTo(MAX_LEASE_MILLIS);

    heal.run();
    cluster.runUntil(
        "the limit rises",
        10 * SECOND,
        () ->
            cluster.getState().getClusterInfo().getPromiseTerms().getLimitMs()
                == 2 * MAX_LEASE_MILLIS);
  }

  @Test
  void newDirectoriesCannotPromiseForTheVotersWhoseIdsTheyHave() {
    startTasks(3);
    cluster.tasks.mustKeepLease = _ -> false;
    List<Server> originals = List.copyOf(cluster.servers.subList(0, 2));
    List<Server> impostors =
        originals.stream()
            .map(server -> new Server(cluster, server.id, server.hostId, true))
            .toList();
    originals.forEach(server -> server.crashProcess(true));
    cluster.servers.addAll(0, impostors);
    impostors.forEach(Server::start);

    awaitRunning("service", 0, 21 * SECOND);
    impostors.forEach(Server::destroyMachine);
    cluster.servers.removeAll(impostors);
    originals.forEach(Server::start);
  }

  @Test
  void taskOnPromisesIsReplacedOnlyAfterThePromisesHaveEnded() {
    Run run = startOneTask();
    Runnable heal =
        faults.splitPromisesFromLeader(run.machine, getFollower(), cluster.findLeader());
    cluster.runFor(60 * SECOND);
    assertThat(getRuns("service")).singleElement().matches(Run::isRunning);

    Runnable reconnect = faults.isolateHost(run.machine.hostId);
    cluster.runUntil("the replacement starts", 16 * SECOND, () -> getRuns("service").size() == 2);
    assertThat(run.stopReason).isEqualTo(StopReason.LEASE_EXPIRED);
    heal.run();
    reconnect.run();
  }

  @Test
  void applyRejectsALossWithoutClearances() {
    Run run = startOneTask();
    Server leader = cluster.findLeader();
    Runnable heal = faults.splitPromisesFromLeader(run.machine, getFollower(), leader);
    cluster.runFor(30 * SECOND);
    List<Attestation> truthful =
        faults.getServerIds().stream()
            .map(id ->
                Attestation.newBuilder()
                    .setServerId(id)
                    .setSequence(
                        cluster
                            .getState()
                            .getRenewalSequence(getJob("service").slots().get(0).getTask()))
                    .setElapsedMs(Leases.getExpiryMillis(Leases.DEFAULT_LEASE_MILLIS))
                    .build())
            .toList();
    new Damage(cluster).commitFalseLosses(leader, truthful);
    cluster.runFor(SECOND);

    assertThat(cluster.committedLog.getRejectionReasons())
        .singleElement()
        .asString()
        .contains("may run on promises");
    heal.run();
  }

  private void startTasks(int serverCount) {
    startCluster(serverCount, 6);
    runJob(Jobs.createSystemJob("service"));
    requireAllLeases();
  }

  private Run startOneTask() {
    startCluster(3, 2);
    runJob(Jobs.createService("service", 1));
    return getRunning("service").getFirst();
  }

  /** Returns the action that ends the stall. */
  private Runnable startOnPromises() {
    Run run = startOneTask();
    Runnable resume = faults.stallAllDisks();
    cluster.runFor(30 * SECOND);
    assertThat(run.isRunning()).isTrue();
    return resume;
  }

  private void assertTasksContinue() {
    cluster.runFor(30 * SECOND);
    assertThat(getRuns("service")).hasSize(6).allMatch(Run::isRunning);
    assertThat(getFollower().getNode().getStatus().findPromiseRemainingMillis()).isEmpty();
  }

  private AtomicInteger countPromises() {
    var count = new AtomicInteger();
    for (Server server : cluster.servers) {
      server.outboundFilters.add(message -> {
        count.addAndGet(message.hasPromise() ? 1 : 0);
        return message;
      });
    }
    return count;
  }

  private int countSockets() {
    return cluster.machines.stream().mapToInt(machine -> machine.sockets.size()).sum();
  }
}
