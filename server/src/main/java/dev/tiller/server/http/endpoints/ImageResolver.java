package dev.tiller.server.http.endpoints;

import dev.tiller.core.model.AuxiliaryCommand;
import dev.tiller.core.model.ImageReference;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.endpoints.RegistryLookups.Found;
import dev.tiller.server.http.endpoints.RegistryLookups.Lookup;
import dev.tiller.server.http.endpoints.RegistryLookups.Unavailable;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.ProblemException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds digests to the images of a task, so that all tasks of a version run the same content. */
final class ImageResolver {
  /** A spec in which every image has a digest. */
  record Resolution(JobSpec spec, List<String> warnings) {}

  private ImageResolver() {}

  static boolean needsRegistry(TaskTemplate task) {
    boolean mayHaveImage =
        !task.getImage().isEmpty() || task.getInitCommandsCount() + task.getSidecarsCount() > 0;
    return mayHaveImage && streamTags(task).findAny().isPresent();
  }

  /**
   * Asks the registries. While one is unavailable, a tag that the stored job has too keeps its
   * digest, and any other fails the result with 503.
   */
  static CompletableFuture<Resolution> resolveImages(Exchange exchange, JobSpec spec) {
    Map<String, CompletableFuture<Lookup>> lookups = new LinkedHashMap<>();
    String namespace = Namespaces.getNamespace(spec.getName());
    streamTags(spec.getTask())
        .distinct()
        .forEach(
            image -> lookups.put(image, RegistryLookups.startLookup(exchange, namespace, image)));
    return CompletableFuture.allOf(lookups.values().toArray(CompletableFuture[]::new))
        .thenCompose(_ ->
            lookups.values().stream().allMatch(lookup -> lookup.join() instanceof Found)
                ? CompletableFuture.completedFuture(applyLookups(spec, lookups, null))
                : exchange.readState(
                    state -> applyLookups(spec, lookups, state.findVisibleJob(spec.getName()))));
  }

  /** Takes the digests from {@code stored}, and contacts no registry. */
  static TaskTemplate copyDigests(TaskTemplate task, TaskTemplate stored) {
    return replaceImages(task, image -> findStoredImage(stored, image).orElse(image));
  }

  private static Resolution applyLookups(
      JobSpec spec, Map<String, CompletableFuture<Lookup>> lookups, @Nullable JobState stored) {
    Map<String, String> resolvedByTag = new HashMap<>();
    List<String> warnings = new ArrayList<>();
    lookups.forEach((image, lookup) -> {
      switch (lookup.join()) {
        case Found(String resolved) -> resolvedByTag.put(image, resolved);
        case Unavailable(String reason) -> {
          String resolved =
              Optional.ofNullable(stored)
                  .flatMap(job -> findStoredImage(job.getSpec().getTask(), image))
                  .orElseThrow(() -> ProblemException.createForField(503, "image", reason));
          resolvedByTag.put(image, resolved);
          warnings.add(
              "the job keeps the image %s, although its tag may have moved: %s"
                  .formatted(resolved, reason));
        }
      }
    });
    TaskTemplate task =
        replaceImages(spec.getTask(), image -> resolvedByTag.getOrDefault(image, image));
    return new Resolution(spec.toBuilder().setTask(task).build(), warnings);
  }

  private static Optional<String> findStoredImage(TaskTemplate stored, String image) {
    return streamImages(stored).filter(other -> other.startsWith(image + "@")).findFirst();
  }

  private static Stream<String> streamTags(TaskTemplate task) {
    return streamImages(task).filter(image -> ImageReference.parse(image).sha256().isEmpty());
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
}
