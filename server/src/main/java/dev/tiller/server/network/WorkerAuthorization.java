package dev.tiller.server.network;

import com.google.protobuf.ByteString;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Keys;
import java.security.cert.X509Certificate;

/**
 * Decides whether a verified certificate still stands for the worker that it names.
 *
 * @param isEnrolled the certificate was obtained with a join token, and not issued with the CA's
 *     key
 */
record WorkerAuthorization(String workerName, ByteString keyHash, boolean isEnrolled) {
  WorkerAuthorization(String workerName, X509Certificate certificate) {
    this(
        workerName,
        Keys.hashKey(certificate.getPublicKey()),
        CertificateAuthority.isEnrolled(certificate));
  }

  /** Removing an enrolled worker revokes its certificate, and enrolment excludes other keys. */
  boolean isValidIn(ClusterState state) {
    WorkerState worker = state.findWorker(workerName);
    if (worker != null && worker.isRevoked()) {
      return false;
    }
    ByteString enrolledKeyHash = worker == null ? ByteString.EMPTY : worker.worker().getKeyHash();
    return enrolledKeyHash.isEmpty() ? !isEnrolled : enrolledKeyHash.equals(keyHash);
  }

  String describeRevocation() {
    return "worker %s was removed from the cluster, its key was revoked, or its name belongs to another key; restart it with a join token to enrol again"
        .formatted(workerName);
  }
}
