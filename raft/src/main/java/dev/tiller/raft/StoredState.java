package dev.tiller.raft;

import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.SnapshotInfo;
import java.util.List;

/**
 * What a server finds on its disk when it starts. It holds no payloads.
 *
 * @param snapshot the snapshot that the state machine starts from, or the default instance. The
 *     snapshot of a new or restored cluster is at {@link #FOUNDING_INDEX}.
 * @param termStarts the position of the first stored entry of each term, in order. The log either
 *     is empty, contains the snapshot's position, or starts directly after it.
 * @param lastIndex the index of the last stored entry; ignored if {@code termStarts} is empty
 * @param memberships those of the stored entries, in order, each with its position
 */
public record StoredState(
    DiskStatus status,
    HardState hardState,
    SnapshotInfo snapshot,
    List<Position> termStarts,
    long lastIndex,
    List<Membership> memberships) {
  /** Every entry that a leader has written has a larger index. */
  public static final long FOUNDING_INDEX = 1;

  /** The result may be forced, uncommitted or empty. */
  public Membership findNewestMembership() {
    Membership logged = findLoggedMembership();
    Membership forced = hardState.getForcedMembership();
    return forced.getEpoch().getNumber() > logged.getEpoch().getNumber() ? forced : logged;
  }

  /** Returns whether the survivors have yet to log the first entry of their epoch. */
  public boolean isForcedRecoveryPending() {
    return status == DiskStatus.UNVERIFIED
        && hardState.hasForcedMembership()
        && findNewestMembership().equals(hardState.getForcedMembership());
  }

  Epoch findEpoch() {
    return hardState.hasEpoch() ? hardState.getEpoch() : findLoggedMembership().getEpoch();
  }

  /** Returns the newest membership of the log and the snapshot, which may be empty. */
  public Membership findLoggedMembership() {
    Membership last = memberships.isEmpty() ? snapshot.getMembership() : memberships.getLast();
    boolean isCovered = last.getPosition().getIndex() <= snapshot.getPosition().getIndex();
    return isCovered ? snapshot.getMembership() : last;
  }
}
