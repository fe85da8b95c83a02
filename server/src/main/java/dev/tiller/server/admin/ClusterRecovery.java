package dev.tiller.server.admin;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.FileSync;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.consensus.RaftAdmin;
import dev.tiller.server.consensus.storage.DataDirectory;
import dev.tiller.server.consensus.storage.DirectoryLock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The operator's remedies for a cluster that cannot recover by itself, on a stopped server. */
public final class ClusterRecovery {
  interface StorageTask {
    void run(DataDirectory.Options options) throws IOException;
  }

  private ClusterRecovery() {}

  /** See {@link RaftAdmin#forceMembers}. */
  public static void recoverServer(
      ServerConfig config, Set<Integer> survivorIds, Path markDirectory) throws IOException {
    runOnStoppedServer(
        config,
        markDirectory,
        options -> {
          // The log knows the servers that were added after the configuration was written.
          List<Member> knownMembers =
              Stream.concat(RaftAdmin.readMembers(options).stream(), config.members().stream())
                  .toList();
          RaftAdmin.forceMembers(
              options,
              survivorIds.stream()
                  .sorted()
                  .map(id -> ServerConfig.findMember(knownMembers, id))
                  .toList());
        });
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
