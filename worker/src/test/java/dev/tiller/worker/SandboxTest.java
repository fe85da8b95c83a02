package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a task can see and change of the worker's machine. The image "" stands for none. */
@ParameterizedClass
@EnumSource(User.class)
record SandboxTest(User user) {
  private static TestRegistry registry;
  private static ArtifactServer server;
  private static TestWorker worker;
  private static TestGateway gateway;
  private static Path workerDirectory;
  private static long lastTaskId;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    registry = new TestRegistry(directory, "tools");
    server = new ArtifactServer();
  }

  @AfterAll
  static void stopServers() throws Exception {
    if (registry != null) {
      registry.stopRegistry();
      server.close();
    }
  }

  @BeforeParameterizedClassInvocation
  static void startWorker(User user, @TempDir Path directory) throws Exception {
    workerDirectory = directory;
    if (Linux.isRoot()) {
      // As under systemd.
      runOnMachine("mount --bind --make-shared \"$0\" \"$0\"");
    }
    worker = registry.startWorker(user, directory);
    gateway = worker.gateway;
  }

  @AfterParameterizedClassInvocation
  static void stopWorker() throws Exception {
    if (worker != null) {
      worker.close();
      worker = null;
    }
    if (Linux.isRoot()) {
      runOnMachine("umount --lazy \"$0\"");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void storedPathThatLeavesTheTaskDirectoryIsRefused(String image) throws Exception {
    for (String path : List.of("a/../../../../outside", "/a/../usr/share")) {
      TaskLaunch.Builder launch = addSlotVolume(createTask(image, "true"), path);

      assertThat(gateway.runTask(launch).getDetail()).contains("invalid volume path");
    }
    assertThat(worker.dataDirectory.resolve("outside")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void hostVolumeShowsNoHiddenPath(String image) throws Exception {
    runOnMachine(
        "cd 'read only'; mkdir -p 'hidden directory'; echo public >public;"
            + " echo secret | tee 'hidden file' 'hidden directory/file' 'hidden directory/other'");

    gateway.runTask(addHostVolume(createTask(image, "cat maps/public maps/hid* maps/hid*/*")));

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("public\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void laterMountBelowAReadOnlyPathIsNotWritable(String image) throws Exception {
    assumeTrue(Linux.isRoot(), "the tests do not run as root");
    runOnMachine("mkdir -p 'read only/later'");
    Path mountPoint = workerDirectory.resolve("read only/later");
    try {
      runAfterChange(
          image,
          "mount -t tmpfs tmpfs 'read only/later'",
          "touch maps/later/by-volume '%s/by-exposed-path'".formatted(mountPoint));

      assertThat(mountPoint).isEmptyDirectory();
    } finally {
      runOnMachine("umount --lazy 'read only/later'");
    }
  }

  @Test
  void hostVolumeThatBecameALinkIsNotMounted() throws Exception {
    runOnMachine("mv 'read only' moved; ln -s /etc 'read only'");
    String detail = gateway.runTask(addHostVolume(createTask("tools", "true"))).getDetail();
    gateway.runTask(createTask("", "ls '%s/read only/'; echo ran".formatted(workerDirectory)));
    runOnMachine("rm 'read only'; mv moved 'read only'");

    assertThat(detail).contains("symbolic link");
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("ran\n");
  }

  @Test
  void absentExposedPathKeepsNoTaskFromStarting() throws Exception {
    runOnMachine("mv 'read only' moved");
    TaskReport report = gateway.runTask(createTask("", "true"));
    runOnMachine("mv moved 'read only'");

    assertThat(report.getStopReason()).as("%s", report).isEqualTo(StopReason.COMPLETED);
  }

  @Test
  void unresponsiveExposedPathKeepsNoTaskFromStarting() throws Exception {
    runBesideStalledMount(
        "exposed",
        () -> {
          assertThat(gateway.runTask(createTask("", "true")).getStopReason())
              .isEqualTo(StopReason.COMPLETED);
          return null;
        });
  }

  @Test
  void artifactOfAContainerWritesNothingOnTheMachine(@TempDir Path directory) throws Exception {
    Path exposed = workerDirectory.resolve("exposed");
    Files.createSymbolicLink(directory.resolve("link"), exposed);
    byte[] archive = ArtifactServer.createFile(directory, "tar cf result link");
    TaskLaunch.Builder launch = createTask("tools", "true");
    launch
        .getTemplateBuilder()
        .addArtifacts(server.serveArtifact(lastTaskId + "link.tar", archive))
        .addArtifacts(server.serveArtifact(lastTaskId + "new", new byte[1]).setPath("link/new"));

    assertThat(gateway.runTask(launch).getDetail()).contains("cannot unpack");
    assertThat(exposed.resolve("new")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/task/conf", "/task"})
  void volumeInTheTaskDirectoryGetsArtifactsAndHidesNoFile(String path) throws Exception {
    long volumeId = lastTaskId + 1;
    for (String content : List.of("first", "second")) {
      TaskLaunch.Builder launch = addSlotVolume(createTask("tools", "cat /task/conf/app"), path);
      launch
          .setVolumeId(volumeId)
          .setSlotIndex((int) volumeId)
          .getTemplateBuilder()
          .addArtifacts(
              server
                  .serveArtifact(lastTaskId + "app", content.getBytes(UTF_8))
                  .setPath("conf/app"));
      assertThat(gateway.runTask(launch).getDetail()).isEmpty();
      assertThat(gateway.readStdout(lastTaskId)).isEqualTo(content);
    }
    TaskLaunch.Builder stored = addSlotVolume(createTask("tools", "true"), path);
    stored.getTemplateBuilder().addFiles(InlineFile.newBuilder().setPath("conf/password"));
    assertThat(gateway.runTask(stored).getDetail()).contains("conflicts with the file");
  }

  @ParameterizedTest
  @CsvSource({"'', maps", "tools, /maps"})
  void nameFromTheUrlOfAnArtifactIsMaskedInTheLog(String image, String path) throws Exception {
    TaskLaunch.Builder launch = addHostVolume(createTask(image, "true"));
    launch.getTemplateBuilder().getVolumesBuilder(0).setPath(path);
    launch
        .getTemplateBuilder()
        .addArtifacts(
            server.serveArtifact(lastTaskId + "-signature", new byte[1]).setPath(path + "/"));

    assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.START_FAILED);
    assertThat(gateway.readLog(lastTaskId, true).getData().toStringUtf8())
        .contains("maps/<redacted>")
        .doesNotContain("signature");
  }

  @Test
  void commandWithoutAnImageSeesTheArtifactsInTheVolumeOfAContainer() throws Exception {
    TaskLaunch.Builder launch =
        addSlotVolume(createTask("", "cat conf/app /task/conf/app"), "/task/conf");
    launch
        .getTemplateBuilder()
        .addInitCommands(
            Launches.createAuxiliaryCommand("init", "cat conf/app")
                .setImage(registry.getImage("tools")))
        .addArtifacts(
            server.serveArtifact(lastTaskId + "app", "x".getBytes(UTF_8)).setPath("conf/app"));

    gateway.runTask(launch);

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("xxx");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void taskCannotRenameTheParentOfAHiddenPathInAVolume(String image) throws Exception {
    runOnMachine(
        "rm -rf exposed/keys exposed/moved; mkdir exposed/keys; touch exposed/keys/hidden");
    TaskLaunch.Builder launch = createTask(image, "mv shared/keys shared/moved");
    launch
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setHostVolume("shared").setPath("shared"));

    assertThat(gateway.runTask(launch).getExitCode()).isOne();
    assertThat(workerDirectory.resolve("exposed/keys/hidden")).exists();
  }

  @Test
  void existingDirectoriesBecomePrivate(@TempDir Path directory) throws Exception {
    List<String> names = List.of("run", "tasks", "cache", "volumes");
    for (String name : names) {
      Files.setAttribute(Files.createDirectory(directory.resolve(name)), "unix:mode", 0755);
    }

    WorkerDirectory.create(directory);

    for (String name : names) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @ParameterizedTest
  @CsvSource({"'', file", "'', /tmp/file", "tools, /task/file", "tools, /file"})
  void diskLimitCountsAnUnlinkedFile(String image, String path) throws Exception {
    TaskLaunch.Builder launch =
        createTask(
            image,
            "exec 3>%s; rm %s; dd if=/dev/urandom bs=1M count=6 >&3; sleep 20"
                .formatted(path, path));
    launch.getTemplateBuilder().getResourcesBuilder().setDiskMib(5);

    assertThat(gateway.runTask(launch).getDetail()).startsWith("exceeded its disk limit");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void diskLimitCountsAnUnlinkedFileOnceAndNoneInAVolumeOrInMemory(String image) throws Exception {
    String script =
        "exec 3>file 4>data/file 5>/dev/shm/file 6>&3; rm file data/file /dev/shm/file;"
            + " for n in 3 4 5; do dd if=/dev/urandom bs=1M count=3 >&$n; done; sleep 1.5";
    TaskLaunch.Builder launch = addSlotVolume(createTask(image, script), "data");
    launch.getTemplateBuilder().getResourcesBuilder().setDiskMib(5);

    assertThat(gateway.runTask(launch).getDetail()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void replacedHiddenPathsAreHiddenAgain(String image) throws Exception {
    runOnMachine("cd 'read only'; touch 'hidden file'; rm -rf 'hidden directory'");
    String view = image.isEmpty() ? "'" + workerDirectory + "/read only'" : "maps";

    runAfterChange(
        image,
        "cd 'read only'; echo secret >new; mv new 'hidden file'; mkdir 'hidden directory';"
            + " touch 'hidden directory/file'; echo visible >sibling",
        ("for d in maps %s; do while [ -s \"$d/hidden file\" ] || [ -e \"$d/hidden directory/file\" ];"
                + " do sleep .05; done; done; cat maps/sibling")
            .formatted(view));

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("visible\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void fileReplacedDuringAnInitCommandIsHiddenFromTheMainCommand(String image) throws Exception {
    runOnMachine("cd 'read only'; touch 'hidden file'; echo visible >sibling");
    // The init command sees the last two changes hidden by different polls, so a whole poll has
    // followed the first change before the main command starts.
    String createDirectory =
        "rm -rf 'hidden directory'; mkdir new; touch new/file; mv new 'hidden directory'";
    List<String> changes =
        List.of("echo secret >new; mv new 'hidden file'", createDirectory, createDirectory);
    String initScript =
        "for n in 1 2 3; do touch started; while [ -e started ] || [ -s 'maps/hidden file' ]"
            + " || [ -e 'maps/hidden directory/file' ]; do sleep .05; done; done";
    TaskLaunch.Builder launch =
        addHostVolume(createTask(image, "cat 'maps/hidden file' maps/sibling"));
    launch
        .getTemplateBuilder()
        .addInitCommands(
            Launches.createAuxiliaryCommand("wait", initScript)
                .setImage(launch.getTemplate().getImage()));
    gateway.launchTask(launch);

    for (String change : changes) {
      runWhileTaskWaits("cd 'read only'; " + change);
    }

    gateway.waitForEnd(lastTaskId);
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("visible\n");
  }

  @Test
  void unresponsiveHiddenPathDelaysNoOtherOne() throws Exception {
    String script =
        "touch started; while [ -e started ] || [ -s 'maps/hidden file' ]; do sleep .05; done";
    runBesideStalledMount(() -> {
      gateway.launchTask(addHostVolume(createTask("", script)));

      runWhileTaskWaits(
          "cd 'read only'; ln -s ../stalled/x 'hidden directory'; sleep 1;"
              + " echo secret >new; mv new 'hidden file'");

      assertThat(gateway.waitForEnd(lastTaskId).getStopReason()).isEqualTo(StopReason.COMPLETED);
      return null;
    });
  }

  @Test
  void taskStartsBesideAnUnresponsiveHiddenPath() throws Exception {
    runBesideStalledMount(() -> {
      runOnMachine("ln -s ../stalled/x 'read only/hidden directory'");

      assertThat(gateway.runTask(addHostVolume(createTask("", "true"))).getStopReason())
          .isEqualTo(StopReason.COMPLETED);
      return null;
    });
  }

  @Test
  void taskStartsBesideAnUnresponsiveVolumeOfAnotherNamespace() throws Exception {
    runBesideStalledMount(
        "exposed/private",
        () -> {
          gateway.runTask(
              createTask("", "ls '%s/exposed/private' 2>&1".formatted(workerDirectory)));

          assertThat(gateway.readStdout(lastTaskId)).contains("Permission denied");
          return null;
        });
  }

  @Test
  void hostVolumeOfAnotherNamespaceIsHiddenAlsoAfterItsReplacement() throws Exception {
    runOnMachine("echo invoice >exposed/private/file");
    String file = "'%s/exposed/private/file'".formatted(workerDirectory);
    gateway.runTask(createTask("", "cat " + file).setJobName("billing/job"));
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("invoice\n");

    gateway.launchTask(
        createTask(
            "",
            "cat %s; touch started; while [ -e started ] || [ -e %s ]; do sleep .05; done"
                .formatted(file, file)));
    runWhileTaskWaits("cd exposed; rm -r private; mkdir private; touch private/file");

    gateway.waitForEnd(lastTaskId);
    assertThat(gateway.readStdout(lastTaskId)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "'', 'mv app moved; cd moved/maps; exec'",
    "tools, 'mv app moved; cd moved/maps; exec'",
    "'', 'cd app/maps; exec unshare --map-current-user --mount'"
  })
  void hiddenFileIsHiddenAgainAfterTheTaskHasChangedItsMounts(String image, String prefix)
      throws Exception {
    runOnMachine("touch 'read only/hidden file'");
    String script =
        "touch \"$0\"; while [ -e \"$0\" ] || [ -s \"hidden file\" ]; do sleep .05; done";
    TaskLaunch.Builder launch =
        addHostVolume(
            createTask(
                image, "%s sh -c '%s' \"$TILLER_TASK_DIR/started\"".formatted(prefix, script)));
    launch.getTemplateBuilder().getVolumesBuilder(0).setPath("app/maps");
    gateway.launchTask(launch);

    runWhileTaskWaits("cd 'read only'; echo secret >new; mv new 'hidden file'");

    assertThat(gateway.waitForEnd(lastTaskId).getStopReason()).isEqualTo(StopReason.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tools"})
  void laterHiddenFileIsHiddenBelowASubPathThatIsALink(String image) throws Exception {
    runOnMachine("cd exposed; rm -rf keys current; mkdir keys; ln -s keys current");
    String script = "touch started; while [ -e started ] || [ -s keys/hidden ]; do sleep .05; done";
    TaskLaunch.Builder launch = createTask(image, script);
    launch
        .getTemplateBuilder()
        .addVolumes(
            VolumeMount.newBuilder().setHostVolume("shared").setSubPath("current").setPath("keys"));
    gateway.launchTask(launch);

    runWhileTaskWaits("echo secret >exposed/keys/hidden");

    assertThat(gateway.waitForEnd(lastTaskId).getStopReason()).isEqualTo(StopReason.COMPLETED);
  }

  /** The monitor must not access a volume's source, which could also block. */
  @Test
  void unavailableHostVolumeDoesNotKeepAPathFromBeingHiddenAgain() throws Exception {
    runOnMachine("rm -f 'read only/hidden file'; touch 'read only/hidden file'");
    String script =
        "touch started; while [ -e started ] || [ -s 'maps/hidden file' ]; do sleep .05; done";
    TaskLaunch.Builder launch = addHostVolume(createTask("", script));
    launch
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setHostVolume("shared").setPath("shared"));
    gateway.launchTask(launch);
    try {
      runWhileTaskWaits("mv exposed moved; cd 'read only'; echo secret >new; mv new 'hidden file'");

      assertThat(gateway.waitForEnd(lastTaskId).getStopReason()).isEqualTo(StopReason.COMPLETED);
    } finally {
      runOnMachine("mv moved exposed");
    }
  }

  private void runBesideStalledMount(Callable<?> action) throws Exception {
    runBesideStalledMount("stalled", action);
  }

  private void runBesideStalledMount(String path, Callable<?> action) throws Exception {
    assumeTrue(Linux.isRoot() && Files.exists(Path.of("/dev/fuse")));
    runOnMachine(
        "mkdir -p stalled; cd 'read only'; rm -rf 'hidden directory'; touch 'hidden file'");
    // Nothing answers the requests of this mount until the end of the shell's input.
    String mountScript =
        "exec 3<>/dev/fuse; mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0,allow_other"
            + " stalled \"$0\"; echo mounted; read _";
    Process fuseServer =
        new ProcessBuilder("sh", "-ec", mountScript, workerDirectory + "/" + path).start();
    try (var _ = fuseServer.getOutputStream()) {
      assumeTrue("mounted".equals(fuseServer.inputReader(UTF_8).readLine()));
      action.call();
    } finally {
      fuseServer.waitFor();
      runOnMachine("umount -cl \"$0/%s\" || :; rm -f 'read only/hidden directory'".formatted(path));
    }
  }

  @Test
  @ExpectedToFail("L19: the kernel detaches the mounts on a file that is replaced")
  void hiddenFileStaysHiddenWhenItIsReplaced() throws Exception {
    runOnMachine("touch 'read only/hidden file'");
    String script = "until [ -e go ]; do sleep .05; done; cat 'maps/hidden file'; touch done";
    gateway.launchTask(Launches.setLease(addHostVolume(createTask("", script)), 300_000));
    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
    Path workDirectory = worker.dataDirectory.resolve("tasks/" + lastTaskId + "/work");

    // The task reads before the supervisor's next poll.
    ProcessHandle supervisor = worker.getSupervisor();
    TestWorker.sendSignal("STOP", supervisor);
    try {
      Path status = Path.of("/proc/" + supervisor.pid() + "/status");
      waitUntil("the pause", () -> Files.readString(status).contains("State:\tT"));
      runOnMachine("cd 'read only'; echo secret >new; mv new 'hidden file'");
      Files.createFile(workDirectory.resolve("go"));
      waitUntil("the read", () -> Files.exists(workDirectory.resolve("done")));
    } finally {
      TestWorker.sendSignal("CONT", supervisor);
    }

    gateway.waitForEnd(lastTaskId);
    assertThat(gateway.readStdout(lastTaskId)).isEmpty();
  }

  /** Runs {@code machineScript} between the start of a task and its {@code taskScript}. */
  private static void runAfterChange(String image, String machineScript, String taskScript)
      throws Exception {
    String script = "touch started; while [ -e started ]; do sleep 0.05; done; " + taskScript;
    gateway.launchTask(addHostVolume(createTask(image, script)));
    runWhileTaskWaits(machineScript);
    gateway.waitForEnd(lastTaskId);
  }

  /** Waits for the task's file "started", runs {@code machineScript}, and deletes that file. */
  private static Path getStartedFile() {
    return worker.dataDirectory.resolve(Path.of("tasks", "" + lastTaskId, "work", "started"));
  }

  private static void runWhileTaskWaits(String machineScript) throws Exception {
    Path startedFile = getStartedFile();
    waitUntil("the task's start", () -> Files.exists(startedFile));
    runOnMachine(machineScript);
    Files.delete(startedFile);
  }

  private static void runOnMachine(String script) throws IOException {
    Programs.runProgram(
        List.of("sh", "-ec", "umask 022; cd \"$0\"; " + script, workerDirectory.toString()));
  }

  private static TaskLaunch.Builder createTask(String image, String script) throws IOException {
    TaskLaunch.Builder launch = createLaunch(++lastTaskId, "sh", "-c", script);
    launch.getTemplateBuilder().setImage(image.isEmpty() ? "" : registry.getImage(image));
    return launch;
  }

  private static TaskLaunch.Builder addSlotVolume(TaskLaunch.Builder launch, String path) {
    launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("d").setPath(path));
    return launch.setVolumeId(launch.getTaskId());
  }

  private static TaskLaunch.Builder addHostVolume(TaskLaunch.Builder launch) {
    launch
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setHostVolume("maps").setPath("maps"));
    return launch;
  }
}
