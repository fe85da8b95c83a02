package dev.tiller.client;

import io.netty.util.NetUtil;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a client connects.
 *
 * @param caFile the PEM certificate of the cluster's CA; null trusts the JDK's authorities
 * @param timeout the limit for one request, retries included
 * @param minHedgeDelay the least time until an unanswered request is sent to a second server
 * @param namespace for the requests that select none; null is "default"
 */
public record ClientConfig(
    List<URI> servers,
    String token,
    @Nullable Path caFile,
    Duration timeout,
    Duration minHedgeDelay,
    @Nullable String namespace) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(15);

  static final Duration DEFAULT_MIN_HEDGE_DELAY = Duration.ofMillis(15);
  private static final Pattern TOKEN = Pattern.compile("[!-~]+");

  public ClientConfig {
    servers = List.copyOf(servers);
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("no server address is given");
    }
    servers.forEach(ClientConfig::checkServer);
    token = token.strip();
    if (!TOKEN.matcher(token).matches()) {
      throw new IllegalArgumentException("the token must be printable ASCII without spaces");
    }
  }

  public ClientConfig(List<URI> servers, String token, @Nullable Path caFile, Duration timeout) {
    this(servers, token, caFile, timeout, DEFAULT_MIN_HEDGE_DELAY, null);
  }

  public ClientConfig(
      List<URI> servers,
      String token,
      @Nullable Path caFile,
      Duration timeout,
      Duration minHedgeDelay) {
    this(servers, token, caFile, timeout, minHedgeDelay, null);
  }

  /** {@code addresses} is a comma-separated list of URLs, as in TILLER_ADDR. */
  public static ClientConfig of(String addresses, String token, @Nullable Path caFile) {
    List<URI> servers =
        Arrays.stream(addresses.split(","))
            .map(String::strip)
            .filter(address -> !address.isEmpty())
            .map(ClientConfig::parseServer)
            .toList();
    return new ClientConfig(servers, token, caFile, DEFAULT_TIMEOUT);
  }

  public ClientConfig withTimeout(Duration newTimeout) {
    return new ClientConfig(servers, token, caFile, newTimeout, minHedgeDelay, namespace);
  }

  public ClientConfig withMinHedgeDelay(Duration delay) {
    return new ClientConfig(servers, token, caFile, timeout, delay, namespace);
  }

  public ClientConfig withNamespace(@Nullable String name) {
    return new ClientConfig(servers, token, caFile, timeout, minHedgeDelay, name);
  }

  private static URI parseServer(String address) {
    if (!address.contains("://")) {
      throw createInvalidAddress(address);
    }
    return URI.create(address);
  }

  private static void checkServer(URI server) {
    String host = server.getHost();
    if (host == null
        || !("https".equals(server.getScheme()) || "http".equals(server.getScheme()))
        || server.getPath().length() > 1) {
      throw createInvalidAddress(server.toString());
    }
    var address = NetUtil.createInetAddressFromIpAddressString(host);
    boolean loopback = address == null ? host.equals("localhost") : address.isLoopbackAddress();
    if (server.getScheme().equals("http") && !loopback) {
      throw new IllegalArgumentException(
          "server address %s would send the token in clear text; use https://".formatted(server));
    }
  }

  private static IllegalArgumentException createInvalidAddress(String address) {
    return new IllegalArgumentException(
        "server address \"%s\" is not a URL such as https://HOST:PORT".formatted(address));
  }

  @Override
  public String toString() {
    return "ClientConfig[servers=%s, caFile=%s, timeout=%s]".formatted(servers, caFile, timeout);
  }
}
