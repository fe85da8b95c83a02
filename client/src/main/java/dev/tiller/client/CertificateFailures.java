package dev.tiller.client;

import java.security.cert.CertificateException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** The servers whose certificates one call could not verify. */
final class CertificateFailures {
  private final Set<ServerRoute> untrustedRoutes = new HashSet<>();
  private int failureCount;

  void recordFailure(ServerRoute route, Throwable cause) {
    if (ExceptionUtils.indexOfType(cause, CertificateException.class) >= 0) {
      failureCount++;
      untrustedRoutes.add(route);
    }
  }

  boolean isEmpty() {
    return untrustedRoutes.isEmpty();
  }

  /** The CA certificate is wrong only if it fits no connected server, and not a majority. */
  boolean indicatesWrongCa(List<ServerRoute> routes) {
    return failureCount >= routes.size()
        && 2 * untrustedRoutes.size() > routes.size()
        && routes.stream().noneMatch(route -> route.transport.isConnected());
  }
}
