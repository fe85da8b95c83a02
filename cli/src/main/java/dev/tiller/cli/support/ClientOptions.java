package dev.tiller.cli.support;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.jobfile.TextFiles;
import dev.tiller.client.model.Page;
import dev.tiller.core.model.Namespaces;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that calls the HTTP API, and the client that they describe. */
public final class ClientOptions {
  private static final int MAX_CONCURRENT_REQUESTS = 64;
  private static final Duration WORKER_RETRY_DELAY = Duration.ofMillis(250);

  /** A new JVM needs about half of this for a TLS handshake, which a hedge would only slow down. */
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(400);

  @Option(
      names = "--address",
      paramLabel = "URLS",
      description = "Comma-separated server URLs. Default: TILLER_ADDR.")
  @Nullable String addresses;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "A file that holds the API token. Default: TILLER_TOKEN, or that of `tiller login`.")
  @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The cluster's CA certificate. Default: TILLER_CA_FILE.")
  @Nullable Path caFile;

  @Option(
      names = {"-n", "--namespace"},
      paramLabel = "NAME",
      description = "The namespace of jobs; '*' lists all. Default: TILLER_NAMESPACE, or default.")
  @Nullable String namespace;

  @Option(
      names = "--request-timeout",
      paramLabel = "DURATION",
      description = "The limit for one request, retries included. Default: 15s.")
  Duration requestTimeout = ClientConfig.DEFAULT_TIMEOUT;

  @Mixin public final IdempotencyOption idempotency = new IdempotencyOption();

  private @Nullable TillerClient client;
  private volatile boolean isShuttingDown;
  private volatile Runnable shutdownAction = () -> {};

  public <T> T execute(ApiRequest<T> request) {
    return execute(request, _ -> false);
  }

  private <T> T execute(ApiRequest<T> request, Predicate<TillerException> isTransient) {
    try {
      return executeWithRetries(request, isTransient);
    } catch (TillerException failure) {
      idempotency.printKeyIfOutcomeUnknown(failure);
      throw failure;
    }
  }

  /** Repeats {@code request} after each 502 that {@code isTransient}, until the timeout. */
  private <T> T executeWithRetries(ApiRequest<T> request, Predicate<TillerException> isTransient) {
    long startNanos = System.nanoTime();
    TillerException reported = null;
    while (true) {
      try {
        return getClient().execute(addKey(request));
      } catch (TillerException failure) {
        // A later refusal says nothing about an attempt whose outcome is unknown.
        if (reported == null || !reported.isOutcomeUnknown()) {
          reported = failure;
        }
        boolean mayRetry =
            failure.getStatus() == 502
                && isTransient.test(failure)
                && System.nanoTime() - startNanos < requestTimeout.toNanos();
        if (mayRetry) {
          Uninterruptibles.sleepUninterruptibly(WORKER_RETRY_DELAY);
        }
        // A signal may have arrived meanwhile.
        if (!mayRetry || !isTransient.test(failure)) {
          throw reported;
        }
      }
    }
  }

  /**
   * Starts a log or an exec session, once the task's worker is connected. A signal ends the wait.
   */
  public <T> T startStream(ApiRequest<T> request) {
    return execute(
        request,
        failure ->
            !isShuttingDown
                && failure.getProblem() != null
                && failure.getProblem().detail().equals(Api.WORKER_NOT_CONNECTED));
  }

  /** Continues a log or an exec session, also across a restart of its worker's agent. */
  public <T> T continueStream(ApiRequest<T> request) {
    return execute(request, _ -> true);
  }

  /**
   * Like {@link #continueStream}, for a session's input. It prints no idempotency key, because the
   * exit of the CLI fails such a request also after the command has succeeded.
   */
  public <T> T writeToStream(ApiRequest<T> request) {
    return executeWithRetries(request, _ -> true);
  }

  /** Sends a request whose result and failure do not matter. */
  public void sendAndIgnore(ApiRequest<?> request) {
    var _ = getClient().executeAsync(addKey(request));
  }

  /** {@code action} runs on SIGTERM, SIGINT and exit, before the client is closed. */
  public void setShutdownAction(Runnable action) {
    shutdownAction = action;
  }

  private <T> ApiRequest<T> addKey(ApiRequest<T> request) {
    return idempotency.addKey(request.withDefaultNamespace(findNamespace()));
  }

  public <T> List<T> listAll(ApiRequest<Page<T>> request) {
    return getClient().listAll(request);
  }

  /** Sends a bounded number of {@code requests} at a time. Every returned future is done. */
  public <T> List<CompletableFuture<T>> executeAll(List<ApiRequest<T>> requests) {
    List<CompletableFuture<T>> results = new ArrayList<>();
    for (List<ApiRequest<T>> window : Lists.partition(requests, MAX_CONCURRENT_REQUESTS)) {
      List<CompletableFuture<T>> futures =
          window.stream().map(this::addKey).map(getClient()::executeAsync).toList();
      futures.forEach(future -> future.handle((_, _) -> true).join());
      futures.forEach(future -> idempotency.printKeyIfOutcomeUnknown(getFailure(future)));
      results.addAll(futures);
    }
    return results;
  }

  /** Returns why a future of {@link #executeAll} failed, or null if it succeeded. */
  public static @Nullable TillerException getFailure(CompletableFuture<?> future) {
    if (!future.isCompletedExceptionally()) {
      return null;
    }
    if (future.exceptionNow() instanceof TillerException failure) {
      return failure;
    }
    throw new CompletionException(future.exceptionNow());
  }

  public @Nullable Path getCaFile() {
    String variable = Strings.emptyToNull(System.getenv("TILLER_CA_FILE"));
    return caFile != null || variable == null ? caFile : Path.of(variable);
  }

  /** Returns the value of --namespace, without that of the environment. */
  public @Nullable String findExplicitNamespace() {
    return namespace;
  }

  public @Nullable String findNamespace() {
    return namespace != null ? namespace : Strings.emptyToNull(System.getenv("TILLER_NAMESPACE"));
  }

  /** Returns whether lists cover several namespaces, so that their rows must name one. */
  public boolean hasAllNamespaces() {
    return Namespaces.ALL.equals(findNamespace());
  }

  public ClientConfig createConfig() {
    return createConfig(readToken());
  }

  public String getAddresses() {
    return addresses != null ? addresses : requireVariable("TILLER_ADDR", "--address");
  }

  public ClientConfig createConfig(String token) {
    return ClientConfig.of(getAddresses(), token, getCaFile())
        .withTimeout(requestTimeout)
        .withNamespace(findNamespace())
        .withMinHedgeDelay(MIN_HEDGE_DELAY);
  }

  /** Its requests get no key from --idempotency-key. */
  public TillerClient getClient() {
    if (client == null) {
      client = new TillerClient(createConfig());
      // The JVM delays its exit by 300 ms while a thread is in a system call, as the client's is.
      ShutdownHooks.closeOnShutdown(() -> {
        isShuttingDown = true;
        shutdownAction.run();
        getClient().close();
      });
    }
    return client;
  }

  private String readToken() {
    Path file = tokenFile;
    if (file == null) {
      file = SavedLogins.getTokenFile(getAddresses());
      if (!Strings.nullToEmpty(System.getenv("TILLER_TOKEN")).isBlank() || !Files.exists(file)) {
        return requireVariable("TILLER_TOKEN", "--token-file, or run `tiller login`");
      }
    }
    try {
      return TextFiles.readText(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String requireVariable(String name, String option) {
    String value = System.getenv(name);
    if (value == null || value.isBlank()) {
      throw new CommandException(
          ("%s is not set. Source the env file that `tiller dev` or `tiller cluster init` wrote,"
                  + " or pass %s")
              .formatted(name, option));
    }
    return value;
  }
}
