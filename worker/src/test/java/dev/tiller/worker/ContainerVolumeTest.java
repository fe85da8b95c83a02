package dev.tiller.worker;

import static dev.tiller.worker.ArtifactServer.createFile;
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
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owners of volumes and their parents, on a worker that runs as root with umask 027. */
final class ContainerVolumeTest {
  private static TestRegistry registry;
  private static TestWorker worker;
  private static ArtifactServer server;
  private static long lastTaskId;

  @BeforeAll
  static void startWorker(@TempDir Path registryDirectory, @TempDir Path directory)
      throws Exception {
    registry =
        new TestRegistry(
            registryDirectory,
            "tools",
            "app",
            "implicit-directory",
            "unusual",
            "groups",
            "missing-user");
    worker = registry.startWorker(TestWorker.User.ROOT, directory);
    worker.getAgent().destroyForcibly().waitFor();
    worker.killSupervisor();
    worker.agentWrapper.addAll(List.of("sh", "-c", "umask 027; exec \"$@\"", "sh"));
    worker.startAgent(true);
    worker.recordSupervisor();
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
  @ValueSource(strings = {"", "app"})
  void taskOwnsTheParentOfAVolume(String image, @TempDir Path directory) throws Exception {
    TaskLaunch.Builder launch = createTask(1 + image.length(), image, "touch a/pid a/b/pid; ls a");
    launch.getTemplateBuilder().addArtifacts(serveArchive(directory, "table").setPath("a"));
    launch.getTemplateBuilder().getVolumesBuilder(0).setPath("a/b/data");

    assertThat(runSuccessfully(launch)).isEqualTo("b\npid\ntable\n");
  }

  @Test
  void artifactIsUpdatedInAVolumeThatTheContainerHasGivenAway(@TempDir Path directory)
      throws Exception {
    String script = "stat -c '%n %a' data/*; chown -R 101:102 data; chmod 700 data";
    Artifact.Builder first = serveArchive(directory, "first");
    for (int run = 0; run < 2; run++) {
      TaskLaunch.Builder launch = createTask(10, "tools", script);
      launch.getTemplateBuilder().addArtifacts(first);
      assertThat(runSuccessfully(launch)).isEqualTo("data/first 755\n");
    }
    TaskLaunch.Builder update = createTask(10, "tools", script);
    update.getTemplateBuilder().addArtifacts(serveArchive(directory, "second"));

    assertThat(runSuccessfully(update)).isEqualTo("data/second 755\n");
    assertThat(runSuccessfully(createTask(10, "tools", script))).isEqualTo("data/second 755\n");
  }

  @Test
  void artifactIsUpdatedAlthoughOneVersionHasNoFileInTheVolume(@TempDir Path directory)
      throws Exception {
    List<String> outputs = new ArrayList<>();
    for (String members : List.of("run", "run data/settings data/table", "run other")) {
      TaskLaunch.Builder launch =
          createTask(21, "", "grep -r . data/* || :; echo mine >data/settings");
      String script =
          "mkdir -p data; echo seed | tee %s; tar cf result %s".formatted(members, members);
      byte[] archive = createFile(directory, script);
      launch.getTemplateBuilder().addArtifacts(server.serveArtifact(lastTaskId + ".tar", archive));
      outputs.add(runSuccessfully(launch));
    }

    assertThat(outputs).containsExactly("", "data/settings:mine\ndata/table:seed\n", "mine\n");
  }

  @Test
  void unpackingForAContainerCannotWriteToADirectoryOfTheMachinesRoot(@TempDir Path directory)
      throws Exception {
    runSuccessfully(createTask(11, "tools", "true"));
    Path foreign = Files.createDirectory(worker.dataDirectory.resolve("volumes/job.11/d/foreign"));
    TaskLaunch.Builder launch = createTask(11, "tools", "true");
    launch
        .getTemplateBuilder()
        .addArtifacts(serveArchive(directory, "planted").setPath("data/foreign"));

    assertThat(worker.gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.START_FAILED);
    assertThat(foreign).isEmptyDirectory();
  }

  @Test
  void volumePassesFromAContainersRootToTheTaskUser() throws Exception {
    String script = "echo row >>data/rows; wc -l <data/rows";
    runSuccessfully(createTask(12, "app", script));
    runSuccessfully(createTask(12, "tools", script));

    assertThat(runSuccessfully(createTask(12, "", script))).isEqualTo("3\n");
  }

  @Test
  void filesOfAContainersRootPassToTheUserThatStillOwnsTheVolume() throws Exception {
    runSuccessfully(createTask(13, "app", "true"));
    runSuccessfully(createTask(13, "tools", "umask 077; echo row >data/rows"));

    assertThat(runSuccessfully(createTask(13, "app", "cat data/rows"))).isEqualTo("row\n");
  }

  @Test
  void directoryWithoutAnEntryInAnyLayerBelongsToTheContainersRoot() throws Exception {
    String script = "touch /implicit/new; stat -c '%u:%g %a' /implicit";

    assertThat(runSuccessfully(createTask(14, "implicit-directory", script)))
        .isEqualTo("0:0 755\n");
  }

  @Test
  void userReachesAVolumeWhoseParentIsNotInTheImage() throws Exception {
    TaskLaunch.Builder launch = createTask(15, "app", "touch /new/data/rows; ls /new/data");
    launch.getTemplateBuilder().getVolumesBuilder(0).setPath("/new/data");

    assertThat(runSuccessfully(launch)).isEqualTo("rows\n");
  }

  @Test
  void imageWithAnEmptyEntrypointAndARelativeWorkingDirectoryStarts() throws Exception {
    TaskLaunch.Builder launch = createTask(16, "unusual", "");
    launch.getTemplateBuilder().clearCommand();

    assertThat(runSuccessfully(launch)).isEqualTo("/srv\n");
  }

  @Test
  void userIsFoundThroughAnAbsoluteLinkInTheImage() throws Exception {
    TaskLaunch.Builder launch = createTask(17, "unusual", "id -u");
    launch.getTemplateBuilder().setUser("app");

    assertThat(runSuccessfully(launch)).isEqualTo("101\n");
  }

  @Test
  void userHasItsGroupsFromTheImage() throws Exception {
    TaskLaunch.Builder launch = createTask(18, "groups", "id -G");
    launch.getTemplateBuilder().setUser("app");

    assertThat(runSuccessfully(launch)).isEqualTo("102 103\n");
  }

  @Test
  void imageWhoseUserIsMissingRunsAsTheJobsUser() throws Exception {
    TaskLaunch.Builder launch = createTask(19, "missing-user", "id -u");
    launch.getTemplateBuilder().setUser("app");

    assertThat(runSuccessfully(launch)).isEqualTo("101\n");
  }

  @Test
  void imageWhoseUserIsMissingFailsWithoutTheJobsUser() throws Exception {
    assertThat(worker.gateway.runTask(createTask(20, "missing-user", "true")).getDetail())
        .isEqualTo("the image's /etc/passwd has no user missing");
  }

  /** Returns an archive of one file with mode 4777, which the unpacking must reduce. */
  private static Artifact.Builder serveArchive(Path directory, String name) throws IOException {
    byte[] archive =
        createFile(directory, "touch %s; tar cf result --mode=4777 %s".formatted(name, name));
    return server.serveArtifact(lastTaskId + name + ".tar", archive).setPath("data");
  }

  private static TaskLaunch.Builder createTask(int volumeId, String image, String script)
      throws IOException {
    TaskLaunch.Builder launch =
        createLaunch(++lastTaskId, "sh", "-ec", "cd \"$TILLER_TASK_DIR\"; " + script)
            .setVolumeId(volumeId)
            .setSlotIndex(volumeId);
    launch
        .getTemplateBuilder()
        .setImage(image.isEmpty() ? "" : registry.getImage(image))
        .addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"));
    return launch;
  }

  private static String runSuccessfully(TaskLaunch.Builder launch) throws InterruptedException {
    TaskReport report = worker.gateway.runTask(launch);
    assertThat(report.getStopReason()).as("%s", report).isEqualTo(StopReason.COMPLETED);
    return worker.gateway.readStdout(launch.getTaskId());
  }
}
