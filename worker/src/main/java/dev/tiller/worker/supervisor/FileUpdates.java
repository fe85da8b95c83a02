package dev.tiller.worker.supervisor;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.model.InlineFile;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes of a running task's files, off the event loop. Only the latest content is kept.
 */
final class FileUpdates {
  private record Batch(List<InlineFile> files, List<String> signals) {}

  /** A program that has not yet installed its handler would die of the signal. */
  private static final Duration MIN_AGE_FOR_SIGNALS = Duration.ofSeconds(1);

  private final Executor executor;
  private final CompletableFuture<IOException> failure = new CompletableFuture<>();

  // Guarded by this.
  private final Map<String, InlineFile> pendingFiles = new LinkedHashMap<>();
  private final Set<String> pendingSignals = new LinkedHashSet<>();
  private @Nullable TaskFiles taskFiles;
  private @Nullable CommandProcess main;
  private long mainStartNanos;
  private boolean applying;

  FileUpdates(Executor executor) {
    this.executor = executor;
  }

  /**
   * Completes if a file cannot be replaced. The task must then end, or it would run on old data.
   */
  CompletableFuture<IOException> whenFailed() {
    return failure;
  }

  synchronized void addUpdate(List<InlineFile> files, List<String> signals) {
    files.forEach(file -> pendingFiles.put(file.getPath(), file));
    pendingSignals.addAll(signals);
    if (main != null && !applying) {
      applying = true;
      // The caller is the event loop, which must not wait for a platform thread to start.
      Thread.startVirtualThread(() -> executor.execute(this::applyUpdates));
    }
  }

  /**
   * Writes the updates so far, which need no signal. Called just before the main command starts.
   */
  void applyEarlyUpdates(TaskFiles files) throws IOException {
    Batch batch;
    synchronized (this) {
      taskFiles = files;
      batch = takeBatch();
    }
    for (InlineFile file : batch.files()) {
      files.replaceFile(file);
    }
  }

  synchronized void recordStart(CommandProcess process) {
    main = process;
    mainStartNanos = System.nanoTime();
    if (!pendingFiles.isEmpty()) {
      addUpdate(List.of(), List.of());
    }
  }

  private synchronized Batch takeBatch() {
    var batch = new Batch(List.copyOf(pendingFiles.values()), List.copyOf(pendingSignals));
    pendingFiles.clear();
    pendingSignals.clear();
    return batch;
  }

  private void applyUpdates() {
    while (true) {
      Batch batch;
      TaskFiles files;
      CommandProcess process;
      Duration signalDelay;
      synchronized (this) {
        batch = takeBatch();
        files = taskFiles;
        process = main;
        signalDelay = MIN_AGE_FOR_SIGNALS.minusNanos(System.nanoTime() - mainStartNanos);
        if (files == null
            || process == null
            || (batch.files().isEmpty() && batch.signals().isEmpty())) {
          applying = false;
          return;
        }
      }
      try {
        for (InlineFile file : batch.files()) {
          files.replaceFile(file);
        }
      } catch (IOException e) {
        failure.complete(e);
        return;
      }
      Uninterruptibles.sleepUninterruptibly(signalDelay);
      batch.signals().forEach(process::sendSignal);
    }
  }
}
