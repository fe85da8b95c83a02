package dev.tiller.worker.simulated;

import dev.tiller.protocol.enrolment.CertificateClient;
import dev.tiller.protocol.enrolment.RenewableCredentials;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.TlsContext;
import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The credentials of a simulated worker, in memory. Only a server's request renews them. */
final class SimulatedCredentials implements RenewableCredentials {
  private static final Logger logger = LoggerFactory.getLogger(SimulatedCredentials.class);

  private final CertificateClient client;
  private final TlsContext tlsContext;
  private final ReentrantLock renewalLock = new ReentrantLock();
  private volatile Credentials credentials;

  SimulatedCredentials(Credentials credentials, CertificateClient client) {
    this.credentials = credentials;
    this.client = client;
    this.tlsContext = new TlsContext(credentials);
  }

  @Override
  public TlsContext getTlsContext() {
    return tlsContext;
  }

  @Override
  public String getStoredTrust() {
    return credentials.describeTrust();
  }

  @Override
  public void requestRenewal(Runnable listener) {
    Credentials outdated = credentials;
    Thread.startVirtualThread(() -> {
      renewalLock.lock();
      try {
        // Each of the worker's servers asks, and one renewal answers all.
        if (credentials.equals(outdated)) {
          Credentials renewed = client.renewCertificate(outdated);
          tlsContext.updateCredentials(renewed);
          credentials = renewed;
        }
        listener.run();
      } catch (IOException | InterruptedException failure) {
        logger
            .atWarn()
            .addKeyValue("worker", outdated.getIdentity())
            .addKeyValue("error", failure.toString())
            .log("cannot renew the certificate");
      } finally {
        renewalLock.unlock();
      }
    });
  }
}
