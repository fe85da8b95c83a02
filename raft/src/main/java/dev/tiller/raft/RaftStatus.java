package dev.tiller.raft;

import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of a {@link RaftCore}.
 *
 * @param leaderId the leader of {@code term}, or 0 if none is known
 * @param membership the newest one, which may be uncommitted or empty
 * @param recovery null once this server has recovered
 * @param forkedPeers the servers whose history is known to have diverged from this server's
 * @param hearsForkedLeader whether a leader of another epoch has just sent a request
 * @param laterEpochMember null unless this server elects no leader, because that member has
 *     continued in a later epoch
 * @param followers empty unless this server leads
 */
public record RaftStatus(
    long term,
    int leaderId,
    Epoch epoch,
    long commitIndex,
    long durableIndex,
    long lastIndex,
    Membership membership,
    @Nullable RecoveryStatus recovery,
    List<Peer> forkedPeers,
    boolean hearsForkedLeader,
    @Nullable Peer laterEpochMember,
    List<FollowerStatus> followers) {

  /** What a recovering server waits for. */
  public enum RecoveryStage {
    /** An answer from every founder. */
    FOUNDERS,
    /** An answer from every survivor of a forced recovery, each with the same list. */
    SURVIVORS,
    /** A survivor that holds a snapshot or a log. */
    STATE,
    /** An operator's choice between the histories of survivors from different epochs. */
    COMMON_HISTORY,
    /** Contact with a cluster that has this server as a member, or is adding it. */
    MEMBERSHIP,
    /** Answers from more undamaged voters. */
    ANSWERS,
    /** Nothing that can happen by itself: it is the only voter, and its disk is damaged or old. */
    OPERATOR,
    /** A leader that sends it the log. */
    LOG
  }

  /**
   * The progress of recovery.
   *
   * @param missingCount how many of {@code silentIds} must still answer
   * @param silentIds at {@link RecoveryStage#COMMON_HISTORY}, the survivors that have diverged
   */
  public record RecoveryStatus(
      DiskStatus diskStatus, RecoveryStage stage, int missingCount, List<Integer> silentIds) {}

  /** The leader's view of another server. */
  public record FollowerStatus(
      Peer peer, long matchIndex, long silentMillis, boolean needsSnapshot) {}
}
