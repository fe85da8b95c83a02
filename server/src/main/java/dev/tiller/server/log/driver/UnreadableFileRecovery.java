package dev.tiller.server.log.driver;

import dev.tiller.raft.Positions;
import dev.tiller.raft.RaftCore;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.UnreadableFileException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a server that is out of service discards a file that it cannot read. No number of
 * failures proves that the error is permanent, so the server also requires that its peers can
 * replace the file. Confined to the consensus thread.
 */
final class UnreadableFileRecovery {
  /** A server that is out of service opens its files once a second. */
  private static final int MIN_FAILURE_COUNT = 10;

  private final RaftLogOptions options;
  private final LogEnvironment environment;

  /** The senders of messages since the last failure, and the servers that their answers name. */
  private final Set<Peer> discoveredPeers = new LinkedHashSet<>();

  /** The answers since the last failure, except those of damaged or founding servers. */
  private final Map<Integer, List<Membership>> membershipsBySenderId = new HashMap<>();

  private @Nullable String fileName;
  private int failureCount;
  private boolean peersHaveLeader;
  private @Nullable Epoch ownEpoch;

  UnreadableFileRecovery(RaftLogOptions options, LogEnvironment environment) {
    this.options = options;
    this.environment = environment;
  }

  /** Probes the peers if {@code cause} is a failed read. */
  void recordFailure(IOException cause) {
    String name = cause instanceof UnreadableFileException read ? read.getFileName() : null;
    failureCount = name != null && name.equals(fileName) ? failureCount + 1 : 1;
    fileName = name;
    if (name != null) {
      Peers.listPeers(options.contacts()).forEach(this::addPeer);
      for (Peer peer : discoveredPeers) {
        RaftMessage probe = RaftCore.createProbe(options.self(), peer);
        environment.sendFrame(peer, PeerFrame.newBuilder().setRaft(probe).build());
      }
    }
    discoveredPeers.clear();
    membershipsBySenderId.clear();
    peersHaveLeader = false;
  }

  /** {@code epoch} is null if the metadata is unusable, and there is no epoch file. */
  void setOwnEpoch(@Nullable Epoch epoch) {
    ownEpoch = epoch;
  }

  void recordSuccess() {
    fileName = null;
  }

  void handleMessage(Peer sender, RaftMessage message) {
    if (fileName == null) {
      return;
    }
    addPeer(sender);
    List<Membership> memberships = message.getRecoveryAnswer().getMembershipsList();
    if (!memberships.isEmpty()
        && !message.getRecoveryAnswer().getIsDamaged()
        && (ownEpoch == null || ownEpoch.equals(message.getEpoch()))) {
      peersHaveLeader |= message.getRecoveryAnswer().getHasLeader();
      membershipsBySenderId.put(sender.getId(), memberships);
      memberships.forEach(membership -> Peers.listPeers(membership).forEach(this::addPeer));
    }
  }

  /** Returns null unless reads of a file keep failing, and the peers can replace it. */
  @Nullable String findFileToDiscard() {
    // A removed server may report an outdated membership, but not half of that membership's voters.
    boolean isReplaceable =
        membershipsBySenderId.values().stream()
            .max(Comparator.comparing(answer -> answer.getLast().getPosition(), Positions.ORDER))
            .filter(memberships -> memberships.stream().allMatch(this::canRecoverFrom))
            .isPresent();
    // Servers that know of a later epoch elect no leader. The metadata file holds no entry.
    boolean isOwnEpoch =
        ownEpoch != null || peersHaveLeader || DataDirectory.isMetadataFile(fileName);
    return failureCount >= MIN_FAILURE_COUNT && isReplaceable && isOwnEpoch ? fileName : null;
  }

  private boolean canRecoverFrom(Membership membership) {
    return Peers.listPeers(membership).stream().anyMatch(this::isSelf)
        && hasHalfAnswered(membership.getVotersList())
        && hasHalfAnswered(membership.getOldVotersList());
  }

  /** Half of the voters intersect every quorum, so one of them holds each committed entry. */
  private boolean hasHalfAnswered(List<Peer> voters) {
    long answerCount =
        voters.stream().filter(voter -> membershipsBySenderId.containsKey(voter.getId())).count();
    return 2 * answerCount >= voters.size();
  }

  private void addPeer(Peer peer) {
    if (!isSelf(peer) && !peer.getAddress().isEmpty()) {
      discoveredPeers.add(peer.toBuilder().clearIncarnation().build());
    }
  }

  private boolean isSelf(Peer peer) {
    return peer.getId() == options.self().getId();
  }
}
