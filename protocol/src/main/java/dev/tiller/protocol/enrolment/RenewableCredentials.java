package dev.tiller.protocol.enrolment;

import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.TlsContext;

/** A worker's certificate and CAs, which follow a rotation of the cluster's CA. Thread-safe. */
public interface RenewableCredentials {
  /** Returns the context for the worker's connections. It picks up renewed certificates. */
  TlsContext getTlsContext();

  /** Returns {@link Credentials#describeTrust} of what a restarted agent would have. */
  String getStoredTrust();

  /**
   * Renews the certificate soon, and then runs {@code listener}. It never blocks, and may drop the
   * request, because a server repeats it until it is answered.
   */
  void requestRenewal(Runnable listener);
}
