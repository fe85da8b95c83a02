package dev.tiller.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An image registry on loopback, which requires a password. */
public final class TestRegistry {
  /** "tester:secret" in base 64. */
  public static final String BASIC_CREDENTIALS = "dGVzdGVyOnNlY3JldA==";

  private final Path directory;
  private final int port = FreePorts.findBasePort(1);
  private final Process process;

  /** Skips the test if a program is missing. test-registry.sh defines the {@code images}. */
  public TestRegistry(Path directory, String... images) throws IOException {
    assumeTrue(
        Stream.of("docker-registry", "skopeo", "umoci", "busybox")
            .allMatch(name -> Files.exists(Path.of("/usr/bin", name))),
        "the packages that .ci/run installs are missing");
    this.directory = directory;
    List<String> command =
        new ArrayList<>(List.of("../bin/lib/test-registry.sh", "" + directory, "" + port));
    command.addAll(List.of(images));
    process = new ProcessBuilder(command).redirectErrorStream(true).start();
    assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("ready");
  }

  /** Starts a worker that has the password. */
  TestWorker startWorker(TestWorker.User user, Path workerDirectory) throws Exception {
    return startWorker(user, workerDirectory, Map.of());
  }

  TestWorker startWorker(TestWorker.User user, Path workerDirectory, Map<String, String> variables)
      throws Exception {
    Path authFile = Files.copy(directory.resolve("auth.json"), workerDirectory.resolve("auth"));
    Map<String, String> environment = new HashMap<>(variables);
    environment.putAll(Map.of("REGISTRY_AUTH_FILE", "" + authFile, "HOME", "" + workerDirectory));
    return new TestWorker(user, workerDirectory, true, environment);
  }

  public int getPort() {
    return port;
  }

  public String getImage(String name) throws IOException {
    return "127.0.0.1:%d/test/%s:latest@%s"
        .formatted(port, name, Files.readString(directory.resolve(name + ".digest")));
  }

  public String getLayerSha256(String name) throws IOException {
    String layer =
        Programs.runProgram(
            List.of(
                "skopeo",
                "inspect",
                "--format={{index .Layers 0}}",
                "oci:%s/layers:%s".formatted(directory, name)));
    return layer.replace("sha256:", "");
  }

  public void stopRegistry() throws IOException, InterruptedException {
    process.getOutputStream().close();
    process.waitFor();
  }
}
