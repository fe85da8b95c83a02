package dev.tiller.server.http.endpoints;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.model.AuxiliaryCommand;
import dev.tiller.core.model.ImageReference;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.protocol.registry.RegistryCredentials;
import dev.tiller.server.http.endpoints.RegistryLookups.Failed;
import dev.tiller.server.http.endpoints.RegistryLookups.Found;
import dev.tiller.server.http.endpoints.RegistryLookups.Lookup;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.secrets.RegistrySecrets;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Adds digests to the images of a task, so that all tasks of a version run the same content. */
public final class ImageResolver {
  /** A spec in which every image has a digest. */
  record Resolution(JobSpec spec, List<String> warnings) {}

  static final Parameter<Boolean> KEEP_DIGESTS =
      new Parameter<>(
          "keep_digests",
          Boolean.class,
          "Each image tag that the job already has keeps its digest, and its registry is not asked.");

  private static final String SECRET_FIELD = "registry_secret";
  private static final String KEEP_DIGESTS_REMEDY =
      "; to keep the digest that the job has, use --keep-digests (in the API, keep_digests=true)";

  private final SecretsKeyFile keyFile;
  private final String offeredNamespaces;

  /** {@code offeredNamespaces} is the value of {@link RegistryCredentials#NAMESPACES_VARIABLE}. */
  public ImageResolver(SecretsKeyFile keyFile, String offeredNamespaces) {
    this.keyFile = keyFile;
    this.offeredNamespaces = offeredNamespaces;
  }

  static boolean needsRegistry(TaskTemplate task) {
    boolean mayHaveImage =
        !task.getImage().isEmpty() || task.getInitCommandsCount() + task.getSidecarsCount() > 0;
    return mayHaveImage && streamTags(task).findAny().isPresent();
  }

  /**
   * Asks the registries, and fails if one does not give a digest. With {@link #KEEP_DIGESTS}, it
   * asks only for the tags that the stored job lacks.
   */
  CompletableFuture<Resolution> resolveImages(Exchange exchange, JobSpec spec) {
    if (!needsRegistry(spec.getTask()) || !keepsDigests(exchange)) {
      return lookUpTags(exchange, spec).thenApply(resolved -> new Resolution(resolved, List.of()));
    }
    return readStoredTask(exchange, spec)
        .thenCompose(stored -> {
          List<String> warnings =
              streamTags(spec.getTask())
                  .distinct()
                  .flatMap(tag -> findStoredImage(stored, tag).stream())
                  .map("the job keeps the image %s, although its tag may have moved"::formatted)
                  .toList();
          JobSpec kept = spec.toBuilder().setTask(copyDigests(spec.getTask(), stored)).build();
          return lookUpTags(exchange, kept)
              .thenApply(resolved -> new Resolution(resolved, warnings));
        });
  }

  static boolean keepsDigests(Exchange exchange) {
    return exchange.getParameter(KEEP_DIGESTS, false);
  }

  /** Takes the digests from {@code stored}, and contacts no registry. */
  static TaskTemplate copyDigests(TaskTemplate task, TaskTemplate stored) {
    return replaceImages(task, image -> findStoredImage(stored, image).orElse(image));
  }

  private CompletableFuture<JobSpec> lookUpTags(Exchange exchange, JobSpec spec) {
    if (!needsRegistry(spec.getTask())) {
      return CompletableFuture.completedFuture(spec);
    }
    String namespace = Namespaces.getNamespace(spec.getName());
    String secretName = spec.getTask().getRegistrySecret();
    CompletableFuture<String> authFile =
        secretName.isEmpty()
            ? CompletableFuture.completedFuture("")
            : exchange.prepareWrite(state -> readAuthFile(state, namespace, secretName));
    return authFile.thenCompose(content ->
        lookUpTags(
            exchange, spec, RegistryCredentials.select(offeredNamespaces, namespace, content)));
  }

  private String readAuthFile(ClusterState state, String namespace, String secretName) {
    Secret secret = state.getSecrets().findSecret(Namespaces.qualifyName(namespace, secretName));
    if (secret == null) {
      throw new InvalidFieldException(
          SECRET_FIELD, "secret %s does not exist".formatted(secretName));
    }
    try {
      return RegistrySecrets.parseAuthFile(secretName, keyFile.decryptSecret(secret));
    } catch (IllegalArgumentException invalid) {
      throw new InvalidFieldException(SECRET_FIELD, String.valueOf(invalid.getMessage()));
    } catch (IOException failure) {
      // Another server may have the key.
      throw ProblemException.createForField(
          503, SECRET_FIELD, String.valueOf(failure.getMessage()));
    }
  }

  private static CompletableFuture<JobSpec> lookUpTags(
      Exchange exchange, JobSpec spec, RegistryCredentials credentials) {
    Map<String, CompletableFuture<Lookup>> lookups = new LinkedHashMap<>();
    String namespace = Namespaces.getNamespace(spec.getName());
    streamTags(spec.getTask())
        .distinct()
        .forEach(tag ->
            lookups.put(tag, RegistryLookups.startLookup(exchange, namespace, tag, credentials)));
    return CompletableFuture.allOf(lookups.values().toArray(CompletableFuture[]::new))
        .thenCompose(_ -> {
          Map<String, String> resolvedByTag = new HashMap<>();
          for (var lookup : lookups.entrySet()) {
            switch (lookup.getValue().join()) {
              case Found(String resolved) -> resolvedByTag.put(lookup.getKey(), resolved);
              case Failed failed -> {
                return refuseSpec(exchange, spec, lookup.getKey(), failed);
              }
            }
          }
          TaskTemplate task =
              replaceImages(spec.getTask(), image -> resolvedByTag.getOrDefault(image, image));
          return CompletableFuture.completedFuture(spec.toBuilder().setTask(task).build());
        });
  }

  private static CompletableFuture<JobSpec> refuseSpec(
      Exchange exchange, JobSpec spec, String tag, Failed failed) {
    return readStoredTask(exchange, spec)
        .thenApply(stored -> {
          String remedy = findStoredImage(stored, tag).isPresent() ? KEEP_DIGESTS_REMEDY : "";
          throw ProblemException.createForField(
              failed.isTransient() ? 503 : 400, "image", failed.reason() + remedy);
        });
  }

  /** The result is empty if the job does not exist. */
  private static CompletableFuture<TaskTemplate> readStoredTask(Exchange exchange, JobSpec spec) {
    return exchange.readState(state -> {
      JobState job = state.findVisibleJob(spec.getName());
      return job == null ? TaskTemplate.getDefaultInstance() : job.getSpec().getTask();
    });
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
