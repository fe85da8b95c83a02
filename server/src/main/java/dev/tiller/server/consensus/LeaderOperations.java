package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.model.Member;
import dev.tiller.server.consensus.PeerLink.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Leadership transfer and membership changes. The methods block, and throw {@link
 * IllegalStateException} or {@link IllegalArgumentException} with a message for the operator.
 */
final class LeaderOperations {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(2);

  private final RaftNode node;
  private final RaftNetwork network;

  LeaderOperations(RaftNode node, RaftNetwork network) {
    this.node = node;
    this.network = network;
  }

  /**
   * Transfers to {@code serverId}, or if that is 0 to the voter that has applied most. JRaft's own
   * choice can be a dead server, and a failed transfer stops all writes until it times out.
   *
   * @param minDurableIndex excludes voters whose disks have not reached it
   */
  void transferLeadership(int serverId, long minDurableIndex) {
    long term = node.getTerm();
    if (!node.holdsLeadership()) {
      if (serverId != 0) {
        throw new IllegalStateException("this server is not the leader");
      }
      return;
    }
    if (serverId == RaftMembers.getServerId(node.getServerId())) {
      return;
    }
    if (node.getNodeState() == State.STATE_LEADER) {
      checkStatus(node.transferLeadershipTo(selectSuccessor(serverId, minDurableIndex)));
    }
    waitUntil(() -> node.getNodeState() != State.STATE_TRANSFERRING, SETTLE_TIMEOUT);
    if (node.holdsLeadership() && node.getTerm() == term) {
      throw new IllegalStateException("the successor did not take over in time");
    }
  }

  /** JRaft cannot turn a learner into a voter or back, so such a server leaves and rejoins. */
  void changeMembers(List<Member> members) {
    Configuration target = RaftMembers.toConfiguration(members);
    if (!node.isLeader(false)) {
      throw new IllegalStateException("this server is not the leader");
    }
    Configuration current = node.getConfiguration().getConf().copy();
    checkAddressesUnchanged(RaftMembers.toMembers(current), members);
    checkResponsive(current, target);

    var remainingLearners = new LinkedHashSet<>(current.getLearners());
    remainingLearners.removeAll(target.getPeers());
    if (remainingLearners.size() < current.getLearners().size()) {
      commitConfiguration(new Configuration(current.getPeers(), remainingLearners));
    }
    var earlyLearners = new LinkedHashSet<>(target.getLearners());
    earlyLearners.removeAll(current.getPeers());
    if (earlyLearners.size() < target.getLearners().size()) {
      commitConfiguration(new Configuration(target.getPeers(), earlyLearners));
    }
    commitConfiguration(target);
  }

  private PeerId selectSuccessor(int serverId, long minDurableIndex) {
    @Nullable PeerId successor = null;
    long bestIndex = -1;
    for (PeerId voter : node.getConfiguration().getConf()) {
      if (voter.equals(node.getServerId())
          || (serverId != 0 && serverId != RaftMembers.getServerId(voter))) {
        continue;
      }
      Progress progress = network.getLink(voter.getEndpoint()).getRecentProgress();
      if (progress != null && progress.durableIndex() >= minDurableIndex) {
        long index = Math.min(progress.appliedIndex(), progress.durableIndex());
        if (index > bestIndex) {
          successor = voter;
          bestIndex = index;
        }
      }
    }
    if (successor == null) {
      throw new IllegalStateException(
          serverId == 0
              ? "no other voter is responsive"
              : "server %d is not a responsive voter".formatted(serverId));
    }
    return successor;
  }

  private static void checkAddressesUnchanged(List<Member> current, List<Member> target) {
    for (Member existing : current) {
      for (Member member : target) {
        if (member.getId() == existing.getId()
            && !RaftMembers.toPeerId(member).equals(RaftMembers.toPeerId(existing))) {
          throw new IllegalArgumentException(
              "server %d has another address; remove it first, or use a new id"
                  .formatted(member.getId()));
        }
      }
    }
  }

  /** Requires every new voter, and a majority of the resulting voters. */
  private void checkResponsive(Configuration current, Configuration target) {
    List<PeerId> joiningVoters = new ArrayList<>(target.getPeers());
    joiningVoters.removeAll(current.getPeers());
    waitUntil(() -> listUnresponsiveIds(joiningVoters).isEmpty(), JOIN_TIMEOUT);
    List<Integer> missingIds = listUnresponsiveIds(joiningVoters);
    if (!missingIds.isEmpty()) {
      throw new IllegalArgumentException(
          "new voters %s do not answer; start them first".formatted(missingIds));
    }
    List<Integer> unresponsiveIds = listUnresponsiveIds(target.getPeers());
    if (2 * unresponsiveIds.size() >= target.size()) {
      throw new IllegalArgumentException(
          "the %d resulting voters would have no quorum, because servers %s do not answer"
              .formatted(target.size(), unresponsiveIds));
    }
  }

  private List<Integer> listUnresponsiveIds(List<PeerId> peers) {
    return peers.stream()
        .filter(peer -> !peer.equals(node.getServerId()))
        .filter(peer -> network.getLink(peer.getEndpoint()).getRecentProgress() == null)
        .map(RaftMembers::getServerId)
        .toList();
  }

  private void commitConfiguration(Configuration configuration) {
    var status = new CompletableFuture<Status>();
    node.changePeers(configuration, status::complete);
    checkStatus(status.join());
  }

  private static void checkStatus(Status status) {
    if (!status.isOk()) {
      throw new IllegalStateException(status.getErrorMsg());
    }
  }

  private static void waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
