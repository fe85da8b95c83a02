package dev.tiller.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostResolversTest {
  private final DefaultEventExecutor executor = new DefaultEventExecutor();

  @AfterEach
  void stopExecutor() {
    var _ = executor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @Test
  void slowLookupBlocksNoCallerAndIsShared() throws Exception {
    var answer = new CompletableFuture<InetAddress>();
    var lookupCount = new AtomicInteger();
    HostResolvers.Lookup lookup =
        _ -> {
          lookupCount.incrementAndGet();
          return answer.join();
        };
    var resolver = new HostResolvers(lookup).getResolver(executor);

    var first = resolver.resolve(InetSocketAddress.createUnresolved("slow.invalid", 1));
    var second = resolver.resolve(InetSocketAddress.createUnresolved("slow.invalid", 2));
    var literal = resolver.resolve(InetSocketAddress.createUnresolved("127.0.0.1", 3));
    assertThat(literal.get().getAddress().isLoopbackAddress()).isTrue();
    assertThat(first.isDone()).isFalse();

    answer.complete(InetAddress.getLoopbackAddress());
    assertThat(first.get().getPort()).isEqualTo(1);
    assertThat(second.get().getPort()).isEqualTo(2);
    assertThat(lookupCount).hasValue(1);
  }

  @Test
  void knownAddressServesWhileALookupHangsOrFailsAndIsThenReplaced() throws Exception {
    var answers = new LinkedBlockingQueue<Optional<InetAddress>>();
    HostResolvers.Lookup lookup =
        host ->
            Uninterruptibles.takeUninterruptibly(answers)
                .orElseThrow(() -> new UnknownHostException(host));
    var resolver = new HostResolvers(lookup).getResolver(executor);
    var name = InetSocketAddress.createUnresolved("server.invalid", 1);
    InetAddress first = InetAddress.ofLiteral("127.0.0.1");
    InetAddress second = InetAddress.ofLiteral("127.0.0.2");
    answers.add(Optional.of(first));
    assertThat(resolver.resolve(name).get().getAddress()).isEqualTo(first);

    answers.add(Optional.empty());
    assertThat(resolver.resolve(name).get().getAddress()).isEqualTo(first);
    assertThat(resolver.resolve(name).get().getAddress()).isEqualTo(first);

    answers.add(Optional.of(second));
    while (!resolver.resolve(name).get().getAddress().equals(second)) {
      Thread.sleep(1);
    }
  }

  @Test
  void failedLookupIsRepeated() throws Exception {
    var lookupCount = new AtomicInteger();
    HostResolvers.Lookup lookup =
        host -> {
          if (lookupCount.incrementAndGet() == 1) {
            throw new UnknownHostException(host);
          }
          return InetAddress.getLoopbackAddress();
        };
    var resolver = new HostResolvers(lookup).getResolver(executor);
    var address = InetSocketAddress.createUnresolved("new.invalid", 1);

    assertThat(resolver.resolve(address).await().cause()).isInstanceOf(UnknownHostException.class);
    assertThat(resolver.resolve(address).get().isUnresolved()).isFalse();
  }
}
