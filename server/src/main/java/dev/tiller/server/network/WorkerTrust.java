package dev.tiller.server.network;

import dev.tiller.client.model.CaStage;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.server.config.Authorities;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.security.auth.x500.X500Principal;

/** Brings connected workers to this server's CAs, a few at a time. Thread-safe. */
public final class WorkerTrust {
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /**
   * Each renewal or reconnection costs a handshake, which must not delay the renewals of leases.
   */
  private static final int MAX_ACTION_COUNT_PER_CHECK = 50;

  private static final int CHECKS_PER_REPEAT = 10;

  private static final class Entry {
    final String workerName;
    final X500Principal issuer;
    // Empty for a worker that cannot follow a rotation.
    volatile String trust = "";
    long nextCheckNumber;

    Entry(String workerName, X509Certificate certificate) {
      this.workerName = workerName;
      this.issuer = certificate.getIssuerX500Principal();
    }
  }

  private final Supplier<Authorities> getAuthorities;
  private final Map<Connection, Entry> entries = new ConcurrentHashMap<>();
  private long checkNumber;

  public WorkerTrust(Supplier<Authorities> getAuthorities) {
    this.getAuthorities = getAuthorities;
  }

  Authorities getAuthorities() {
    return getAuthorities.get();
  }

  void addConnection(String workerName, Connection connection) {
    entries.put(
        connection, new Entry(workerName, Objects.requireNonNull(connection.getPeerCertificate())));
  }

  void recordTrust(Connection connection, String trust) {
    Entry entry = entries.get(connection);
    if (entry != null) {
      entry.trust = trust.intern();
    }
  }

  void removeConnection(Connection connection) {
    entries.remove(connection);
  }

  /** Returns the connected workers that have stored what this server gives them. */
  public List<String> listCurrentWorkers() {
    String expected = getAuthorities().describeWorkerTrust();
    return entries.values().stream()
        .filter(entry -> entry.trust.equals(expected))
        .map(entry -> entry.workerName)
        .distinct()
        .toList();
  }

  /**
   * Asks outdated workers to renew, and closes the connections that only a retired CA vouched for.
   */
  public synchronized void checkConnections() {
    Authorities authorities = getAuthorities();
    if (authorities.stage() == CaStage.TRUST) {
      // Other servers may be a stage ahead.
      return;
    }
    checkNumber++;
    String expected = authorities.describeWorkerTrust();
    List<X500Principal> issuers =
        authorities.listTrusted().stream().map(X509Certificate::getSubjectX500Principal).toList();
    int actionCount = 0;
    for (Map.Entry<Connection, Entry> pair : entries.entrySet()) {
      Entry entry = pair.getValue();
      if (actionCount == MAX_ACTION_COUNT_PER_CHECK) {
        return;
      } else if (entry.nextCheckNumber > checkNumber) {
        continue;
      } else if (!issuers.contains(entry.issuer)) {
        pair.getKey().close();
      } else if (!entry.trust.isEmpty() && !entry.trust.equals(expected)) {
        pair.getKey()
            .sendMessage(GatewayMessage.newBuilder().setRenewCertificate(entry.trust).build());
      } else {
        continue;
      }
      actionCount++;
      entry.nextCheckNumber = checkNumber + CHECKS_PER_REPEAT;
    }
  }
}
