package dev.tiller.server.http.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import dev.tiller.core.model.ImageReference;
import dev.tiller.protocol.registry.ProcessTrees;
import dev.tiller.protocol.registry.RegistryCredentials;
import dev.tiller.protocol.registry.SkopeoErrors;
import dev.tiller.server.http.routing.Exchange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Asks registries for the digests of tags, with skopeo. */
final class RegistryLookups {
  sealed interface Lookup {}

  record Found(String imageWithDigest) implements Lookup {}

  /** If {@code isTransient}, a later lookup may succeed. */
  record Failed(String reason, boolean isTransient) implements Lookup {}

  private record Key(String namespace, String image, RegistryCredentials credentials) {}

  private record RunningLookup(long startNanos, CompletableFuture<Lookup> result) {}

  private static final int MAX_ERROR_LENGTH = 400;
  private static final int KILL_TIMEOUT_SECONDS = 10;

  /**
   * Simultaneous requests of a namespace share a lookup. No result is kept, since a tag can move at
   * any time.
   */
  private static final Map<Key, RunningLookup> LOOKUPS = new ConcurrentHashMap<>();

  private RegistryLookups() {}

  static CompletableFuture<Lookup> startLookup(
      Exchange exchange, String namespace, String image, RegistryCredentials credentials) {
    var key = new Key(namespace, image, credentials);
    var start = new CompletableFuture<ImageReference>();
    CompletableFuture<Lookup> lookup =
        start
            .thenCompose(reference ->
                exchange.runRegistryLookup(namespace, () -> lookUpDigest(reference, credentials)))
            .whenComplete((_, _) -> LOOKUPS.remove(key));
    ImageReference reference = ImageReference.parse(image);
    RunningLookup earlier = LOOKUPS.putIfAbsent(key, new RunningLookup(System.nanoTime(), lookup));
    if (earlier == null) {
      start.complete(reference);
      return lookup;
    } else if (earlier.startNanos() - exchange.getStartNanos() >= 0) {
      return earlier.result();
    }
    // The client may have pushed the tag after that lookup began, so only an outage is shared.
    return earlier
        .result()
        .handle((outcome, _) -> outcome instanceof Failed failed && failed.isTransient())
        .thenCompose(isUnavailable ->
            isUnavailable
                ? earlier.result()
                : startLookup(exchange, namespace, image, credentials));
  }

  /** The digest of a multi-platform image is that of its index, from which each worker chooses. */
  private static Lookup lookUpDigest(ImageReference image, RegistryCredentials credentials) {
    List<String> command =
        new ArrayList<>(List.of("skopeo", "--debug", "--command-timeout=8s", "inspect", "--raw"));
    command.addAll(image.listSkopeoArguments("--tls-verify"));
    String error;
    try {
      Process process = credentials.startSkopeo(new ProcessBuilder(command), "--no-creds");
      CompletableFuture<Process> exit = process.onExit().orTimeout(KILL_TIMEOUT_SECONDS, SECONDS);
      var _ =
          exit.exceptionallyAsync(_ -> {
            ProcessTrees.killProcessTree(process);
            return process;
          });
      var manifest = new HashingInputStream(Hashing.sha256(), process.getInputStream());
      ByteStreams.exhaust(manifest);
      error = new String(process.getErrorStream().readAllBytes(), UTF_8).strip();
      if (process.onExit().join().exitValue() == 0) {
        return new Found(image.withSha256(manifest.hash().toString()).toString());
      } else if (exit.isCompletedExceptionally()) {
        String cause =
            "skopeo or its credential helper did not exit within %d s"
                .formatted(KILL_TIMEOUT_SECONDS);
        return new Failed(describeError(image, cause), true);
      }
      String message = SkopeoErrors.extractMessage(error);
      String reason = describeError(image, message);
      return SkopeoErrors.findTransientCause(message).isPresent()
          ? new Failed(reason, true)
          : new Failed(reason + credentials.describeRemedy(), false);
    } catch (IOException e) {
      error = "install skopeo on every server, or write the image with @sha256: " + e.getMessage();
    }
    return new Failed(describeError(image, error), false);
  }

  private static String describeError(ImageReference image, String error) {
    return "cannot resolve %s: %s".formatted(image, Ascii.truncate(error, MAX_ERROR_LENGTH, "..."));
  }
}
