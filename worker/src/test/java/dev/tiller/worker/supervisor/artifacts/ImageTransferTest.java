package dev.tiller.worker.supervisor.artifacts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.core.model.ImageReference;
import dev.tiller.core.model.Variable;
import dev.tiller.protocol.registry.RegistryCredentials;
import dev.tiller.worker.TestGateway;
import dev.tiller.worker.TestRegistry;
import dev.tiller.worker.supervisor.artifacts.TransferRetrier.Timeouts;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pulls an image that only a mirror with a password has. The mirror is set in the user's home. */
final class ImageTransferTest {
  private static TestRegistry registry;
  private static String mirrorHost;

  @TempDir Path home;
  @TempDir Path directory;

  @BeforeAll
  static void startRegistry(@TempDir Path registryDirectory) throws IOException {
    registry = new TestRegistry(registryDirectory, "tools");
    mirrorHost = "127.0.0.1:" + registry.getPort();
  }

  @AfterAll
  static void stopRegistry() throws Exception {
    if (registry != null) {
      registry.stopRegistry();
    }
  }

  @BeforeEach
  void configureMirror() throws IOException {
    writeHomeFile(
        ".config/containers/registries.conf",
        """
        [[registry]]
        location = "localhost:%d/absent"
        mirror = [{location = "%s/test", insecure = true}]
        """
            .formatted(registry.getPort(), mirrorHost));
  }

  @ParameterizedTest
  @ValueSource(strings = {".config/containers/auth.json", ".docker/config.json", ".dockercfg"})
  void passwordInTheUsersHomeServesOnlyOfferedNamespaces(String path) throws IOException {
    String entries = formatEntries(mirrorHost);
    writeHomeFile(path, path.equals(".dockercfg") ? entries : formatAuthFile(mirrorHost));

    checkOnlyOfferedNamespaceCanPull();
  }

  @Test
  void credentialHelperServesOnlyOfferedNamespaces() throws IOException {
    Path helper =
        writeHomeFile(
            "docker-credential-test",
            "#!/bin/sh\necho '{\"Username\": \"tester\", \"Secret\": \"secret\"}'\n");
    Files.setAttribute(helper, "unix:mode", 0755);
    writeHomeFile(
        ".config/containers/registries.conf.d/helper.conf", "credential-helpers = [\"test\"]");

    checkOnlyOfferedNamespaceCanPull();
  }

  @Test
  void jobsOwnPasswordIsUsedForTheUsersMirror() throws IOException {
    pullImage(RegistryCredentials.select("", "team", formatAuthFile(mirrorHost)));

    assertThat(directory.resolve("layers/index.json")).exists();
  }

  @Test
  void jobsPasswordIsInNoArgumentOrVariableAndItsFileIsDeleted() throws IOException {
    var builder = new ProcessBuilder("/bin/true");

    RegistryCredentials.select("", "team", "PASSWORD").startSkopeo(builder, "--no-creds");

    assertThat(builder.command() + " " + builder.environment()).doesNotContain("PASSWORD");
    Path authFile = Path.of(builder.environment().get("REGISTRY_AUTH_FILE"));
    TestGateway.waitUntil("the deletion", () -> !Files.exists(authFile.getParent()));
  }

  @Test
  void loginOfTheMachinesRootBreaksNoOtherUsersLookup() throws IOException {
    assumeTrue(Linux.isRoot(), "the tests do not run as root");
    String script =
        """
        mount -t tmpfs tmpfs /run && mkdir -m 700 /run/containers &&
        exec setpriv --reuid=65534 --regid=65534 --clear-groups skopeo inspect --tls-verify=false "docker://$0"
        """;
    var builder =
        new ProcessBuilder("unshare", "--mount", "sh", "-c", script, mirrorHost + "/test/tools");
    builder.environment().clear();
    builder.environment().putAll(Map.of("PATH", Programs.SYSTEM_PATH, "HOME", "/nonexistent"));

    Process process =
        RegistryCredentials.select("", "default", "").startSkopeo(builder, "--no-creds");

    assertThat(process.getErrorStream()).asString(UTF_8).contains("unauthorized");
  }

  private void checkOnlyOfferedNamespaceCanPull() throws IOException {
    assertThatThrownBy(() -> pullImage(RegistryCredentials.select("", "team", "")))
        .hasMessageContaining("set registry_secret");
    String unrelatedAuthFile = formatAuthFile("127.0.0.1:1");
    assertThatThrownBy(() -> pullImage(RegistryCredentials.select("*", "team", unrelatedAuthFile)))
        .isExactlyInstanceOf(IOException.class);
    assertThat(directory.resolve("layers/index.json")).doesNotExist();

    pullImage(RegistryCredentials.select("*", "team", ""));

    assertThat(directory.resolve("layers/index.json")).exists();
  }

  private void pullImage(RegistryCredentials credentials) throws IOException {
    ExecSettings settings =
        ExecSettings.newBuilder()
            .addDownloadEnv(Variable.newBuilder().setName("HOME").setValue("" + home))
            .addDownloadEnv(Variable.newBuilder().setName("PATH").setValue("" + home))
            .addDownloadEnv(Variable.newBuilder().setName("XDG_CONFIG_HOME"))
            .addDownloadEnv(Variable.newBuilder().setName("DOCKER_CONFIG"))
            .build();
    var image =
        ImageReference.parse(
            registry
                .getImage("tools")
                .replace("127.0.0.1", "localhost")
                .replace("/test/", "/absent/"));
    new TransferRetrier(Timeouts.DEFAULT, new Semaphore(1), directory, new CompletableFuture<>())
        .runTransfer(
            new ImageTransfer(new DownloadPrograms(settings), image, credentials, directory),
            cause -> {
              throw new AssertionError("unexpected repeat after " + cause);
            });
  }

  private Path writeHomeFile(String path, String content) throws IOException {
    Files.createDirectories(home.resolve(path).getParent());
    return Files.writeString(home.resolve(path), content);
  }

  private static String formatEntries(String host) {
    return "{\"%s\": {\"auth\": \"%s\"}}".formatted(host, TestRegistry.BASIC_CREDENTIALS);
  }

  private static String formatAuthFile(String host) {
    return "{\"auths\": %s}".formatted(formatEntries(host));
  }
}
