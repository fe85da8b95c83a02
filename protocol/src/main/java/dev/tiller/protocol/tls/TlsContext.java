package dev.tiller.protocol.tls;

import com.google.common.base.Suppliers;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** The TLS 1.3 configuration of one identity, shared by all its connections. Thread-safe. */
public final class TlsContext {
  private final Identity identity;
  private volatile SslContext clientContext;

  /** Built on first use, which takes its key store off the path of a start. */
  private volatile Supplier<SslContext> serverContext;

  public TlsContext(Credentials credentials) {
    this(credentials, null);
  }

  /** Checks servers with {@code serverTrustManager}, or if that is null by PKIX. */
  public TlsContext(Credentials credentials, @Nullable TrustManager serverTrustManager) {
    this.identity = credentials.getIdentity();
    this.clientContext = buildClientContext(credentials, serverTrustManager);
    this.serverContext = Suppliers.memoize(() -> buildServerContext(credentials));
  }

  /** Creates a client without a certificate, which can only enrol. */
  public TlsContext(TrustManager trustManager) {
    this.identity = Identity.ANONYMOUS;
    this.clientContext = buildContext(createClientBuilder().trustManager(trustManager));
    this.serverContext =
        () -> {
          throw new IllegalStateException("accepting connections requires a certificate");
        };
  }

  /** Presents a renewed certificate in later handshakes. Open connections are unaffected. */
  public void updateCredentials(Credentials credentials) {
    updateCredentials(credentials, null);
  }

  /** Also replaces the {@code serverTrustManager}. */
  public void updateCredentials(
      Credentials credentials, @Nullable TrustManager serverTrustManager) {
    clientContext = buildClientContext(credentials, serverTrustManager);
    serverContext = Suppliers.memoize(() -> buildServerContext(credentials));
  }

  public Identity getIdentity() {
    return identity;
  }

  public SslContext getClientContext() {
    return clientContext;
  }

  public SslContext getServerContext() {
    return serverContext.get();
  }

  private static SslContext buildClientContext(
      Credentials credentials, @Nullable TrustManager serverTrustManager) {
    SslContextBuilder builder = createClientBuilder().keyManager(new ClientKeyManager(credentials));
    return buildContext(
        serverTrustManager == null
            ? builder.trustManager(credentials.trustedCas())
            : builder.trustManager(serverTrustManager));
  }

  private static SslContextBuilder createClientBuilder() {
    // A server is identified by the id in its certificate, so its host name may change.
    return SslContextBuilder.forClient().endpointIdentificationAlgorithm(null);
  }

  private static SslContext buildServerContext(Credentials credentials) {
    // An enrolling worker has no certificate, and needs the CA's to compare it with its token.
    return buildContext(
        SslContextBuilder.forServer(
                credentials.privateKey(), credentials.certificate(), credentials.caCertificate())
            .trustManager(credentials.trustedCas())
            .clientAuth(ClientAuth.OPTIONAL));
  }

  private static SslContext buildContext(SslContextBuilder builder) {
    try {
      SslContext context =
          builder.sslProvider(SslProvider.OPENSSL).protocols(SslProtocols.TLS_v1_3).build();
      // A resumed session would skip certificate validation.
      ((OpenSslSessionContext) context.sessionContext()).setSessionCacheEnabled(false);
      return context;
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot configure TLS: " + e.getMessage(), e);
    }
  }
}
