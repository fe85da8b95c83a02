package dev.tiller.cli.admin;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.RotationApi;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.CurrentWorkers;
import dev.tiller.client.model.ServerStatus;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.transport.ServerAddresses;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.config.Authorities;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * A client of the whole cluster, and one of each server, which trust the CAs in a cluster's
 * directory.
 */
final class ServerClients implements AutoCloseable {
  final TillerClient cluster;
  private final int featureLevel;
  private final Map<Integer, TillerClient> clientsById = new LinkedHashMap<>();

  ServerClients(ClientOptions options, ClusterFiles files) {
    ClientConfig config = options.createConfig();
    cluster = createClient(config, config.servers(), files);
    ClusterStatus status = cluster.execute(Api.getCluster());
    featureLevel = status.featureLevel();
    for (ServerStatus server : status.servers()) {
      Member member =
          Member.newBuilder().setHost(server.host()).setHttpPort(server.httpPort()).build();
      clientsById.put(
          server.id(),
          createClient(config, List.of(URI.create(ServerAddresses.formatHttpUrl(member))), files));
    }
  }

  /**
   * Fails unless every server supports rotations, accepts the token and belongs to the cluster of
   * {@code files}, which plain HTTP does not verify. It precedes a rotation's first file, which
   * blocks {@code init-server}. Returns the response of each server.
   */
  static List<CurrentWorkers> checkServers(ClientOptions options, ClusterFiles files)
      throws IOException {
    List<String> caNames = Authorities.readFrom(files.directory()).listTrustedNames();
    try (var servers = new ServerClients(options, files)) {
      if (servers.featureLevel < 4) {
        throw new CommandException(
            "a rotation requires version 0.4.0 on every server; the feature level is %d"
                .formatted(servers.featureLevel));
      }
      List<CurrentWorkers> responses = servers.executeOnEach(_ -> RotationApi.listCurrentWorkers());
      Iterator<Integer> ids = servers.clientsById.keySet().iterator();
      for (CurrentWorkers response : responses) {
        int id = ids.next();
        if (Collections.disjoint(caNames, response.caNames())) {
          throw new CommandException(
              "server %d does not trust the CA in %s; that is another cluster's directory, or an outdated copy"
                  .formatted(id, files.directory()));
        }
      }
      return responses;
    }
  }

  private static TillerClient createClient(
      ClientConfig config, List<URI> servers, ClusterFiles files) {
    return new TillerClient(
        new ClientConfig(servers, config.token(), files.getCaCertificateFile(), config.timeout()));
  }

  /** Sends each server the request for its id, in turn, and stops at the first failure. */
  <T> List<T> executeOnEach(IntFunction<ApiRequest<T>> createRequest) {
    List<T> results = new ArrayList<>();
    clientsById.forEach((id, client) -> {
      try {
        results.add(client.execute(createRequest.apply(id)));
      } catch (TillerException failure) {
        throw new CommandException(
            "server %d: %s. Every server must take part; repeat the command once it can, or remove it"
                .formatted(id, failure.getMessage()));
      }
    });
    return results;
  }

  @Override
  public void close() {
    cluster.close();
    clientsById.values().forEach(TillerClient::close);
  }
}
