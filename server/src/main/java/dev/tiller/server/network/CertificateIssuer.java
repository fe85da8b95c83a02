package dev.tiller.server.network;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.EnrolWorker;
import dev.tiller.core.model.Token;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.Keys;
import dev.tiller.protocol.tls.Pem;
import dev.tiller.protocol.tls.Secrets;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.wire.Announcement;
import dev.tiller.protocol.wire.CertificateRequest;
import dev.tiller.protocol.wire.CertificateResponse;
import dev.tiller.protocol.wire.Enrolment;
import dev.tiller.server.config.Authorities;
import dev.tiller.server.node.ServerNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the one request that a client without a certificate may send. */
final class CertificateIssuer {
  private static final Logger logger = LoggerFactory.getLogger(CertificateIssuer.class);

  private static final int MAX_CONCURRENT_REQUESTS = 64;

  private final Supplier<Authorities> getAuthorities;
  private final ServerNode node;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);

  CertificateIssuer(Supplier<Authorities> getAuthorities, ServerNode node) {
    this.getAuthorities = getAuthorities;
    this.node = node;
  }

  ConnectionHandler createHandler(Connection connection) {
    return new ConnectionHandler() {
      private boolean hasRequest;

      @Override
      public void onFrame(ByteBuffer frame) throws IOException {
        if (hasRequest) {
          throw new IOException("an anonymous client may send only one request");
        }
        hasRequest = true;
        startRequest(connection, CertificateRequest.parseFrom(frame));
      }
    };
  }

  private void startRequest(Connection connection, CertificateRequest request) {
    if (!permits.tryAcquire()) {
      connection.sendMessage(
          createUnavailable(
              "more than %d certificate requests are in progress"
                  .formatted(MAX_CONCURRENT_REQUESTS)));
      connection.close();
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        CertificateResponse response = answerRequest(request);
        if (response.hasRefusal()) {
          logger
              .atInfo()
              .addKeyValue("client", connection)
              .addKeyValue("reason", response.getRefusal().replaceAll("[\\p{Cntrl}\"]", "'"))
              .log("certificate refused");
        }
        connection.sendMessage(response);
      } finally {
        connection.close();
        permits.release();
      }
    });
  }

  private CertificateResponse answerRequest(CertificateRequest request) {
    try {
      if (request.hasAnnouncement()) {
        recordAnnouncement(request.getAnnouncement());
        return CertificateResponse.getDefaultInstance();
      }
      // A linearizable read makes a new token valid, and a revoked one invalid, everywhere at once.
      ClusterState state = node.readState().join();
      Authorities authorities = getAuthorities.get();
      CertificateAuthority authority =
          request.getAcceptsOtherCa()
              ? authorities.getWorkerIssuer()
              : authorities.getServerIssuer();
      CertificateResponse response =
          switch (request.getKindCase()) {
            case ENROLMENT -> enrolWorker(state, authority, request.getEnrolment());
            case CURRENT_CERTIFICATE ->
                renewCertificate(
                    state,
                    authority,
                    Pem.parseCertificate(request.getCurrentCertificate().toByteArray()));
            case ANNOUNCEMENT, KIND_NOT_SET ->
                createRefusal("the request has neither an enrolment nor a certificate");
          };
      return response.toBuilder()
          .addAllCaCertificates(
              Lists.transform(
                  authorities.listTrustedByWorkers(), ca -> ByteString.copyFrom(Pem.encodeDer(ca))))
          .build();
    } catch (CompletionException e) {
      return createUnavailable(String.valueOf(Throwables.getRootCause(e).getMessage()));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return createRefusal("invalid request: " + e.getMessage());
    }
  }

  private void recordAnnouncement(Announcement announcement) throws GeneralSecurityException {
    var _ =
        UnknownWorkerReports.submitReport(
                node,
                new Identity.Worker(announcement.getWorkerName()).name(),
                Keys.hashKey(Keys.parsePublicKey(announcement.getPublicKey().toByteArray())),
                /* incarnation= */ 0)
            .join();
  }

  private CertificateResponse enrolWorker(
      ClusterState state, CertificateAuthority authority, Enrolment enrolment)
      throws GeneralSecurityException {
    Token token = state.findToken(Secrets.hashSecret(enrolment.getJoinSecret()));
    if (token == null || token.getRole() != Token.Role.JOIN) {
      return createRefusal("the join token is unknown or revoked");
    }
    if (token.getExpiresAtMs() != 0 && token.getExpiresAtMs() <= node.readWallMillis()) {
      return createRefusal(
          "the join token expired at " + Instant.ofEpochMilli(token.getExpiresAtMs()));
    }
    var worker = new Identity.Worker(enrolment.getWorkerName());
    PublicKey key = Keys.parsePublicKey(enrolment.getPublicKey().toByteArray());
    EnrolWorker.Builder command =
        EnrolWorker.newBuilder().setName(worker.name()).setKeyHash(Keys.hashKey(key));
    if (!enrolment.getPreviousPublicKey().isEmpty()) {
      command.setPreviousKeyHash(
          Keys.hashKey(Keys.parsePublicKey(enrolment.getPreviousPublicKey().toByteArray())));
    }
    CommandResult result =
        node.submitCommand(Command.newBuilder().setEnrolWorker(command).build()).join();
    return switch (result.getCode()) {
      case APPLIED, UNCHANGED -> createSuccess(authority.issueEnrolledCertificate(worker, key));
      case CONFLICT, INVALID -> createRefusal(result.getMessage());
      default -> createUnavailable(result.getMessage());
    };
  }

  private CertificateResponse renewCertificate(
      ClusterState state, CertificateAuthority authority, X509Certificate certificate)
      throws GeneralSecurityException {
    if (getAuthorities.get().listTrusted().stream()
            .noneMatch(ca -> CertificateAuthority.isSignedBy(certificate, ca))
        || !(Identity.readFrom(certificate) instanceof Identity.Worker worker)) {
      return createRefusal("the certificate is not that of a worker of this cluster");
    }
    var authorization = new WorkerAuthorization(worker.name(), certificate);
    if (!authorization.isValidIn(state)) {
      return createRefusal(authorization.describeRevocation());
    }
    PublicKey key = certificate.getPublicKey();
    if (authorization.isEnrolled()) {
      // The state vouches for the key, so a worker that was off beyond its expiry can return.
      return createSuccess(authority.issueEnrolledCertificate(worker, key));
    }
    certificate.checkValidity();
    Instant expiry = Instant.now().plus(CertificateAuthority.CERTIFICATE_LIFETIME);
    return createSuccess(authority.issueCertificate(worker, key, List.of(), expiry));
  }

  private static CertificateResponse createSuccess(X509Certificate certificate) {
    return CertificateResponse.newBuilder()
        .setCertificate(ByteString.copyFrom(Pem.encodeDer(certificate)))
        .build();
  }

  private static CertificateResponse createRefusal(String reason) {
    return CertificateResponse.newBuilder().setRefusal(reason).build();
  }

  private static CertificateResponse createUnavailable(String reason) {
    return CertificateResponse.newBuilder().setUnavailableReason(reason).build();
  }
}
