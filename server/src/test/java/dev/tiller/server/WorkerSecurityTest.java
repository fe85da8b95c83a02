package dev.tiller.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.tiller.client.Api;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.TaskState;
import dev.tiller.client.model.TokenRole;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.enrolment.CertificateClient;
import dev.tiller.protocol.enrolment.CertificateRefusedException;
import dev.tiller.protocol.enrolment.WorkerCredentials;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.protocol.tls.Keys;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.CertificateRequest;
import dev.tiller.protocol.wire.CertificateResponse;
import dev.tiller.protocol.wire.Enrolment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.TaskReports;
import dev.tiller.protocol.wire.WorkerMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerSecurityTest {
  private static TestCluster cluster;
  private static Transport transport;
  private static CertificateAuthority authority;
  private static CertificateClient certificates;
  private static JoinToken joinToken;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 3);
    transport = new Transport("test", 1);
    authority = cluster.getFiles().readCertificateAuthority();
    certificates = new CertificateClient(transport, cluster.getWorkerAddresses());
    joinToken = cluster.readJoinToken();
  }

  @AfterAll
  static void stopCluster() {
    transport.close();
    cluster.close();
  }

  @Test
  void enrolledWorkerJoinsAndKeepsItsKeyPrivate(@TempDir Path directory) throws Exception {
    try (var credentials = WorkerCredentials.open(directory, "new", certificates, joinToken)) {
      new ScriptedWorker(transport, cluster.getMember(1), credentials.getTlsContext())
          .joinCluster("new");
    }

    assertThat(Files.getPosixFilePermissions(directory.resolve(Credentials.PRIVATE_KEY_FILE)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    try (var reopened = WorkerCredentials.open(directory, "new", certificates, null)) {
      assertThat(reopened.getTlsContext().getIdentity()).isEqualTo(new Identity.Worker("new"));
    }
    assertThatThrownBy(() -> WorkerCredentials.open(directory, "other", certificates, null))
        .hasMessageContaining("expected tiller://worker/other");
  }

  @Test
  void nameOfAMemberCannotBeTakenByAnotherKey() throws Exception {
    KeyPair keys = Keys.generateKeyPair();
    certificates.enrolWorker("taken", keys, joinToken);
    connectWorker(issueCredentials("issued")).joinCluster("issued");

    assertThat(certificates.enrolWorker("taken", keys, joinToken).getIdentity())
        .isEqualTo(new Identity.Worker("taken"));
    assertEnrolmentRefused("taken", joinToken, "taken");
    assertEnrolmentRefused("issued", joinToken, "issued");
  }

  @Test
  void onlyACurrentJoinTokenOfThisClusterEnrols() throws Exception {
    JoinToken expiring = createJoinToken("expiring", Instant.now().plusSeconds(2));
    JoinToken revoked = createJoinToken("revoked", Instant.now().plusSeconds(3_600));
    certificates.enrolWorker("before-revocation", Keys.generateKeyPair(), revoked);
    cluster.execute(Api.revokeToken("revoked"));
    String adminSecret = cluster.getFiles().readAdminToken();
    var foreignCa = CertificateAuthority.generateAuthority().getCertificate();

    assertEnrolmentRefused("w", revoked, "unknown or revoked");
    assertEnrolmentRefused("w", new JoinToken(joinToken.caKeyHash(), "x"), "unknown or revoked");
    assertEnrolmentRefused("w", new JoinToken(joinToken.caKeyHash(), adminSecret), "unknown");
    assertEnrolmentRefused("w", JoinToken.create(foreignCa, joinToken.secret()), "another cluster");
    assertEnrolmentRefused("../w", joinToken, "does not match");
    Thread.sleep(Duration.ofSeconds(2));
    assertEnrolmentRefused("w", expiring, "expired");
  }

  @Test
  void removingAWorkerRevokesItsCertificateAndFreesItsName() throws Exception {
    Credentials removed = certificates.enrolWorker("removed", Keys.generateKeyPair(), joinToken);
    cluster.execute(Api.removeWorker("removed"));

    assertThatThrownBy(() -> certificates.renewCertificate(removed))
        .hasMessageContaining("was removed");
    Credentials successor = certificates.enrolWorker("removed", Keys.generateKeyPair(), joinToken);
    try (TillerClient client = cluster.createClient(List.of(cluster.getMember(1)))) {
      client.execute(Api.getWorker("removed"));
    }
    assertRegistrationRefused(removed, "removed", "was removed");
    connectWorker(successor).joinCluster("removed");
  }

  @Test
  void revokingAConnectedWorkerClosesItsConnectionsAndExcludesItsKey() throws Exception {
    KeyPair keys = Keys.generateKeyPair();
    Credentials stolen = certificates.enrolWorker("stolen", keys, joinToken);
    ScriptedWorker standby = connectWorker(stolen);
    standby.sendRegistration("stolen");
    ScriptedWorker primary = connectWorker(stolen).joinCluster("stolen");

    cluster.execute(Api.revokeWorker("stolen"));

    for (ScriptedWorker connection : List.of(primary, standby)) {
      assertThat(connection.awaitClose())
          .anyMatch(message -> message.getRefusal().getReason().contains("revoked"));
    }
    assertThat(cluster.execute(Api.getWorker("stolen")).keyRevoked()).isTrue();
    assertRegistrationRefused(stolen, "stolen", "revoked");
    assertThatThrownBy(() -> certificates.renewCertificate(stolen)).hasMessageContaining("revoked");
    assertThatThrownBy(() -> certificates.enrolWorker("stolen", keys, joinToken))
        .hasMessageContaining("revoked");
  }

  @Test
  void revokedWorkerEnrolsAnotherKeyWhenRestartedWithAToken(@TempDir Path directory)
      throws Exception {
    WorkerCredentials.open(directory, "rekeyed", certificates, joinToken).close();
    Credentials revoked = Credentials.readFrom(directory);
    cluster.execute(Api.revokeWorker("rekeyed"));

    try (var _ = WorkerCredentials.open(directory, "rekeyed", certificates, joinToken)) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> !Credentials.readFrom(directory).certificate().equals(revoked.certificate()));
    }

    connectWorker(Credentials.readFrom(directory)).joinCluster("rekeyed");
    assertRegistrationRefused(revoked, "rekeyed", "another key");
  }

  @Test
  void removedWorkerEnrolsAgainWhenRestartedWithAToken(@TempDir Path directory) throws Exception {
    WorkerCredentials.open(directory, "returning", certificates, joinToken).close();
    X509Certificate removed = Credentials.readFrom(directory).certificate();
    cluster.execute(Api.removeWorker("returning"));

    try (var _ = WorkerCredentials.open(directory, "returning", certificates, joinToken)) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !Credentials.readFrom(directory).certificate().equals(removed));
    }
    assertThat(certificates.renewCertificate(Credentials.readFrom(directory)).isIssuedByCa())
        .isTrue();
  }

  @Test
  void workerWhoseClockIsBehindTheIssueOfItsCertificateRenewsIt(@TempDir Path directory)
      throws Exception {
    KeyPair keys = Keys.generateKeyPair();
    Instant expiry = Instant.now().plus(CertificateAuthority.CERTIFICATE_LIFETIME.plusDays(200));
    var old =
        new Credentials(
            authority.getCertificate(),
            authority.issueCertificate(
                new Identity.Worker("behind"), keys.getPublic(), List.of(), expiry),
            keys.getPrivate());
    old.writeTo(directory);

    try (var _ = WorkerCredentials.open(directory, "behind", certificates, null)) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !Credentials.readFrom(directory).certificate().equals(old.certificate()));
    }
  }

  @Test
  void certificateNearItsExpiryIsRenewedWithoutClosingConnections(@TempDir Path directory)
      throws Exception {
    KeyPair keys = Keys.generateKeyPair();
    var identity = new Identity.Worker("renewing");
    Instant expiry = Instant.now().plusSeconds(600);
    var old =
        new Credentials(
            authority.getCertificate(),
            authority.issueCertificate(identity, keys.getPublic(), List.of(), expiry),
            keys.getPrivate());
    old.writeTo(directory);
    ScriptedWorker worker = connectWorker(old).joinCluster("renewing");

    try (var credentials = WorkerCredentials.open(directory, "renewing", certificates, null)) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !Credentials.readFrom(directory).isRenewalDue(Instant.now()));
      worker.sendRenewal();
      worker.awaitMessage(GatewayMessage::hasGrant);
      new ScriptedWorker(transport, cluster.getMember(2), credentials.getTlsContext())
          .joinCluster("renewing");
    }
  }

  @Test
  void onlyWorkerCertificatesOfThisClusterAreRenewed() throws Exception {
    Credentials server = Credentials.readFrom(cluster.loadConfig(1).tlsDirectory());

    for (Credentials credentials : List.of(server, issueForeignCredentials("foreign"))) {
      assertThatThrownBy(() -> certificates.renewCertificate(credentials))
          .hasMessageContaining("not that of a worker of this cluster");
    }
  }

  @Test
  void workerCannotRegisterAnotherName() throws Exception {
    ScriptedWorker worker = connectWorker(issueCredentials("impostor"));
    worker.sendRegistration("victim");
    worker.sendRenewal();

    assertThat(worker.awaitMessage(_ -> true).getRefusal().getReason()).contains("impostor");
    assertThat(cluster.execute(Api.listWorkers("victim", null, null)).items()).isEmpty();
  }

  @Test
  void workerCannotReportOrAnswerForAnotherWorkersTask() throws Exception {
    ScriptedWorker owner = connectWorker(issueCredentials("owner")).joinCluster("owner");
    ScriptedWorker other = connectWorker(issueCredentials("other")).joinCluster("other");
    cluster.execute(
        Api.putJob(
            JobDefinition.builder("owned")
                .command(List.of("true"))
                .datacenters(List.of("owner"))
                .build()));
    long taskId =
        owner
            .awaitMessage(message -> message.getAssignment().getLaunchesCount() > 0)
            .getAssignment()
            .getLaunches(0)
            .getTaskId();
    sendReport(owner, TaskReport.newBuilder().setTaskId(taskId).setReportNumber(1));

    sendReport(
        other,
        TaskReport.newBuilder()
            .setTaskId(taskId)
            .setReportNumber(2)
            .setStopReason(StopReason.FAILED));
    assertThat(cluster.execute(Api.getTask(taskId)).state()).isEqualTo(TaskState.RUNNING);

    // Server 3 has no connection to the owner, so the request crosses the peer mesh.
    try (TillerClient client = cluster.createClient(List.of(cluster.getMember(3)))) {
      var log = client.executeAsync(Api.readTaskLog(taskId, false, 0));
      LogRequest request = owner.awaitMessage(GatewayMessage::hasLogRequest).getLogRequest();
      sendLogChunk(other, request, "forged");
      other.sendRenewal();
      other.awaitMessage(GatewayMessage::hasGrant);
      sendLogChunk(owner, request, "genuine");
      assertThat(log.get(30, SECONDS).data()).asString().isEqualTo("genuine");
    }
  }

  @Test
  void peerPortRefusesAWorkersCertificate() throws Exception {
    Member server = cluster.getMember(3);
    var tls = new TlsContext(issueCredentials("intruder"));

    var connection =
        transport
            .openConnection(
                server.getHost(), server.getPeerPort(), tls, Limits.SERVER, _ -> _ -> {})
            .join();
    await().until(() -> !connection.isOpen());
  }

  @Test
  void workerPortRefusesAnotherClustersCertificate() throws Exception {
    ScriptedWorker worker = connectWorker(issueForeignCredentials("foreign"));
    worker.sendRegistration("foreign");

    assertThat(worker.awaitClose()).isEmpty();
  }

  @Test
  void clientWithoutACertificateCannotRegisterOrSendALargeFrame() throws Exception {
    TlsContext tls = createAnonymousContext();
    var registering = new ScriptedWorker(transport, cluster.getMember(1), tls);
    registering.sendRegistration("anonymous");
    registering.sendRenewal();
    var oversized = new ScriptedWorker(transport, cluster.getMember(1), tls);
    Enrolment.Builder enrolment =
        createEnrolment("oversized").setJoinSecret("x".repeat(Limits.ANONYMOUS.maxFrameBytes()));
    oversized
        .getConnection()
        .sendMessage(CertificateRequest.newBuilder().setEnrolment(enrolment).build());

    registering.awaitClose();
    assertThat(oversized.awaitClose()).isEmpty();
    assertThat(cluster.execute(Api.listWorkers("anonymous", null, null)).items()).isEmpty();
  }

  @Test
  void damagedKeysAndCertificatesAlwaysGetAnAnswer() throws Exception {
    var random = new Random(2);
    TlsContext tls = createAnonymousContext();
    byte[] certificate = issueCredentials("damaged").certificate().getEncoded();
    Member server = cluster.getMember(2);

    for (int round = 0; round < 100; round++) {
      Enrolment.Builder enrolment = createEnrolment("damaged-" + round);
      CertificateRequest.Builder request = CertificateRequest.newBuilder();
      if (round % 2 == 0) {
        request.setCurrentCertificate(damageBytes(certificate, random));
      } else {
        request.setEnrolment(
            enrolment.setPublicKey(damageBytes(enrolment.getPublicKey().toByteArray(), random)));
      }
      // A server is unavailable during a change of the leader, and a worker then retries.
      CertificateResponse response =
          await()
              .atMost(30, SECONDS)
              .pollDelay(Duration.ZERO)
              .until(
                  () -> sendCertificateRequest(server, tls, request.build()),
                  answer -> !answer.hasUnavailableReason());

      // A key whose point is damaged still parses. Its certificate is useless, and harmless.
      assertThat(response)
          .matches(
              answer -> answer.hasRefusal() || (request.hasEnrolment() && answer.hasCertificate()));
    }
  }

  private static CertificateResponse sendCertificateRequest(
      Member server, TlsContext tls, CertificateRequest request) throws Exception {
    var response = new CompletableFuture<CertificateResponse>();
    transport
        .openConnection(
            server.getHost(),
            server.getWorkerPort(),
            tls,
            Limits.ANONYMOUS,
            _ -> frame -> response.complete(CertificateResponse.parseFrom(frame)))
        .join()
        .sendMessage(request);
    return response.get(30, SECONDS);
  }

  @Test
  void randomFramesCloseOnlyTheirOwnConnection() throws Exception {
    var random = new Random(1);
    Credentials credentials = issueCredentials("garbage");
    ScriptedWorker bystander =
        connectWorker(issueCredentials("bystander")).joinCluster("bystander");

    for (int round = 0; round < 20; round++) {
      ScriptedWorker worker = connectWorker(credentials);
      for (int index = 0; index < 50; index++) {
        var frame = new byte[random.nextInt(16)];
        random.nextBytes(frame);
        worker.getConnection().sendMessage(frame);
      }
      worker.awaitClose();
    }

    bystander.sendRenewal();
    assertThat(bystander.awaitMessage(GatewayMessage::hasGrant).getGrant().getRequestId())
        .isEqualTo(2);
  }

  /** Returns after the report has applied, as the grant of a later renewal shows. */
  private static void sendReport(ScriptedWorker worker, TaskReport.Builder report)
      throws InterruptedException {
    worker
        .getConnection()
        .sendMessage(
            WorkerMessage.newBuilder()
                .setReports(TaskReports.newBuilder().addReports(report))
                .build());
    worker.sendRenewal();
    worker.awaitMessage(GatewayMessage::hasGrant);
  }

  private static void sendLogChunk(ScriptedWorker worker, LogRequest request, String text) {
    LogChunk.Builder chunk =
        LogChunk.newBuilder()
            .setRequestId(request.getRequestId())
            .setData(ByteString.copyFromUtf8(text));
    worker.getConnection().sendMessage(WorkerMessage.newBuilder().setLogChunk(chunk).build());
  }

  private static void assertEnrolmentRefused(String name, JoinToken token, String expectedReason) {
    assertThatThrownBy(() -> certificates.enrolWorker(name, Keys.generateKeyPair(), token))
        .isInstanceOf(CertificateRefusedException.class)
        .hasMessageContaining(expectedReason);
  }

  private static void assertRegistrationRefused(
      Credentials credentials, String name, String expectedReason) throws Exception {
    ScriptedWorker worker = connectWorker(credentials);
    worker.sendRegistration(name);
    worker.sendRenewal();

    assertThat(worker.awaitClose())
        .singleElement()
        .satisfies(
            message -> assertThat(message.getRefusal().getReason()).contains(expectedReason));
  }

  private static ByteString damageBytes(byte[] original, Random random) {
    byte[] bytes = original.clone();
    int index = random.nextInt(bytes.length);
    bytes[index] = (byte) ~bytes[index];
    return ByteString.copyFrom(bytes);
  }

  private static Enrolment.Builder createEnrolment(String workerName) {
    return Enrolment.newBuilder()
        .setWorkerName(workerName)
        .setJoinSecret(joinToken.secret())
        .setPublicKey(ByteString.copyFrom(Keys.generateKeyPair().getPublic().getEncoded()));
  }

  private static TlsContext createAnonymousContext() throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry("ca", authority.getCertificate());
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return new TlsContext(factory.getTrustManagers()[0]);
  }

  private static JoinToken createJoinToken(String name, Instant expiry) {
    String secret = cluster.execute(Api.createToken(name, TokenRole.JOIN, expiry)).secret();
    return JoinToken.create(authority.getCertificate(), secret);
  }

  private static Credentials issueCredentials(String workerName) {
    return authority.issueCredentials(new Identity.Worker(workerName), List.of());
  }

  /** Trusts this cluster, so that only the server has a reason to refuse. */
  private static Credentials issueForeignCredentials(String workerName) {
    Credentials foreign =
        CertificateAuthority.generateAuthority()
            .issueCredentials(new Identity.Worker(workerName), List.of());
    return new Credentials(authority.getCertificate(), foreign.certificate(), foreign.privateKey());
  }

  private static ScriptedWorker connectWorker(Credentials credentials) {
    return new ScriptedWorker(transport, cluster.getMember(1), new TlsContext(credentials));
  }
}
