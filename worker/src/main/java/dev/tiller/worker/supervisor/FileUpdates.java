package dev.tiller.worker.supervisor;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.model.InlineFile;
import dev.tiller.worker.supervisor.process.CommandProcess;
import dev.tiller.worker.wire.UpdateFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies changes of a running task's files, off the event loop. Only the latest content is kept. A
 * failed write is retried, and the task keeps running with the previous content.
 */
final class FileUpdates {
  private static final Logger logger = LoggerFactory.getLogger(FileUpdates.class);

  /**
   * From the start or the previous signal. A program that has not yet installed its handler would
   * die of the signal, and HAProxy loses one that arrives during a reload.
   */
  private static final Duration MIN_SIGNAL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final UpdateFiles NO_UPDATE = UpdateFiles.getDefaultInstance();

  /** {@code signals} are those that are due for the written files. */
  private record WriteResult(List<String> signals, @Nullable IOException failure) {}

  private final Executor writeExecutor;
  private final Consumer<String> errorListener;

  /** Held from the taking of an update to its last write, which keeps updates in order. */
  private final Object updateLock = new Object();

  /** Held while files are written, so that the event loop never waits for the disk. */
  private final Object writeLock = new Object();

  // Guarded by writeLock.
  private boolean closed;

  // Guarded by this.
  private UpdateFiles pending = NO_UPDATE;
  private @Nullable TaskFiles taskFiles;
  private @Nullable CommandProcess main;
  private long intervalStartNanos;
  private boolean applying;
  private boolean stopping;

  /** From the last write that needs no signal. Later ones wait for the main command's start. */
  private boolean needsSignals;

  /** {@code errorListener} gets the first of each series of failed writes. */
  FileUpdates(Executor writeExecutor, Consumer<String> errorListener) {
    this.writeExecutor = writeExecutor;
    this.errorListener = errorListener;
  }

  synchronized void addUpdate(List<InlineFile> files, List<String> signals) {
    pending =
        PendingFiles.mergeUpdates(
            pending, UpdateFiles.newBuilder().addAllFiles(files).addAllSignals(signals).build());
    if (taskFiles != null && !applying && !pending.equals(NO_UPDATE)) {
      applying = true;
      // The caller is the event loop, which must not wait for a platform thread to start.
      Thread.startVirtualThread(this::applyUpdates);
    }
  }

  /** Called once the files exist, since an init command may wait for a change. */
  synchronized void startUpdating(TaskFiles files) {
    taskFiles = files;
    addUpdate(List.of(), List.of());
  }

  /**
   * Writes the updates so far, which need no signal. Called just before the main command starts.
   */
  void applyEarlyUpdates(TaskFiles files) throws IOException {
    synchronized (updateLock) {
      synchronized (this) {
        needsSignals = true;
      }
      IOException failure = writeUpdate(files).failure();
      if (failure != null) {
        throw failure;
      }
    }
  }

  synchronized void recordStart(CommandProcess process) {
    main = process;
    intervalStartNanos = System.nanoTime();
    addUpdate(List.of(), List.of());
  }

  /** Called before the stop signal, which a later reload could undo. Files are still written. */
  synchronized void stopSignals() {
    stopping = true;
  }

  /** No file is written once this has returned. */
  void close() {
    synchronized (writeLock) {
      closed = true;
    }
  }

  private synchronized UpdateFiles takeUpdate() {
    UpdateFiles update = pending;
    pending = NO_UPDATE;
    return update;
  }

  private void applyUpdates() {
    boolean failing = false;
    while (true) {
      TaskFiles files;
      CommandProcess process;
      Duration signalDelay;
      synchronized (this) {
        files = taskFiles;
        process = main;
        signalDelay = MIN_SIGNAL_INTERVAL.minusNanos(System.nanoTime() - intervalStartNanos);
        if (files == null
            || (process == null ? needsSignals : process.whenExited().isDone())
            || pending.equals(NO_UPDATE)) {
          applying = false;
          return;
        }
      }
      WriteResult result =
          CompletableFuture.supplyAsync(() -> writeFiles(files, process != null), writeExecutor)
              .exceptionally(error -> new WriteResult(List.of(), new IOException(error)))
              .join();
      if (process != null && !result.signals().isEmpty()) {
        Uninterruptibles.sleepUninterruptibly(signalDelay);
        sendSignals(process, result.signals());
      }
      if (result.failure() != null && !failing) {
        String message = "cannot update a file, and will retry: " + result.failure();
        logger.warn("task {}: {}", files.task().getId(), message);
        errorListener.accept(message);
      }
      failing = result.failure() != null;
      if (failing) {
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  private synchronized void sendSignals(CommandProcess process, List<String> signals) {
    if (!stopping) {
      signals.forEach(process::sendSignal);
      intervalStartNanos = System.nanoTime();
    }
  }

  private WriteResult writeFiles(TaskFiles files, boolean canSignal) {
    synchronized (updateLock) {
      synchronized (this) {
        if (needsSignals && !canSignal) {
          return new WriteResult(List.of(), null);
        }
      }
      return writeUpdate(files);
    }
  }

  /** A file that cannot be written is pending again, with its signal, and delays no other. */
  private WriteResult writeUpdate(TaskFiles files) {
    UpdateFiles update = takeUpdate();
    UpdateFiles.Builder retry = UpdateFiles.newBuilder();
    Set<String> writtenActions = new HashSet<>();
    IOException failure = null;
    for (InlineFile file : update.getFilesList()) {
      try {
        synchronized (writeLock) {
          if (!closed) {
            files.replaceFile(file);
          }
        }
        writtenActions.add(file.getOnChange());
      } catch (IOException e) {
        failure = e;
        retry.addFiles(file);
        if (update.getSignalsList().contains(file.getOnChange())) {
          retry.addSignals(file.getOnChange());
        }
      }
    }
    synchronized (this) {
      pending = PendingFiles.mergeUpdates(retry.build(), pending);
    }
    return new WriteResult(
        update.getSignalsList().stream().filter(writtenActions::contains).toList(), failure);
  }
}
