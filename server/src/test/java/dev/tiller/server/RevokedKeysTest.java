package dev.tiller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.Api;
import dev.tiller.client.RotationApi;
import dev.tiller.client.model.CaRotationStep;
import dev.tiller.client.model.CaStage;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.enrolment.CertificateClient;
import dev.tiller.protocol.enrolment.CertificateRefusedException;
import dev.tiller.protocol.enrolment.WorkerCredentials;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.Pem;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The keys of workers and servers that have left the cluster. */
class RevokedKeysTest {
  @TempDir Path directory;

  @AutoClose private final Transport transport = new Transport("test", 1);

  @Test
  void workerThatWasRevokedBeforeABackupEnrolsANewKeyAfterTheRestore() throws Exception {
    Path backupFile = directory.resolve("backup");
    PublicKey revokedKey;
    try (var cluster = TestCluster.start(directory.resolve("first"), 1)) {
      revokedKey = enrolWorker(cluster);
      cluster.execute(Api.revokeWorker("a"));
      Files.write(backupFile, cluster.execute(Api.getBackup()));
    }

    List<Member> members = TestCluster.createMembers(1);
    ClusterFiles files =
        ClusterInitializer.restoreCluster(directory.resolve("second"), members, backupFile);
    try (var restored = new TestCluster(files, members)) {
      assertThat(enrolWorker(restored)).isNotEqualTo(revokedKey);
    }
  }

  @Test
  void certificateIssuedWithTheKeyOfARemovedServerIsRefusedAfterARotation() throws Exception {
    try (var script = ClusterScript.start(directory, 2)) {
      script.execute(1, Api.removeServer(2));
      script.killServers(2);
      script.assertJobs(List.of(1));
      CertificateAuthority next = CertificateAuthority.generateAuthority();
      for (CaStage stage : List.of(CaStage.TRUST, CaStage.FINISH)) {
        script.execute(
            1,
            RotationApi.advanceCa(
                new CaRotationStep(
                    1,
                    stage,
                    Pem.formatCertificate(next.getCertificate()),
                    next.formatPrivateKey())));
      }
      Credentials credentials =
          CertificateAuthority.readFrom(script.getConfig(2).tlsDirectory())
              .issueCredentials(new Identity.Worker("a"), List.of());
      var client =
          new CertificateClient(transport, script.cluster.getWorkerAddresses().subList(0, 1));

      // Its holder trusts the new CA, so that it is the server which refuses.
      var trusting =
          new Credentials(
              next.getCertificate(), credentials.certificate(), credentials.privateKey());

      assertThatThrownBy(() -> client.renewCertificate(trusting))
          .isInstanceOf(CertificateRefusedException.class)
          .hasMessageContaining("not that of a worker of this cluster");
    }
  }

  private PublicKey enrolWorker(TestCluster cluster) throws Exception {
    Path tlsDirectory = directory.resolve("worker");
    var client = new CertificateClient(transport, cluster.getWorkerAddresses());
    WorkerCredentials.open(tlsDirectory, "a", client, cluster.readJoinToken()).close();
    return Credentials.readFrom(tlsDirectory).certificate().getPublicKey();
  }
}
