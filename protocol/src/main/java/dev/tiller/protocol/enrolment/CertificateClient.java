package dev.tiller.protocol.enrolment;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.protocol.tls.Pem;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.CertificateRequest;
import dev.tiller.protocol.wire.CertificateResponse;
import dev.tiller.protocol.wire.Enrolment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Requests a certificate from each server in turn, until one answers. Methods block. */
public final class CertificateClient {
  private static final int RESPONSE_TIMEOUT_SECONDS = 15;

  private final Transport transport;
  private final Supplier<List<InetSocketAddress>> servers;

  /** Creates a client of the worker ports in {@code servers}. */
  public CertificateClient(Transport transport, List<InetSocketAddress> servers) {
    this(transport, () -> servers);
  }

  /** Calls {@code servers} for each request. */
  public CertificateClient(Transport transport, Supplier<List<InetSocketAddress>> servers) {
    this.transport = transport;
    this.servers = servers;
  }

  /** Binds {@code workerName} to {@code keys}. Repeating it with the same keys is harmless. */
  public Credentials enrolWorker(String workerName, KeyPair keys, JoinToken token)
      throws IOException, InterruptedException {
    return enrolWorker(workerName, keys, token, null);
  }

  /** {@code previousKey} is the key that {@code keys} replace on this machine, if any. */
  Credentials enrolWorker(
      String workerName, KeyPair keys, JoinToken token, @Nullable PublicKey previousKey)
      throws IOException, InterruptedException {
    var trustManager = new PinnedTrustManager(token);
    Enrolment.Builder enrolment =
        Enrolment.newBuilder()
            .setWorkerName(workerName)
            .setJoinSecret(token.secret())
            .setPublicKey(ByteString.copyFrom(keys.getPublic().getEncoded()));
    if (previousKey != null) {
      enrolment.setPreviousPublicKey(ByteString.copyFrom(previousKey.getEncoded()));
    }
    Issued issued =
        requestCertificate(trustManager, CertificateRequest.newBuilder().setEnrolment(enrolment));
    return new Credentials(
        trustManager.getCaCertificate(), issued.certificate, keys.getPrivate(), issued.trustedCas);
  }

  public Credentials renewCertificate(Credentials credentials)
      throws IOException, InterruptedException {
    ByteString current = ByteString.copyFrom(Pem.encodeDer(credentials.certificate()));
    Issued issued =
        requestCertificate(
            new PinnedTrustManager(credentials),
            CertificateRequest.newBuilder().setCurrentCertificate(current));
    return new Credentials(
        credentials.caCertificate(),
        issued.certificate,
        credentials.privateKey(),
        issued.trustedCas);
  }

  /** Sends the worker's name and public key, which are no secret, to a server of any CA. */
  void announceWorker(InetSocketAddress server, String workerName, PublicKey key)
      throws ExecutionException, InterruptedException, TimeoutException {
    CertificateRequest.Builder request = CertificateRequest.newBuilder();
    request
        .getAnnouncementBuilder()
        .setWorkerName(workerName)
        .setPublicKey(ByteString.copyFrom(key.getEncoded()));
    var _ = sendRequest(server, new TlsContext(PinnedTrustManager.forAnyCa()), request.build());
  }

  private record Issued(X509Certificate certificate, List<X509Certificate> trustedCas) {}

  private Issued requestCertificate(
      PinnedTrustManager trustManager, CertificateRequest.Builder builder)
      throws IOException, InterruptedException {
    CertificateRequest request = builder.setAcceptsOtherCa(true).build();
    var tls = new TlsContext(trustManager);
    var candidates = new ArrayList<>(servers.get());
    Collections.shuffle(candidates);
    var failures = new ArrayList<String>();
    int untrustedCount = 0;
    for (InetSocketAddress server : candidates) {
      String failure;
      try {
        CertificateResponse response = sendRequest(server, tls, request);
        if (response.hasCertificate()) {
          List<X509Certificate> cas = new ArrayList<>();
          for (ByteString ca : response.getCaCertificatesList()) {
            cas.add(Pem.parseCertificate(ca.toByteArray()));
          }
          // A server of 0.3.0 names no CA.
          return new Issued(
              Pem.parseCertificate(response.getCertificate().toByteArray()),
              cas.isEmpty() ? List.of(trustManager.getCaCertificate()) : cas);
        }
        if (response.hasRefusal()) {
          throw new CertificateRefusedException(response.getRefusal());
        }
        failure = response.getUnavailableReason();
      } catch (TimeoutException e) {
        failure = "no response within %d s".formatted(RESPONSE_TIMEOUT_SECONDS);
      } catch (ExecutionException | CertificateException e) {
        Throwable cause = Throwables.getRootCause(e);
        untrustedCount += cause instanceof CertificateException ? 1 : 0;
        failure = cause.getMessage();
      }
      failures.add("%s:%d: %s".formatted(server.getHostString(), server.getPort(), failure));
    }
    String message = "no server issued a certificate: " + String.join("; ", failures);
    throw untrustedCount == candidates.size()
        ? new CertificateRefusedException(message)
        : new IOException(message);
  }

  private CertificateResponse sendRequest(
      InetSocketAddress server, TlsContext tls, CertificateRequest request)
      throws ExecutionException, InterruptedException, TimeoutException {
    var handler = new ResponseHandler();
    Connection connection =
        transport
            .openConnection(
                server.getHostString(),
                server.getPort(),
                tls,
                Limits.ANONYMOUS,
                // The CA also signs workers' certificates, and a worker must not learn the secret.
                candidate -> candidate.getPeer() instanceof Identity.Server ? handler : null)
            .get();
    try {
      connection.sendMessage(request);
      return handler.response.get(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } finally {
      connection.close();
    }
  }

  private static final class ResponseHandler implements ConnectionHandler {
    final CompletableFuture<CertificateResponse> response = new CompletableFuture<>();

    @Override
    public void onFrame(ByteBuffer frame) throws IOException {
      response.complete(CertificateResponse.parseFrom(frame));
    }

    @Override
    public void onClosed(@Nullable Throwable cause) {
      response.completeExceptionally(new IOException("the server closed the connection", cause));
    }
  }
}
