package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.raft.model.VoteResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One seeded run of the real core under an adversary. Besides faults at random times, it strikes a
 * server just after that server has voted or acknowledged, and delays such messages for seconds.
 */
final class RandomSchedule {
  private static final int MAX_SERVER_ID = 7;

  private final TestCluster cluster;
  private final SplittableRandom random;
  private final Map<TestServer, TestDisk> images = new HashMap<>();

  /** Servers that have lost data and have not yet recovered. */
  private final Set<TestServer> lossyServers = new HashSet<>();

  /** A tolerable run loses one disk at a time, so it must end without forced recovery. */
  private final boolean isTolerable;

  private final double delayProbability;
  private final double strikeProbability;
  private TestServer secretlyRolledBack;
  private long removalId;
  private boolean hasLostVoter;
  private boolean areFaultsEnabled = true;

  RandomSchedule(long seed) {
    random = new SplittableRandom(seed);
    isTolerable = random.nextBoolean();
    cluster = new TestCluster(random.nextInt(isTolerable ? 3 : 1, 6), random.nextLong());
    cluster.limits =
        new RaftOptions.Limits(64, random.nextInt(1, 400), random.nextInt(200), 20_000);
    delayProbability = random.nextDouble(0.2) * random.nextInt(2);
    strikeProbability = random.nextDouble(0.1) * random.nextInt(2);
    cluster.network = this::computeDelayMillis;
  }

  void run() {
    images.put(cluster.getServer(1), cluster.getServer(1).disk.copy());
    cluster.servers.forEach(TestServer::start);
    int meanGapMillis = random.nextInt(20, 300);
    for (int step = 0; step < 150; step++) {
      cluster.runFor(random.nextInt(2 * meanGapMillis));
      for (TestServer server : cluster.servers) {
        if (server.leadingTerm != 0) {
          cluster.proposeValue(server, "value " + step);
        }
        assertThat(server.haltReason).isNull();
      }
      injectFault(pickServer());
    }
    verifyProgress();
  }

  private void injectFault(TestServer server) {
    int kind = random.nextInt(24);
    cluster.traceEvent(server, "fault " + kind);
    switch (kind) {
      case 0 -> restartSoon(server.crash());
      case 1 -> restartSoon(server.kill());
      case 2 -> restartSoon(server.reboot());
      case 3, 4 -> loseData(server);
      case 5 -> images.put(server, server.disk.copy());
      case 6 -> cluster.isolateServers(List.of(server, pickServer()));
      case 7 -> cluster.blockLink(server, pickServer());
      case 8, 9, 10 -> cluster.healNetwork();
      case 11 -> server.diskMillis = random.nextInt(4) == 0 ? random.nextInt(1, 600) : 1;
      case 12, 13 -> {
        if (server.isRunning()) {
          server.compactLog(random.nextInt(4));
        }
      }
      case 14 -> replaceDirectory(server);
      case 15 ->
          cluster.servers.forEach(
              each -> each.runInput(core -> core.replaceLeader(core.getStatus().term())));
      case 16, 17, 18, 19, 20 -> changeMembership(server);
      case 21 -> {
        TestServer leader = cluster.findLeader();
        if (leader != null) {
          cluster.isolateServers(List.of(leader));
        }
      }
      default -> {}
    }
  }

  private void changeMembership(TestServer server) {
    TestServer leader = cluster.findLeader();
    if (leader == null) {
      return;
    }
    Membership membership = leader.getStatus().membership();
    int serverId = random.nextInt(1, MAX_SERVER_ID + 1);
    boolean isMember =
        Memberships.listServers(membership).stream().anyMatch(peer -> peer.getId() == serverId);
    if (random.nextInt(5) == 0) {
      cluster.submitOperation(leader, new Operation.TransferLeadership(server.getId()));
    } else if (!isMember) {
      // The removed server with this id, if any, keeps running at its old address.
      String address = "s%d-%d".formatted(serverId, cluster.servers.size());
      if (cluster.servers.size() < 10) {
        cluster.createServer(serverId, address).start();
        cluster.submitOperation(
            leader, new Operation.AddServer(serverId, address, random.nextInt(4) > 0));
      }
    } else if (!isTolerable
        || (membership.getVotersCount() > 3
            && (removalId == 0 || cluster.results.containsKey(removalId)))) {
      removalId = cluster.submitOperation(leader, new Operation.RemoveServer(serverId));
    }
  }

  private void loseData(TestServer server) {
    if (!mayLoseData(server)) {
      return;
    }
    TestDisk image = images.get(server);
    boolean isOnlyLoss = lossyServers.isEmpty();
    lossyServers.add(server);
    if (image == null || random.nextInt(3) == 0) {
      server.wipe();
    } else {
      server.restoreImage(image);
      if (server.disk.status == DiskStatus.UNVERIFIED) {
        // Without evidence, a rollback is tolerated only alone, and not on a sole voter.
        if (isOnlyLoss && !isSoleVoter(image) && random.nextBoolean()) {
          secretlyRolledBack = server;
        } else {
          server.disk.status = DiskStatus.DAMAGED;
        }
      } else if (server.disk.status == DiskStatus.FOUNDING
          && (server.getId() != 1 || isSoleVoter(image))) {
        server.disk.status = DiskStatus.DAMAGED;
      }
    }
    cluster.traceEvent(server, "lost data: " + server.disk.status);
    restartSoon(server);
  }

  private void replaceDirectory(TestServer server) {
    // A server that is being added could become a second lost voter.
    boolean isMember =
        cluster.findLeader() != null
            && Memberships.isVoter(cluster.findLeader().getStatus().membership(), server.peer);
    if (cluster.servers.size() < 10 && (isMember || !isTolerable) && mayLoseData(server)) {
      lossyServers.add(server.crash());
      hasLostVoter = true;
      cluster.createServer(server.getId(), server.peer.getAddress()).start();
    }
  }

  private boolean mayLoseData(TestServer server) {
    TestServer leader = cluster.findLeader();
    lossyServers.removeIf(
        lossy -> lossy.disk.status == DiskStatus.INTACT && isCurrentAtAddress(lossy));
    if (!lossyServers.contains(secretlyRolledBack)) {
      secretlyRolledBack = null;
    }
    if (secretlyRolledBack != null || !isCurrentAtAddress(server)) {
      return false;
    }
    if (!isTolerable) {
      return true;
    }
    // Every voter is undamaged, in every membership that may still take effect.
    return leader != null
        && !Memberships.isJoint(leader.getStatus().membership())
        && leader.getStatus().membership().getPosition().getIndex() <= leader.appliedIndex
        && cluster.servers.stream()
            .filter(each -> each.isRunning() && each.getStatus().term() > leader.leadingTerm)
            .findAny()
            .isEmpty()
        && cluster.servers.stream()
            .filter(each -> Memberships.isVoter(leader.getStatus().membership(), each.peer))
            .allMatch(each -> isCurrentAtAddress(each) && isUndamaged(each));
  }

  private boolean isUndamaged(TestServer server) {
    return !lossyServers.contains(server)
        && (server.disk.status == DiskStatus.INTACT || server.disk.status == DiskStatus.UNVERIFIED);
  }

  private static boolean isSoleVoter(TestDisk image) {
    return Stream.concat(
            Stream.of(image.snapshot.getMembership()),
            image.copy().openState().memberships().stream())
        .anyMatch(membership -> membership.getVotersCount() == 1);
  }

  private long computeDelayMillis(TestServer from, TestServer to, RaftMessage message) {
    if (!areFaultsEnabled) {
      return 1;
    }
    VoteResponse vote = message.getVoteResponse();
    boolean isPromise =
        (vote.getIsGranted() && !vote.getIsPreVote())
            || (message.getAppendResponse().getMatchIndex() > from.appliedIndex
                && random.nextInt(4) == 0);
    if (isPromise && random.nextDouble() < strikeProbability) {
      cluster.scheduleEvent(0, () -> loseData(from));
      if (random.nextBoolean()) {
        cluster.blockLink(to, from);
      }
      return random.nextInt(1_500);
    }
    if (random.nextDouble() < delayProbability) {
      if (random.nextBoolean()) {
        cluster.scheduleEvent(random.nextInt(3_000), () -> cluster.deliverMessage(message));
      }
      return random.nextInt(-100, 400);
    }
    return 1;
  }

  private void verifyProgress() {
    areFaultsEnabled = false;
    cluster.traceEvent("cluster", "faults end");
    cluster.healNetwork();
    List<TestServer> current = cluster.servers.stream().filter(this::isCurrentAtAddress).toList();
    for (TestServer server : current) {
      server.diskMillis = 1;
      server.start();
    }
    cluster.runFor(4_000);
    if (isTolerable
        && hasLostVoter
        && !cluster.tryRunUntil(() -> cluster.findLeader() != null, 10_000)) {
      // With a voter gone for good, one more reboot leaves the cluster waiting for `--trust-disk`.
      for (TestServer server : current) {
        if (server.disk.status == DiskStatus.UNVERIFIED && !lossyServers.contains(server)) {
          server.crash().disk.status = DiskStatus.INTACT;
          server.start();
        }
      }
    }
    if (!isTolerable && !cluster.tryRunUntil(() -> cluster.findLeader() != null, 10_000)) {
      forceRecovery(current);
    }
    cluster.runFor(3_000);
    cluster.commitValue("last");
    TestServer leader = cluster.awaitLeader();
    cluster.runUntil(
        "every member to catch up",
        () ->
            current.stream()
                .filter(server ->
                    Memberships.listServers(leader.getStatus().membership()).stream()
                        .anyMatch(member -> member.getAddress().equals(server.peer.getAddress())))
                .allMatch(
                    server -> server.isRecovered() && server.appliedIndex >= leader.appliedIndex));
  }

  /** Recovers onto some servers, of distinct ids, that hold a snapshot. */
  private void forceRecovery(List<TestServer> current) {
    cluster.traceEvent("cluster", "forced recovery");
    current.forEach(TestServer::crash);
    Map<Integer, TestServer> survivors = new TreeMap<>();
    current.stream()
        .filter(_ -> random.nextBoolean())
        .forEach(server -> survivors.put(server.getId(), server));
    if (survivors.values().stream()
        .noneMatch(server -> server.disk.snapshot.getPosition().getIndex() > 0)) {
      TestServer source =
          current.stream().filter(server -> server.getId() == 1).findFirst().orElseThrow();
      source.disk = new TestCluster(1, 0).getServer(1).disk;
      survivors.put(1, source);
    }
    List<TestServer> list = List.copyOf(survivors.values());
    list.forEach(server -> server.forceMembership(list).start());
  }

  private void restartSoon(TestServer server) {
    cluster.scheduleEvent(
        random.nextBoolean() ? 0 : random.nextInt(2_000),
        () -> {
          if (areFaultsEnabled && isCurrentAtAddress(server)) {
            server.start();
          }
        });
  }

  private boolean isCurrentAtAddress(TestServer server) {
    return cluster.servers.stream()
        .skip(cluster.servers.indexOf(server) + 1)
        .noneMatch(later -> later.peer.getAddress().equals(server.peer.getAddress()));
  }

  private TestServer pickServer() {
    return cluster.servers.get(random.nextInt(cluster.servers.size()));
  }
}
