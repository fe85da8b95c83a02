package dev.tiller.server.jvm;

import dev.tiller.protocol.tls.Keys;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** Initializes independent libraries in parallel. journal/server-start.md has the gain. */
public final class LibraryPreloader {
  private static final Executor NEW_THREAD =
      task -> Thread.ofPlatform().name("preload").daemon().start(task);

  private LibraryPreloader() {}

  /**
   * The caller must wait for the result before it uses these libraries, since two threads that
   * initialize mutually dependent classes can deadlock.
   */
  public static CompletableFuture<Void> preloadLibraries() {
    CompletableFuture<Void> logging =
        CompletableFuture.runAsync(LoggerFactory::getILoggerFactory, NEW_THREAD);
    return CompletableFuture.allOf(
        CompletableFuture.runAsync(Keys::generateKeyPair, NEW_THREAD),
        logging.thenRunAsync(
            () -> {
              Epoll.ensureAvailability();
              OpenSsl.ensureAvailability();
            },
            NEW_THREAD),
        logging.thenRunAsync(
            () -> new PrometheusMeterRegistry(PrometheusConfig.DEFAULT).timer("preload"),
            NEW_THREAD));
  }
}
