package dev.tiller.worker;

import static dev.tiller.worker.ArtifactServer.createFile;
import static dev.tiller.worker.Launches.createAuxiliaryCommand;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.wire.ExecInput;
import dev.tiller.protocol.wire.ExecOutput;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Init commands, sidecars, artifacts, volumes, users and disk limits, without containers. */
@ParameterizedClass
@EnumSource(User.class)
record TaskFeaturesTest(User user) {
  private static TestWorker worker;
  private static TestGateway gateway;
  private static ArtifactServer server;
  private static long lastTaskId;

  @BeforeParameterizedClassInvocation
  static void startWorker(User user, @TempDir Path directory) throws Exception {
    worker = new TestWorker(user, directory, true);
    gateway = worker.gateway;
    server = new ArtifactServer();
  }

  @AfterParameterizedClassInvocation
  static void stopWorker() throws Exception {
    if (worker != null) {
      server.close();
      worker.close();
      worker = null;
    }
  }

  @Test
  void initCommandsRunInOrderAndSidecarsOutliveTheMainCommand() throws Exception {
    TaskLaunch.Builder launch =
        createTask("until [ -e /tmp/trapped ]; do sleep .02; done; cat steps");
    launch
        .getTemplateBuilder()
        .addInitCommands(createAuxiliaryCommand("first", "sleep .2; echo first >>steps"))
        .addInitCommands(createAuxiliaryCommand("second", "echo second >>steps"))
        .addSidecars(
            createAuxiliaryCommand(
                "shipper",
                "trap 'echo flushed; exit' TERM; touch /tmp/trapped; while :; do sleep .02; done"));

    assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.COMPLETED);
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("first\nsecond\nflushed\n");
  }

  @Test
  void failureOfAnInitCommandOrASidecarFailsTheTask() throws Exception {
    TaskLaunch.Builder withInit = createTask("echo started");
    withInit.getTemplateBuilder().addInitCommands(createAuxiliaryCommand("migrate", "exit 3"));
    TaskLaunch.Builder withSidecar = createTask("exec sleep 1000");
    withSidecar.getTemplateBuilder().addSidecars(createAuxiliaryCommand("proxy", "sleep .1"));

    assertThat(List.of(gateway.runTask(withInit), gateway.runTask(withSidecar)))
        .allMatch(report -> report.getStopReason() == StopReason.FAILED)
        .map(TaskReport::getDetail)
        .containsExactly(
            "init command migrate: exit code 3", "sidecar proxy: exited before the task");
    assertThat(gateway.readStdout(withInit.getTaskId())).isEmpty();
    assertThat(worker.listSleepProcesses()).isEmpty();
  }

  @Test
  void templateIsUpdatedDuringAnInitCommandWithoutASignal() throws Exception {
    InlineFile.Builder file =
        InlineFile.newBuilder().setPath("conf").setTemplate(true).setOnChange("SIGHUP");
    TaskLaunch.Builder launch = createTask("sleep 1.2; cat conf");
    launch
        .getTemplateBuilder()
        .addFiles(file)
        .addInitCommands(
            createAuxiliaryCommand("wait", "touch started; until [ -s conf ]; do sleep .02; done"));
    gateway.launchTask(launch);
    TaskInputs.Builder inputs = TaskInputs.newBuilder().addTaskIds(lastTaskId).addFiles(file);
    gateway.sendInputs(inputs.setSequence(1));
    Path startedFile = worker.dataDirectory.resolve("tasks/" + lastTaskId + "/work/started");
    waitUntil("the init command", () -> Files.exists(startedFile));

    gateway.sendInputs(inputs.setSequence(2).setFiles(0, file.setContent("database")));

    gateway.waitForEnd(lastTaskId);
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("database");
  }

  @Test
  void execCommandCanOpenItsStandardInputByName() throws Exception {
    gateway.launchTask(createTask("exec sleep 600"));
    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);

    int exitCode = gateway.runExec(lastTaskId, "cat /dev/stdin");

    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
    assertThat(exitCode).isZero();
  }

  @Test
  void unreadExecResultOutlastsLaterCommands() throws Exception {
    gateway.launchTask(createTask("exec sleep 600"));
    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
    String script = "until [ -e end ]; do sleep .02; done; echo last; exit 3";
    gateway.pollExec(lastTaskId, script);

    for (int index = 0; index < 90; index++) {
      gateway.runExec(lastTaskId, "touch end " + index);
    }

    ExecOutput output = gateway.pollExec(lastTaskId, script);
    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
    assertThat(output.getStdout().toStringUtf8()).isEqualTo("last\n");
    assertThat(output.getExitCode()).isEqualTo(3);
  }

  @Test
  void longestJobNameStarts() throws Exception {
    TaskLaunch.Builder launch =
        createTask("touch data/new && echo ran")
            .setJobName("n".repeat(128) + "/" + "j".repeat(128))
            .setVolumeId(1992);
    launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"));

    assertThat(gateway.runTask(launch).getDetail()).isEmpty();
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("ran\n");
  }

  @Test
  void volumeThatAKilledSupervisorLeftToRootBecomesWritable() throws Exception {
    assumeTrue(user == User.ROOT);
    Files.createDirectories(worker.dataDirectory.resolve("volumes/job.1991/d"));

    assertThat(runWithVolume(1991, "touch data/new; ls data")).isEqualTo("new\n");
  }

  @Test
  void revertAfterAnIncompleteChangeOfTheOwnerGetsAllFilesBack() throws Exception {
    assumeTrue(user == User.ROOT);
    String script = "touch data/rows; stat -c %u:%g data/rows";
    String owner = runWithVolume(1947, script);
    TaskLaunch.Builder launch = createTask("true").setVolumeId(1947).setSlotIndex(1947);
    launch
        .getTemplateBuilder()
        .setUser("daemon")
        .addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"));
    // chown then fails at its last step, as if it had been killed there.
    String volume = worker.dataDirectory.resolve("volumes/job.1947/d").toString();
    assumeTrue(TestWorker.runCommand(List.of("env", "chattr", "+i", volume)) == 0);
    try {
      assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.START_FAILED);
    } finally {
      Programs.runProgram(List.of("chattr", "-i", volume));
    }

    assertThat(runWithVolume(1947, script)).isEqualTo(owner);
  }

  @Test
  void downloadFromAnotherUrlDoesNotWaitForASlowOne() throws Exception {
    byte[] content = "mirrored".getBytes(UTF_8);
    var response = new CompletableFuture<byte[]>();
    TaskLaunch.Builder slow = createTask("cat slow-mirror");
    slow.getTemplateBuilder()
        .addArtifacts(server.serveArtifact("slow-mirror", content, response, new AtomicInteger()));
    gateway.launchTask(slow);
    gateway.waitForReport(slow.getTaskId(), TaskReport::getPreparing);
    try {
      assertThat(runWithVolume(1946, "cat mirror", server.serveArtifact("mirror", content)))
          .isEqualTo("mirrored");

      assertThat(gateway.waitForEnd(slow.getTaskId()).getStopReason())
          .isEqualTo(StopReason.COMPLETED);
    } finally {
      response.complete(content);
    }
  }

  @ParameterizedTest
  @CsvSource({"1944, data, .", "1943, '', data"})
  void artifactIsUpdatedInAVolumeWithTwoMountPoints(
      int volumeId, String target, String archiveDirectory, @TempDir Path directory)
      throws Exception {
    for (String release : List.of("1", "2", "3")) {
      String script =
          "mkdir -p %1$s; echo %2$s | tee %1$s/app >%1$s/lib-%2$s"
              .formatted(archiveDirectory, release);
      Artifact.Builder artifact = serveArchive(directory, script).setPath(target);

      assertThat(runWithMounts(volumeId, List.of("data", "other"), "cat data/*", artifact))
          .isEqualTo((release + "\n").repeat(2));
    }
  }

  @Test
  void artifactIsUpdatedAfterAMoveOfTheMountPoint(@TempDir Path directory) throws Exception {
    Artifact.Builder first = serveArchive(directory, "mkdir bin; echo 1 >bin/run");
    runWithVolume(1942, "true", first);
    runWithMounts(1942, List.of("data/bin"), "true", first);
    Artifact.Builder second = serveArchive(directory, "mkdir bin; echo 2 >bin/run");

    assertThat(runWithMounts(1942, List.of("data/bin"), "cat data/bin/run", second))
        .isEqualTo("2\n");
  }

  @Test
  void updateKeepsTheTasksFileInADirectoryThatItHasRenamed(@TempDir Path directory)
      throws Exception {
    runWithVolume(1941, "mkdir data/own; echo mine >data/own/rows");
    runWithVolume(
        1941,
        "rm -r data/conf; mv data/own data/conf",
        serveArchive(directory, "mkdir conf; touch conf/rows"));

    assertThat(runWithVolume(1941, "cat data/conf/rows", serveArchive(directory, "touch app")))
        .isEqualTo("mine\n");
  }

  @Test
  void updateChangesNoFileOfAnotherVolumeThroughALink(@TempDir Path directory) throws Exception {
    for (String release : List.of("0", "1", "2")) {
      TaskLaunch.Builder launch =
          createTask(
                  release.equals("0")
                      ? "echo mine >other/rows"
                      : "rm -r data/conf; ln -s ../other data/conf; cat data/app other/rows")
              .setVolumeId(1940)
              .setSlotIndex(1940);
      launch
          .getTemplateBuilder()
          .addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"))
          .addVolumes(VolumeMount.newBuilder().setName("o").setPath("other"))
          .addArtifacts(
              serveArchive(
                  directory,
                  release.equals("0")
                      ? "touch app"
                      : "mkdir conf; echo %s | tee app >conf/rows".formatted(release)));
      gateway.runTask(launch);
    }

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("2\nmine\n");
  }

  @ParameterizedTest
  @CsvSource({"1939, tar", "1938, zip"})
  void danglingLinkInPlaceOfAnArtifactsDirectoryFailsNoStart(
      int volumeId, String kind, @TempDir Path directory) throws Exception {
    var archive = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(archive)) {
      for (String name : List.of("up [1]/", "up [1]/keep", "app")) {
        zip.putNextEntry(new ZipEntry(name));
      }
    }
    Artifact.Builder artifact =
        kind.equals("zip")
            ? server.serveArtifact("dangling.zip", archive.toByteArray()).setPath("data")
            : serveArchive(directory, "mkdir 'up [1]'; touch 'up [1]/keep' app");
    runWithVolume(volumeId, "rm -r data/*; ln -s /absent 'data/up [1]'", artifact);

    assertThat(runWithVolume(volumeId, "ls data; readlink data/up*", artifact))
        .isEqualTo("app\nup [1]\n/absent\n");
  }

  /** N605. */
  @Test
  void updateKeepsTheTasksFileAtARestoredPath(@TempDir Path directory) throws Exception {
    Artifact.Builder first = serveArchive(directory, "mkdir conf; echo default >conf/rows");
    runWithVolume(1837, "echo mine >data/conf/rows; mv data/conf data/saved", first);
    runWithVolume(1837, "rm -r data/conf; mv data/saved data/conf", first);
    Artifact.Builder second = serveArchive(directory, "mkdir conf; echo second >conf/rows");

    assertThat(runWithVolume(1837, "cat data/.tiller-artifacts/replaced/conf/rows", second))
        .isEqualTo("mine\n");
  }

  /** N607. */
  @ParameterizedTest
  @CsvSource({"1836, 1, chmod -R g+w data/", "1832, 2, true"})
  void updateReplacesAFileThatWasUnpackedThroughALink(
      int volumeId, String release, String script, @TempDir Path directory) throws Exception {
    String archiveScript = "mkdir -p static; echo %s >static/a";
    Artifact.Builder first = serveArchive(directory, archiveScript.formatted("2"));
    runWithTwoVolumes(volumeId, "rm -r data/static; ln -s ../other data/static", first);
    // Release 2 is the unchanged artifact, whose file is restored.
    runWithTwoVolumes(
        volumeId,
        script,
        release.equals("2") ? first : serveArchive(directory, archiveScript.formatted(release)));

    runWithTwoVolumes(
        volumeId, "cat data/static/a", serveArchive(directory, archiveScript.formatted("3")));

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("3\n");
  }

  /** N607. */
  @Test
  void updateReplacesAnUnchangedFileThatTheTaskHasMovedToAnotherVolume(@TempDir Path directory)
      throws Exception {
    runWithTwoVolumes(
        1835,
        "mv data/static/a other; rmdir data/static; ln -s ../other data/static",
        serveArchive(directory, "mkdir static; echo 1 >static/a"));

    TaskReport report =
        runWithTwoVolumes(1835, "true", serveArchive(directory, "mkdir static; echo 2 >static/a"));

    assertThat(report.getStopReason()).isEqualTo(StopReason.COMPLETED);
    assertThat(worker.dataDirectory.resolve("volumes/job.1835/o/a")).hasContent("2");
  }

  @Test
  void updateReplacesLinkedFilesOfTwoRestorations(@TempDir Path directory) throws Exception {
    String archiveScript = "mkdir static; echo %s | tee static/a >static/b";
    Artifact.Builder first = serveArchive(directory, archiveScript.formatted("1"));
    runWithTwoVolumes(1831, "rm -r data/static; ln -s ../other data/static", first);
    runWithTwoVolumes(1831, "rm data/static/b", first);
    runWithTwoVolumes(1831, "true", first);

    TaskReport report =
        runWithTwoVolumes(1831, "true", serveArchive(directory, archiveScript.formatted("2")));

    assertThat(report.getStopReason()).as(report.getDetail()).isEqualTo(StopReason.COMPLETED);
  }

  /** N606. */
  @ParameterizedTest
  @CsvSource({"1834, tar", "1833, file"})
  void danglingLinkAboveAnEmptyDirectoryOrAPlainFileFailsNoStart(
      int volumeId, String kind, @TempDir Path directory) throws Exception {
    Artifact.Builder artifact =
        kind.equals("tar")
            ? serveArchive(directory, "mkdir -p storage/logs; touch app")
            : server.serveArtifact("linked.yml", new byte[1]).setPath("data/storage/linked.yml");
    runWithVolume(volumeId, "rm -r data/storage; ln -s /absent data/storage", artifact);

    assertThat(runWithVolume(volumeId, "readlink data/storage", artifact)).isEqualTo("/absent\n");
  }

  private TaskReport runWithTwoVolumes(int volumeId, String script, Artifact.Builder artifact)
      throws Exception {
    TaskLaunch.Builder launch = createTask(script).setVolumeId(volumeId).setSlotIndex(volumeId);
    launch
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"))
        .addVolumes(VolumeMount.newBuilder().setName("o").setPath("other"))
        .addArtifacts(artifact);
    return gateway.runTask(launch);
  }

  @Test
  void zipOfTheJdkKeepsNamesThatAreNotAscii() throws Exception {
    assertZipMemberIsUpdated(1945, "東京/Zürich", "cat data/東京/Zürich");
  }

  @Test
  void zipMemberWithATabInItsNameIsUpdated() throws Exception {
    assertZipMemberIsUpdated(1901, "a\tb", "cat data/a*b");
  }

  private void assertZipMemberIsUpdated(int volumeId, String memberName, String script)
      throws Exception {
    for (String version : List.of("1", "2")) {
      var archive = new ByteArrayOutputStream();
      try (var zip = new ZipOutputStream(archive)) {
        zip.putNextEntry(new ZipEntry(memberName));
        zip.write(version.getBytes(UTF_8));
      }
      Artifact.Builder artifact =
          server.serveArtifact(volumeId + "-" + version + ".zip", archive.toByteArray());

      assertThat(runWithVolume(volumeId, script, artifact.setPath("data"))).isEqualTo(version);
    }
  }

  @Test
  void timeoutCoversInitCommands() throws Exception {
    TaskLaunch.Builder launch = createTask("echo started");
    launch
        .getTemplateBuilder()
        .setTimeoutMs(300)
        .addInitCommands(createAuxiliaryCommand("wait", "exec sleep 1000"));

    assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.TIMED_OUT);
    assertThat(gateway.readStdout(lastTaskId)).isEmpty();
  }

  @Test
  void slowArtifactIsDownloadedOnceAndDelaysNoOtherTask(@TempDir Path directory) throws Exception {
    byte[] archive =
        createFile(
            directory,
            "printf '#!/bin/sh\\necho ran' >run; chmod +x run; echo archive >conf; tar -czf result run conf");
    var response = new CompletableFuture<byte[]>();
    var requestCount = new AtomicInteger();
    Artifact.Builder artifact = server.serveArtifact("app.tar.gz", archive, response, requestCount);
    List<TaskLaunch.Builder> launches =
        List.of(createTask("bin/run; cat bin/conf"), createTask("bin/run; cat bin/conf"));
    for (TaskLaunch.Builder launch : launches) {
      launch
          .getTemplateBuilder()
          .addArtifacts(artifact.setPath("bin"))
          .addFiles(InlineFile.newBuilder().setPath("bin/conf").setContent("inline"));
      gateway.launchTask(launch);
      assertThat(gateway.waitForReport(launch.getTaskId(), TaskReport::getPreparing).getDetail())
          .isEqualTo("downloading artifact app.tar.gz");
    }
    assertThat(gateway.runTask(createTask("true")).getStopReason()).isEqualTo(StopReason.COMPLETED);

    response.complete(archive);

    for (TaskLaunch.Builder launch : launches) {
      gateway.waitForEnd(launch.getTaskId());
      assertThat(gateway.readStdout(launch.getTaskId())).isEqualTo("ran\ninline");
    }
    TaskLaunch.Builder later = createTask("bin/run");
    later.getTemplateBuilder().addArtifacts(artifact);
    assertThat(gateway.runTask(later).getStopReason()).isEqualTo(StopReason.COMPLETED);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void namespacesShareNeitherACachedArtifactNorItsDownload() {
    byte[] content = "private".getBytes(UTF_8);
    Artifact.Builder hanging =
        server.serveArtifact("hanging", content, new CompletableFuture<>(), new AtomicInteger());
    TaskLaunch.Builder blocked = createTask("true").setJobName("blocked/job");
    blocked.getTemplateBuilder().addArtifacts(hanging);
    gateway.launchTask(blocked);
    gateway.waitForReport(blocked.getTaskId(), TaskReport::getPreparing);

    TaskLaunch.Builder owner = createTask("true").setJobName("owner/job").setNamespaceCreationId(1);
    owner.getTemplateBuilder().addArtifacts(server.serveArtifact("private", content));
    assertThat(gateway.runTask(owner).getStopReason()).isEqualTo(StopReason.COMPLETED);

    for (TaskLaunch.Builder other :
        List.of(
            createTask("true").setJobName("other/job").setNamespaceCreationId(1),
            createTask("true").setJobName("owner/job").setNamespaceCreationId(2))) {
      other
          .getTemplateBuilder()
          .addArtifacts(hanging.clone().setUrl(hanging.getUrl().replace("hanging", "absent")));
      assertThat(gateway.runTask(other).getDetail()).contains("404");
    }
    gateway.stopTask(blocked.getTaskId());
    gateway.waitForEnd(blocked.getTaskId());
  }

  @ParameterizedTest
  @CsvSource({
    "app.tar, data, slot",
    "app.zip, data/, slot",
    "app.tgz, '', slot",
    "app.tar, data, host"
  })
  void changedArtifactReplacesItsFilesInAVolumeAndNoOthers(
      String name, String path, String volumeKind, @TempDir Path directory) throws Exception {
    String prefix = path.isEmpty() ? "data/" : "";
    String pack = name.endsWith("zip") ? "jar cfM ../result ." : "tar cf ../result .";
    List<Artifact.Builder> versions = new ArrayList<>();
    for (String version : List.of("1", "2")) {
      String script =
          "rm -rf root; mkdir -p root/%s; cd root; for f in app 'only %s' 'edited %s'; do echo %s >\"%s$f\"; done; %s"
              .formatted(
                  prefix + "lib",
                  version,
                  version,
                  version,
                  prefix + "lib/",
                  pack.replace("jar", System.getProperty("java.home") + "/bin/jar"));
      versions.add(
          server
              .serveArtifact(lastTaskId + "-" + version + name, createFile(directory, script))
              .setPath(path));
    }
    Artifact.Builder seed =
        server
            .serveArtifact(lastTaskId + "seed", "seed\n".getBytes(UTF_8))
            .setPath("data/lib/rows");
    long volumeId = lastTaskId + 2000;
    List<String> outputs = new ArrayList<>();

    for (int index : List.of(0, 0, 1, 0)) {
      TaskLaunch.Builder launch =
          createTask(
                  "cd data/lib; echo $(grep . *); sleep .02; for f in rows edited*; do printf x >>\"$f\"; done")
              .setVolumeId(volumeId)
              .setSlotIndex((int) volumeId);
      VolumeMount.Builder volume = VolumeMount.newBuilder().setPath("data");
      launch
          .getTemplateBuilder()
          .addArtifacts(versions.get(index))
          .addArtifacts(seed)
          .addVolumes(
              volumeKind.equals("host") ? volume.setHostVolume("shared") : volume.setName("d"));
      assertThat(gateway.runTask(launch).getDetail()).isEmpty();
      outputs.add(gateway.readStdout(lastTaskId).strip());
    }

    assertThat(outputs)
        .containsExactly(
            "app:1 edited 1:1 only 1:1 rows:seed",
            "app:1 edited 1:1 edited 1:x only 1:1 rows:seed rows:x",
            "app:2 edited 1:1 edited 1:xx edited 2:2 only 2:2 rows:seed rows:xx",
            "app:1 edited 1:1 edited 2:2 edited 2:x only 1:1 rows:seed rows:xxx");
    Programs.runProgram(
        List.of(
            "find", "" + worker.tokenFile.resolveSibling("exposed"), "-mindepth", "1", "-delete"));
  }

  @Test
  void volumeWithoutARecordGetsNewFilesAndKeepsThoseThatTheTaskWrote(@TempDir Path directory)
      throws Exception {
    cacheAsRelease020(
        createFile(
            directory,
            "mkdir data; echo old | tee data/app >data/rows; touch -d @1000000000 data/*; tar cf result --remove-files data"));
    TaskLaunch.Builder earlier =
        createTask("cd data; echo old >app; touch -d @1000000000 app; echo mine >rows");
    TaskLaunch.Builder later = createTask("cat data/app data/rows; ls -A empty");
    byte[] archive =
        createFile(directory, "mkdir data; echo new | tee data/app >data/rows; tar cf result data");
    later.getTemplateBuilder().addArtifacts(server.serveArtifact("unrecorded.tar", archive));
    for (TaskLaunch.Builder launch : List.of(earlier, later)) {
      launch
          .setVolumeId(1999)
          .setSlotIndex(1999)
          .getTemplateBuilder()
          .addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"))
          .addVolumes(VolumeMount.newBuilder().setName("e").setPath("empty"));
      gateway.runTask(launch);
    }

    assertThat(gateway.readStdout(later.getTaskId())).isEqualTo("new\nmine\n");
  }

  @Test
  void plainArtifactWithoutARecordIsReplacedUnlessTheTaskHasWrittenIt() throws Exception {
    cacheAsRelease020("old\n".getBytes(UTF_8));
    runWithVolume(
        1998,
        "echo old >old; cd data; for f in app rows; do install ../old $f; done; sleep .1; echo mine >rows");

    assertThat(
            runWithVolume(
                1998,
                "cat data/app data/rows",
                server.serveArtifact("app", "new\n".getBytes(UTF_8)).setPath("data/"),
                server.serveArtifact("rows", "seed\n".getBytes(UTF_8)).setPath("data/")))
        .isEqualTo("new\nmine\n");
  }

  /** N723. */
  @Test
  void addedArtifactFailsTheStartForADifferentFile(@TempDir Path directory) throws Exception {
    runWithVolume(1997, "echo mine >data/rows; touch -d 2020-01-01 data/rows data");

    assertConflictLeavesRows(1997, serveArchive(directory, "echo seed | tee app >rows"));

    assertThat(runWithVolume(1997, "ls data")).isEqualTo("rows\n");
  }

  private void assertConflictLeavesRows(int volumeId, Artifact.Builder... artifacts)
      throws Exception {
    assertThat(runWithVolume(volumeId, "true", artifacts))
        .contains("START_FAILED", "artifacts: the volume already has a file data/rows ");
    assertThat(worker.dataDirectory.resolve("volumes/job.%s/d/rows".formatted(volumeId)))
        .hasContent("mine");
  }

  @Test
  void changedArtifactLosesNoDataOfTheTask() throws Exception {
    runWithVolume(
        1996,
        "sleep .02; echo mine >data/rows; echo edited >data/app",
        server.serveArtifact("app-1", "1\n".getBytes(UTF_8)).setPath("data/app"));

    Artifact.Builder second =
        server.serveArtifact("app-2", "2\n".getBytes(UTF_8)).setPath("data/app");

    assertConflictLeavesRows(
        1996, second, server.serveArtifact("added", "seed\n".getBytes(UTF_8)).setPath("data/rows"));
    assertThat(runWithVolume(1996, "cd data; cat app rows .tiller-artifacts/replaced/app", second))
        .isEqualTo("2\nmine\nedited\n");
    assertThat(gateway.readLog(lastTaskId, true).getData().toStringUtf8())
        .contains("has replaced data/app, ", "backup is data/.tiller-artifacts/replaced/app\n");
  }

  @Test
  void volumeWithoutARecordKeepsWhatTheTaskRenamedOrMoved(@TempDir Path directory)
      throws Exception {
    byte[] seed =
        createFile(
            directory,
            "echo seed | tee routes >unused; touch -d @1000000000 *; tar cf result routes unused");
    cacheAsRelease020(seed);
    runWithVolume(
        1995,
        "echo mine >new; install new data/counter; echo seed >unused; touch -d @1000000000 new unused;"
            + " mv new data/routes; mv unused data");

    assertThat(
            runWithVolume(
                1995,
                "cat data/counter data/routes",
                server.serveArtifact("counter", "seed\n".getBytes(UTF_8)).setPath("data/"),
                server.serveArtifact("seed-1.tar", seed).setPath("data")))
        .isEqualTo("mine\nmine\n");
    byte[] successor = createFile(directory, "touch other; tar cf result other");
    assertThat(
            runWithVolume(
                1995, "ls data", server.serveArtifact("seed-2.tar", successor).setPath("data")))
        .isEqualTo("counter\nother\nroutes\n");
  }

  private static void cacheAsRelease020(byte[] content) throws IOException {
    Path cache = worker.dataDirectory.resolve("cache");
    Path entry = cache.resolve("artifact-" + Hashing.sha256().hashBytes(content));
    Files.setOwner(Files.createDirectories(entry), Files.getOwner(cache));
    Files.setAttribute(Files.write(entry.resolve("file"), content), "unix:mode", 0444);
  }

  /** The first archive ends early, which leaves the same state as a stop. */
  @Test
  void interruptedUnpackingLeavesNoTruncatedFile(@TempDir Path directory) throws Exception {
    byte[] archive = createFile(directory, "head -c 100000 /dev/zero >model; tar cf result model");
    runWithVolume(
        1990,
        "true",
        server.serveArtifact("cut.tar", Arrays.copyOf(archive, 51_200)).setPath("data"));
    assertThat(worker.dataDirectory.resolve("volumes/job.1990/d/model")).doesNotExist();

    assertThat(
            runWithVolume(
                1990,
                "wc -c <data/model",
                server.serveArtifact("whole.tar", archive).setPath("data")))
        .isEqualTo("100000\n");
  }

  @Test
  void artifactThatIsAddedBesideAChangedOneKeepsTheTasksData(@TempDir Path directory)
      throws Exception {
    runWithVolume(1989, "echo mine >data/rows", serveArchive(directory, "echo 1 | tee app >old"));

    assertConflictLeavesRows(
        1989, serveArchive(directory, "echo 2 >app"), serveArchive(directory, "echo seed >rows"));
    assertThat(worker.dataDirectory.resolve("volumes/job.1989/d/app")).hasContent("1");

    assertThat(runWithVolume(1989, "cat data/*", serveArchive(directory, "echo 2 >app")))
        .isEqualTo("2\nmine\n");
  }

  @Test
  void artifactThatIsAddedAfterARemovedOneKeepsTheTasksData(@TempDir Path directory)
      throws Exception {
    runWithVolume(1985, "true", serveArchive(directory, "touch app"));
    runWithVolume(1985, "echo mine >data/rows");

    assertConflictLeavesRows(1985, serveArchive(directory, "echo seed >rows"));
  }

  @Test
  void filesOfARemovedArtifactOutlastAnArtifactThatIsAddedLater(@TempDir Path directory)
      throws Exception {
    runWithVolume(1984, "true", serveArchive(directory, "echo 1 | tee app rows >static"));
    runWithVolume(1984, "sleep .02; echo mine >data/rows");

    assertThat(runWithVolume(1984, "cat data/*", serveArchive(directory, "echo 2 | tee app >rows")))
        .isEqualTo("2\nmine\n1\n");
  }

  @Test
  void artifactThatIsRemovedBesideAnUpdateIsReplacedWhenAddedAgain(@TempDir Path directory)
      throws Exception {
    Artifact.Builder plugin = serveArchive(directory, "echo 1 | tee plugin >rows");
    runWithVolume(1948, "true", serveArchive(directory, "echo 1 >app"), plugin);
    runWithVolume(1948, "sleep .02; echo mine >data/rows", serveArchive(directory, "echo 2 >app"));
    Artifact.Builder app = serveArchive(directory, "echo 3 >app");
    runWithVolume(1948, "true", app);

    assertThat(
            runWithVolume(
                1948, "cat data/*", app, serveArchive(directory, "echo 4 | tee plugin >rows")))
        .isEqualTo("3\n4\nmine\n");
  }

  @Test
  void failedVersionLeavesTheFilesOfARemovedArtifact(@TempDir Path directory) throws Exception {
    runWithVolume(1979, "true", serveArchive(directory, "echo 1 >rows"));
    runWithVolume(1979, "true");
    runWithVolume(1979, "true", serveArchive(directory, "echo 2 >rows"), serveInvalidArchive());

    assertThat(runWithVolume(1979, "cat data/rows")).isEqualTo("1\n");
    assertThat(runWithVolume(1979, "cat data/rows", serveArchive(directory, "echo 3 >rows")))
        .isEqualTo("3\n");
  }

  @Test
  void unchangedArtifactIsNotTheSuccessorOfARevertedOne(@TempDir Path directory) throws Exception {
    Artifact.Builder base = serveArchive(directory, "touch base");
    runWithVolume(1973, "true", base, serveArchive(directory, "echo 1 >app"));
    runWithVolume(1973, "true", base);

    assertThat(runWithVolume(1973, "cat data/app", base, serveArchive(directory, "echo 2 >app")))
        .isEqualTo("2\n");
  }

  @Test
  void revertRestoresFilesThatTheFailedVersionMadeDirectories(@TempDir Path directory)
      throws Exception {
    Artifact.Builder first = serveArchive(directory, "echo 1 >conf");
    runWithVolume(1972, "true", first);
    runWithVolume(
        1972,
        "true",
        serveArchive(directory, "mkdir conf; touch conf/main"),
        serveInvalidArchive());

    assertThat(runWithVolume(1972, "cat data/conf", first)).isEqualTo("1\n");
  }

  @Test
  void updatedArtifactIsNotTheSuccessorOfARemovedSeed(@TempDir Path directory) throws Exception {
    runWithVolume(
        1971,
        "true",
        serveArchive(directory, "touch rows"),
        serveArchive(directory, "touch app lib-1"));

    assertThat(runWithVolume(1971, "ls data", serveArchive(directory, "touch app lib-2")))
        .isEqualTo("app\nlib-2\nrows\n");
  }

  @Test
  void revertOfAChangedPathRestoresTheEarlierFiles(@TempDir Path directory) throws Exception {
    Artifact.Builder first = serveArchive(directory, "echo 1 >run").setPath("data/app");
    runWithVolume(1970, "true", first);
    runWithVolume(1970, "true", serveArchive(directory, "mkdir app; echo 2 >app/run"));

    assertThat(runWithVolume(1970, "cat data/app/run", first)).isEqualTo("1\n");
  }

  @Test
  void artifactOfARevertedVersionIsReplacedByTheNextRelease(@TempDir Path directory)
      throws Exception {
    Artifact.Builder stable = serveArchive(directory, "echo 1 >app");
    runWithVolume(1974, "true", stable);
    for (String release : List.of("2", "3")) {
      assertThat(
              runWithVolume(
                  1974,
                  "cat data/app data/lib/plugin",
                  serveArchive(directory, "echo %s >app".formatted(release)),
                  serveArchive(directory, "echo %s >plugin".formatted(release))
                      .setPath("data/lib")))
          .isEqualTo((release + "\n").repeat(2));
      runWithVolume(1974, "true", stable);
    }
  }

  @Test
  void revertAfterAFailedUnpackingGetsTheTasksChangesBack(@TempDir Path directory)
      throws Exception {
    Artifact.Builder first = serveArchive(directory, "echo 1 >rows");
    runWithVolume(1978, "sleep .02; echo mine >data/rows", first);
    runWithVolume(1978, "true", serveArchive(directory, "echo 2 >rows"), serveInvalidArchive());

    assertThat(runWithVolume(1978, "cat data/rows", first)).isEqualTo("mine\n");
  }

  @Test
  void versionWithAnAbsolutePathKeepsItsFilesAfterAFailedUnpacking(@TempDir Path directory)
      throws Exception {
    runWithVolume(1977, "true", serveArchive(directory, "echo seed >rows"), serveInvalidArchive());
    TaskLaunch.Builder launch =
        createTask("echo mine >/data/rows").setVolumeId(1977).setSlotIndex(1977);
    launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("d").setPath("/data"));
    assertThat(gateway.runTask(launch).getDetail()).isEmpty();

    assertThat(runWithVolume(1977, "cat data/rows", serveArchive(directory, "touch plugin")))
        .isEqualTo("mine\n");
  }

  @ParameterizedTest
  @CsvSource({
    "1976, absolute.tar, tar cPf ../result --transform 's|^|/|' *",
    "1975, plain.zip, $JAR cfM ../result *"
  })
  void restorationChangesNothingAboutTheOtherFiles(
      int volumeId, String name, String pack, @TempDir Path directory) throws Exception {
    byte[] archive =
        createFile(
            directory,
            "JAR=%s/bin/jar; mkdir root; cd root; touch empty; echo 1 | tee marker '[id]' >rows; %s"
                .formatted(System.getProperty("java.home"), pack));
    Artifact.Builder first = server.serveArtifact(lastTaskId + name, archive).setPath("data");
    runWithVolume(volumeId, "sleep .02; echo mine >data/rows; rm data/marker", first);
    runWithVolume(volumeId, "sleep .02; rm data/empty", first);
    runWithVolume(volumeId, "true", first);

    assertThat(runWithVolume(volumeId, "ls data", serveArchive(directory, "touch next")))
        .isEqualTo("next\nrows\n");
  }

  @Test
  void artifactThatIsAddedAgainIsThePredecessorOfTheNext(@TempDir Path directory) throws Exception {
    Artifact.Builder first = serveArchive(directory, "touch app-1");
    runWithVolume(1983, "true", first);
    runWithVolume(1983, "true");
    runWithVolume(1983, "true", first);

    assertThat(runWithVolume(1983, "ls data", serveArchive(directory, "touch app-2")))
        .isEqualTo("app-2\n");
  }

  @Test
  void versionWithoutArtifactsKeepsItsFilesAfterAFailedUnpacking(@TempDir Path directory)
      throws Exception {
    runWithVolume(1982, "true", serveArchive(directory, "echo seed >rows"), serveInvalidArchive());
    assertThat(runWithVolume(1982, "ls data; echo mine >data/rows")).isEmpty();

    assertThat(runWithVolume(1982, "cat data/rows", serveArchive(directory, "touch plugin")))
        .isEqualTo("mine\n");
  }

  @Test
  void interruptedRestorationLeavesNoTruncatedFile(@TempDir Path directory) throws Exception {
    Artifact.Builder artifact = serveArchive(directory, "echo whole >model");
    runWithVolume(1981, "rm data/model", artifact);
    runWithVolume(1981, "true", artifact, serveInvalidArchive());
    assertThat(worker.dataDirectory.resolve("volumes/job.1981/d/model")).doesNotExist();

    assertThat(runWithVolume(1981, "cat data/model", artifact)).isEqualTo("whole\n");
  }

  @Test
  void restoredFileIsDeletedWithItsArtifactButAChangedOneIsNot(@TempDir Path directory)
      throws Exception {
    Artifact.Builder first = serveArchive(directory, "echo 1 | tee app-1 >rows");
    runWithVolume(1980, "sleep .02; echo mine >data/rows", first);
    runWithVolume(1980, "true", serveArchive(directory, "touch app-2"), serveInvalidArchive());
    assertThat(runWithVolume(1980, "ls data", first)).isEqualTo("app-1\nrows\n");

    assertThat(runWithVolume(1980, "ls data", serveArchive(directory, "touch app-3")))
        .isEqualTo("app-3\nrows\n");
  }

  private static Artifact.Builder serveInvalidArchive() {
    return server
        .serveArtifact(lastTaskId + "-invalid.tar", "invalid".repeat(200).getBytes(UTF_8))
        .setPath("tools");
  }

  @Test
  void readOnlyDirectoryOfAnArtifactBlocksNoUnpacking(@TempDir Path directory) throws Exception {
    for (int version = 1; version <= 2; version++) {
      byte[] archive =
          createFile(
              directory,
              "mkdir -p lib; echo %d >lib/a; tar cf result --mode=a-w lib lib/a"
                  .formatted(version));
      Artifact.Builder artifact = server.serveArtifact(lastTaskId + "-read-only.tar", archive);

      assertThat(runWithVolume(1988, "cat data/lib/a", artifact.setPath("data")))
          .isEqualTo(version + "\n");
    }
  }

  /** N902: the root file system of Fedora has such an /etc/shadow. */
  @Test
  void fileWithoutReadPermissionIsUnpackedAndUpdated(@TempDir Path directory) throws Exception {
    for (int version = 1; version <= 2; version++) {
      byte[] archive =
          createFile(
              directory,
              "truncate -s %1$d shadow; tar cf result --mode=0 --mtime=@%1$d shadow"
                  .formatted(version));
      Artifact.Builder artifact = server.serveArtifact(lastTaskId + "-unreadable.tar", archive);

      assertThat(runWithVolume(1830, "stat -c '%a %s %Y' data/shadow", artifact.setPath("data")))
          .isEqualTo("0 %1$d %1$d\n".formatted(version));
    }
  }

  @Test
  void changedArtifactReplacesADirectoryWithAFileOrALink(@TempDir Path directory) throws Exception {
    runWithVolume(1987, "true", serveArchive(directory, "mkdir -p lib/a run; touch lib/a/b run/c"));

    assertThat(
            runWithVolume(
                1987,
                "cat data/lib data/run",
                serveArchive(directory, "echo 2 >run; ln -s run lib")))
        .isEqualTo("2\n2\n");
  }

  @Test
  void oldFilesOfAnArtifactAreRemovedAfterAChangeOfTheUser(@TempDir Path directory)
      throws Exception {
    assumeTrue(user == User.ROOT);
    runWithVolume(
        1986, "sleep .02; echo mine >data/rows", serveArchive(directory, "touch app-1 rows"));
    TaskLaunch.Builder launch = createTask("ls data").setVolumeId(1986).setSlotIndex(1986);
    launch
        .getTemplateBuilder()
        .setUser("daemon")
        .addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"))
        .addArtifacts(serveArchive(directory, "touch app-2"));

    gateway.runTask(launch);

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("app-2\nrows\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskWithoutArtifactsWaitsForAnUnpackingIntoASecondVolume(
      boolean simulatesOtherWorker, @TempDir Path directory) throws Exception {
    var hostVolume = VolumeMount.newBuilder().setHostVolume("shared").setPath("shared");
    TaskLaunch.Builder unpacking =
        createTask("true").setJobName("lock").setVolumeId(simulatesOtherWorker ? 1949 : 1950);
    // The unpacking blocks on its last download, which is a FIFO.
    Artifact.Builder blocking =
        server.serveArtifact("fifo-" + lastTaskId, ("fifo" + lastTaskId).getBytes(UTF_8));
    runWithMounts(1952, List.of(), "true", blocking);
    Path fifo;
    try (var entries =
        Files.newDirectoryStream(
            worker.dataDirectory.resolve("cache"), "*" + blocking.getSha256())) {
      fifo = entries.iterator().next().resolve("file");
    }
    Files.delete(fifo);
    Programs.runProgram(List.of("mkfifo", "-m", "666", fifo.toString()));
    unpacking
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"))
        .addVolumes(hostVolume)
        .addArtifacts(serveArchive(directory, "touch seed"))
        .addArtifacts(serveArchive(directory, "touch app").setPath("shared/lock"))
        .addArtifacts(blocking);
    TaskLaunch.Builder reader = createTask("ls shared/lock/app").setJobName("lock");
    reader.getTemplateBuilder().addVolumes(hostVolume);

    gateway.launchTask(unpacking);
    try (var _ = Files.newOutputStream(fifo)) {
      if (simulatesOtherWorker) {
        // Another worker shares the host volume, but has its own lock file for the job.
        for (Path file : listJobLockFiles()) {
          Files.delete(file);
        }
      }
      gateway.launchTask(reader);
      waitUntil("the reader's wait for the lock", () -> isWaitingForLock());
    }

    assertThat(gateway.waitForEnd(unpacking.getTaskId()).getDetail()).isEmpty();
    assertThat(gateway.waitForEnd(reader.getTaskId()).getStopReason())
        .isEqualTo(StopReason.COMPLETED);
    TaskLaunch.Builder cleanup = createTask("rm -r shared/lock shared/.tiller-artifacts");
    cleanup.getTemplateBuilder().addVolumes(hostVolume);
    assertThat(gateway.runTask(cleanup).getStopReason()).isEqualTo(StopReason.COMPLETED);
  }

  @Test
  void unpackingOutsideOfAHostVolumeDoesNotWaitForTheJobsLock(@TempDir Path directory)
      throws Exception {
    TaskLaunch.Builder launch = createTask("true").setJobName("unlocked");
    launch
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setHostVolume("shared").setPath("shared"))
        .addArtifacts(serveArchive(directory, "touch app"));
    gateway.runTask(launch);
    List<String> command = new ArrayList<>();
    listJobLockFiles().forEach(file -> command.addAll(List.of("flock", file.toString())));
    command.addAll(List.of("sh", "-c", "echo locked; read _"));
    Process lockHolder = new ProcessBuilder(command).start();

    try (var _ = lockHolder.getOutputStream()) {
      assertThat(lockHolder.inputReader(UTF_8).readLine()).isEqualTo("locked");
      assertThat(gateway.runTask(launch.setTaskId(++lastTaskId)).getStopReason())
          .isEqualTo(StopReason.COMPLETED);
    }
  }

  private static List<Path> listJobLockFiles() throws IOException {
    try (var files =
        Files.newDirectoryStream(worker.dataDirectory.resolve("run"), "artifacts-*.lock")) {
      return ImmutableList.copyOf(files);
    }
  }

  @Test
  void zipIsNotComparedForARestorationOrARevert() throws Exception {
    var content = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(content)) {
      zip.putNextEntry(new ZipEntry("kept"));
      zip.putNextEntry(new ZipEntry("deleted"));
    }
    Artifact.Builder artifact =
        server.serveArtifact("compared.zip", content.toByteArray()).setPath("data");
    // A read of the file would advance its access time, which is older than its ctime.
    runWithVolume(
        1951, "rm data/deleted; echo mine >data/kept; touch -a -d @1 data/kept", artifact);
    String script = "stat -c %X data/kept; ls data/deleted";

    assertThat(runWithVolume(1951, script, artifact)).isEqualTo("1\ndata/deleted\n");
    runWithVolume(1951, "true");
    assertThat(runWithVolume(1951, script, artifact)).isEqualTo("1\ndata/deleted\n");
  }

  /** flock replaces itself with its command once it has the lock. */
  private static boolean isWaitingForLock() {
    return worker
        .getSupervisor()
        .descendants()
        .anyMatch(process -> process.info().command().orElse("").endsWith("/flock"));
  }

  /** Returns an archive of the files that {@code script} writes, with the path {@code data}. */
  private static Artifact.Builder serveArchive(Path directory, String script) throws IOException {
    Path parent = Files.createTempDirectory(directory, "archive");
    byte[] archive = createFile(parent, "mkdir root; cd root; " + script + "; tar cf ../result .");
    return server.serveArtifact(parent.getFileName() + ".tar", archive).setPath("data");
  }

  @Test
  void unpackerRunsOnlyIfAVolumeLacksSomething(@TempDir Path directory) throws Exception {
    Artifact.Builder artifact = serveArchive(directory, "mkdir logs; touch app");
    // Each run of the unpacker replaces this file, which the task then links.
    String script =
        "cd data; echo *; cd .tiller-artifacts; stat -c %h */complete.list; ln -f */complete.list ../.link || :";
    runWithVolume(1953, script, artifact);

    assertThat(runWithVolume(1953, script + "; rmdir ../logs", artifact))
        .isEqualTo("app logs\n2\n");
    assertThat(runWithVolume(1953, script, artifact)).isEqualTo("app logs\n1\n");
    assertThat(runWithVolume(1953, script)).isEqualTo("app logs\n1\n");
    assertThat(runWithVolume(1953, script)).isEqualTo("app logs\n2\n");
  }

  @Test
  void smallLimitsOfTheTaskDoNotApplyToTheUnpacker(@TempDir Path directory) throws Exception {
    TaskLaunch.Builder launch = createTask("exec cat data/app");
    launch
        .getTemplateBuilder()
        .addArtifacts(serveArchive(directory, "echo 1 >app"))
        .getResourcesBuilder()
        .setProcessCount(4)
        .setMemoryMib(16);

    assertThat(gateway.runTask(launch).getDetail()).isEmpty();
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("1\n");
  }

  @Test
  void signatureOfAnArchiveIsAPlainFile() throws Exception {
    Artifact.Builder signature = server.serveArtifact("app.tar.sig", "signed".getBytes(UTF_8));

    assertThat(runWithVolume(1994, "cat app.tar.sig", signature)).isEqualTo("signed");
  }

  @Test
  void lastMemberOfAnArchiveReplacesAnEarlierOneButNoOtherFile(@TempDir Path directory)
      throws Exception {
    byte[] archive =
        createFile(
            directory,
            "echo old | tee a 'b [1]' >c; tar cf result a b* c; echo new | tee a b* >c; tar rf result ./a b* c");

    assertThat(
            runWithVolume(
                1993,
                "cat a b* c",
                server.serveArtifact("earlier", "earlier".getBytes(UTF_8)).setPath("c"),
                server.serveArtifact("appended.tar", archive)))
        .isEqualTo("new\nnew\nearlier");
  }

  @Test
  void plainArtifactIsNotOmittedForADirectory() {
    TaskLaunch.Builder launch = createTask("true");
    launch
        .getTemplateBuilder()
        .addFiles(InlineFile.newBuilder().setPath("conf/app"))
        .addArtifacts(server.serveArtifact("omitted", new byte[2]).setPath("conf"));

    assertThat(gateway.runTask(launch).getDetail()).contains("cannot overwrite directory");
  }

  /** Returns the task's stdout, followed by its report and stderr unless it has completed. */
  private String runWithVolume(int volumeId, String script, Artifact.Builder... artifacts)
      throws Exception {
    return runWithMounts(volumeId, List.of("data"), script, artifacts);
  }

  /** Mounts one volume at each of {@code paths}. */
  private String runWithMounts(
      int volumeId, List<String> paths, String script, Artifact.Builder... artifacts)
      throws Exception {
    TaskLaunch.Builder launch = createTask(script).setVolumeId(volumeId).setSlotIndex(volumeId);
    for (String path : paths) {
      launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("d").setPath(path));
    }
    List.of(artifacts).forEach(launch.getTemplateBuilder()::addArtifacts);
    TaskReport report = gateway.runTask(launch);
    String stdout = gateway.readStdout(launch.getTaskId());
    return report.getStopReason() == StopReason.COMPLETED
        ? stdout
        : "%sreport: %sstderr: %s"
            .formatted(
                stdout, report, gateway.readLog(launch.getTaskId(), true).getData().toStringUtf8());
  }

  @Test
  void namespaceCannotTakeAllExecSessions() throws Exception {
    List<Long> taskIds = new ArrayList<>();
    for (String jobName : List.of("busy/job", "other/job")) {
      TaskLaunch.Builder launch = createTask("exec sleep 600").setJobName(jobName);
      gateway.launchTask(launch);
      gateway.waitForReport(launch.getTaskId(), TaskReport::getHealthy);
      taskIds.add(launch.getTaskId());
    }

    for (int index = 0; index < 32; index++) {
      assertThat(startExecSession(taskIds.getFirst(), index).getError()).isEmpty();
    }

    LogChunk refusal = startExecSession(taskIds.getFirst(), 32);
    assertThat(refusal.getError()).contains("commands are running");
    assertThat(refusal.getExceedsShare()).isTrue();
    assertThat(startExecSession(taskIds.getLast(), 0).getError()).isEmpty();
    taskIds.forEach(gateway::stopTask);
    taskIds.forEach(gateway::waitForEnd);
  }

  private LogChunk startExecSession(long taskId, int sessionId) throws Exception {
    ExecInput.Builder input =
        ExecInput.newBuilder().setSessionId("" + sessionId).addCommand("sleep").addCommand("600");
    return gateway.sendLogRequest(LogRequest.newBuilder().setTaskId(taskId).setExec(input));
  }

  @Test
  void hostVolumeIsRefusedToANamespaceToWhichItIsNotOffered() {
    List<String> details = new ArrayList<>();
    for (String namespace : List.of("ops", "team")) {
      TaskLaunch.Builder launch = createTask("true").setJobName(namespace + "/shipper");
      launch
          .getTemplateBuilder()
          .addVolumes(VolumeMount.newBuilder().setHostVolume("shared").setPath("shared"))
          .addVolumes(VolumeMount.newBuilder().setHostVolume("logs").setPath("logs"));
      details.add(gateway.runTask(launch).getDetail());
    }

    assertThat(details.getFirst()).isEmpty();
    assertThat(details.getLast()).contains("does not offer host volume logs to namespace team");
    assertThat(worker.getAttribute("host_volume_namespaces.logs")).isEqualTo("default,ops");
  }

  @Test
  void stopEndsADownload() {
    TaskLaunch.Builder launch = createTask("true");
    launch
        .getTemplateBuilder()
        .addArtifacts(
            server.serveArtifact(
                "stalled", new byte[1], new CompletableFuture<>(), new AtomicInteger()));
    gateway.launchTask(launch);
    waitUntil("curl", () -> isDownloading());

    gateway.stopTask(lastTaskId);

    gateway.waitForEnd(lastTaskId);
    waitUntil("the end of curl", () -> !isDownloading());
  }

  @Test
  void plainArtifactIsExecutableAndItsHashIsChecked(@TempDir Path directory) throws Exception {
    byte[] program = createFile(directory, "printf '#!/bin/sh\\necho ran' >result");
    TaskLaunch.Builder valid = createTask("./program; bin/tool");
    Artifact.Builder artifact = server.serveArtifact("program", program);
    valid.getTemplateBuilder().addArtifacts(artifact).addArtifacts(artifact.setPath("bin/tool"));
    TaskLaunch.Builder corrupt = createTask("true");
    corrupt.getTemplateBuilder().addArtifacts(artifact.setSha256("0".repeat(64)));

    gateway.runTask(valid);

    assertThat(gateway.readStdout(valid.getTaskId())).isEqualTo("ran\nran\n");
    assertThat(gateway.runTask(corrupt).getDetail()).contains("sha256", "expected 0000");
  }

  @Test
  void archiveCannotWriteOutsideTheTask(@TempDir Path directory) throws Exception {
    Path outside = worker.dataDirectory.resolve("tls");
    Files.createSymbolicLink(directory.resolve("link"), outside);
    byte[] archive =
        createFile(
            directory,
            "touch a b; tar -cPf result link a b --transform 's,^a$,link/new,;s,^b$,../../../tls/new,'");
    TaskLaunch.Builder launch = createTask("true");
    launch.getTemplateBuilder().addArtifacts(server.serveArtifact("escape.tar", archive));

    assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.START_FAILED);
    assertThat(outside.resolve("new")).doesNotExist();
  }

  @Test
  void slotVolumeOutlastsItsTaskAndIsHiddenFromOtherSlots() throws Exception {
    for (int slotIndex : List.of(1000, 1000, 1001)) {
      TaskLaunch.Builder launch =
          createTask("echo $TILLER_SLOT >>data/rows; cat data/rows ../../../volumes/*/*/rows")
              .setSlotIndex(slotIndex)
              .setVolumeId(slotIndex);
      launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"));
      gateway.runTask(launch);
    }

    assertThat(gateway.readStdout(lastTaskId - 1)).isEqualTo("1000\n1000\n");
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("1001\n");

    gateway.deleteVolume(1000);
    Path volumes = worker.dataDirectory.resolve("volumes");
    waitUntil("the deletion", () -> !Files.exists(volumes.resolve("job.1000")));
    assertThat(volumes.resolve("job.1001/d/rows")).exists();
  }

  @Test
  void hostVolumeShowsLogsAndHonorsReadOnly() throws Exception {
    gateway.runTask(createTask("echo logged"));
    TaskLaunch.Builder shipper =
        createTask(
            "cat /shipped/logs/job.*." + lastTaskId + "/stdout.0; touch /shipped/logs/x rw/a ro/b");
    shipper
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setHostVolume("logs").setPath("/shipped/logs"))
        .addVolumes(VolumeMount.newBuilder().setHostVolume("shared").setPath("rw"))
        .addVolumes(
            VolumeMount.newBuilder().setHostVolume("shared").setPath("ro").setReadOnly(true));

    gateway.runTask(shipper);

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("logged\n");
    assertThat(worker.tokenFile.resolveSibling("exposed").toFile().list())
        .containsExactlyInAnyOrder("a", "private");
    assertThat(worker.dataDirectory.resolve("tasks/logs/x")).doesNotExist();
    assertThat(Path.of("/shipped")).doesNotExist();
    assertThat(worker.listCapabilities()).contains("host_volume.logs", "host_volume.shared");
  }

  @Test
  void userIsLimitedToThoseAllowed() throws Exception {
    assumeTrue(user == User.ROOT);
    TaskLaunch.Builder allowed = createTask("touch new && id -un");
    allowed.getTemplateBuilder().setUser("daemon");
    TaskLaunch.Builder refused = createTask("true");
    refused.getTemplateBuilder().setUser("root");

    gateway.runTask(allowed);

    assertThat(gateway.readStdout(allowed.getTaskId())).isEqualTo("daemon\n");
    assertThat(gateway.runTask(refused).getDetail())
        .isEqualTo("the worker has no --allow-user=root");
    assertThat(worker.listCapabilities()).contains("user.daemon").doesNotContain("user.app");
  }

  @Test
  void diskLimitEndsARunningTaskAndFailsAFinishedOne() {
    for (String ending : List.of("exec sleep 1000", "true")) {
      TaskLaunch.Builder launch =
          createTask("head -c 3M /dev/urandom | tee new >/tmp/new; " + ending);
      launch.getTemplateBuilder().getResourcesBuilder().setDiskMib(5);

      TaskReport report = gateway.runTask(launch);

      assertThat(report.getStopReason()).isEqualTo(StopReason.FAILED);
      assertThat(report.getDetail()).startsWith("exceeded its disk limit of 5 MiB");
    }
    TaskLaunch.Builder small = createTask("head -c 3M /dev/urandom >new");
    small.getTemplateBuilder().getResourcesBuilder().setDiskMib(5);
    assertThat(gateway.runTask(small).getStopReason()).isEqualTo(StopReason.COMPLETED);
  }

  private static boolean isDownloading() {
    return worker
        .getSupervisor()
        .children()
        .anyMatch(process -> process.info().command().orElse("").endsWith("/curl"));
  }

  private static TaskLaunch.Builder createTask(String script) {
    return createLaunch(++lastTaskId, "sh", "-c", script);
  }
}
