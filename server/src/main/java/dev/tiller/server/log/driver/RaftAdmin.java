package dev.tiller.server.log.driver;

import dev.tiller.core.model.Member;
import dev.tiller.raft.DiskStatus;
import dev.tiller.raft.Positions;
import dev.tiller.raft.StoredState;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.FileContent;
import java.io.IOException;
import java.util.List;

/** Operations on the data directory of a stopped server. */
public final class RaftAdmin {
  private RaftAdmin() {}

  /** Returns the latest membership in the log, or nothing if the directory is empty. */
  public static List<Member> readMembers(DataDirectory.Options options) throws IOException {
    try (DataDirectory storage = DataDirectory.open(options)) {
      return Peers.toMembers(storage.readStoredState().findNewestMembership());
    }
  }

  /**
   * Shrinks the cluster to {@code survivors}, as voters, when too few servers remain to recover. It
   * must run on every survivor with the same list. They then wait for each other, and continue from
   * the newest of their logs in a new epoch. Writes that only the other servers held are lost. A
   * survivor without a host must contact this server first.
   */
  public static void forceMembers(DataDirectory.Options options, List<Member> survivors)
      throws IOException {
    if (survivors.stream().noneMatch(member -> member.getId() == options.serverId())) {
      throw new IllegalArgumentException(
          "the survivors must include this server, " + options.serverId());
    }
    try (DataDirectory storage = DataDirectory.open(options)) {
      if (survivors.size() == 1 && storage.getLog().getLastPosition().getIndex() == 0) {
        throw new IOException(RecoveryText.NO_STATE);
      }
      storage.forceMembership(survivors.stream().map(RaftAdmin::toSurvivor).toList());
    }
  }

  private static Peer toSurvivor(Member member) {
    return member.getHost().isEmpty()
        ? Peer.newBuilder().setId(member.getId()).build()
        : Peers.toPeer(member, 0);
  }

  /**
   * Takes the operator's word that valid files are not an old copy, so that the server needs no
   * recovery. The membership and the epoch stay as they are.
   */
  public static void trustDisk(DataDirectory.Options options) throws IOException {
    try (DataDirectory storage = DataDirectory.open(options)) {
      if (storage.getStatus() == DiskStatus.DAMAGED) {
        throw new IOException("the disk cannot be trusted, because " + storage.getDamage());
      }
      if (!storage.getFork().isEmpty()) {
        throw new IOException("the disk cannot be trusted, because " + storage.getFork());
      }
      if (storage.getStatus() == DiskStatus.FOUNDING) {
        throw new IOException("the disk cannot be trusted, because the server has never run");
      }
      if (storage.readStoredState().isForcedRecoveryPending()) {
        throw new IOException(
            "the disk cannot be trusted before the survivors of the last recovery have all started");
      }
      if (storage.getStatus() == DiskStatus.UNVERIFIED
          && storage.readStoredState().termStarts().isEmpty()) {
        throw new IOException(
            "the disk cannot be trusted, because it has no log entry, and so may have lost its log");
      }
      storage.markIntact();
    }
  }

  /**
   * Takes the operator's word that a forced recovery on another server was a mistake, so that this
   * server elects a leader of its own epoch. That lasts until it next has a leader.
   */
  public static void keepEpoch(DataDirectory.Options options) throws IOException {
    try (DataDirectory storage = DataDirectory.open(options)) {
      if (!storage.getFork().isEmpty()) {
        throw new IOException("the epoch cannot be kept, because " + storage.getFork());
      }
      StoredState stored = storage.readStoredState();
      if (storage.getLog().getLastPosition().getIndex() <= StoredState.FOUNDING_INDEX) {
        throw new IOException("the epoch cannot be kept, because this server holds no log");
      }
      if (stored.isForcedRecoveryPending()) {
        throw new IOException(
            "the epoch cannot be kept, because `tiller cluster recover --survivors` has replaced it"
                + " on this server");
      }
      storage.saveHardState(stored.hardState().toBuilder().setKeepsEpoch(true).build());
    }
  }

  /**
   * Prepares the empty directory of a founding server so that its listener first loads {@code
   * state}. Every founding server needs the same arguments, and a bootstrap token.
   */
  public static void seedSnapshot(
      DataDirectory.Options options, Membership founders, FileContent state) throws IOException {
    Position position = Positions.of(1, StoredState.FOUNDING_INDEX);
    DataDirectory.seedSnapshot(
        options,
        SnapshotInfo.newBuilder()
            .setPosition(position)
            .setMembership(founders.toBuilder().setPosition(position))
            .build(),
        state);
  }
}
