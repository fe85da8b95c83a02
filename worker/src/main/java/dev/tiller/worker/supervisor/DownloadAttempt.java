package dev.tiller.worker.supervisor;

import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.protocol.wire.DownloadOrder;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.TaskRuntime;
import dev.tiller.worker.supervisor.artifacts.TaskDownloads;
import dev.tiller.worker.supervisor.logs.TextMask;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Downloads what one order names, and keeps it in the cache until it is cancelled. */
final class DownloadAttempt {
  private final DownloadOrder order;
  private final TaskServices services;
  private final TaskRuntime.DownloadListener listener;
  private final TaskDownloads downloads;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

  DownloadAttempt(
      DownloadOrder order,
      ExecSettings settings,
      WorkerDirectory directory,
      TaskServices services,
      TaskRuntime.DownloadListener listener) {
    this.order = order;
    this.services = services;
    this.listener = listener;
    TaskLaunch launch =
        TaskLaunch.newBuilder()
            .setJobName(order.getJobName())
            .setNamespaceCreationId(order.getNamespaceCreationId())
            .setRegistryAuth(order.getRegistryAuth())
            .setTemplate(TaskTemplate.newBuilder().addAllArtifacts(order.getArtifactsList()))
            .build();
    this.downloads =
        new TaskDownloads(new TaskContext(launch, settings, directory), services.downloadCache());
  }

  /** Blocks until the attempt is cancelled. */
  void runDownloads() {
    try {
      waitForDownloads();
      notifyListener(listener::onFinished);
    } catch (IOException | RuntimeException e) {
      String detail =
          new TextMask(order.getSecretValuesList()).maskText(TaskExecution.describeError(e));
      notifyListener(() -> listener.onFailed(detail));
    }
    cancellation.join();
    services.blockingExecutor().execute(downloads::close);
  }

  private void waitForDownloads() throws IOException {
    String namespace = Namespaces.getNamespace(order.getJobName());
    int itemCount = order.getImagesCount() + order.getArtifactsCount();
    services.processBudget().reserveProcesses(namespace, itemCount);
    try {
      downloads.waitForDownloads(
          order.getImagesList(),
          activity -> {
            if (downloads.isRetrying()) {
              notifyListener(() -> listener.onRetry(activity));
            }
          },
          cancellation);
    } finally {
      services.processBudget().releaseProcesses(namespace, itemCount);
    }
  }

  /** Call it on the event loop. */
  void cancelDownloads() {
    cancellation.complete(true);
  }

  private void notifyListener(Runnable event) {
    services
        .loop()
        .execute(() -> {
          if (!cancellation.isDone()) {
            event.run();
          }
        });
  }
}
