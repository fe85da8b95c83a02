package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceCliTest {
  private static final String JOB =
      """
      name: %s
      count: %d
      resources: {%s}
      command: [sh, -c, 'head -c 1 $TILLER_DEVICE_GPU >/dev/null && exec sleep 1000']
      """;

  @Test
  void arrayRunsWithinTheSeatsOfTheCluster(@TempDir Path directory) throws Exception {
    try (var cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--workers=2",
            "--base-port=" + FreePorts.findBasePort(400))) {
      Cli cli = cluster.cli;
      Path file =
          cli.writeFile(
              "job.yaml",
              "{name: solve, type: batch, count: 6, resources: {cluster: {solver: 2}}, command: [sleep, '0.1']}");
      assertThat(cli.runCommand("job", "plan", file).toString())
          .contains("the cluster has no resource solver");
      cli.runSuccessfully("resource", "put", "solver", 5);

      cli.runSuccessfully("job", "run", "--wait", file);
      cli.runSuccessfully(
          "job",
          "run",
          "--detach",
          cli.writeFile(
              "job.yaml",
              "{name: hold, count: 3, resources: {cluster: {solver: 2}}, command: [sleep, '1000']}"));

      DevCluster.waitUntil(() ->
          cli.runCommand("job", "status", "hold")
              .toString()
              .contains("it waits for 2 of the resource solver"));
      assertThat(cli.readJson("resource", "list").toString())
          .isEqualTo("[{\"name\":\"solver\",\"limit\":5,\"used\":4}]");
    }
  }

  @Test
  void jobGetsTheOfferedDevicesWithinItsQuota(@TempDir Path directory) throws Exception {
    try (var cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--workers=2",
            "--worker-option=--device=gpu=/dev/full,/dev/random",
            "--base-port=" + FreePorts.findBasePort(400))) {
      Cli cli = cluster.cli;
      Path file = directory.resolve("job.yaml");
      cli.runSuccessfully("namespace", "put", "default", "--device=gpu=3");

      cli.runSuccessfully(
          "job", "run", Files.writeString(file, JOB.formatted("train", 2, "devices: {gpu: 1}")));

      assertThat(cli.readJson("task", "list", "--job=train").findValues("devices"))
          .extracting(devices -> devices.get(0).asString())
          .containsExactlyInAnyOrder("/dev/full", "/dev/random");
      assertThat(cli.runSuccessfully("worker", "status", "worker-1").toString())
          .contains("gpu=2/2");
      Files.writeString(file, JOB.formatted("next", 1, "devices: {gpu: 1}"));
      assertThat(cli.runCommand("job", "plan", file).toString())
          .contains("without free devices {gpu=1}");
      Files.writeString(file, JOB.formatted("next", 1, "devices: {gpu: 2}"));
      assertThat(cli.runCommand("job", "run", file).toString())
          .contains("the gpu quota of namespace=default is 3");
      Files.writeString(file, JOB.formatted("next", 1, "gpu: 1"));
      assertThat(cli.runCommand("job", "run", file).toString())
          .contains("resources.gpu", "resources.devices");

      cli.runSuccessfully("namespace", "put", "default", "--cpu=8");
      assertThat(cli.readJson("namespace", "list").at("/0/quota/devices/gpu").asString())
          .isEqualTo("3");
      cli.runSuccessfully("namespace", "put", "default", "--device=gpu=unlimited");
      assertThat(cli.readJson("namespace", "list").at("/0/quota").has("devices")).isFalse();
    }
  }
}
