package dev.tiller.worker.supervisor.artifacts;

import static dev.tiller.worker.supervisor.artifacts.TransferRetrier.waitUntilDone;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.ImageReference;
import dev.tiller.core.model.Namespaces;
import dev.tiller.protocol.artifacts.Artifacts;
import dev.tiller.protocol.registry.RegistryCredentials;
import dev.tiller.worker.supervisor.Directories;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.TaskExecution;
import dev.tiller.worker.supervisor.artifacts.TransferRetrier.Timeouts;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.sandbox.ContainerUsers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** The images and artifacts of one task, which stay in the cache until {@link #close}. */
public final class TaskDownloads implements AutoCloseable {
  private record Item(String activity, DownloadCache.Use use) {}

  static final String ARTIFACT_FILE = "file";

  /** Every report is a write to the cluster's log, so none is sent for a cached item. */
  private static final Duration REPORT_DELAY = Duration.ofMillis(200);

  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

  private final TaskContext task;
  private final DownloadCache cache;
  private final DownloadPrograms programs;
  private final RegistryCredentials credentials;
  private final Map<String, Item> itemsByKey = new LinkedHashMap<>();

  public TaskDownloads(TaskContext task, DownloadCache cache) {
    this.task = task;
    this.cache = cache;
    this.programs = new DownloadPrograms(task.settings());
    this.credentials =
        RegistryCredentials.select(
            task.settings().getRegistryNamespaces(),
            Namespaces.getNamespace(task.launch().getJobName()),
            task.launch().getRegistryAuth());
  }

  /** Downloads everything at once, and tells {@code progress} what it waits for. */
  public void waitForDownloads(
      List<String> images, Consumer<String> progress, CompletableFuture<?> cancellation)
      throws IOException {
    for (String reference : images) {
      ImageReference image = ImageReference.parse(reference);
      addItem(
          getImageKey(reference),
          // Another job's wrong password must not fail this task.
          reference + " " + credentials.authFile(),
          "pulling image " + image.withSha256(""),
          (directory, unused, onRetry) -> pullImage(image, directory, unused, onRetry));
    }
    for (Artifact artifact : task.getTemplate().getArtifactsList()) {
      addItem(
          getArtifactKey(artifact),
          artifact.getUrl(),
          "downloading artifact " + Artifacts.getFileName(artifact),
          (directory, unused, onRetry) -> downloadArtifact(artifact, directory, unused, onRetry));
    }
    CompletableFuture<Object> end = CompletableFuture.anyOf(whenSettled(), cancellation);
    String reportedActivity = "";
    for (Duration delay = REPORT_DELAY; !waitUntilDone(end, delay); delay = REPORT_INTERVAL) {
      String activity = describeActivity().orElse(reportedActivity);
      if (!activity.equals(reportedActivity)) {
        progress.accept(activity);
        reportedActivity = activity;
      }
    }
    if (cancellation.isDone()) {
      throw new CancellationException();
    }
    for (Item item : itemsByKey.values()) {
      if (item.use().whenAvailable().isCompletedExceptionally()) {
        Throwable cause = item.use().whenAvailable().exceptionNow();
        throw new IOException(
            item.activity() + " failed: " + TaskExecution.describeError(cause), cause);
      }
    }
  }

  /** Completes once every item is available, or one has failed. */
  private CompletableFuture<?> whenSettled() {
    List<CompletableFuture<Path>> contents =
        itemsByKey.values().stream().map(item -> item.use().whenAvailable()).toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(contents.toArray(CompletableFuture[]::new));
    for (CompletableFuture<Path> content : contents) {
      var _ = content.handle((_, failure) -> failure != null && all.complete(null));
    }
    return all;
  }

  public boolean isRetrying() {
    return itemsByKey.values().stream()
        .map(Item::use)
        .anyMatch(use -> !use.whenAvailable().isDone() && use.findRetryCause().isPresent());
  }

  /** Names the first item that is being retried, or else the first that is missing. */
  private Optional<String> describeActivity() {
    List<Item> missing =
        itemsByKey.values().stream().filter(item -> !item.use().whenAvailable().isDone()).toList();
    return missing.stream()
        .flatMap(item ->
            item
                .use()
                .findRetryCause()
                .map(cause -> item.activity() + "; retrying after " + cause)
                .stream())
        .findFirst()
        .or(() -> missing.stream().map(Item::activity).findFirst());
  }

  /** Returns the directory that holds the image's "rootfs" and its {@link ImageConfiguration}. */
  public Path getImageDirectory(String image) {
    return getContent(getImageKey(image));
  }

  public Path getArtifactFile(Artifact artifact) {
    return getContent(getArtifactKey(artifact)).resolve(ARTIFACT_FILE);
  }

  @Override
  public void close() {
    itemsByKey.values().forEach(item -> item.use().close());
  }

  private void addItem(
      String key, String source, String activity, DownloadCache.Download download) {
    itemsByKey.computeIfAbsent(
        key, _ -> new Item(activity, cache.openEntry(key, source, download)));
  }

  private Path getContent(String key) {
    return Objects.requireNonNull(itemsByKey.get(key)).use().whenAvailable().resultNow();
  }

  /**
   * The files of an unpacked image have the ids of the task user. What was pulled with the worker's
   * credentials serves a namespace only for as long as those are offered to it.
   */
  private String getImageKey(String image) {
    return "image-%s-%s-%s-%s%s"
        .formatted(
            getNamespaceKey(),
            ImageReference.parse(image).sha256(),
            task.settings().getUserId(),
            task.settings().getGroupId(),
            credentials.usesMachineCredentials() ? "" : "-own");
  }

  private String getArtifactKey(Artifact artifact) {
    return "artifact-%s-%s".formatted(getNamespaceKey(), artifact.getSha256());
  }

  /**
   * A hash proves no access to its content, so namespaces share no entry, and no wait for one. That
   * includes the successor of a deleted namespace.
   */
  private String getNamespaceKey() {
    return Namespaces.getNamespace(task.launch().getJobName())
        + "+"
        + task.launch().getNamespaceCreationId();
  }

  private void pullImage(
      ImageReference image,
      Path directory,
      CompletableFuture<?> cancellation,
      Consumer<String> onRetry)
      throws IOException {
    createRetrier(URI.create("//" + image.repository()), directory, cancellation)
        .runTransfer(new ImageTransfer(programs, image, credentials, directory), onRetry);

    List<String> unpack = new ArrayList<>(List.of("umoci", "--log=error", "raw", "unpack"));
    if (task.settings().getRootless()) {
      unpack.add("--rootless");
    } else {
      var users = ContainerUsers.forWorker(task.settings());
      users.userMappings().forEach(mapping -> unpack.add("--uid-map=" + mapping));
      users.groupMappings().forEach(mapping -> unpack.add("--gid-map=" + mapping));
    }
    Collections.addAll(unpack, "--image=layers:image", "rootfs");
    runProgram(unpack, directory, cancellation);
    if (!task.settings().getRootless() && task.settings().getUserId() != 0) {
      // umoci creates a directory that no layer lists as the machine's root, who is not mapped.
      String owner = task.settings().getUserId() + ":" + task.settings().getGroupId();
      List<String> find = new ArrayList<>(List.of("find", "rootfs", "-type", "d", "-uid", "0"));
      Collections.addAll(find, "-exec", "chmod", "755", "{}", "+");
      Collections.addAll(find, "-exec", "chown", owner, "{}", "+");
      runProgram(find, directory, cancellation);
    }
    ImageConfiguration.copyFromLayout(directory.resolve("layers"), directory);
    Directories.deleteTree(directory.resolve("layers"));
  }

  private void downloadArtifact(
      Artifact artifact,
      Path directory,
      CompletableFuture<?> cancellation,
      Consumer<String> onRetry)
      throws IOException {
    createRetrier(URI.create(artifact.getUrl()), directory, cancellation)
        .runTransfer(new ArtifactTransfer(programs, artifact.getUrl(), directory), onRetry);
    Files.delete(directory.resolve(ArtifactTransfer.OPTIONS_FILE));
    Path file = directory.resolve(ARTIFACT_FILE);
    String sha256 = MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
    if (!sha256.equals(artifact.getSha256())) {
      throw new IOException(
          "its sha256 is %s, expected %s".formatted(sha256, artifact.getSha256()));
    }
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
  }

  private TransferRetrier createRetrier(
      URI source, Path directory, CompletableFuture<?> cancellation) {
    Semaphore permits = cache.getTransferPermits(getNamespaceKey() + " " + source.getAuthority());
    return new TransferRetrier(Timeouts.DEFAULT, permits, directory, cancellation);
  }

  private void runProgram(List<String> command, Path directory, CompletableFuture<?> cancellation)
      throws IOException {
    Programs.runProgram(programs.createBuilder(command, directory), cancellation);
  }
}
