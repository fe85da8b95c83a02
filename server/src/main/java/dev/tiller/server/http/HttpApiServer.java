package dev.tiller.server.http;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.tiller.protocol.registry.RegistryCredentials;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.Pem;
import dev.tiller.server.http.endpoints.ActivitySampler;
import dev.tiller.server.http.endpoints.AuditEndpoints;
import dev.tiller.server.http.endpoints.ClusterEndpoints;
import dev.tiller.server.http.endpoints.DiscoveryEndpoints;
import dev.tiller.server.http.endpoints.EventEndpoints;
import dev.tiller.server.http.endpoints.ExecEndpoints;
import dev.tiller.server.http.endpoints.ExportEndpoints;
import dev.tiller.server.http.endpoints.IdentityEndpoints;
import dev.tiller.server.http.endpoints.ImageResolver;
import dev.tiller.server.http.endpoints.JobReadEndpoints;
import dev.tiller.server.http.endpoints.JobWriteEndpoints;
import dev.tiller.server.http.endpoints.LoginEndpoints;
import dev.tiller.server.http.endpoints.MonitoringEndpoints;
import dev.tiller.server.http.endpoints.NamespaceEndpoints;
import dev.tiller.server.http.endpoints.ProviderEndpoints;
import dev.tiller.server.http.endpoints.ReleaseEndpoints;
import dev.tiller.server.http.endpoints.ResourceEndpoints;
import dev.tiller.server.http.endpoints.SecretEndpoints;
import dev.tiller.server.http.endpoints.TaskEndpoints;
import dev.tiller.server.http.endpoints.TokenEndpoints;
import dev.tiller.server.http.endpoints.UsageEndpoints;
import dev.tiller.server.http.endpoints.VolumeEndpoints;
import dev.tiller.server.http.endpoints.WorkerEndpoints;
import dev.tiller.server.http.limits.HandshakeLimitingTransport;
import dev.tiller.server.http.limits.RequestLimits;
import dev.tiller.server.http.routing.OpenApiDocument;
import dev.tiller.server.http.routing.RequestResources;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.routing.Router;
import dev.tiller.server.jvm.IoThreads;
import dev.tiller.server.network.TaskLogSource;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.secrets.SecretsKeyFile;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.JdkSSLEngineOptions;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.ServerSSLOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves HTTP/1.x and HTTP/2 on one port. It has event loops of its own, so that no amount of
 * client traffic delays lease renewals or the log.
 */
public final class HttpApiServer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(HttpApiServer.class);

  private static final int THREAD_COUNT = IoThreads.getThreadCount();
  private static final int IDLE_TIMEOUT_SECONDS = 120;
  private static final int FIRST_SCRAPE_DELAY_MILLIS = 10_000;
  private static final int KEY_CHECK_INTERVAL_MILLIS = 250;
  private static final int SHUTDOWN_TIMEOUT_MILLIS = 2000;

  /** Above the router's limit, so that excess requests get a 429 rather than a stream error. */
  private static final int MAX_STREAMS_PER_CONNECTION =
      20 * RequestLimits.DEFAULT.requestsInFlight();

  private final Vertx vertx =
      Vertx.builder()
          .withTransport(new HandshakeLimitingTransport(this::executeTlsTask))
          .with(
              new VertxOptions()
                  .setEventLoopPoolSize(THREAD_COUNT)
                  .setWorkerPoolSize(1)
                  .setInternalBlockingPoolSize(THREAD_COUNT)
                  .setUseDaemonThread(true)
                  .setPreferNativeTransport(true)
                  // The checker reports each pause of the whole process as a blocked event loop.
                  .setMaxEventLoopExecuteTime(Long.MAX_VALUE)
                  .setFileSystemOptions(
                      new FileSystemOptions()
                          .setClassPathResolvingEnabled(false)
                          .setFileCachingEnabled(false)))
          .build();
  private final RequestResources resources;
  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
  private final EventEndpoints events;
  private final Router router;
  private final long samplerTimerId;
  private final long keyCheckTimerId;

  /**
   * Returns once {@code address} is bound.
   *
   * @param credentials for HTTPS; may be null only on a loopback address
   * @param metrics returns the Prometheus text of this server's metrics
   */
  public static HttpApiServer start(
      InetSocketAddress address,
      @Nullable Credentials credentials,
      ServerNode node,
      RequestLimits limits,
      Supplier<String> metrics,
      TaskLogSource logs,
      SecretsKeyFile keyFile,
      List<Route> rotationRoutes)
      throws IOException {
    if (credentials == null
        && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException(
          "address=%s is not a loopback address, so it requires TLS".formatted(address));
    }
    var server = new HttpApiServer(node, limits, metrics, logs, keyFile, rotationRoutes);
    try {
      server.openListeners(address, credentials);
    } catch (IOException failure) {
      server.close();
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), failure.getMessage()),
          failure);
    }
    return server;
  }

  private HttpApiServer(
      ServerNode node,
      RequestLimits limits,
      Supplier<String> metrics,
      TaskLogSource logs,
      SecretsKeyFile keyFile,
      List<Route> rotationRoutes) {
    resources =
        new RequestResources(node.getShares(), limits, THREAD_COUNT, node::getReplicaDelayNanos);
    vertx.setPeriodic(
        RequestResources.EXPIRY_INTERVAL_MILLIS,
        _ -> {
          resources.expireWaiters();
          resources.idempotencyRetention.recordState(node.getLocalState());
        });
    events = new EventEndpoints(node);
    var sampler = new ActivitySampler(node);
    samplerTimerId =
        vertx.setPeriodic(
            ActivitySampler.INTERVAL_MILLIS,
            _ ->
                vertx
                    .executeBlocking(Executors.callable(sampler::takeSample))
                    .onFailure(
                        failure -> logger.error("cannot sample the cluster's activity", failure)));
    // The first scrape loads many classes, which takes up to a second.
    vertx.setTimer(FIRST_SCRAPE_DELAY_MILLIS, _ -> vertx.executeBlocking(metrics::get));
    var images =
        new ImageResolver(
            keyFile, System.getenv().getOrDefault(RegistryCredentials.NAMESPACES_VARIABLE, ""));
    List<Route> routes = new ArrayList<>(new JobWriteEndpoints(images).createRoutes());
    routes.addAll(new JobReadEndpoints(images).createRoutes());
    routes.addAll(ReleaseEndpoints.createRoutes(images));
    var tasks = new TaskEndpoints(node, logs);
    routes.addAll(tasks.createRoutes());
    routes.addAll(new ExecEndpoints(tasks).createRoutes());
    routes.addAll(new UsageEndpoints(tasks).createRoutes());
    routes.addAll(DiscoveryEndpoints.createRoutes());
    routes.addAll(ExportEndpoints.createRoutes());
    routes.addAll(VolumeEndpoints.createRoutes());
    routes.addAll(WorkerEndpoints.createRoutes());
    routes.addAll(new ClusterEndpoints(node, sampler).createRoutes());
    var secrets = new SecretEndpoints(node, keyFile);
    keyCheckTimerId =
        vertx.setPeriodic(
            KEY_CHECK_INTERVAL_MILLIS,
            _ ->
                vertx.executeBlocking(
                    Executors.callable(() -> secrets.checkKey(node.getLocalState()))));
    routes.addAll(secrets.createRoutes());
    routes.addAll(TokenEndpoints.createRoutes());
    routes.addAll(rotationRoutes);
    routes.addAll(ProviderEndpoints.createRoutes());
    routes.addAll(new IdentityEndpoints(node, keyFile).createRoutes());
    routes.addAll(new LoginEndpoints(node, keyFile).createRoutes());
    routes.addAll(NamespaceEndpoints.createRoutes());
    routes.addAll(ResourceEndpoints.createRoutes());
    routes.addAll(AuditEndpoints.createRoutes());
    routes.addAll(events.createRoutes());
    routes.addAll(
        MonitoringEndpoints.createRoutes(
            node, metrics, secrets::getKeyProblem, () -> OpenApiDocument.renderDocument(routes)));
    router = new Router(routes, new UiFiles()::findFile, node, limits, resources);
  }

  /** Presents a renewed certificate in later handshakes. */
  public void updateCredentials(Credentials credentials) {
    var options =
        new ServerSSLOptions().setKeyCertOptions(createKeyOptions(credentials)).setUseAlpn(true);
    servers.forEach(server ->
        server
            .updateSSLOptions(options)
            .onFailure(
                failure -> logger.error("cannot install the renewed HTTPS certificate", failure)));
  }

  /** Stops accepting requests, and lets those in flight finish for up to two seconds. */
  @Override
  public void close() {
    vertx.cancelTimer(samplerTimerId);
    vertx.cancelTimer(keyCheckTimerId);
    events.endWaits();
    try {
      awaitResult(
          Future.join(
              servers.stream()
                  .map(server -> server.shutdown(SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                  .toList()));
      awaitResult(vertx.close());
    } catch (IOException failure) {
      logger.warn("the HTTP server did not stop cleanly", failure);
    }
    resources.close();
  }

  private void openListeners(InetSocketAddress address, @Nullable Credentials credentials)
      throws IOException {
    var options =
        new HttpServerOptions()
            .setHost(address.getHostString())
            .setPort(address.getPort())
            .setIdleTimeout(IDLE_TIMEOUT_SECONDS)
            .setHandle100ContinueAutomatically(true)
            // A client resets the stream of each write that times out.
            .setHttp2RstFloodMaxRstFramePerWindow(RequestLimits.DEFAULT.requestsInFlight())
            .setInitialSettings(
                new Http2Settings()
                    .setMaxConcurrentStreams(MAX_STREAMS_PER_CONNECTION)
                    .setInitialWindowSize(
                        HttpServerOptions.DEFAULT_INITIAL_SETTINGS_INITIAL_WINDOW_SIZE));
    if (credentials != null) {
      options.setSsl(true).setUseAlpn(true).setKeyCertOptions(createKeyOptions(credentials));
      // Vert.x answers 501 to a version that is not listed, also on a connection without ALPN.
      options.setAlpnVersions(
          List.of(HttpVersion.HTTP_2, HttpVersion.HTTP_1_1, HttpVersion.HTTP_1_0));
      // A handshake takes as long as a hundred requests, and belongs to no flow yet.
      options.setSslEngineOptions(new JdkSSLEngineOptions().setUseWorkerThread(true));
    }
    // Each instance has an event loop, and Vert.x deals the port's connections among them.
    Supplier<Deployable> listener =
        () ->
            _ ->
                vertx
                    .createHttpServer(options)
                    .connectionHandler(connection -> {
                      HandshakeLimitingTransport.releaseConnection(connection);
                      router.addConnection(connection);
                    })
                    .requestHandler(router)
                    .exceptionHandler(
                        failure -> logger.debug("HTTP connection failed: {}", failure.toString()))
                    .listen()
                    .onSuccess(servers::add);
    var internal = (VertxInternal) vertx;
    resources.pauses.watchEventLoops(
        ImmutableList.copyOf(
            Iterables.concat(internal.acceptorEventLoopGroup(), internal.eventLoopGroup())));
    awaitResult(vertx.deployVerticle(listener, new DeploymentOptions().setInstances(THREAD_COUNT)));
  }

  private void executeTlsTask(Runnable task) {
    ((VertxInternal) vertx).internalWorkerPool().executor().execute(task);
  }

  private static KeyCertOptions createKeyOptions(Credentials credentials) {
    return new PemKeyCertOptions()
        .setKeyValue(Buffer.buffer(Pem.formatPrivateKey(credentials.privateKey())))
        .setCertValue(Buffer.buffer(Pem.formatCertificate(credentials.certificate())));
  }

  private static void awaitResult(Future<?> future) throws IOException {
    try {
      future.toCompletionStage().toCompletableFuture().get();
    } catch (ExecutionException failure) {
      throw new IOException(String.valueOf(failure.getCause()), failure);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", interrupted);
    }
  }
}
