package dev.tiller.bench.replay;

import static java.util.Objects.requireNonNull;

import dev.tiller.client.ClientConfig;
import dev.tiller.client.json.ApiJson;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;

/** HTTP requests without the Java client's retries, hedging and ordering. */
final class PlainHttp {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  private PlainHttp() {}

  static HttpClient createClient(ClientConfig config) throws IOException {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .sslContext(createTlsContext(config).context())
        .build();
  }

  static JdkSslContext createTlsContext(ClientConfig config) throws IOException {
    return (JdkSslContext)
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(requireNonNull(config.caFile()).toFile())
            .build();
  }

  static HttpRequest.Builder createRequest(ClientConfig config, URI uri) {
    return HttpRequest.newBuilder(uri)
        .header("Authorization", "Bearer " + config.token())
        .timeout(REQUEST_TIMEOUT);
  }

  static HttpRequest.BodyPublisher encodeBody(Object body) {
    return HttpRequest.BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(body));
  }
}
