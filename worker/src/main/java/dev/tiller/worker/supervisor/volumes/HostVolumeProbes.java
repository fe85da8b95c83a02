package dev.tiller.worker.supervisor.volumes;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.core.model.VolumeMount;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.StartQueue;
import dev.tiller.worker.wire.HostPath;
import java.io.File;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Keeps the tasks of an unresponsive host volume out of the {@link StartQueue}. Such a volume
 * blocks one thread, however many tasks wait for it. Thread-safe.
 */
public final class HostVolumeProbes {
  private static final int REPORT_DELAY_SECONDS = 2;
  private static final int TIMEOUT_SECONDS = 30;

  private final Executor blockingExecutor;
  private final Map<String, CompletableFuture<?>> probesByPath = new HashMap<>();

  public HostVolumeProbes(Executor blockingExecutor) {
    this.blockingExecutor = blockingExecutor;
  }

  /** Returns once each host volume of {@code task} has answered, or on {@code cancellation}. */
  public void waitForVolumes(
      TaskContext task, Consumer<String> progress, CompletableFuture<?> cancellation)
      throws IOException {
    for (VolumeMount mount : task.getTemplate().getVolumesList()) {
      HostPath volume = task.settings().getHostVolumesMap().get(mount.getHostVolume());
      if (volume == null) {
        continue;
      }
      CompletableFuture<?> probe = findOrStartProbe(volume.getPath());
      if (!waitForEither(probe, cancellation, REPORT_DELAY_SECONDS)) {
        progress.accept("waiting for host volume " + mount.getHostVolume());
        if (!waitForEither(probe, cancellation, TIMEOUT_SECONDS - REPORT_DELAY_SECONDS)) {
          throw new IOException(
              "host volume %s did not respond within %d s"
                  .formatted(mount.getHostVolume(), TIMEOUT_SECONDS));
        }
      }
    }
  }

  private synchronized CompletableFuture<?> findOrStartProbe(String path) {
    // A network file system answers statvfs from its server, and stat often from a cache.
    return probesByPath.compute(
        path,
        (_, probe) ->
            probe != null && !probe.isDone()
                ? probe
                : CompletableFuture.supplyAsync(new File(path)::getTotalSpace, blockingExecutor));
  }

  private static boolean waitForEither(
      CompletableFuture<?> first, CompletableFuture<?> second, int timeoutSeconds) {
    return CompletableFuture.anyOf(first, second)
            .completeOnTimeout(null, timeoutSeconds, SECONDS)
            .join()
        != null;
  }
}
