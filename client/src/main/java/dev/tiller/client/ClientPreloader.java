package dev.tiller.client;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobDetail;
import dev.tiller.client.model.TaskInfo;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Initializes the libraries of a {@link TillerClient} in the background, while a short-lived
 * process does its other startup work. It opens no connection. journal/cli.md has the figures.
 */
public final class ClientPreloader {
  private static final Duration MAX_EXIT_DELAY = Duration.ofSeconds(2);

  private ClientPreloader() {}

  /** {@code caFile} is that of {@link ClientConfig}. */
  public static void startPreloading(boolean usesTls, @Nullable Path caFile) {
    startThread(ClientPreloader::preloadJson);
    startThread(() -> ApiJson.MAPPER.readerFor(TaskInfo.class));
    startThread(ClientPreloader::preloadHttp2);
    if (usesTls) {
      Thread tlsThread = startThread(() -> preloadTls(caFile));
      // An exit while Netty unpacks its native library would leave a temporary file behind.
      Runtime.getRuntime()
          .addShutdownHook(new Thread(new FutureTask<>(() -> tlsThread.join(MAX_EXIT_DELAY))));
      if (caFile != null) {
        startThread(() -> preloadCertificateValidation(caFile));
      }
    }
  }

  /** A failure is dropped, because the client repeats the step and reports it. */
  private static Thread startThread(Callable<?> step) {
    return Thread.ofPlatform().name("preload").daemon().start(new FutureTask<>(step));
  }

  private static Object preloadJson() {
    ApiJson.MAPPER.writeValueAsBytes(ApiJson.MAPPER.readValue("{\"version\": 1}", JobChange.class));
    return ApiJson.MAPPER.readerFor(JobDetail.class);
  }

  private static Object preloadHttp2() {
    new TillerClient(ClientConfig.of("http://localhost", "unused", null)).close();
    return new EmbeddedChannel(Http2FrameCodecBuilder.forClient().build()).finishAndReleaseAll();
  }

  private static Object preloadTls(@Nullable Path caFile) {
    return new EmbeddedChannel(
            TillerClient.createSslContext(caFile).newHandler(ByteBufAllocator.DEFAULT))
        .finishAndReleaseAll();
  }

  /** Validates the CA's certificate against itself, with the code that validates a server's. */
  private static Object preloadCertificateValidation(Path caFile)
      throws GeneralSecurityException, IOException {
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    try (InputStream input = Files.newInputStream(caFile)) {
      var authority = (X509Certificate) factory.generateCertificate(input);
      var parameters = new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), null);
      parameters.setRevocationEnabled(false);
      return CertPathValidator.getInstance("PKIX")
          .validate(factory.generateCertPath(List.of(authority)), parameters);
    }
  }
}
