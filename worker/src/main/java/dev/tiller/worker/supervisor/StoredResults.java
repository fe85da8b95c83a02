package dev.tiller.worker.supervisor;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.tls.FileSync;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The results that the servers have not recorded, one in each file, so that they outlive their
 * supervisor. Each names its incarnation. Thread-safe.
 */
public final class StoredResults {
  private static final Logger logger = LoggerFactory.getLogger(StoredResults.class);

  /** Nearly every result is recorded, and its file deleted, before then. */
  private static final int SYNC_DELAY_SECONDS = 5;

  private static final Executor WRITER = createExecutor("result-writer");
  private static final Executor DELAYED_SYNCER =
      CompletableFuture.delayedExecutor(
          SYNC_DELAY_SECONDS, SECONDS, createExecutor("result-syncer"));

  private interface FileOperation {
    void applyTo(Path file) throws IOException;
  }

  private final Path directory;

  public StoredResults(WorkerDirectory workerDirectory) {
    directory = workerDirectory.getRunDirectory().resolve("results");
  }

  /** Blocks on the disk. A failure is only logged. */
  public void writeResult(TaskReport result) {
    Path resultFile = getFile(result.getIncarnation(), result.getTaskId());
    runOperation(
        resultFile,
        file -> {
          if (!Files.isDirectory(directory)) {
            Files.createDirectory(directory);
          }
          try (OutputStream output = Files.newOutputStream(file)) {
            result.writeDelimitedTo(output);
          }
        });
    DELAYED_SYNCER.execute(() -> runOperation(resultFile, FileSync::syncWithAncestors));
  }

  void writeResultLater(TaskReport result) {
    WRITER.execute(() -> writeResult(result));
  }

  public void deleteResultLater(long incarnation, long taskId) {
    WRITER.execute(() -> runOperation(getFile(incarnation, taskId), Files::deleteIfExists));
  }

  /** Returns the results of all incarnations but {@code currentIncarnation}. Blocks on the disk. */
  public List<TaskReport> readEarlierResults(long currentIncarnation) {
    List<TaskReport> results = new ArrayList<>();
    runOperation(
        directory,
        _ -> {
          try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
              if (!file.getFileName().toString().startsWith(getPrefix(currentIncarnation))) {
                TaskReport result = readResult(file);
                if (result == null) {
                  WRITER.execute(() -> runOperation(file, Files::deleteIfExists));
                } else {
                  results.add(result);
                }
              }
            }
          }
        });
    return results;
  }

  /** Returns null for a file that was not written completely. */
  private static @Nullable TaskReport readResult(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      TaskReport result = TaskReport.parseDelimitedFrom(input);
      return result == null
              || result.getStopReason() == StopReason.NONE
              || result.getIncarnation() == 0
          ? null
          : result;
    } catch (InvalidProtocolBufferException | NoSuchFileException _) {
      return null;
    }
  }

  private Path getFile(long incarnation, long taskId) {
    return directory.resolve(getPrefix(incarnation) + taskId);
  }

  private static String getPrefix(long incarnation) {
    return Long.toHexString(incarnation) + ".";
  }

  private static void runOperation(Path file, FileOperation operation) {
    try {
      operation.applyTo(file);
    } catch (NoSuchFileException e) {
      logger.debug("{} has been deleted", file, e);
    } catch (IOException e) {
      logger.warn("cannot access the stored result {}: {}", file, e.toString());
    }
  }

  private static Executor createExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(
        Thread.ofPlatform().daemon().name(threadName).factory());
  }
}
