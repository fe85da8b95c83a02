package dev.tiller.worker.supervisor.artifacts;

import dev.tiller.worker.supervisor.Directories;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.unpacker.ArtifactUnpacker;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.compress.archivers.ArchiveEntry;
import org.apache.commons.io.Charsets;
import org.apache.commons.lang3.ArrayFill;

/**
 * Provides the JVM command of {@link ArtifactUnpacker}. Its classes are copied to the worker's
 * directory, because a task's user may be unable to read the installation, and an upgrade replaces
 * that while the supervisor runs.
 */
public final class UnpackerRuntime {
  /** Bounds the JVM's threads and its subprocesses. */
  public static final int THREAD_COUNT = 64;

  /** One class of each class path entry that the unpacker needs. */
  private static final List<Class<?>> LIBRARIES =
      List.of(ArtifactUnpacker.class, ArchiveEntry.class, Charsets.class, ArrayFill.class);

  private static final List<String> JVM_FLAGS =
      List.of(
          "-Xms16m",
          "-Xmx1g",
          "-XX:+UseSerialGC",
          "-XX:ActiveProcessorCount=2",
          "-XX:-UsePerfData",
          "-XX:+DisableAttachMechanism",
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable");

  private final Path directory;
  private final List<FileChannel> jars = new ArrayList<>();
  private final List<Path> classDirectories = new ArrayList<>();
  private boolean isCopied;

  public UnpackerRuntime(WorkerDirectory workerDirectory) {
    directory = workerDirectory.getRunDirectory().resolve("unpacker");
    try {
      for (Class<?> type : LIBRARIES) {
        Path entry = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
        if (Files.isDirectory(entry)) {
          classDirectories.add(entry);
        } else {
          jars.add(FileChannel.open(entry));
        }
      }
    } catch (IOException | URISyntaxException e) {
      throw new IllegalStateException("cannot open the unpacker's class path", e);
    }
  }

  /** Returns the directories that the command reads. Blocks on the disk. */
  List<Path> prepareDirectories(TaskContext task) throws IOException {
    copyClassPath();
    return List.of(directory, getJavaHome(task));
  }

  List<String> createCommand(TaskContext task) throws IOException {
    List<String> command = new ArrayList<>(List.of("" + getJavaHome(task).resolve("bin/java")));
    command.addAll(JVM_FLAGS);
    // The path of the data directory may contain the separator of a class path.
    Path relativeDirectory = task.getWorkDirectory().relativize(directory);
    command.add("-cp");
    command.add(relativeDirectory + ":" + relativeDirectory.resolve("*"));
    command.add(ArtifactUnpacker.class.getName());
    return command;
  }

  /** Uses the agent's Java, since an upgrade may have deleted the supervisor's. */
  private static Path getJavaHome(TaskContext task) throws IOException {
    String home = task.settings().getJavaHome();
    return Path.of(home.isEmpty() ? System.getProperty("java.home") : home).toRealPath();
  }

  private synchronized void copyClassPath() throws IOException {
    if (isCopied) {
      return;
    }
    Directories.deleteTree(directory);
    Directories.createPublic(directory);
    for (int index = 0; index < jars.size(); index++) {
      writePublicFile(
          directory.resolve(index + ".jar"),
          Channels.newInputStream(jars.get(index).position(0)).readAllBytes());
    }
    String packagePath = ArtifactUnpacker.class.getPackageName().replace('.', '/');
    for (Path classDirectory : classDirectories) {
      Path target = Directories.createBelow(directory, directory.resolve(packagePath));
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(classDirectory.resolve(packagePath), "*.class")) {
        for (Path file : files) {
          writePublicFile(target.resolve(file.getFileName()), Files.readAllBytes(file));
        }
      }
    }
    isCopied = true;
  }

  private static void writePublicFile(Path file, byte[] content) throws IOException {
    Files.setAttribute(Files.write(file, content), "unix:mode", 0644);
  }
}
