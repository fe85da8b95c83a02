package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

import dev.tiller.server.context.ServerEnvironment.Component;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Injects overlapping random faults into the given servers and machines, and undoes each in time.
 */
final class RandomFaults {

  /** What else happens in the run, which limits the faults that the cluster must tolerate. */
  enum Scope {
    /** Faults hit only a fixed minority. */
    MINORITY,
    FIXED_MEMBERSHIP,
    CHANGING_MEMBERSHIP,
    /** A forced recovery may leave so few voters that one false server is half of them. */
    FORCED_RECOVERY
  }

  private record Fault(String name, Supplier<Runnable> injector) {}

  private final Cluster cluster;
  private final EventQueue events;
  private final SplittableRandom random;
  private final Faults faults;
  private final List<Server> servers;
  private final List<Machine> machines;
  private final Scope scope;
  private final DiskFaults diskFaults;

  /** The only server that may lie, have a fast clock or hold damaged primary records. */
  private final Server untrustedServer;

  private final int diskFaultPercent;
  private boolean hasDamagedRecords;

  RandomFaults(
      Cluster cluster,
      DiskFaults diskFaults,
      List<Server> servers,
      List<Machine> machines,
      Scope scope) {
    this.cluster = cluster;
    this.events = cluster.events;
    this.random = events.random;
    this.faults = new Faults(cluster);
    this.servers = servers;
    this.machines = machines;
    this.diskFaults = diskFaults;
    this.scope = scope;
    this.untrustedServer = drawServer();
    this.diskFaultPercent = events.drawElement(List.of(0, 15, 15, 60));
  }

  /** Schedules faults that all end within {@code durationNanos}. */
  void scheduleFaults(long durationNanos, boolean includesDamage) {
    for (int count = random.nextInt(2, 14); count > 0; count--) {
      long startNanos = random.nextLong(durationNanos);
      long maxLengthNanos =
          events.drawElement(List.of(SECOND / 4, 3 * SECOND, 14 * SECOND, 14 * SECOND));
      long lengthNanos = Math.min(random.nextLong(maxLengthNanos), durationNanos - startNanos);
      events.scheduleAction(startNanos, () -> injectFault(drawFault(includesDamage), lengthNanos));
    }
    for (int count = random.nextInt(8); count > 0; count--) {
      Server server = events.drawElement(cluster.servers);
      events.scheduleAction(
          random.nextLong(durationNanos),
          () -> {
            if (server.isUp()) {
              server.getLog().requestSnapshot();
            }
            diskFaults.takeImage(server);
          });
    }
    events.scheduleAction(durationNanos + 60 * SECOND, this::restartSecondDamagedServer);
  }

  /**
   * A mapped file holds primary records too. If two servers with damaged ones leave no majority
   * that can confirm a snapshot, the status asks the operator to restart one.
   */
  private void restartSecondDamagedServer() {
    long voterCount = cluster.servers.stream().filter(server -> server.isVoter).count();
    if (!hasDamagedRecords || untrustedServer.isServing() || voterCount > 4) {
      return;
    }
    for (Server server : cluster.servers) {
      if (server.id != untrustedServer.id
          && server.isUp()
          && server.hasLatentDamage
          && !server.isServing()) {
        events.traceLine(() -> "the operator restarts the damaged " + server);
        server.crashProcess(true);
        server.start();
      }
    }
  }

  private void injectFault(Fault fault, long lengthNanos) {
    events.traceLine(() -> "FAULT " + fault.name());
    Runnable undo = fault.injector().get();
    events.scheduleAction(
        lengthNanos,
        () -> {
          events.traceLine(() -> "UNDO " + fault.name());
          undo.run();
          reportLostMessages(drawServer());
        });
  }

  /** A fault often ends with new connections, which make a server repeat its requests. */
  private void reportLostMessages(Server server) {
    if (server.isUp()) {
      faults.getServerIds().stream()
          .filter(peerId -> peerId != server.id)
          .forEach(server.getNode()::onPeerMessagesLost);
    }
  }

  private Server drawServer() {
    Server leader = cluster.findLeader();
    return leader != null && servers.contains(leader) && random.nextBoolean()
        ? leader
        : events.drawElement(servers);
  }

  private Fault drawFault(boolean includesDamage) {
    Server server = drawServer();
    Server leader = cluster.findLeader();
    if (server.isUp() && events.drawPercent(diskFaultPercent)) {
      return drawDiskFault(server);
    }
    if (scope != Scope.MINORITY && leader != null && events.drawPercent(12)) {
      return drawStall(leader);
    }
    if (scope != Scope.MINORITY && events.drawPercent(5)) {
      Noise noise = events.drawElement(List.of(Noise.values()));
      return createFault("disturb every server with", noise, () -> noise.inject(cluster));
    }
    boolean mayMisbehave = scope != Scope.FORCED_RECOVERY;
    int kind = random.nextInt(includesDamage && mayMisbehave ? 16 : 10);
    if (kind >= 10 && leader != null && server.isUp() && untrustedServer.isUp()) {
      return drawDamage(leader, server);
    }
    if (kind < 4 && server.isUp()) {
      return drawServerFault(server);
    }
    if (kind < 6) {
      return drawNetworkFault(server);
    }
    return kind < 7 && mayMisbehave
        ? drawMisbehavior()
        : drawMachineFault(events.drawElement(machines));
  }

  private static Fault createFault(String kind, Object target, Supplier<Runnable> injector) {
    return new Fault(kind + " " + target, injector);
  }

  private static Fault createFault(String kind, Object target, Runnable action, Runnable undo) {
    return createFault(
        kind,
        target,
        () -> {
          action.run();
          return undo;
        });
  }

  /** Returns a fault during which leases run on promises. */
  private Fault drawStall(Server leader) {
    Machine machine = events.drawElement(machines);
    Server gateway = events.drawElement(servers);
    return switch (random.nextInt(4)) {
      case 0 -> createFault("stall the disks of", "all", faults::stallAllDisks);
      case 1 -> createFault("restart without state", "all", faults::restartAllWithoutState);
      default ->
          createFault(
              "split from the leader %s and".formatted(gateway),
              machine,
              () -> faults.splitPromisesFromLeader(machine, gateway, leader));
    };
  }

  private Fault drawServerFault(Server server) {
    Component component = events.drawElement(List.of(Component.values()));
    long stepMillis =
        events.drawElement(List.of(-3_600_000L, -70_000L, 2_000L, 70_000L, 90_000_000L));

    return switch (random.nextInt(12)) {
      case 0, 1 -> createFault("pause", server, () -> faults.pauseServer(server));
      case 2 ->
          createFault(
              "block the replica thread of",
              server,
              server.getThread(Component.REPLICA)::pauseThread);
      case 3 ->
          createFault(
              "block " + component + " of", server, server.getThread(component)::pauseThread);
      case 4 ->
          createFault(
              "slow " + component + " of",
              server,
              () -> faults.slowThread(server, component, random.nextLong(20 * MILLISECOND)));
      case 5 -> createFault("stall the disk of", server, server.getLog()::stallDisk);
      case 6 -> createFault("drop proposals of", server, () -> faults.dropProposals(server, 20));
      case 7 ->
          createFault(
              "step by " + stepMillis + " ms the wall clock of",
              server,
              () -> faults.stepWallClock(server, stepMillis));
      case 8 ->
          createFault("transfer leadership to", server, () -> transferLeadership(server), () -> {});

      default ->
          createFault(
              "crash", server, () -> server.crashProcess(random.nextBoolean()), server::start);
    };
  }

  private Fault drawDiskFault(Server server) {
    boolean losesPower = random.nextBoolean();
    String power = losesPower ? "with a power loss, " : "";
    Map<String, Supplier<Runnable>> kinds = new LinkedHashMap<>();
    kinds.put("reboot", () -> diskFaults.reboot(server));
    kinds.put(power + "interrupt a write of", () -> diskFaults.interruptWrite(server, losesPower));
    kinds.put("tear a write of", () -> diskFaults.interruptWrite(server, true));
    kinds.put("fill the disk of", () -> diskFaults.fillDisk(server));
    kinds.put("fail the syncs of", () -> diskFaults.failSyncs(server, random.nextInt(1, 100)));
    if (scope != Scope.MINORITY) {
      kinds.put(
          "cut the power of all, and",
          () -> Faults.combineUndos(cluster.servers.stream().map(diskFaults::reboot).toList()));
    }
    if (diskFaults.mayWipe(scope == Scope.MINORITY || scope == Scope.FIXED_MEMBERSHIP)) {
      kinds.put("wipe", () -> diskFaults.wipeDisk(server));
    }
    if (diskFaults.mayLoseData()) {
      kinds.put("corrupt a file of", () -> diskFaults.corruptFile(server));
      if (diskFaults.hasImage(server)) {
        kinds.put(power + "roll back", () -> diskFaults.rollBack(server, losesPower));
      }
      if (scope == Scope.CHANGING_MEMBERSHIP
          && cluster.operator.listSettledServers().contains(server)) {
        kinds.put(
            "replace the directory of", () -> cluster.operator.replaceDirectory(server)::start);
      }
    }
    String kind = events.drawElement(List.copyOf(kinds.keySet()));
    return createFault(kind, server, kinds.get(kind));
  }

  private void transferLeadership(Server target) {
    Server leader = cluster.findLeader();
    if (leader != null) {
      var _ = leader.getLog().transferLeadership(target.id);
    }
  }

  private Fault drawMisbehavior() {
    Server server = untrustedServer;
    return switch (random.nextInt(4)) {
      case 0 -> createFault("speed up the clock of", server, () -> faults.speedUpClock(server));
      case 1 -> createFault("ignore renewals on", server, () -> faults.ignoreRenewals(server));
      case 2 -> createFault("drop batches on", server, () -> faults.dropBatches(server));
      default ->
          createFault("send false reports from", server, () -> faults.sendFalseReports(server));
    };
  }

  private Fault drawNetworkFault(Server server) {
    if (events.drawPercent(20)) {
      return random.nextBoolean()
          ? createFault("delay the commands of", server, () -> faults.delayCommands(server))
          : createFault(
              "delay the messages of", server, () -> faults.delayMessages(server, _ -> true));
    }
    List<Integer> leftIds =
        scope == Scope.MINORITY || random.nextBoolean()
            ? List.of(server.hostId)
            : drawSubset(faults.getHostIds());
    List<Integer> candidateIds =
        faults.getHostIds().stream().filter(id -> !leftIds.contains(id)).toList();
    return drawLinkFault(leftIds, random.nextBoolean() ? candidateIds : drawSubset(candidateIds));
  }

  private Fault drawLinkFault(List<Integer> leftIds, List<Integer> rightIds) {
    String target = leftIds + " and " + rightIds;
    int lossPercent = random.nextInt(40);
    long jitterNanos = 1L << random.nextInt(20, 32);
    return switch (random.nextInt(5)) {
      case 0 ->
          createFault(
              "block the first's output between",
              target,
              () -> faults.blockTraffic(leftIds, rightIds));
      case 1 ->
          createFault(
              "block the first's input between",
              target,
              () -> faults.blockTraffic(rightIds, leftIds));
      case 2 ->
          createFault(
              "add loss=%d%% and jitter=%d ms between"
                  .formatted(lossPercent, jitterNanos / MILLISECOND),
              target,
              () ->
                  Faults.combineUndos(
                      List.of(
                          faults.degradeTraffic(leftIds, rightIds, lossPercent, jitterNanos),
                          faults.degradeTraffic(rightIds, leftIds, lossPercent, jitterNanos))));
      default -> createFault("partition", target, () -> faults.partitionServers(leftIds, rightIds));
    };
  }

  private List<Integer> drawSubset(List<Integer> ids) {
    return ids.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private Fault drawMachineFault(Machine machine) {
    return switch (random.nextInt(machine.hasAgent() ? 8 : 3)) {
      case 0, 1 -> drawLinkFault(List.of(machine.hostId), faults.getServerHostIds());
      case 2 -> {
        Machine clone = cluster.addMachine(machine.info);
        yield createFault(
            "clone", machine, clone::start, random.nextBoolean() ? clone::crashMachine : () -> {});
      }
      case 3 -> createFault("pause", machine, machine::pauseAgent);
      case 4, 5 -> createFault("crash the agent of", machine, machine::crashAgent, machine::start);
      case 6 -> createFault("shut down", machine, machine::shutDown, machine::start);
      default -> createFault("crash", machine, machine::crashMachine, machine::start);
    };
  }

  private Fault drawDamage(Server leader, Server server) {
    Damage damage = new Damage(cluster);
    String job = events.drawElement(RandomWorkload.JOB_NAMES);
    String worker = events.drawElement(cluster.machines).info.getName();
    List<Server> targets =
        random.nextBoolean()
            ? List.of(server)
            : cluster.servers.stream().filter(Server::isUp).toList();
    boolean full = random.nextBoolean();
    int index = Math.max(0, cluster.committedLog.getLastIndex() - random.nextInt(5));
    Map<String, Runnable> kinds = new LinkedHashMap<>();
    kinds.put(
        "stale counts on " + targets,
        () -> targets.forEach(target -> damage.falsifyTaskCounts(target, job)));
    kinds.put(
        "missing counts on " + targets,
        () -> targets.forEach(target -> damage.removeTaskCounts(target, job)));
    kinds.put(
        "stale usage of " + worker + " on " + targets,
        () -> targets.forEach(target -> damage.falsifyUsage(target, worker, full)));
    kinds.put("missing job record", () -> damage.removeJobRecord(leader, job));
    kinds.put("missing spec", () -> damage.removeJobSpec(leader, job));
    kinds.put("duplicate task", () -> damage.duplicateTask(leader, job));
    kinds.put("undecodable entry", () -> damage.commitUndecodableEntry(leader));
    kinds.put(
        "throwing entry" + (full ? " and corrupt proposal" : ""),
        () -> {
          damage.commitThrowingEntry(leader);
          if (full) {
            damage.corruptNextProposal(leader);
          }
        });
    kinds.put("repeated entry", () -> damage.commitEntryAgain(leader, index));
    kinds.put(
        "repeated deletion", () -> damage.commitDeletions(leader, List.of("absent", "absent")));
    kinds.put(
        "false losses",
        () -> damage.commitFalseLosses(leader, List.of(Faults.createFalseAttestation(leader.id))));
    kinds.put(
        "corrupt record on " + untrustedServer, () -> damage.corruptRecord(untrustedServer, job));
    kinds.put(
        "diverged state on " + untrustedServer, () -> damage.divergeState(untrustedServer, job));
    kinds.put(
        "skipped entry on " + untrustedServer, () -> untrustedServer.getLog().skipNextEntry());
    String kind = events.drawElement(List.copyOf(kinds.keySet()));
    hasDamagedRecords |= kind.endsWith(" on " + untrustedServer);
    return createFault(kind + ", job", job, kinds.get(kind), () -> {});
  }
}
