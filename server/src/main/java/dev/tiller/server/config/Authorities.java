package dev.tiller.server.config;

import com.google.common.base.Enums;
import com.google.common.io.MoreFiles;
import dev.tiller.client.model.CaStage;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.FileSync;
import dev.tiller.protocol.tls.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;

/**
 * The CAs of one TLS directory. Outside a rotation, {@code next} is {@code current} and the stage
 * is {@code FINISH}.
 */
public record Authorities(CertificateAuthority current, CertificateAuthority next, CaStage stage) {
  private static final String NEXT_DIRECTORY = "next-ca";

  /** Written after the new CA's files, and deleted before them. */
  private static final String STAGE_FILE = NEXT_DIRECTORY + "/stage";

  public static boolean isRotating(Path directory) {
    return Files.exists(directory.resolve(STAGE_FILE));
  }

  public static Authorities readFrom(Path directory) throws IOException {
    if (!isRotating(directory)) {
      CertificateAuthority only = CertificateAuthority.readFrom(directory);
      return new Authorities(only, only, CaStage.FINISH);
    }
    Path stageFile = directory.resolve(STAGE_FILE);
    CaStage stage =
        Enums.getIfPresent(CaStage.class, Files.readString(stageFile).strip())
            .toJavaUtil()
            .orElseThrow(() -> new IOException(stageFile + " names no stage"));
    CertificateAuthority next = CertificateAuthority.readFrom(directory.resolve(NEXT_DIRECTORY));
    // A crash in the last stage may have replaced only one of the current CA's files.
    return new Authorities(
        stage == CaStage.FINISH ? next : CertificateAuthority.readFrom(directory), next, stage);
  }

  /**
   * Records the move to {@code newStage} durably. At FINISH, {@link #replaceCurrentFiles} must
   * follow.
   */
  public Authorities writeStage(Path directory, CertificateAuthority target, CaStage newStage)
      throws IOException {
    if (!isNext(target)) {
      Files.deleteIfExists(directory.resolve(STAGE_FILE));
      target.writeTo(directory.resolve(NEXT_DIRECTORY));
    }
    PrivateFiles.writeString(directory.resolve(STAGE_FILE), newStage.name() + "\n");
    return new Authorities(newStage == CaStage.FINISH ? target : current, target, newStage);
  }

  /** Ends a rotation that has reached FINISH, and otherwise does nothing. */
  public void replaceCurrentFiles(Path directory) throws IOException {
    if (stage == CaStage.FINISH && isRotating(directory)) {
      next.writeTo(directory);
      Files.delete(directory.resolve(STAGE_FILE));
      FileSync.syncPath(directory.resolve(NEXT_DIRECTORY));
      MoreFiles.deleteRecursively(directory.resolve(NEXT_DIRECTORY));
    }
  }

  public boolean isNext(CertificateAuthority authority) {
    return next.getCertificate().equals(authority.getCertificate());
  }

  public boolean hasReached(CaStage other) {
    return stage.compareTo(other) >= 0;
  }

  /** Returns the CAs whose certificates a server accepts, oldest first. */
  public List<X509Certificate> listTrusted() {
    return Stream.of(current, next).map(CertificateAuthority::getCertificate).distinct().toList();
  }

  public List<String> listTrustedNames() {
    return listTrusted().stream().map(ca -> ca.getSubjectX500Principal().getName()).toList();
  }

  public CertificateAuthority getServerIssuer() {
    return hasReached(CaStage.PRESENT) ? next : current;
  }

  public CertificateAuthority getWorkerIssuer() {
    return hasReached(CaStage.ISSUE) ? next : current;
  }

  public List<X509Certificate> listTrustedByWorkers() {
    return hasReached(CaStage.ISSUE) ? listTrusted() : List.of(current.getCertificate());
  }

  /**
   * Returns the {@link Credentials#describeTrust} of a worker that has just renewed its
   * certificate.
   */
  public String describeWorkerTrust() {
    return Credentials.describeTrust(
        listTrustedByWorkers(), getWorkerIssuer().getCertificate().getSubjectX500Principal());
  }
}
