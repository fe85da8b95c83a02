package dev.tiller.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.TillerException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The key from which a command derives those of its writes, so that it can be repeated. */
public final class IdempotencyOption {
  /** A generated key ends with the Unix time of its first use, in milliseconds. */
  private static final Pattern GENERATED_KEY = Pattern.compile("[0-9a-f-]{36}@(\\d{1,15})");

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Repeating a change with the same key has no further effect. Default: random.")
  @Nullable String explicitKey;

  private final Supplier<String> randomKey =
      Suppliers.memoize(() -> UUID.randomUUID() + "@" + System.currentTimeMillis());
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
    if (!request.isWrite()) {
      return request;
    }
    String key = request.getIdempotencyKey();
    return request.withIdempotencyKey(
        key == null ? deriveKey(request.toString()) : key, getKeyAge());
  }

  /** Returns zero unless this command repeats one that generated its key. */
  private Duration getKeyAge() {
    Matcher generated = GENERATED_KEY.matcher(Objects.requireNonNullElse(explicitKey, ""));
    return generated.matches()
        ? Duration.ofMillis(System.currentTimeMillis() - Long.parseLong(generated.group(1)))
        : Duration.ZERO;
  }

  /** Returns the key of the command's write that {@code target} identifies. */
  public String deriveKey(String target) {
    return Hashing.sha256().hashString(getKey() + "\n" + target, UTF_8).toString();
  }

  synchronized void printKeyIfOutcomeUnknown(@Nullable TillerException failure) {
    if (failure != null && failure.isOutcomeUnknown() && !hasPrintedKey) {
      hasPrintedKey = true;
      Output.printProgress(
          "tiller: to repeat this command safely, use --idempotency-key=" + getKey());
    }
  }
}
