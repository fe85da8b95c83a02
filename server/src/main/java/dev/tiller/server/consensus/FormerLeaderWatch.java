package dev.tiller.server.consensus;

import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.ForkNotice;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.consensus.model.PeerFrame;

/**
 * Keeps a forced recovery from starting its epoch while the former cluster has a leader. That
 * cluster still has a quorum, so the recovery is a mistake, and workers must not be able to move to
 * it. Once the epoch has started, it is the former cluster that is the fork.
 */
final class FormerLeaderWatch {
  private final LogEnvironment environment;
  private final Epoch epoch;
  private boolean isWatching;
  private long heardNanos;
  private int leaderId;

  FormerLeaderWatch(LogEnvironment environment, Epoch epoch, boolean isRecoveryPending) {
    this.environment = environment;
    this.epoch = epoch;
    isWatching = isRecoveryPending;
    heardNanos = environment.readNanos();
  }

  /** Returns whether the consensus core must still get no input and emit no action. */
  boolean isWatching() {
    isWatching = isWatching && environment.readNanos() - heardNanos < Timeouts.FORMER_LEADER_NANOS;
    return isWatching;
  }

  void observeMessage(RaftMessage message) {
    if ((message.hasAppendRequest() || message.hasSnapshotOffer())
        && message.getEpoch().getNumber() < epoch.getNumber()) {
      heardNanos = environment.readNanos();
      leaderId = message.getFrom().getId();
      RaftMessage.Builder notice =
          RaftMessage.newBuilder()
              .setFrom(message.getTo())
              .setTo(message.getFrom())
              .setEpoch(epoch)
              .setForkNotice(ForkNotice.getDefaultInstance());
      environment.sendFrame(message.getFrom(), PeerFrame.newBuilder().setRaft(notice).build());
    }
  }

  String describeWait() {
    return leaderId == 0
        ? "after `tiller cluster recover`, this server checks that the former cluster has no leader"
        : ("`tiller cluster recover` was run here, but server %d still leads the former cluster;"
                + " stop that cluster, or move this server's data directory aside to rejoin it")
            .formatted(leaderId);
  }
}
