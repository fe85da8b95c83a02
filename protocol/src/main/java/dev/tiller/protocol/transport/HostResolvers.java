package dev.tiller.protocol.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Resolves host names off the event loops. Netty's default blocks the loop, so a slow name server
 * would delay every handshake on it. A host's last address stands in for a slow or failed lookup;
 * the certificate, not the address, identifies the peer.
 */
final class HostResolvers extends AddressResolverGroup<InetSocketAddress> {
  /** A blocking lookup, such as the operating system's. */
  interface Lookup {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  /** How long a connection to a host with a known address waits for a newer one. */
  private static final long REFRESH_TIMEOUT_MILLIS = 250;

  private final Lookup lookup;
  private final Map<String, InetAddress> lastAddressesByHost = new ConcurrentHashMap<>();

  /** Concurrent attempts share a lookup, which bounds the threads by the number of hosts. */
  private final Map<String, CompletableFuture<InetAddress>> lookupsByHost =
      new ConcurrentHashMap<>();

  HostResolvers(Lookup lookup) {
    this.lookup = lookup;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
    return new InetNameResolver(executor) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        resolveHost(host, promise, Function.identity());
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        resolveHost(host, promise, List::of);
      }
    }.asAddressResolver();
  }

  CompletableFuture<InetAddress> findAddress(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(literal);
    }
    CompletableFuture<InetAddress> current =
        lookupsByHost.compute(
            host, (_, last) -> last == null || last.isDone() ? startLookup(host) : last);
    InetAddress lastAddress = lastAddressesByHost.get(host);
    return lastAddress == null
        ? current
        : current
            .exceptionally(_ -> lastAddress)
            .completeOnTimeout(lastAddress, REFRESH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private <T> void resolveHost(String host, Promise<T> promise, Function<InetAddress, T> convert) {
    var _ =
        findAddress(host)
            .handle((address, failure) ->
                failure == null
                    ? promise.trySuccess(convert.apply(address))
                    : promise.tryFailure(failure));
  }

  private CompletableFuture<InetAddress> startLookup(String host) {
    var result = new CompletableFuture<InetAddress>();
    Thread.ofPlatform()
        .name("resolve-" + host)
        .daemon()
        .start(() -> {
          try {
            InetAddress address = lookup.findAddress(host);
            lastAddressesByHost.put(host, address);
            result.complete(address);
          } catch (UnknownHostException | RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
