package dev.tiller.server.admin;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.FileSync;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.log.driver.RaftAdmin;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.DirectoryLock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The operator's remedies for a cluster that cannot recover by itself, on a stopped server. */
public final class ClusterRecovery {
  interface StorageTask {
    void run(DataDirectory.Options options) throws IOException;
  }

  private ClusterRecovery() {}

  /**
   * See {@link RaftAdmin#forceMembers}. Returns the ids whose address this server does not know.
   */
  public static List<Integer> recoverServer(
      ServerConfig config, Set<Integer> survivorIds, Path markDirectory) throws IOException {
    List<Member> survivors = new ArrayList<>();
    runOnStoppedServer(
        config,
        markDirectory,
        options -> {
          // The log knows the servers that were added after the configuration was written.
          List<Member> knownMembers =
              Stream.concat(RaftAdmin.readMembers(options).stream(), config.members().stream())
                  .toList();
          survivorIds.stream()
              .sorted()
              .forEach(id -> survivors.add(findSurvivor(knownMembers, id)));
          RaftAdmin.forceMembers(options, survivors);
        });
    return survivors.stream()
        .filter(member -> member.getHost().isEmpty())
        .map(Member::getId)
        .toList();
  }

  /**
   * A server that was added while this one was down is in neither its log nor its configuration.
   */
  private static Member findSurvivor(List<Member> knownMembers, int serverId) {
    if (serverId < 1) {
      throw new IllegalArgumentException("survivor id=%d must be positive".formatted(serverId));
    }
    return knownMembers.stream()
        .filter(member -> member.getId() == serverId)
        .findFirst()
        .orElse(Member.newBuilder().setId(serverId).build());
  }

  /** See {@link RaftAdmin#trustDisk}. */
  public static void trustDisk(ServerConfig config, Path markDirectory) throws IOException {
    runOnStoppedServer(config, markDirectory, RaftAdmin::trustDisk);
  }

  /** See {@link RaftAdmin#keepEpoch}. */
  public static void keepEpoch(ServerConfig config, Path markDirectory) throws IOException {
    runOnStoppedServer(config, markDirectory, RaftAdmin::keepEpoch);
  }

  static void runOnStoppedServer(ServerConfig config, Path markDirectory, StorageTask task)
      throws IOException {
    try (var _ = DirectoryLock.acquireLock(config.getRaftDirectory())) {
      FileSync.syncWithAncestors(config.dataDirectory());
      task.run(
          new DataDirectory.Options(
              IncarnationFile.openDisk(config, markDirectory), config.serverId()));
    }
  }
}
