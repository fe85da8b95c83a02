package dev.tiller.worker;

import static dev.tiller.worker.Launches.createAuxiliaryCommand;
import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.wire.TaskLaunch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a task writes at a volume's path is in that volume, whatever precedes its mount. */
final class MountOrderTest {
  private static TestRegistry registry;
  private static TestWorker worker;
  private static ArtifactServer server;
  private static long lastTaskId;

  @TempDir Path directory;

  @BeforeAll
  static void startWorker(@TempDir Path registryDirectory, @TempDir Path workerDirectory)
      throws Exception {
    registry = new TestRegistry(registryDirectory, "tools", "links");
    worker = registry.startWorker(TestWorker.User.ROOT, workerDirectory);
    server = new ArtifactServer();
  }

  @AfterAll
  static void stopWorker() throws Exception {
    if (worker != null) {
      server.close();
      worker.close();
    }
    if (registry != null) {
      registry.stopRegistry();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void subPathShowsTheFileThatTheArtifactHasInstalled(String image) throws Exception {
    long volumeId = ++lastTaskId;
    for (String version : List.of("1", "2")) {
      TaskLaunch.Builder launch =
          createTask(volumeId, image, "echo row >>db; cat app/db settings")
              .mergeFrom(createVolume("d", "", "app"))
              .mergeFrom(createVolume("d", "db", "db"))
              .mergeFrom(createVolume("d", "settings", "settings"));
      launch.getTemplateBuilder().getVolumesBuilder(2).setReadOnly(true);
      launch
          .getTemplateBuilder()
          .addArtifacts(serveArchive("echo %s | tee db >settings".formatted(version), "app"));

      assertThat(runSuccessfully(launch)).isEqualTo("%s\nrow\n%s\n", version, version);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void subPathShowsTheDirectoryThatAnInitCommandHasReplaced(String image) throws Exception {
    TaskLaunch.Builder launch =
        createTask(++lastTaskId, image, "echo row >part/rows; cat whole/a/rows")
            .mergeFrom(createVolume("d", "", "whole"))
            .mergeFrom(createVolume("d", "a", "part"));
    launch
        .getTemplateBuilder()
        .addInitCommands(createAuxiliaryCommand("reset", "cd whole; mv a old; mkdir a"));

    assertThat(runSuccessfully(launch)).isEqualTo("row\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void recreatedParentOfAVolumeBelongsToTheTask(String image) throws Exception {
    TaskLaunch.Builder launch =
        createTask(++lastTaskId, image, "touch app/pid app/state/pid; ls app/state/data")
            .mergeFrom(createVolume("d", "", "app/state/data"));
    launch
        .getTemplateBuilder()
        .addInitCommands(createAuxiliaryCommand("reset", "touch app/state/data/rows; mv app old"));

    assertThat(runSuccessfully(launch)).isEqualTo("rows\n");
  }

  @Test
  void initCommandCannotRedirectTheSourceOfAnArchive() throws Exception {
    Files.writeString(directory.resolve("key"), "key");
    TaskLaunch.Builder launch = createTask(++lastTaskId, "tools", "cat /srv/key");
    String script = "cd .tiller-mounts; mv 0 old; ln -s %s 0".formatted(directory);
    launch
        .getTemplateBuilder()
        .addArtifacts(serveArchive("touch file", "/srv"))
        .addInitCommands(createAuxiliaryCommand("link", script));

    assertThat(worker.gateway.runTask(launch).getDetail()).endsWith("is not a directory");
  }

  /** In the image "links", /etc/up leads to /srv, and /data to /var/lib/app/data. */
  @Test
  void volumeFollowsTheArchiveIntoWhichItsPathLeads() throws Exception {
    long volumeId = ++lastTaskId;
    TaskLaunch.Builder launch =
        createTask(volumeId, "links", "echo row >/data/rows; ls /var/lib/app")
            .mergeFrom(createVolume("d", "", "/data"));
    launch.getTemplateBuilder().addArtifacts(serveArchive("mkdir data; touch run", "/var/lib/app"));

    assertThat(runSuccessfully(launch)).isEqualTo("data\nrun\n");
    assertThat(worker.dataDirectory.resolve("volumes/job." + volumeId + "/d/rows")).exists();
  }

  @Test
  void volumeFollowsTheMountIntoWhichALinkOfAnArchiveLeads() throws Exception {
    long volumeId = ++lastTaskId;
    TaskLaunch.Builder launch =
        createTask(volumeId, "tools", "echo row >/opt/data/rows")
            .mergeFrom(createVolume("d", "", "/opt/data"))
            .mergeFrom(createVolume("e", "", "/a/b/c"));
    launch.getTemplateBuilder().addArtifacts(serveArchive("ln -s /a/b/c/d data", "/opt"));

    runSuccessfully(launch);

    assertThat(worker.dataDirectory.resolve("volumes/job." + volumeId + "/d/rows")).exists();
  }

  @Test
  void volumesWhosePathsLeadToOneDirectoryFailTheStart() throws Exception {
    TaskLaunch.Builder launch =
        createTask(++lastTaskId, "links", "true")
            .mergeFrom(createVolume("d", "", "/srv"))
            .mergeFrom(createVolume("e", "", "/etc/up"));

    assertThat(worker.gateway.runTask(launch).getDetail())
        .startsWith("another mount covers the volume at /srv,");
  }

  private Artifact.Builder serveArchive(String script, String path) throws IOException {
    byte[] archive =
        ArtifactServer.createFile(
            Files.createTempDirectory(directory, ""),
            "mkdir files; (cd files; %s); tar cf result -C files .".formatted(script));
    return server.serveArtifact(lastTaskId + ".tar", archive).setPath(path);
  }

  private static TaskLaunch createVolume(String name, String subPath, String path) {
    TaskLaunch.Builder launch = TaskLaunch.newBuilder();
    launch
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setName(name).setSubPath(subPath).setPath(path));
    return launch.build();
  }

  private static TaskLaunch.Builder createTask(long volumeId, String image, String script)
      throws IOException {
    TaskLaunch.Builder launch = createLaunch(++lastTaskId, "sh", "-ec", script);
    launch.getTemplateBuilder().setImage(image.isEmpty() ? "" : registry.getImage(image));
    return launch.setVolumeId(volumeId).setSlotIndex((int) volumeId);
  }

  private static String runSuccessfully(TaskLaunch.Builder launch) throws InterruptedException {
    TaskReport report = worker.gateway.runTask(launch);
    assertThat(report.getStopReason()).as("%s", report).isEqualTo(StopReason.COMPLETED);
    return worker.gateway.readStdout(launch.getTaskId());
  }
}
