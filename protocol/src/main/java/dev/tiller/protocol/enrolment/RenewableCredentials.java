package dev.tiller.protocol.enrolment;

import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.TlsContext;
import java.net.InetSocketAddress;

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

  /**
   * Tells {@code server}, whose certificate this worker has refused, that the worker is running. A
   * restored cluster has another CA, and must not end its hold early beside such a worker. It never
   * blocks, and may drop the request, because the agent keeps connecting.
   */
  default void announceWorker(InetSocketAddress server) {}
}
