package dev.tiller.bench.replay;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import dev.tiller.bench.history.ObservedJob;
import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.ServerStatus;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.transport.ServerAddresses;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a cluster's status and jobs through the public HTTP API. Thread-safe. */
final class ClusterObserver implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ClusterObserver.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration AGREEMENT_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_CONCURRENT_READS = 500;

  private final TillerClient client;
  private final Map<Integer, TillerClient> clientsByServer = new TreeMap<>();
  private final RunClock clock;

  ClusterObserver(ClientConfig config, List<Member> members, RunClock clock) {
    this.clock = clock;
    client = new TillerClient(config);
    for (Member member : members) {
      List<URI> address = List.of(URI.create(ServerAddresses.formatHttpUrl(member)));
      clientsByServer.put(
          member.getId(),
          new TillerClient(
              new ClientConfig(address, config.token(), config.caFile(), STATUS_TIMEOUT)));
    }
  }

  /** Returns a client of all servers, which carries no benchmark load. */
  TillerClient getClient() {
    return client;
  }

  List<Integer> listServerIds() {
    return List.copyOf(clientsByServer.keySet());
  }

  /** Returns the status from a server that reached a quorum, or nothing. */
  Optional<ClusterStatus> readStatus() {
    return readStatus(client);
  }

  /** Whether the server says that it serves, and answers a linearizable read. */
  boolean isServing(int serverId) {
    return readStatus(requireNonNull(clientsByServer.get(serverId))).stream()
        .flatMap(status -> status.servers().stream())
        .anyMatch(server -> server.id() == serverId && server.serving());
  }

  long readHighestAppliedIndex() {
    return readStatus().stream()
        .flatMap(status -> status.servers().stream())
        .mapToLong(ServerStatus::appliedIndex)
        .max()
        .orElse(0);
  }

  Map<String, ObservedJob> readJobs(Set<String> namespaces)
      throws IOException, InterruptedException {
    Map<String, ObservedJob> jobs = new ConcurrentHashMap<>();
    for (String namespace : namespaces) {
      List<JobSummary> summaries =
          client.listAll(Api.listJobs(null, null, null).withNamespace(namespace));
      Concurrently.forEach(
          Lists.partition(summaries, summaries.size() / MAX_CONCURRENT_READS + 1),
          partition -> partition.forEach(summary -> readJob(namespace, summary.name(), jobs)));
    }
    return jobs;
  }

  /**
   * Collects fingerprints by log index and server, until each of {@code serverIds} has one at an
   * index where most of them have. Returns false on a timeout. The log must be nearly idle.
   */
  boolean collectFingerprints(List<Integer> serverIds, Table<Long, Integer, String> fingerprints)
      throws InterruptedException {
    return clock.waitUntil(
        () -> {
          readStatus().stream()
              .flatMap(status -> status.servers().stream())
              .filter(server -> serverIds.contains(server.id()))
              .forEach(server ->
                  fingerprints.put(server.appliedIndex(), server.id(), server.fingerprint()));
          return serverIds.stream().allMatch(id -> wasCompared(fingerprints, id, serverIds.size()));
        },
        Duration.ofMillis(400),
        AGREEMENT_TIMEOUT);
  }

  private static boolean wasCompared(
      Table<Long, Integer, String> fingerprints, int serverId, int serverCount) {
    return fingerprints.column(serverId).keySet().stream()
        .anyMatch(index -> 2 * fingerprints.row(index).size() > serverCount);
  }

  @Override
  public void close() {
    client.close();
    clientsByServer.values().forEach(TillerClient::close);
  }

  private void readJob(String namespace, String name, Map<String, ObservedJob> jobs) {
    try {
      jobs.put(
          name,
          JobDefinitions.observeJob(client.execute(Api.getJob(name).withNamespace(namespace))));
    } catch (TillerException e) {
      // A finished job may have been collected since it was listed.
      if (e.getStatus() != HTTP_NOT_FOUND) {
        throw e;
      }
    }
  }

  private static Optional<ClusterStatus> readStatus(TillerClient source) {
    try {
      return Optional.of(source.execute(Api.getCluster())).filter(ClusterStatus::linearizable);
    } catch (TillerException e) {
      logger.debug("no cluster status: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
