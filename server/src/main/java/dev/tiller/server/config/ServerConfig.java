package dev.tiller.server.config;

import com.google.common.net.InetAddresses;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;
import dev.tiller.protocol.transport.ServerAddresses;
import dev.tiller.server.secrets.SecretsKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The configuration of one server.
 *
 * @param bindAddress the local address of all ports
 * @param members this server and the others to contact until the log holds the membership
 * @param maxLeaseMillis the longest lease that a job may ask for, and the hold of a new epoch
 * @param site the name that servers which can fail together share, or ""
 */
public record ServerConfig(
    int serverId,
    String bindAddress,
    Path dataDirectory,
    Path tlsDirectory,
    List<Member> members,
    int maxLeaseMillis,
    String site) {
  public static final String FILE_NAME = "server.yaml";

  private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,252}");

  public ServerConfig {
    members = List.copyOf(members);
    validateMembers(members);
    String host = findMember(members, serverId).getHost();
    if (ServerAddresses.isLoopback(host) && !ServerAddresses.isLoopback(bindAddress)) {
      throw new IllegalArgumentException(
          "bind_address=%s must be a loopback address, because host=%s serves HTTP without TLS"
              .formatted(bindAddress, host));
    }
  }

  /** Reads a configuration file, or the file {@value #FILE_NAME} if {@code path} is a directory. */
  public static ServerConfig loadConfig(Path path) throws IOException {
    return ServerConfigFile.readConfig(path);
  }

  public Member getSelf() {
    return findMember(members, serverId);
  }

  public Path getSecretsKeyFile() {
    return tlsDirectory.resolve(SecretsKey.FILE_NAME);
  }

  public Path getRaftDirectory() {
    return dataDirectory.resolve("raft");
  }

  /** The incarnation is outside the data directory, so that it outlasts the loss of the log. */
  public Path getIncarnationFile() {
    return tlsDirectory.resolve("incarnation");
  }

  public static Member findMember(List<Member> members, int serverId) {
    return members.stream()
        .filter(member -> member.getId() == serverId)
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "the configuration's list of servers has no entry with id=" + serverId));
  }

  public static void validateMembers(List<Member> members) {
    Members.validateIds(members);
    var endpoints = new HashSet<String>();
    for (Member member : members) {
      int id = member.getId();
      String host = member.getHost();
      if (InetAddresses.isInetAddress(host)
          ? InetAddresses.forString(host).isAnyLocalAddress()
          : !HOST_NAME.matcher(host).matches()) {
        throw new IllegalArgumentException(
            "server id=%d: host=\"%s\" is not a host name or IP address at which others can reach it"
                .formatted(id, host));
      }
      if (ServerAddresses.isLoopback(host)
          != ServerAddresses.isLoopback(members.getFirst().getHost())) {
        throw new IllegalArgumentException(
            "servers mixes a loopback host with another: %s and %s"
                .formatted(members.getFirst().getHost(), host));
      }
      for (int port : List.of(member.getPeerPort(), member.getWorkerPort(), member.getHttpPort())) {
        if (port < 1 || port > 65_535) {
          throw new IllegalArgumentException(
              "server id=%d: port=%d is not between 1 and 65535".formatted(id, port));
        }
        if (!endpoints.add(host + ":" + port)) {
          throw new IllegalArgumentException(
              "server id=%d: port=%d is used twice on host=%s".formatted(id, port, host));
        }
      }
    }
  }
}
