package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server and the worker have the registry's password, and offer it to some namespaces. */
class RegistryCredentialsTest {
  /** "tester:secret" in base 64. */
  private static final String ENCODED_PASSWORD = "dGVzdGVyOnNlY3JldA==";

  @TempDir static Path directory;

  private static Process registry;
  private static String host;
  private static String helperHost;
  private static String taggedImage;
  private static String pinnedImage;
  private static DevCluster cluster;
  private static Cli cli;

  @BeforeAll
  static void startCluster() throws Exception {
    assumeTrue(
        Stream.of("/usr/bin/docker-registry", "/usr/bin/skopeo", "/usr/sbin/runc")
            .allMatch(name -> Files.exists(Path.of(name))),
        "the packages that .ci/run installs are missing");
    int port = FreePorts.findBasePort(300);
    host = "127.0.0.1:" + (port + 99);
    registry =
        new ProcessBuilder("../bin/lib/test-registry.sh", "" + directory, "" + (port + 99), "tools")
            .redirectErrorStream(true)
            .start();
    helperHost = "localhost:" + (port + 99);
    writeHelper(
        "profile",
        "echo \"{\\\"Username\\\": \\\"$AWS_PROFILE\\\", \\\"Secret\\\": \\\"secret\\\"}\"");
    writeHelper("hanging", "exec sleep 600");
    Files.writeString(
        directory.resolve("config.json"),
        "{\"credHelpers\": {\"%s\": \"profile\", \"127.0.0.1:1\": \"hanging\"}}"
            .formatted(helperHost));
    Files.writeString(
        directory.resolve("dev.env"),
        """
        export REGISTRY_AUTH_FILE=%1$s/auth.json TILLER_REGISTRY_NAMESPACES=audit,ops,cloud
        export DOCKER_CONFIG=%1$s PATH=%1$s:$PATH AWS_PROFILE=tester
        """
            .formatted(directory));
    cluster = new DevCluster(directory, "--servers=1", "--workers=1", "--base-port=" + port);
    cli = cluster.cli;
    assertThat(registry.inputReader(UTF_8).readLine()).isEqualTo("ready");
    taggedImage = host + "/test/tools:latest";
    pinnedImage = taggedImage + "@" + Files.readString(directory.resolve("tools.digest"));
    cli.runSuccessfully("namespace", "put", "ops");
    assertThat(runJob("ops", taggedImage, "").exitCode()).isZero();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    if (registry != null) {
      registry.destroy();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void otherNamespaceCanNeitherResolveNorPullTheCachedImage() throws Exception {
    cli.runSuccessfully("namespace", "put", "other");

    Cli.Result lookup = runJob("other", taggedImage, "");
    Cli.Result pull = runJob("other", pinnedImage, "");

    assertThat(lookup.exitCode()).isEqualTo(1);
    assertThat(lookup.stderr()).contains("cannot resolve", "unauthorized", "set registry_secret");
    assertThat(pull.exitCode()).isEqualTo(1);
    assertThat(readTasks("other")).contains("unauthorized", "TILLER_REGISTRY_NAMESPACES");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"auth\": \"" + ENCODED_PASSWORD + "\"",
        "\"username\": \"tester\", \"password\": \"secret\""
      })
  void jobPullsWithItsOwnSecretWhichAppearsNowhere(String fields) throws Exception {
    String namespace = "team-" + fields.length();
    putSecret(namespace, formatAuthFile(fields));

    Cli.Result result = runJob(namespace, taggedImage, "registry_secret: login");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    assertThat(cli.readJson("job", "status", "job", "--namespace", namespace).toString())
        .contains("\"registry_secret\":\"login\"", pinnedImage)
        .doesNotContain(ENCODED_PASSWORD);
    // The task's variables are in its log, so this covers them too.
    var search =
        new ProcessBuilder("grep", "-rlsF", "-Dskip", ENCODED_PASSWORD, "" + cluster.dataDirectory);
    assertThat(search.start().getInputStream()).isEmpty();
  }

  @Test
  void wrongPasswordDoesNotFallBackToTheMachinesCredentials() throws Exception {
    putSecret("audit", formatAuthFile("\"username\": \"tester\", \"password\": \"wrong\""));

    assertThat(runJob("audit", taggedImage, "registry_secret: login").stderr())
        .contains("unauthorized");
    assertThat(runJob("audit", pinnedImage, "registry_secret: login").exitCode()).isEqualTo(1);
    // N932: the registry's name is part of the secret, but no credential.
    assertThat(readTasks("audit")).contains("unauthorized", "pulling image " + taggedImage);
  }

  @Test
  void missingOrInvalidSecretIsNamedButNotQuoted() throws Exception {
    putSecret("invalid", "tester:PASSWORD");

    assertThat(runJob("invalid", taggedImage, "registry_secret: absent").stderr())
        .contains("registry_secret: secret absent does not exist");
    assertThat(runJob("invalid", taggedImage, "registry_secret: login").stderr())
        .contains("registry_secret: secret login has no password")
        .doesNotContain("PASSWORD");
    assertThat(runJob("invalid", pinnedImage, "registry_secret: login").exitCode()).isEqualTo(1);
    waitUntil(() -> readTasks("invalid").contains("registry_secret: secret login has no password"));
  }

  @Test
  void secretOfAnActiveJobIsNotDeleted() throws Exception {
    putSecret("active", formatAuthFile("\"auth\": \"" + ENCODED_PASSWORD + "\""));
    String job =
        "{name: job, count: 0, image: '%s', registry_secret: login}".formatted(pinnedImage);
    cli.runSuccessfully("job", "run", "--namespace=active", cli.writeFile("active.yaml", job));

    assertThat(cli.runCommand("secret", "delete", "login", "--namespace=active").stderr())
        .contains("uses secret");
  }

  @Test
  void updateKeepsItsTaskUntilTheJobsSecretPullsTheNewImage() throws Exception {
    putSecret("update", formatAuthFile("\"username\": \"tester\", \"password\": \"wrong\""));
    String job = "{name: job, command: [sleep, '600'], update: {min_healthy: 0s}, %s}";
    cli.runSuccessfully("job", "run", "-n=update", cli.writeFile("old.yaml", job.formatted("")));
    String fields = "image: '%s', registry_secret: login".formatted(pinnedImage);
    cli.runSuccessfully(
        "job", "run", "-d", "-n=update", cli.writeFile("new.yaml", job.formatted(fields)));

    waitUntil(
        () -> cli.runSuccessfully("job", "status", "job", "-n=update").contains("unauthorized"));
    assertThat(cli.readJson("task", "list", "-n=update"))
        .extracting(task -> task.get("state").asString())
        .containsExactly("running");

    putSecret("update", formatAuthFile("\"auth\": \"" + ENCODED_PASSWORD + "\""));
    waitUntil(() ->
        cli.runSuccessfully("job", "status", "job", "-n=update").contains("version 2 succeeded"));
  }

  @Test
  void credentialHelperGetsTheMachinesVariables() throws Exception {
    cli.runSuccessfully("namespace", "put", "cloud");

    Cli.Result result = runJob("cloud", taggedImage.replace(host, helperHost), "");

    assertThat(result.exitCode()).as(result.stderr()).isZero();
  }

  @Test
  void lookupEndsAlthoughItsCredentialHelperHangs() throws Exception {
    Path file = cli.writeFile("hanging.yaml", "{name: hanging, image: '127.0.0.1:1/app:1'}");

    assertThat(
            cli.runCommand("job", "run", "--namespace=ops", "--request-timeout=25s", file).stderr())
        .contains("cannot resolve 127.0.0.1:1/app:1", "credential helper");
  }

  private static void writeHelper(String name, String script) throws Exception {
    Path file = directory.resolve("docker-credential-" + name);
    Files.setAttribute(Files.writeString(file, "#!/bin/sh\n" + script + "\n"), "unix:mode", 0755);
  }

  private static String formatAuthFile(String fields) {
    return "{\"auths\": {\"%s\": {%s}}}".formatted(host, fields);
  }

  private static void putSecret(String namespace, String value) throws Exception {
    cli.runSuccessfully("namespace", "put", namespace);
    cli.runSuccessfully("secret", "put", "--namespace", namespace, "login", value);
  }

  private static Cli.Result runJob(String namespace, String image, String fields) throws Exception {
    String job =
        "{name: job, type: batch, image: '%s', command: [env], restart: {attempts: 1}, %s}"
            .formatted(image, fields);
    return cli.runCommand(
        "job", "run", "--wait", "--namespace", namespace, cli.writeFile("job.yaml", job));
  }

  private static String readTasks(String namespace) throws Exception {
    return cli.readJson("task", "list", "--namespace", namespace).toString();
  }
}
