package dev.tiller.server.log.driver;

import dev.tiller.raft.RaftCore;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.ForkNotice;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.log.model.PeerFrame;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps a forced recovery from starting its epoch if the former cluster has a leader. That cluster
 * still has a quorum, so the recovery is a mistake, and workers must not be able to move to it.
 * Once the epoch has started, it is the former cluster that is the fork.
 */
final class FormerLeaderWatch {
  private final LogEnvironment environment;
  private final Epoch epoch;
  private final Consumer<String> onMistake;
  private final long startNanos;
  private final Set<Peer> targets = new LinkedHashSet<>();
  private long nextProbeNanos;
  private boolean isWatching;
  private boolean hasHeardLeader;

  FormerLeaderWatch(
      LogEnvironment environment,
      Epoch epoch,
      boolean isRecoveryPending,
      Consumer<String> onMistake) {
    this.onMistake = onMistake;
    this.environment = environment;
    this.epoch = epoch;
    isWatching = isRecoveryPending;
    startNanos = environment.readNanos();
    nextProbeNanos = startNanos;
  }

  /** Returns whether the consensus core must still get no input and emit no action. */
  boolean isWatching() {
    isWatching =
        isWatching
            && (hasHeardLeader
                || environment.readNanos() - startNanos < Timeouts.FORMER_LEADER_NANOS);
    return isWatching;
  }

  /** Answers probes, or a former majority that starts now would elect the leader that it hears. */
  void observeMessage(RaftMessage message, RaftCore core) {
    RaftMessage answer = hasHeardLeader ? null : core.createProbeAnswer(message);
    if (answer != null) {
      environment.sendFrame(message.getFrom(), PeerFrame.newBuilder().setRaft(answer).build());
    }
    List<Peer> members =
        message.getRecoveryAnswer().getMembershipsList().stream()
            .flatMap(membership -> Peers.listPeers(membership).stream())
            .toList();
    addTargets(members);
    boolean isReplicating = message.hasAppendRequest() || message.hasSnapshotOffer();
    boolean isOtherHistory =
        message.getEpoch().getNumber() < epoch.getNumber()
            || message.getEpoch().getSurvivorsHash() != epoch.getSurvivorsHash();
    if (hasHeardLeader
        || !isOtherHistory
        || !(isReplicating || message.getRecoveryAnswer().hasLeaderFloor())) {
      return;
    }
    hasHeardLeader = true;
    // The leader would never clear its alert for a server that is not a member.
    if (isReplicating || members.contains(message.getTo())) {
      RaftMessage.Builder notice =
          RaftMessage.newBuilder()
              .setFrom(message.getTo())
              .setTo(message.getFrom())
              .setEpoch(epoch)
              .setForkNotice(ForkNotice.getDefaultInstance());
      environment.sendFrame(message.getFrom(), PeerFrame.newBuilder().setRaft(notice).build());
    }
    onMistake.accept(
        ("`tiller cluster recover` was run here while server %d still led a quorum. If that was"
                + " intended, stop every server and run it again. If not, this server is a fork")
            .formatted(message.getFrom().getId()));
  }

  void addTargets(List<Peer> peers) {
    peers.forEach(peer -> targets.add(peer.toBuilder().clearIncarnation().build()));
  }

  /** A leader sends nothing by itself to a server that it has removed or left out. */
  void sendProbes(Peer self) {
    if (environment.readNanos() - nextProbeNanos < 0) {
      return;
    }
    nextProbeNanos = environment.readNanos() + Timeouts.STATUS_INTERVAL_NANOS;
    for (Peer target : targets) {
      if (!target.getAddress().equals(self.getAddress())) {
        environment.sendFrame(
            target, PeerFrame.newBuilder().setRaft(RaftCore.createProbe(self, target)).build());
      }
    }
  }

  String describeWait() {
    return "after `tiller cluster recover`, this server checks that the former cluster has no leader";
  }
}
