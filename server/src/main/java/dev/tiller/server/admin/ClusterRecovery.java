package dev.tiller.server.admin;

import dev.tiller.core.model.Member;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.consensus.RaftAdmin;
import dev.tiller.server.consensus.RaftLogOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Forces a new membership on a stopped server, after a quorum has been lost for good. */
public final class ClusterRecovery {
  private ClusterRecovery() {}

  /**
   * Shrinks the cluster to {@code survivorIds}. It must run on every survivor, with the same ids,
   * before any of them starts. Writes that only the other servers held are lost. Every survivor
   * becomes a voter.
   *
   * @return the last log index that this server holds
   */
  public static long recoverServer(ServerConfig config, Set<Integer> survivorIds)
      throws IOException {
    return recoverServer(config, survivorIds, RaftLogOptions.DEFAULT_MARK_DIRECTORY);
  }

  public static long recoverServer(
      ServerConfig config, Set<Integer> survivorIds, Path markDirectory) throws IOException {
    Path directory = config.getRaftDirectory();
    // The log knows the servers that were added after the configuration was written.
    List<Member> knownMembers =
        Stream.concat(
                RaftAdmin.readMembers(directory, markDirectory, config.serverId()).stream(),
                config.members().stream())
            .toList();
    List<Member> survivors =
        survivorIds.stream()
            .sorted()
            .map(id -> ServerConfig.findMember(knownMembers, id).toBuilder().setVoter(true).build())
            .toList();
    return RaftAdmin.forceMembers(directory, markDirectory, config.serverId(), survivors);
  }
}
