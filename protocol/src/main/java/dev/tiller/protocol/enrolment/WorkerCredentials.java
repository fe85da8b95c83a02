package dev.tiller.protocol.enrolment;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.FileSync;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.protocol.tls.Keys;
import dev.tiller.protocol.tls.Pem;
import dev.tiller.protocol.tls.TlsContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a valid certificate in a worker's TLS directory. */
public final class WorkerCredentials implements RenewableCredentials, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(WorkerCredentials.class);

  private static final String PUBLIC_KEY_FILE = "public-key.pem";

  /** Every CA of the cluster that this worker has trusted since a rotation. */
  private static final String KNOWN_CAS_FILE = "known-cas.pem";

  private static final Duration CHECK_INTERVAL = Duration.ofHours(1);
  private static final int MAX_LISTENER_COUNT = 16;
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(10);

  private final Path directory;
  private final String workerName;
  private final CertificateClient client;
  private final @Nullable JoinToken token;
  private final TlsContext tlsContext;
  private final Thread renewalThread;
  private final BlockingQueue<Runnable> renewalListeners =
      new LinkedBlockingQueue<>(MAX_LISTENER_COUNT);

  /** Those to which an announcement is being sent. */
  private final Set<InetSocketAddress> announcedServers = ConcurrentHashMap.newKeySet();

  private volatile Credentials credentials;
  private volatile String storedTrust;

  private WorkerCredentials(
      Path directory,
      String workerName,
      CertificateClient client,
      @Nullable JoinToken token,
      Credentials credentials) {
    this.directory = directory;
    this.workerName = workerName;
    this.client = client;
    this.token = token;
    this.credentials = credentials;
    this.storedTrust = credentials.describeTrust();
    this.tlsContext = new TlsContext(credentials, new PinnedTrustManager(credentials));
    this.renewalThread =
        Thread.ofVirtual().name("certificate-renewal").unstarted(this::renewPeriodically);
  }

  /**
   * Loads the credentials in {@code directory}. If there are none, or they belong to another
   * cluster than the token, enrols with {@code token}, and blocks for as long as no server is
   * available.
   *
   * @throws CertificateRefusedException if the cluster refuses the token or the name
   */
  public static WorkerCredentials open(
      Path directory, String workerName, CertificateClient client, @Nullable JoinToken token)
      throws IOException, InterruptedException {
    var identity = new Identity.Worker(workerName);
    FileSync.syncWithAncestors(directory);
    boolean isNew = !Credentials.existIn(directory);
    if (isNew) {
      if (token == null) {
        throw new IOException(directory + " holds no certificate, so a join token is required");
      }
      KeyPair keys = loadOrCreateKeys(directory);
      retryUntilAnswered(() -> client.enrolWorker(workerName, keys, token)).writeTo(directory);
    }
    Credentials credentials = Credentials.readFrom(directory);
    if (!credentials.getIdentity().equals(identity)) {
      throw new IOException(
          "the certificate in %s is for %s, expected %s"
              .formatted(directory, credentials.getIdentity(), identity));
    }
    if (token != null
        && !(listKnownCas(directory, credentials).anyMatch(token::matchesCa)
            && credentials.isIssuedByCa())) {
      // A restored cluster has a new CA, and still refuses a revoked key.
      KeyPair keys = getKeys(credentials);
      try {
        credentials = retryUntilAnswered(() -> client.enrolWorker(workerName, keys, token));
        Files.deleteIfExists(directory.resolve(KNOWN_CAS_FILE));
        credentials.writeTo(directory);
      } catch (CertificateRefusedException _) {
        credentials =
            retryUntilAnswered(
                () -> enrolNewKeys(directory, workerName, client, token, keys.getPublic()));
      }
    }
    var opened =
        new WorkerCredentials(directory, workerName, client, isNew ? null : token, credentials);
    opened.renewalThread.start();
    return opened;
  }

  @Override
  public TlsContext getTlsContext() {
    return tlsContext;
  }

  @Override
  public String getStoredTrust() {
    return storedTrust;
  }

  @Override
  public void requestRenewal(Runnable listener) {
    var _ = renewalListeners.offer(listener);
  }

  @Override
  public void announceWorker(InetSocketAddress server) {
    if (!announcedServers.add(server)) {
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        client.announceWorker(server, workerName, credentials.certificate().getPublicKey());
      } catch (ExecutionException | InterruptedException | TimeoutException e) {
        logger.debug("cannot announce this worker to {}: {}", server, e.toString());
      } finally {
        announcedServers.remove(server);
      }
    });
  }

  /** A join token from before a rotation is still of this cluster, although it enrols nobody. */
  private static Stream<X509Certificate> listKnownCas(Path directory, Credentials credentials)
      throws IOException {
    Path file = directory.resolve(KNOWN_CAS_FILE);
    return Streams.concat(
            Stream.of(credentials.caCertificate()),
            credentials.trustedCas().stream(),
            Files.exists(file) ? Pem.readCertificates(file).stream() : Stream.empty())
        .distinct();
  }

  @Override
  public void close() {
    renewalThread.interrupt();
  }

  private void renewPeriodically() {
    try {
      // A worker that is restarted with a token may have been removed from the cluster.
      if (token != null) {
        replaceCredentials(() -> renewOrEnrol(token));
      }
      for (Runnable listener = null;
          ;
          listener = renewalListeners.poll(CHECK_INTERVAL.toSeconds(), TimeUnit.SECONDS)) {
        Instant now = Instant.now();
        // A clock that is behind the issue time cannot tell the certificate's age.
        if (listener != null
            || credentials.isRenewalDue(now)
            || now.plus(CHECK_INTERVAL).isBefore(credentials.getIssueTime())) {
          replaceCredentials(() -> client.renewCertificate(credentials));
        }
        for (; listener != null; listener = renewalListeners.poll()) {
          listener.run();
        }
      }
    } catch (InterruptedException e) {
      logger.atDebug().addKeyValue("worker", workerName).log("certificate renewal stopped");
    }
  }

  private Credentials renewOrEnrol(JoinToken joinToken) throws IOException, InterruptedException {
    try {
      return client.renewCertificate(credentials);
    } catch (CertificateRefusedException e) {
      // The key may have been revoked because someone else has it.
      return enrolNewKeys(
          directory, workerName, client, joinToken, getKeys(credentials).getPublic());
    }
  }

  private static Credentials enrolNewKeys(
      Path directory,
      String workerName,
      CertificateClient client,
      JoinToken joinToken,
      PublicKey previousKey)
      throws IOException, InterruptedException {
    Path nextDirectory = directory.resolve("next");
    KeyPair keys = loadOrCreateKeys(nextDirectory);
    Credentials enrolled = client.enrolWorker(workerName, keys, joinToken, previousKey);
    Pem.writePublicKey(directory.resolve(PUBLIC_KEY_FILE), keys.getPublic());
    enrolled.writeTo(directory);
    Files.delete(nextDirectory.resolve(PUBLIC_KEY_FILE));
    Files.delete(nextDirectory.resolve(Credentials.PRIVATE_KEY_FILE));
    return enrolled;
  }

  private static KeyPair getKeys(Credentials credentials) {
    return new KeyPair(credentials.certificate().getPublicKey(), credentials.privateKey());
  }

  private void replaceCredentials(Request request) throws InterruptedException {
    try {
      credentials = retryUntilAnswered(request);
      tlsContext.updateCredentials(credentials, new PinnedTrustManager(credentials));
      List<X509Certificate> knownCas = listKnownCas(directory, credentials).toList();
      if (knownCas.size() > 1) {
        Pem.writeCertificates(directory.resolve(KNOWN_CAS_FILE), knownCas);
      }
      credentials.writeTo(directory);
      storedTrust = credentials.describeTrust();
    } catch (IOException | RuntimeException e) {
      logger
          .atError()
          .addKeyValue("worker", workerName)
          .addKeyValue("error", e.toString())
          .log("cannot renew the certificate");
    }
  }

  /** The keys are stored before they are used, because enrolment binds the name to them. */
  private static KeyPair loadOrCreateKeys(Path directory) throws IOException {
    Path privateKeyFile = directory.resolve(Credentials.PRIVATE_KEY_FILE);
    Path publicKeyFile = directory.resolve(PUBLIC_KEY_FILE);
    if (Files.exists(publicKeyFile)) {
      return new KeyPair(Pem.readPublicKey(publicKeyFile), Pem.readPrivateKey(privateKeyFile));
    }
    KeyPair keys = Keys.generateKeyPair();
    Pem.writePrivateKey(privateKeyFile, keys.getPrivate());
    Pem.writePublicKey(publicKeyFile, keys.getPublic());
    return keys;
  }

  private static Credentials retryUntilAnswered(Request request)
      throws CertificateRefusedException, InterruptedException {
    Duration delay = MIN_RETRY_DELAY;
    while (true) {
      try {
        return request.sendRequest();
      } catch (CertificateRefusedException e) {
        throw e;
      } catch (IOException e) {
        logger
            .atWarn()
            .addKeyValue("retry_in_ms", delay.toMillis())
            .addKeyValue("error", e.getMessage())
            .log("certificate request failed");
      }
      Thread.sleep(delay);
      delay = Comparators.min(delay.multipliedBy(2), MAX_RETRY_DELAY);
    }
  }

  private interface Request {
    Credentials sendRequest() throws IOException, InterruptedException;
  }
}
