package dev.tiller.worker.supervisor.artifacts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.protocol.registry.ProcessTrees;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Runs a program that downloads into a directory, and repeats it after a stall or a transient
 * failure of the source. Blocks its thread, which should be a platform thread.
 */
final class TransferRetrier {
  /** A program that writes what it receives into the directory. */
  interface Transfer {
    /** The process must write its errors to standard output. */
    Process startProcess() throws IOException;

    /** Returns why a repeat may succeed, without quoting a URL or the source. */
    Optional<String> findTransientCause(int exitCode, String output);

    String describeFailure(String output);
  }

  /**
   * The timeouts of one download.
   *
   * @param stall without progress, after which an attempt is aborted. It doubles with each stall,
   *     since a caching proxy may send nothing until it has the whole content
   * @param outage for which attempts may fail without getting further than an earlier one
   */
  record Timeouts(Duration stall, Duration outage) {
    /** The three failed tasks that fail a rollout fit into its default progress deadline. */
    static final Timeouts DEFAULT = new Timeouts(Duration.ofMinutes(1), Duration.ofSeconds(150));
  }

  private static final long MIN_PROGRESS_BYTES = 16 << 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration FIRST_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_DELAY = Duration.ofSeconds(30);
  private static final int MAX_ERROR_LENGTH = 400;

  private final Timeouts timeouts;
  private final Semaphore permits;
  private final File directory;
  private final CompletableFuture<?> cancellation;
  private Duration stallTimeout;

  /** Each attempt holds one of {@code permits}. */
  TransferRetrier(
      Timeouts timeouts, Semaphore permits, Path directory, CompletableFuture<?> cancellation) {
    this.permits = permits;
    this.timeouts = timeouts;
    this.directory = directory.toFile();
    this.cancellation = cancellation;
    this.stallTimeout = timeouts.stall();
  }

  /** Returns once an attempt has succeeded. {@code onRetry} gets the cause of each repeat. */
  void runTransfer(Transfer transfer, Consumer<String> onRetry) throws IOException {
    long furthestBytes = -MIN_PROGRESS_BYTES;
    long outageStartNanos = 0;
    Duration delay = FIRST_DELAY;
    for (Optional<String> cause = runAttempt(transfer);
        cause.isPresent();
        cause = runAttempt(transfer)) {
      long sizeBytes = measureSize(directory);
      if (sizeBytes >= furthestBytes + MIN_PROGRESS_BYTES) {
        furthestBytes = sizeBytes;
        outageStartNanos = System.nanoTime();
        delay = FIRST_DELAY;
      } else if (System.nanoTime() - outageStartNanos >= timeouts.outage().toNanos()) {
        throw new IOException(
            "the source was unavailable for %d s, most recently with %s"
                .formatted(timeouts.outage().toSeconds(), cause.get()));
      }
      onRetry.accept(cause.get());
      // The jitter keeps a fleet's workers from returning to the source together.
      long delayNanos = ThreadLocalRandom.current().nextLong(delay.toNanos() / 2, delay.toNanos());
      waitUntilDone(cancellation, Duration.ofNanos(delayNanos));
      delay = Comparators.min(delay.multipliedBy(2), MAX_DELAY);
    }
  }

  /** Returns the cause of a transient failure, or nothing after a success. */
  private Optional<String> runAttempt(Transfer transfer) throws IOException {
    while (!Uninterruptibles.tryAcquireUninterruptibly(permits, POLL_INTERVAL)) {
      checkCancellation();
    }
    try {
      return runProcess(transfer);
    } finally {
      permits.release();
    }
  }

  private Optional<String> runProcess(Transfer transfer) throws IOException {
    checkCancellation();
    Process process = transfer.startProcess();
    try (InputStream input = process.getInputStream()) {
      if (!waitWhileProgressing(process)) {
        ProcessTrees.killProcessTree(process);
        process.onExit().join();
        checkCancellation();
        String cause = "%d s without progress".formatted(stallTimeout.toSeconds());
        stallTimeout = stallTimeout.multipliedBy(2);
        return Optional.of(cause);
      } else if (process.exitValue() == 0) {
        return Optional.empty();
      }
      // A credential helper may still hold the pipe open.
      String output = new String(input.readNBytes(input.available()), UTF_8).strip();
      Optional<String> cause = transfer.findTransientCause(process.exitValue(), output);
      if (cause.isPresent()) {
        return cause;
      }
      String message = transfer.describeFailure(output);
      throw new IOException(
          message.isEmpty()
              ? "the download exited with code " + process.exitValue()
              : message.substring(Math.max(0, message.length() - MAX_ERROR_LENGTH)));
    }
  }

  /** Returns false if the process has stalled, or the transfer is cancelled. */
  private boolean waitWhileProgressing(Process process) {
    long progressBytes = measureSize(directory);
    long progressNanos = System.nanoTime();
    CompletableFuture<Process> exit = process.onExit();
    while (!waitUntilDone(exit, POLL_INTERVAL)) {
      long sizeBytes = measureSize(directory);
      // A repeat may first truncate what the previous attempt has left.
      if (Math.abs(sizeBytes - progressBytes) >= MIN_PROGRESS_BYTES) {
        progressBytes = sizeBytes;
        progressNanos = System.nanoTime();
      }
      if (cancellation.isDone() || System.nanoTime() - progressNanos >= stallTimeout.toNanos()) {
        return false;
      }
    }
    return true;
  }

  /** Returns false after {@code timeout}. A poll leaves no dependent stage on {@code future}. */
  static boolean waitUntilDone(CompletableFuture<?> future, Duration timeout) {
    try {
      Uninterruptibles.getUninterruptibly(future, timeout);
      return true;
    } catch (ExecutionException | TimeoutException _) {
      return future.isDone();
    }
  }

  private void checkCancellation() {
    if (cancellation.isDone()) {
      throw new CancellationException();
    }
  }

  /** With {@link File}, an entry that the program renames meanwhile has size 0, and is no error. */
  private static long measureSize(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(TransferRetrier::measureSize).sum();
  }
}
