package dev.tiller.worker;

import static dev.tiller.worker.Launches.addVariable;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Arguments, variables, mounts, users, capabilities and limits of real tasks. */
@ParameterizedClass
@EnumSource(User.class)
record TaskConfigurationTest(User user) {
  private static final List<String> HOST_AND_CONTAINER = List.of("", "tools");

  private static TestRegistry registry;
  private static Path registryDirectory;
  private static TestWorker worker;
  private static long lastTaskId;

  @BeforeAll
  static void startRegistry(@TempDir Path directory) throws IOException {
    registryDirectory = directory;
    registry = new TestRegistry(directory, "tools", "links", "shell-entrypoint");
  }

  @AfterAll
  static void stopRegistry() throws Exception {
    if (registry != null) {
      registry.stopRegistry();
    }
  }

  @BeforeParameterizedClassInvocation
  static void startWorker(User user, @TempDir Path directory) throws Exception {
    worker = registry.startWorker(user, directory);
  }

  @AfterParameterizedClassInvocation
  static void stopWorker() throws Exception {
    if (worker != null) {
      worker.close();
      worker = null;
    }
  }

  @Test
  void argsFollowTheEntrypointAndReplaceTheImagesCommand() throws Exception {
    TaskLaunch.Builder launch = addVariable(createLaunch(++lastTaskId, "/etc/${A}"), "A", "group");
    launch.getTemplateBuilder().setImage(registry.getImage("tools")).setArgCount(1);

    assertThat(runSuccessfully(launch)).isEqualTo("root:x:0:\napp:x:102:\n");
  }

  @Test
  void valueDoesNotBecomeCodeOfAShellEntrypoint() throws Exception {
    TaskLaunch.Builder launch = addVariable(createLaunch(++lastTaskId, "echo ${A}"), "A", "a;id");
    launch.getTemplateBuilder().setImage(registry.getImage("shell-entrypoint")).setArgCount(1);

    assertThat(runSuccessfully(launch)).isEqualTo("a;id\n");
  }

  @Test
  void onlyVariablesWithReferencesAreExpanded() throws Exception {
    for (String image : HOST_AND_CONTAINER) {
      TaskLaunch.Builder launch = createTask(image, "").addPorts(20_001);
      addVariable(launch, "LITERAL", "${TILLER_PORT_HTTP}");
      addVariable(launch, "FROM_FILE", "replaced");
      addVariable(launch, "node.name-1", "it's ${x} \\_");
      addReference(launch, "A", "${Z} ${LITERAL} ${UNSET} $${Z} ${FROM_FILE}");
      addReference(launch, "Z", ":${TILLER_PORT_HTTP}");
      addReference(launch, "PATH", "/extra:${PATH}");
      launch
          .getTemplateBuilder()
          .clearCommand()
          .addCommand("env")
          .addFiles(createFile("vars", "FROM_FILE=\"${Z}\"\nOPTIND=7").setEnv(true))
          .getResourcesBuilder()
          .addPortNames("http");

      assertThat(runSuccessfully(launch).lines())
          .contains(
              "A=:20001 ${TILLER_PORT_HTTP} ${UNSET} ${Z} ${Z}",
              "LITERAL=${TILLER_PORT_HTTP}",
              "OPTIND=7",
              "node.name-1=it's ${x} \\_")
          .anyMatch(line -> line.startsWith("PATH=/extra:/"))
          .noneMatch(line -> line.startsWith("TILLER_ALIAS"));
    }
  }

  @Test
  void invalidEnvFileFailsTheStartWithoutShowingItsContent() throws Exception {
    TaskLaunch.Builder launch = createTask("", "true");
    launch.getTemplateBuilder().addFiles(createFile("vars", "A=1\nhunter2\n").setEnv(true));

    assertThat(getStartError(launch)).endsWith("env file vars: line 2 is not NAME=VALUE");
  }

  @Test
  void expansionOfVariablesIsBounded() throws Exception {
    TaskLaunch.Builder launch = addVariable(createTask("", "true"), "V0", "x".repeat(100));
    for (int index = 1; index < 40; index++) {
      addReference(launch, "V" + index, "${V%d}".formatted(index - 1).repeat(2));
    }

    assertThat(getStartError(launch)).contains("the variables in env expand to more than");
  }

  @Test
  void linksOfAnImageLeadAFileNowhereOutsideTheContainer() throws Exception {
    TaskLaunch.Builder launch = createTask("links", "cat /outside/a /srv/b /etc/image /etc/hosts");
    launch
        .getTemplateBuilder()
        .addFiles(createFile("/outside/a", "a"))
        .addFiles(createFile("/etc/up/b", "b"))
        .addFiles(createFile("/etc/image", "c"))
        .addFiles(createFile("/etc/hosts", "d"));

    assertThat(runSuccessfully(launch)).isEqualTo("abcd");
    assertThat(registryDirectory.resolve("a")).doesNotExist();
  }

  @Test
  void workerChecksAbsolutePathsAgain() throws Exception {
    for (String path : List.of("/etc/../../../x", "/proc/x", "//x", "/task/x")) {
      TaskLaunch.Builder launch = createTask("tools", "true");
      launch.getTemplateBuilder().addFiles(createFile(path, ""));

      assertThat(getStartError(launch)).isEqualTo("invalid absolute path \"%s\"", path);
    }
  }

  @Test
  void templateInsideAVolumeIsUpdatedAndThenDeleted() throws Exception {
    String script =
        "cat /data/conf; trap 'exec cat /data/conf' HUP; touch /task/started; while :; do usleep 20000; done";
    TaskLaunch.Builder launch = createTask("tools", script);
    long taskId = launch.getTaskId();
    InlineFile.Builder file =
        createFile("/data/conf", "old text,").setTemplate(true).setOnChange("SIGHUP");
    launch.getTemplateBuilder().addFiles(file).addVolumes(createMount("", "/data").setName("d"));
    worker.gateway.launchTask(launch.setVolumeId(taskId));
    TaskInputs.Builder inputs = TaskInputs.newBuilder().addTaskIds(taskId).addFiles(file);
    worker.gateway.sendInputs(inputs.setSequence(1));
    Path taskDirectory = worker.dataDirectory.resolve("tasks/" + taskId);
    waitUntil("the task's start", () -> Files.exists(taskDirectory.resolve("work/started")));

    worker.gateway.sendInputs(inputs.setFiles(0, file.setContent("new")).setSequence(2));

    worker.gateway.waitForEnd(taskId);
    assertThat(worker.gateway.readStdout(taskId)).isEqualTo("old text,new");
    waitUntil("the deletion", () -> !Files.exists(taskDirectory.resolve("sandboxes")));
  }

  @Test
  void artifactsAppearAtAbsolutePaths(@TempDir Path directory) throws Exception {
    try (var server = new ArtifactServer()) {
      byte[] archive =
          ArtifactServer.createFile(directory, "echo page >index; tar cf result index");
      TaskLaunch.Builder launch =
          createTask(
              "tools", "cat /srv/www/*; /usr/bin/tool; echo >>/usr/bin/tool || echo refused");
      launch
          .getTemplateBuilder()
          .addFiles(createFile("/srv/www/robots", "robots\n"))
          .addArtifacts(server.serveArtifact("site.tar", archive).setPath("/srv/www"))
          .addArtifacts(
              server
                  .serveArtifact("tool", "#!/bin/sh\necho tool".getBytes(UTF_8))
                  .setPath("/usr/bin/"));

      assertThat(runSuccessfully(launch)).isEqualTo("page\nrobots\ntool\nrefused\n");
    }
  }

  @Test
  void subPathIsCreatedAndMayBeAFileOrAnInternalLink() throws Exception {
    for (String image : HOST_AND_CONTAINER) {
      long volumeId = ++lastTaskId;
      String script = "echo kept >/part/file; ln -s b/file /whole/a/link";
      runSuccessfully(createVolumeTask(image, volumeId, "a/b", script));

      assertThat(runSuccessfully(createVolumeTask(image, volumeId, "a/link", "cat /part")))
          .isEqualTo("kept\n");
    }
  }

  @Test
  void subPathDoesNotFollowALinkOutOfItsVolume() throws Exception {
    long volumeId = ++lastTaskId;
    String script = "cd /whole; ln -s /etc absolute; ln -s .. relative; ln -s /missing dangling";
    runSuccessfully(createVolumeTask("tools", volumeId, "a", script));

    for (String image : HOST_AND_CONTAINER) {
      for (String subPath : List.of("absolute", "absolute/passwd", "relative/new", "dangling")) {
        assertThat(getStartError(createVolumeTask(image, volumeId, subPath, "true")))
            .isEqualTo("sub_path \"%s\" does not exist, or leads out of the volume", subPath);
      }
      assertThat(getStartError(createVolumeTask(image, volumeId, "a/../..", "true")))
          .isEqualTo("sub_path \"a/../..\" is invalid");
    }
  }

  @Test
  void subPathShowsNothingThatTheWholeVolumeHides() throws Exception {
    Path volume = worker.tokenFile.resolveSibling("read only");
    Files.writeString(
        Files.createDirectories(volume.resolve("hidden directory")).resolve("key"), "key");
    assertThat(getStartError(createHostVolumeTask("hidden directory/key")))
        .endsWith("does not exist, or leads out of the volume");
    assumeTrue(user == User.ROOT);
    Path closed = Files.createDirectory(volume.resolve("closed"));
    Files.setAttribute(Files.writeString(closed.resolve("key"), "key"), "unix:mode", 0644);

    Files.setAttribute(closed, "unix:mode", 0700);
    assertThat(getStartError(createHostVolumeTask("closed/key"))).endsWith("may not search");
    Files.setAttribute(closed, "unix:mode", 0701);
    assertThat(runSuccessfully(createHostVolumeTask("closed/key"))).isEqualTo("key");
  }

  @Test
  void userMayHaveAGroup() throws Exception {
    assumeTrue(user == User.ROOT);
    String script = "id -u; id -G";
    TaskLaunch.Builder container = createTask("tools", script);
    container.getTemplateBuilder().setUser("app:55");
    assertThat(runSuccessfully(container)).isEqualTo("101\n55\n");
    TaskLaunch.Builder host = createTask("", script);
    host.getTemplateBuilder().setUser("1234:daemon");
    assertThat(runSuccessfully(host)).isEqualTo("1234\n1\n");

    TaskLaunch.Builder otherGroup = createTask("", script);
    otherGroup.getTemplateBuilder().setUser("daemon:root");
    assertThat(getStartError(otherGroup)).isEqualTo("the worker has no --allow-user=daemon:root");
    assertThat(worker.listCapabilities()).contains("container_user.1234", "user.1234:daemon");
  }

  @Test
  void containerGetsOnlyTheCapabilitiesThatItsWorkerAllows() throws Exception {
    assertThat(worker.listCapabilities()).contains("cap_add.SYS_PTRACE");
    for (String name : user == User.ROOT ? List.of("", "app") : List.of("")) {
      TaskLaunch.Builder launch = createTask("tools", "grep -E 'Cap(Eff|Bnd)' /proc/self/status");
      launch
          .getTemplateBuilder()
          .setUser(name)
          .addCapDrop("ALL")
          .addCapAdd("CHOWN")
          .addCapAdd("SYS_PTRACE");
      assertThat(runSuccessfully(launch))
          .isEqualTo("CapEff:\t0000000000080001\nCapBnd:\t0000000000080001\n");
    }
    TaskLaunch.Builder refused = createTask("tools", "true");
    refused.getTemplateBuilder().addCapAdd("SYS_ADMIN");
    assertThat(getStartError(refused)).isEqualTo("the worker has no --allow-capability=SYS_ADMIN");
  }

  @Test
  void taskMayExceedItsReservedMemoryUpToItsLimit() throws Exception {
    assumeTrue(!worker.getAttribute("cgroups").equals("none"));
    String script = "cat /proc/self/oom_score_adj; dd if=/dev/zero of=/dev/null count=1 bs=";
    TaskLaunch.Builder within = createTask("", script + "48M");
    within.getTemplateBuilder().getResourcesBuilder().setMemoryMib(16).setMemoryLimitMib(96);
    assertThat(runSuccessfully(within)).isEqualTo("1000\n");

    TaskLaunch.Builder beyond = createTask("", script + "128M");
    beyond.getTemplateBuilder().setResources(within.getTemplate().getResources());
    assertThat(worker.gateway.runTask(beyond).getDetail())
        .isEqualTo("exceeded its memory limit of 96 MiB");
  }

  private static TaskLaunch.Builder createTask(String image, String script) throws IOException {
    TaskLaunch.Builder launch = createLaunch(++lastTaskId, "sh", "-ec", script);
    launch.getTemplateBuilder().setImage(image.isEmpty() ? "" : registry.getImage(image));
    return launch;
  }

  private static TaskLaunch.Builder createVolumeTask(
      String image, long volumeId, String subPath, String script) throws IOException {
    TaskLaunch.Builder launch =
        createTask(image, script).setVolumeId(volumeId).setSlotIndex((int) volumeId);
    launch
        .getTemplateBuilder()
        .addVolumes(createMount("", "/whole").setName("d"))
        .addVolumes(createMount(subPath, "/part").setName("d"));
    return launch;
  }

  private static TaskLaunch.Builder createHostVolumeTask(String subPath) throws IOException {
    TaskLaunch.Builder launch = createTask("tools", "cat /part");
    launch.getTemplateBuilder().addVolumes(createMount(subPath, "/part").setHostVolume("maps"));
    return launch;
  }

  private static VolumeMount.Builder createMount(String subPath, String path) {
    return VolumeMount.newBuilder().setSubPath(subPath).setPath(path);
  }

  private static InlineFile.Builder createFile(String path, String content) {
    return InlineFile.newBuilder().setPath(path).setContent(content);
  }

  private static void addReference(TaskLaunch.Builder launch, String name, String value) {
    launch
        .getTemplateBuilder()
        .addEnv(Variable.newBuilder().setName(name).setValue(value).setHasReferences(true));
  }

  private static String getStartError(TaskLaunch.Builder launch) {
    TaskReport report = worker.gateway.runTask(launch);
    assertThat(report.getStopReason()).as("%s", report).isEqualTo(StopReason.START_FAILED);
    return report.getDetail();
  }

  private static String runSuccessfully(TaskLaunch.Builder launch) throws InterruptedException {
    TaskReport report = worker.gateway.runTask(launch);
    assertThat(report.getStopReason()).as("%s", report).isEqualTo(StopReason.COMPLETED);
    return worker.gateway.readStdout(launch.getTaskId());
  }
}
