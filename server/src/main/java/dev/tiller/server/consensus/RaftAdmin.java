package dev.tiller.server.consensus;

import dev.tiller.core.model.Member;
import dev.tiller.server.consensus.model.LogPosition;
import dev.tiller.server.consensus.model.SnapshotDescriptor;
import dev.tiller.server.consensus.storage.DataDirectory;
import dev.tiller.server.consensus.storage.DirectoryLock;
import dev.tiller.server.consensus.storage.DiskHook;
import dev.tiller.server.consensus.storage.Memberships;
import dev.tiller.server.consensus.storage.Positions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Operations on the data directory of a stopped server. */
public final class RaftAdmin {
  private RaftAdmin() {}

  /** Returns the latest membership in the log, or nothing if the directory is empty. */
  public static List<Member> readMembers(Path dataDirectory, Path markDirectory, int serverId)
      throws IOException {
    try (var _ = DirectoryLock.acquireLock(dataDirectory);
        DataDirectory storage = openStorage(dataDirectory, markDirectory, serverId)) {
      return RaftMembers.toMembers(Memberships.toConfiguration(storage.getMembership()));
    }
  }

  /**
   * Shrinks the cluster to {@code survivors}, when too few servers remain to recover. It must run
   * on every survivor with the same list. They then wait for each other and continue from the
   * newest of their logs. Writes that only the other servers held are lost, and those servers must
   * never start again with their old data.
   *
   * @return the last index that this server holds
   */
  public static long forceMembers(
      Path dataDirectory, Path markDirectory, int serverId, List<Member> survivors)
      throws IOException {
    if (survivors.stream().noneMatch(member -> member.getId() == serverId)) {
      throw new IllegalArgumentException("the survivors must include this server, " + serverId);
    }
    try (var _ = DirectoryLock.acquireLock(dataDirectory);
        DataDirectory storage = openStorage(dataDirectory, markDirectory, serverId)) {
      storage.forceMembership(RaftMembers.toMembership(survivors));
      return storage.getLastPosition().getIndex();
    }
  }

  /**
   * Prepares the empty directory of a founding server so that its listener first loads {@code
   * snapshot}. Every founding server needs the same arguments, and its bootstrap token.
   *
   * @param snapshotIndex the applied index of the state; the log continues after it
   */
  public static void seedSnapshot(
      Path dataDirectory, List<Member> members, long snapshotIndex, InputStream snapshot)
      throws IOException {
    LogPosition position = Positions.of(1, Math.max(1, snapshotIndex));
    SnapshotDescriptor descriptor =
        SnapshotDescriptor.newBuilder()
            .setPosition(position)
            .setMembership(RaftMembers.toMembership(members))
            .build();
    try (var _ = DirectoryLock.acquireLock(dataDirectory)) {
      DataDirectory.seedSnapshot(dataDirectory, descriptor, snapshot::transferTo);
    }
  }

  /** Deletes the high-water mark, as a reboot would. The next start is unverified. */
  public static void deleteMark(Path dataDirectory, Path markDirectory) throws IOException {
    if (Files.exists(dataDirectory)) {
      DataDirectory.deleteMark(dataDirectory, markDirectory);
    }
  }

  private static DataDirectory openStorage(Path dataDirectory, Path markDirectory, int serverId)
      throws IOException {
    return DataDirectory.open(
        new DataDirectory.Options(dataDirectory, markDirectory, serverId, DiskHook.NONE));
  }
}
