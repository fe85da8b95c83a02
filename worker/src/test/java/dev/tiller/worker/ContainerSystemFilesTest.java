package dev.tiller.worker;

import static dev.tiller.worker.Launches.addMappedPort;
import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** What images expect a container runtime to provide. */
@ParameterizedClass
@EnumSource(User.class)
record ContainerSystemFilesTest(User user) {
  private static TestRegistry registry;
  private static TestWorker worker;
  private static long lastTaskId;

  @BeforeParameterizedClassInvocation
  static void startWorker(User user, @TempDir Path registryDirectory, @TempDir Path directory)
      throws Exception {
    registry = new TestRegistry(registryDirectory, "declared-volumes");
    worker = registry.startWorker(user, directory);
  }

  @AfterParameterizedClassInvocation
  static void stopWorker() throws Exception {
    try (var _ = worker) {
      if (registry != null) {
        registry.stopRegistry();
      }
    } finally {
      worker = null;
      registry = null;
    }
  }

  @Test
  void containerOnTheWorkersNetworkHasItsHostName() throws Exception {
    assertThat(readOutput(createTask("hostname; cat /etc/hostname")))
        .isEqualTo(Files.readString(Path.of("/proc/sys/kernel/hostname")).repeat(2));
  }

  @Test
  void containerWithItsOwnNetworkCanBindAndReachItsHostName() throws Exception {
    assumeTrue(worker.listCapabilities().contains("port_mapping"), "pasta is unusable");
    TaskLaunch.Builder launch =
        createTask(
                """
                hostname; hostname -i
                httpd -p "$(hostname -i):80" -h /etc; wget -q -O - "$(hostname)/hostname"
                tail -n +2 /etc/hosts
                """)
            .setJobName("Web_1")
            .setSlotIndex(3);
    addMappedPort(launch, FreePorts.findBasePort(1), 80);

    assertThat(readOutput(launch))
        .isEqualTo(
            "tiller-web-1-3\n169.254.77.2\ntiller-web-1-3\n"
                + Files.readString(Path.of("/etc/hosts")));
  }

  @Test
  void declaredVolumesExistAndKeepTheImagesContent() throws Exception {
    String script =
        "touch /data/new /var/lib/db/new /outside/new; stat -c '%n %a %u' /data /var/lib /tmp; cat /etc/image";

    assertThat(readOutput(createTask(script)))
        .isEqualTo("/data 755 0\n/var/lib 755 0\n/tmp 1777 0\ndeclared-volumes\n");
  }

  private static TaskLaunch.Builder createTask(String script) throws IOException {
    TaskLaunch.Builder launch = createLaunch(++lastTaskId, "sh", "-ec", script);
    launch.getTemplateBuilder().setImage(registry.getImage("declared-volumes"));
    return launch;
  }

  private static String readOutput(TaskLaunch.Builder launch) throws InterruptedException {
    TaskReport report = worker.gateway.runTask(launch);
    assertThat(report.getStopReason())
        .as("%s %s", report, worker.gateway.readLog(lastTaskId, true))
        .isEqualTo(StopReason.COMPLETED);
    return worker.gateway.readStdout(lastTaskId);
  }
}
