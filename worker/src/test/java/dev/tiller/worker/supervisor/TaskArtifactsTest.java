package dev.tiller.worker.supervisor;

import static dev.tiller.worker.Launches.createLaunch;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.HostPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Unpacking on several workers that share host volumes. */
final class TaskArtifactsTest {
  @Test
  void workersLockSharedVolumesInTheSameOrder(@TempDir Path root) throws IOException {
    assertThat(createArguments(root, "1", Map.of("a", "x", "b", "y")))
        .containsSubsequence("./a", "./b", "--");
    assertThat(createArguments(root, "2", Map.of("a", "y", "b", "x")))
        .containsSubsequence("./a", "./b", "--");
  }

  @Test
  @ExpectedToFail("N387: only their names order the locks of host volumes")
  void workersWithOppositeNamesLockSharedVolumesInTheSameOrder(@TempDir Path root)
      throws IOException {
    assertThat(listLockedInodes(root, "1", Map.of("a", "x", "b", "y")))
        .isEqualTo(listLockedInodes(root, "2", Map.of("a", "y", "b", "x")));
  }

  /** Returns the inodes of the records that a new worker locks, in that order. */
  private static String listLockedInodes(
      Path root, String version, Map<String, String> pathsByVolume) throws IOException {
    List<String> arguments = new ArrayList<>(createArguments(root, version, pathsByVolume));
    String hook = "sleep() { :; }; flock() { [ $1 != 8 ] || stat -Lc %i /dev/fd/8; }\n";
    arguments.set(2, hook + arguments.get(2));
    Path workDirectory = Files.createDirectory(root.resolve("work-" + version));
    for (Map.Entry<String, String> volume : pathsByVolume.entrySet()) {
      Files.createSymbolicLink(
          workDirectory.resolve(volume.getKey()), root.resolve(volume.getValue()));
    }
    return Programs.runProgram(
        new ProcessBuilder(arguments).directory(workDirectory.toFile()), new CompletableFuture<>());
  }

  @Test
  void firstUnpackingReplacesTheFilesOfAnotherWorkerThatLocksFirst(@TempDir Path root)
      throws IOException {
    Map<String, String> pathsByVolume = Map.of("a", "a");
    String otherCommand =
        createArguments(root, "1", pathsByVolume).stream()
            .map(argument -> "'" + argument.replace("'", "'\\''") + "'")
            .collect(joining(" "));
    List<String> arguments = new ArrayList<>(createArguments(root, "2", pathsByVolume));
    // The other worker unpacks version 1 just before this one creates the directory of the records.
    String hook = "mkdir() { unset -f mkdir; %s; mkdir \"$@\"; }\n".formatted(otherCommand);
    arguments.set(2, hook + arguments.get(2));

    Programs.runProgram(
        new ProcessBuilder(arguments).directory(root.toFile()), new CompletableFuture<>());

    assertThat(root.resolve("a/app")).hasContent("2");
  }

  /**
   * Returns a new worker's command that writes {@code version} to the file "app" of each volume.
   */
  private static List<String> createArguments(
      Path root, String version, Map<String, String> pathsByVolume) throws IOException {
    TaskLaunch.Builder launch = createLaunch(1);
    ExecSettings.Builder settings = ExecSettings.newBuilder();
    for (String name : pathsByVolume.keySet()) {
      Path source = Files.createDirectories(root.resolve(requireNonNull(pathsByVolume.get(name))));
      settings.putHostVolumes(
          name, HostPath.newBuilder().setPath("" + source.toRealPath()).addNamespaces("*").build());
      launch
          .getTemplateBuilder()
          .addVolumes(VolumeMount.newBuilder().setHostVolume(name).setPath(name))
          .addArtifacts(
              Artifact.newBuilder()
                  .setUrl("http://localhost/app")
                  .setSha256(version.repeat(64))
                  .setPath(name + "/app"));
    }
    var task =
        new TaskContext(
            launch.build(),
            settings.build(),
            WorkerDirectory.create(root.resolve("worker-" + version)));
    Path download = Files.writeString(root.resolve("download-" + version), version);
    return requireNonNull(TaskArtifacts.createCommand(task, List.of(download, download)))
        .arguments();
  }
}
