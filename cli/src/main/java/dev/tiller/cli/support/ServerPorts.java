package dev.tiller.cli.support;

import com.google.common.net.HostAndPort;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;

/** Lays out a server's ports consecutively: HTTP, workers and peers. */
public final class ServerPorts {
  public static final int DEFAULT_HTTP_PORT = 7400;
  public static final int DEFAULT_WORKER_PORT = DEFAULT_HTTP_PORT + 1;
  public static final int PORTS_PER_SERVER = 4;

  private ServerPorts() {}

  public static Member createVoter(int serverId, String host, int httpPort) {
    return Member.newBuilder()
        .setId(serverId)
        .setHost(host)
        .setHttpPort(httpPort)
        .setWorkerPort(httpPort + 1)
        .setPeerPort(httpPort + 2)
        .setRaftPort(Members.getDefaultRaftPort(httpPort))
        .setVoter(true)
        .build();
  }

  /** Parses HOST or HOST:HTTP_PORT. */
  public static Member parseVoter(int serverId, String address) {
    HostAndPort endpoint = parseEndpoint(address);
    return createVoter(serverId, endpoint.getHost(), endpoint.getPortOrDefault(DEFAULT_HTTP_PORT));
  }

  /** Parses HOST or HOST:PORT. */
  public static HostAndPort parseEndpoint(String address) {
    if (address.isBlank() || address.contains("/")) {
      throw new CommandException("address \"%s\" is not HOST or HOST:PORT".formatted(address));
    }
    return HostAndPort.fromString(address.strip());
  }
}
