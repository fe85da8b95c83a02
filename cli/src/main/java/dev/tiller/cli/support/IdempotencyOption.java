package dev.tiller.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.TillerException;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The key from which a command derives those of its writes, so that it can be repeated. */
public final class IdempotencyOption {
  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Repeating a change with the same key has no further effect. Default: random.")
  @Nullable String explicitKey;

  private final Supplier<String> randomKey = Suppliers.memoize(() -> UUID.randomUUID().toString());
  private boolean hasPrintedKey;

  public boolean isExplicit() {
    return explicitKey != null;
  }

  public String getKey() {
    if (explicitKey != null && explicitKey.isBlank()) {
      throw new CommandException("--idempotency-key must not be empty");
    }
    return explicitKey == null ? randomKey.get() : explicitKey;
  }

  /** Gives a write without a key one that depends on the command's key and the write's target. */
  <T> ApiRequest<T> addKey(ApiRequest<T> request) {
    return request.isWrite() && request.getIdempotencyKey() == null
        ? request.withIdempotencyKey(
            Hashing.sha256().hashString(getKey() + "\n" + request, UTF_8).toString())
        : request;
  }

  synchronized void printKeyIfOutcomeUnknown(@Nullable TillerException failure) {
    if (failure != null && failure.isOutcomeUnknown() && !hasPrintedKey) {
      hasPrintedKey = true;
      Output.printProgress(
          "tiller: to repeat this command safely, use --idempotency-key=" + getKey());
    }
  }
}
