package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;

/** A Keycloak on the loopback interface, with the realm of keycloak-realm.json. */
final class Keycloak implements AutoCloseable {
  /** .ci/run fetches it from Maven Central. Surefire sets the property. */
  private static final Path ARCHIVE =
      Path.of(
          System.getProperty("localRepository", ""),
          "org/keycloak/keycloak-quarkus-dist/26.5.6/keycloak-quarkus-dist-26.5.6.tar.gz");

  final String issuer;
  private final Process process;

  Keycloak(Path directory) throws IOException, InterruptedException {
    Path home = Files.createDirectory(directory.resolve("keycloak"));
    var tar =
        new ProcessBuilder(
            "tar", "-xf", ARCHIVE.toString(), "--strip-components=1", "-C", home.toString());
    assertThat(tar.inheritIO().start().waitFor()).isZero();
    Files.copy(
        Path.of("src/test/resources/keycloak-realm.json"),
        Files.createDirectories(home.resolve("data/import")).resolve("test-realm.json"));
    int port = FreePorts.findBasePort(1);
    issuer = "http://127.0.0.1:%d/realms/test".formatted(port);
    Path log = home.resolve("output.log");
    var builder =
        new ProcessBuilder(
            home.resolve("bin/kc.sh").toString(),
            "start-dev",
            "--import-realm",
            "--http-host=127.0.0.1",
            "--http-port=" + port);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("JAVA_OPTS_APPEND", "-XX:TieredStopAtLevel=1");
    process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    Awaitility.await()
        .atMost(Duration.ofMinutes(10))
        .until(() -> !process.isAlive() || Files.readString(log).contains("Listening on"));
    assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
  }

  static boolean isInstalled() {
    return Files.exists(ARCHIVE) && Browser.isInstalled();
  }

  @Override
  public void close() throws InterruptedException {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().waitFor();
  }
}
