package dev.tiller.server.http.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.model.AuxiliaryCommand;
import dev.tiller.core.model.ImageReference;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.server.http.routing.ProblemException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Adds digests to the images of a task, so that all tasks of a version run the same content. */
final class ImageResolver {
  private static final int MAX_LOOKUP_COUNT = 32;
  private static final int MAX_WAITING_COUNT = 2048;
  private static final int MAX_ERROR_LENGTH = 400;

  /** Simultaneous requests share a lookup. No result is kept, since a tag can move at any time. */
  private static final Map<String, CompletableFuture<String>> LOOKUPS = new ConcurrentHashMap<>();

  /** Each running lookup has its own thread, which ends when it is idle. */
  private static final ThreadPoolExecutor EXECUTOR =
      new ThreadPoolExecutor(
          MAX_LOOKUP_COUNT,
          MAX_LOOKUP_COUNT,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("image-lookup-", 1).factory());

  static {
    EXECUTOR.allowCoreThreadTimeOut(true);
  }

  private ImageResolver() {}

  /** Asks the registries. The result is complete at once if every image has a digest. */
  static CompletableFuture<TaskTemplate> resolveImages(TaskTemplate task) {
    Map<String, CompletableFuture<String>> lookups = new HashMap<>();
    streamImages(task)
        .filter(image -> ImageReference.parse(image).sha256().isEmpty())
        .forEach(image -> lookups.computeIfAbsent(image, ImageResolver::startLookup));
    if (lookups.isEmpty()) {
      return CompletableFuture.completedFuture(task);
    }
    return CompletableFuture.allOf(lookups.values().toArray(CompletableFuture[]::new))
        .thenApply(_ ->
            replaceImages(
                task,
                image ->
                    lookups.getOrDefault(image, CompletableFuture.completedFuture(image)).join()));
  }

  /** Takes the digests from {@code stored}, and contacts no registry. */
  static TaskTemplate copyDigests(TaskTemplate task, TaskTemplate stored) {
    return replaceImages(
        task,
        image ->
            streamImages(stored)
                .filter(other -> other.startsWith(image + "@"))
                .findFirst()
                .orElse(image));
  }

  private static Stream<String> streamImages(TaskTemplate task) {
    return Stream.concat(
            Stream.of(task.getImage()),
            Stream.concat(task.getInitCommandsList().stream(), task.getSidecarsList().stream())
                .map(AuxiliaryCommand::getImage))
        .filter(image -> !image.isEmpty());
  }

  private static TaskTemplate replaceImages(TaskTemplate task, UnaryOperator<String> replacer) {
    TaskTemplate.Builder builder = task.toBuilder().setImage(replacer.apply(task.getImage()));
    Stream.concat(
            builder.getInitCommandsBuilderList().stream(),
            builder.getSidecarsBuilderList().stream())
        .forEach(command -> command.setImage(replacer.apply(command.getImage())));
    return builder.build();
  }

  private static CompletableFuture<String> startLookup(String image) {
    if (LOOKUPS.size() >= MAX_WAITING_COUNT) {
      throw new ProblemException(429, MAX_WAITING_COUNT + " images are being resolved already");
    }
    return LOOKUPS.computeIfAbsent(
        image,
        _ ->
            CompletableFuture.supplyAsync(
                () -> {
                  try {
                    return lookUpDigest(ImageReference.parse(image));
                  } finally {
                    LOOKUPS.remove(image);
                  }
                },
                EXECUTOR));
  }

  /** The digest of a multi-platform image is that of its index, from which each worker chooses. */
  private static String lookUpDigest(ImageReference image) {
    List<String> command =
        new ArrayList<>(List.of("skopeo", "--command-timeout=8s", "inspect", "--raw"));
    command.addAll(image.listSkopeoArguments("--tls-verify"));
    String error;
    try {
      Process process = new ProcessBuilder(command).start();
      byte[] manifest = process.getInputStream().readAllBytes();
      error = new String(process.getErrorStream().readAllBytes(), UTF_8).strip();
      if (process.onExit().join().exitValue() == 0) {
        return image.withSha256(Hashing.sha256().hashBytes(manifest).toString()).toString();
      }
    } catch (IOException e) {
      error = "install skopeo on every server, or write the image with @sha256: " + e.getMessage();
    }
    throw new InvalidFieldException(
        "image",
        "cannot resolve %s: %s".formatted(image, Ascii.truncate(error, MAX_ERROR_LENGTH, "...")));
  }
}
