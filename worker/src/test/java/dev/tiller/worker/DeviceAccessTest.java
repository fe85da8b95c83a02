package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.Device;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The worker offers /dev/full, and two nodes like /dev/zero that only their owner may open. */
@ParameterizedClass
@EnumSource(User.class)
record DeviceAccessTest(User user) {
  private static final String CDI_SPEC =
      """
      cdiVersion: 0.6.0
      kind: example.com/fpga
      devices:
        - name: all
          containerEdits:
            env: [CARD=all]
            deviceNodes: [{path: DIR/first}, {path: DIR/second}, {path: /dev/full}]
        - name: "1"
          containerEdits:
            env: [CARD=1]
            deviceNodes: [{path: DIR/second}, {path: /dev/card, hostPath: /dev/zero}]
      containerEdits:
        deviceNodes: [{path: /dev/foreign, hostPath: DIR/first}]
        mounts:
          - {hostPath: DIR/library, containerPath: /opt/vendor/library, options: [ro, bind]}
        hooks:
          - hookName: createContainer
            path: /bin/sh
            args: [sh, -c, "ln -s library opt/vendor/link"]
      """;

  private static TestRegistry registry;
  private static TestWorker worker;
  private static Path firstNode;
  private static Path secondNode;
  private static long lastTaskId;

  @BeforeAll
  static void startRegistry(@TempDir Path directory) throws IOException {
    registry = new TestRegistry(directory, "tools");
  }

  @AfterAll
  static void stopRegistry() throws Exception {
    if (registry != null) {
      registry.stopRegistry();
    }
  }

  @BeforeParameterizedClassInvocation
  static void startWorker(User user, @TempDir Path directory) throws Exception {
    firstNode = createNode(directory.resolve("first"));
    secondNode = createNode(directory.resolve("second"));
    Files.writeString(directory.resolve("library"), "driver\n");
    Path cdiDirectory = Files.createDirectory(directory.resolve("cdi"));
    Files.writeString(cdiDirectory.resolve("fpga.yaml"), CDI_SPEC.replace("DIR", "" + directory));
    Files.writeString(cdiDirectory.resolve("invalid.json"), "{");
    worker =
        registry.startWorker(
            user,
            directory,
            Map.of(
                "TEST_WORKER_DEVICES", "/dev/full," + firstNode + "," + secondNode,
                "TILLER_CDI_DIRS", "" + cdiDirectory));
  }

  @AfterParameterizedClassInvocation
  static void stopWorker() throws Exception {
    if (worker != null) {
      worker.close();
      worker = null;
    }
  }

  @Test
  void workerRegistersItsDevices() {
    assertThat(worker.gateway.getRegistration().getInfo().getDevicesList())
        .contains(createDevice("/dev/full"), createDevice(firstNode), createDevice(secondNode));
    assertThat(worker.listCapabilities()).contains("devices");
  }

  @Test
  void processOpensOnlyItsOwnDevices() throws Exception {
    assertThat(listOpenedNodes("", "/dev/full", firstNode))
        .containsExactly("/dev/full", "" + firstNode);
    assertThat(listOpenedNodes("", secondNode)).containsExactly("" + secondNode);
    assertThat(listOpenedNodes("")).isEmpty();
  }

  /** Every container has a /dev/full of its own. */
  @Test
  void containerOpensOnlyItsOwnDevices() throws Exception {
    assertThat(listOpenedNodes("tools", firstNode)).containsExactly("/dev/full", "" + firstNode);
    assertThat(listOpenedNodes("tools", secondNode)).containsExactly("/dev/full", "" + secondNode);
    assertThat(listOpenedNodes("tools")).containsExactly("/dev/full");
  }

  @Test
  void variableListsTheDevices() throws Exception {
    assertThat(runSuccessfully(createTask("", "echo $TILLER_DEVICE_FPGA", secondNode, firstNode)))
        .isEqualTo(secondNode + "," + firstNode + "\n");
  }

  @Test
  void containerGetsTheCdiEditsOfItsOwnDevice() throws Exception {
    String script =
        "echo $CARD; cat /opt/vendor/link; head -c 3 /dev/card | wc -c; test ! -e /dev/foreign;"
            + " touch /opt/vendor/library || echo read-only";

    assertThat(runSuccessfully(createTask("tools", script, secondNode)).lines())
        .containsExactly("1", "driver", "3", "read-only");
  }

  @Test
  void deviceThatTheWorkerDoesNotOfferFailsTheStart() throws Exception {
    TaskReport report = worker.gateway.runTask(createTask("", "true", "/dev/zero"));

    assertThat(report.getStopReason()).isEqualTo(StopReason.START_FAILED);
    assertThat(report.getDetail()).contains("no longer has the device fpga=/dev/zero");
  }

  private static Path createNode(Path path) throws Exception {
    assumeTrue(
        TestWorker.runCommand(
                List.of("sh", "-c", "mknod -m 600 \"$0\" c 1 5 && : <\"$0\"", "" + path))
            == 0,
        "this user or file system cannot create a device node");
    return path;
  }

  private static Device createDevice(Object path) {
    return Device.newBuilder().setKind("fpga").setPath(path.toString()).build();
  }

  private static List<String> listOpenedNodes(String image, Object... ownNodes) throws Exception {
    String script =
        "for node in /dev/full %s %s; do if head -c 1 $node >/dev/null; then echo $node; fi; done"
            .formatted(firstNode, secondNode);
    return runSuccessfully(createTask(image, script, ownNodes)).lines().toList();
  }

  private static TaskLaunch.Builder createTask(String image, String script, Object... nodes)
      throws IOException {
    TaskLaunch.Builder launch = createLaunch(++lastTaskId, "sh", "-ec", script);
    launch.getTemplateBuilder().setImage(image.isEmpty() ? "" : registry.getImage(image));
    List.of(nodes).forEach(node -> launch.addDevices(createDevice(node)));
    return launch;
  }

  private static String runSuccessfully(TaskLaunch.Builder launch) throws InterruptedException {
    TaskReport report = worker.gateway.runTask(launch);
    assertThat(report.getStopReason()).as("%s", report).isEqualTo(StopReason.COMPLETED);
    return worker.gateway.readStdout(launch.getTaskId());
  }
}
