package dev.tiller.worker;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.worker.supervisor.WorkerDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The results of an agent's detections, for the next agent of the same supervisor. Its tasks must
 * neither wait for a detection that hangs, nor lose an attribute by one that fails. Used by one
 * thread at a time.
 */
final class DetectionCache {
  private static final Logger logger = LoggerFactory.getLogger(DetectionCache.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Applies once a detection has timed out, since the others may wait for the same server. */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);

  private final Path file;
  private final boolean hasSupervisor;
  private final Properties values = new Properties();
  private Duration timeout = TIMEOUT;

  DetectionCache(Path file, boolean hasSupervisor) {
    this.file = file;
    this.hasSupervisor = hasSupervisor;
    if (hasSupervisor) {
      try (InputStream input = Files.newInputStream(file)) {
        values.load(input);
      } catch (IOException | IllegalArgumentException e) {
        logger.debug("no earlier detection is known", e);
      }
    } else {
      writeFile();
    }
  }

  static DetectionCache open(WorkerDirectory directory) {
    Path file = directory.getRunDirectory().resolve("detections");
    try {
      var _ = directory.findSupervisor();
      return new DetectionCache(file, true);
    } catch (IOException _) {
      return new DetectionCache(file, false);
    }
  }

  /** An agent of release 0.4.0 has left no result, so the path as it is written stands for one. */
  Path resolveLinks(Path path) throws IOException {
    String key = "the path " + path.toAbsolutePath();
    String fallback = hasSupervisor ? path.toAbsolutePath().normalize().toString() : null;
    return Path.of(
        detectValue(key, () -> path.toRealPath().toString(), values.getProperty(key, fallback)));
  }

  /** Returns the earlier result for {@code key} if {@code detector} fails or is slow. */
  String detectValue(String key, Callable<String> detector) throws IOException {
    return detectValue(key, detector, values.getProperty(key));
  }

  private String detectValue(String key, Callable<String> detector, @Nullable String fallback)
      throws IOException {
    var detection =
        new FutureTask<>(() -> {
          // A late result serves the next agent.
          String value = detector.call();
          if (!value.equals(values.setProperty(key, value))) {
            writeFile();
          }
          return value;
        });
    Thread.ofPlatform().daemon().name("detection").start(detection);
    try {
      try {
        return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(detection, timeout));
      } catch (TimeoutException _) {
        if (fallback == null) {
          logger.info("waiting for the detection of {}", key);
          return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(detection));
        }
        timeout = SHORT_TIMEOUT;
        logger.warn("the detection of {} is slow; its earlier result stays", key);
      }
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      // A path that no agent has found is a mistake in the options.
      if (fallback == null || (cause instanceof NoSuchFileException && !values.containsKey(key))) {
        Throwables.throwIfInstanceOf(cause, IOException.class);
        throw new IllegalStateException("cannot detect " + key, cause);
      }
      logger.warn("the detection of {} failed; its earlier result stays: {}", key, "" + cause);
    }
    return fallback;
  }

  /** Needs no sync, since no supervisor outlasts the machine's crash. */
  private synchronized void writeFile() {
    Path temporary = Path.of(file + ".new");
    try {
      try (OutputStream output = Files.newOutputStream(temporary)) {
        values.store(output, null);
      }
      Files.move(temporary, file, ATOMIC_MOVE);
    } catch (IOException e) {
      logger.warn("cannot write {}: {}", file, e.toString());
    }
  }
}
