package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.support.ExitCodes;
import dev.tiller.protocol.transport.FreePorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code tiller apply} and {@code tiller release} against real servers and a real worker. */
class ApplyTest {
  private static final Path FREIGHT = Path.of("../examples/freight").toAbsolutePath();
  private static final String SERVICE =
      """
      name: %s
      command: [sh, -c, 'test "$VERSION" != bad && exec sleep 1000']
      env: {VERSION: $(var.version)}
      resources: {cpu: 10m, memory: 16MiB}
      restart: {delay: 10ms}
      update: {min_healthy: 0s}
      health_check: {type: command, command: [sh, -c, 'test "$VERSION" != bad'], interval: 100ms}
      """;

  @TempDir static Path directory;
  private static DevCluster cluster;
  private static Cli cli;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        new DevCluster(
            directory, "--servers=1", "--workers=1", "--base-port=" + FreePorts.findBasePort(200));
    cli = cluster.cli;
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void freightExampleIsAppliedPromotedAndReverted() throws Exception {
    assertThat(cli.runSuccessfully("apply", FREIGHT, "--var-file", FREIGHT.resolve("vars.yaml")))
        .contains("release freight: 5 to create, 0 to update", "apply 1 succeeded (5/5 done)");
    assertThat(cli.runSuccessfully("apply", FREIGHT, "--var=algorithm=shortest"))
        .isEqualTo("release freight: no changes; 5 unchanged\n");

    Cli.Result plan = cli.runCommand("apply", FREIGHT, "--var=algorithm=fastest", "--dry-run");
    assertThat(plan.exitCode()).isEqualTo(ExitCodes.CHANGES);
    assertThat(plan.stdout())
        .isEqualTo(
            """
            update route-planner
              ~ env.ALGORITHM: shortest -> fastest
            release freight: 0 to create, 1 to update, 0 to prune, 4 unchanged
            """);

    assertThat(cli.runSuccessfully("apply", FREIGHT, "--var=algorithm=fastest"))
        .contains("apply 2 awaits promotion", "tiller release promote freight");
    assertThat(cli.runSuccessfully("release", "promote", "freight")).contains("apply 2 succeeded");
    assertThat(cli.runCommand("release", "revert", "freight", "--dry-run").stdout())
        .startsWith("update route-planner\n  ~ env.ALGORITHM: fastest -> shortest\n");
    assertThat(cli.runSuccessfully("release", "revert", "freight")).contains("revert 3 succeeded");
    assertThat(readVariable("route-planner", "ALGORITHM")).isEqualTo("shortest");
    assertThat(cli.runSuccessfully("audit"))
        .contains("apply_release", "revert_release", "release=freight number=2");
  }

  @Test
  void failedRolloutHaltsAndPruneKeepsVolumes() throws Exception {
    Path jobs = writeServices("halting", "h1", "h2", "h3");
    Files.writeString(
        jobs.resolve("h3.yaml"), SERVICE.formatted("h3") + "volumes: [{name: data, path: data}]\n");
    cli.runSuccessfully("apply", jobs, "--var=version=1");
    Files.delete(jobs.resolve("h3.yaml"));

    Cli.Result halted = cli.runCommand("apply", jobs, "--var=version=bad", "--prune");
    assertThat(halted.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(halted.stdout())
        .contains("its rollout failed", "apply 2 halted (0/3 done, 2 pending, 1 failed)");
    assertThat(readVariable("h2", "VERSION")).isEqualTo("1");

    cli.runSuccessfully("apply", jobs, "--var=version=2", "--prune", "--detach");
    waitUntil(() ->
        cli.readJson("release", "status", "halting").get("status").asString().equals("succeeded"));
    assertThat(cli.readJson("job", "status", "h3").at("/summary/status").asString())
        .isEqualTo("stopped");
    assertThat(cli.runSuccessfully("volume", "list")).contains("h3");
  }

  @Test
  void repeatWithAnIdempotencyKeyDoesNotUndoALaterApply() throws Exception {
    Path jobs = writeServices("keyed", "k1");
    cli.runSuccessfully("apply", jobs, "--var=version=1", "--idempotency-key=run-1");
    cli.runSuccessfully("apply", jobs, "--var=version=2", "--idempotency-key=run-2");

    assertThat(cli.runSuccessfully("apply", jobs, "--var=version=1", "--idempotency-key=run-1"))
        .contains("number 1 succeeded, and is followed by apply 2");
    assertRefused(
        "was used for another request",
        "apply",
        jobs,
        "--var=version=3",
        "--idempotency-key=run-1");
    assertThat(readVariable("k1", "VERSION")).isEqualTo("2");
  }

  @Test
  void problemOfALaterPartNamesItsOwnFileAndChangesNothing() throws Exception {
    Path jobs =
        writeServices(
            "parts",
            IntStream.range(0, 1_100).mapToObj(index -> "p" + index).toArray(String[]::new));
    Files.writeString(jobs.resolve("p777.yaml"), "name: p777\ncommand: [run]\ncount: -1\n");

    assertRefused("p777.yaml:3: job p777: count: must be from 0", "apply", jobs, "--var=version=1");
    Files.writeString(jobs.resolve("p777.yaml"), "name: [");
    assertRefused("p777.yaml:1: ", "apply", jobs, "--var=version=1");
    assertThat(cli.runSuccessfully("release", "list")).doesNotContain("parts");
  }

  @Test
  void nothingChangesUnlessEveryCheckPasses() throws Exception {
    cli.runSuccessfully("namespace", "put", "small", "--cpu=25m");
    Path jobs = writeServices("checked", "c1", "c2", "c3");
    assertRefused(
        "c2.yaml:3: env.VERSION: variable version has no value", "apply", jobs, "-n=small");
    assertRefused(
        "would raise the usage from 0m to 30m", "apply", jobs, "-n=small", "--var=version=1");
    assertRefused(
        "would raise the usage", "apply", jobs, "-n=small", "--var=version=1", "--dry-run");

    Files.writeString(jobs.resolve("c3.yaml"), "name: c3\ncommand: [run]\nsecrets: {A: absent}\n");
    assertRefused(
        "c3.yaml:3: job small/c3: secrets: secret absent does not exist",
        "apply",
        jobs,
        "-n=small",
        "--var=version=1");
    Files.writeString(jobs.resolve("c3.yaml"), "name: c3\ncommand: [run]\ncount: -1\n");
    assertRefused(
        "c3.yaml:3: job small/c3: count: must be from 0",
        "apply",
        jobs,
        "-n=small",
        "--var=version=1");
    Files.writeString(jobs.resolve("c3.yaml"), SERVICE.formatted("c1"));
    assertRefused(
        "c3.yaml:1: job small/c1 is already defined at",
        "apply",
        jobs,
        "-n=small",
        "--var=version=1");
    assertRefused(
        "has no job file", "apply", writeServices("empty"), "--prune", "--release=halting");

    assertThat(cli.readJson("job", "list", "-n=small")).isEmpty();
    assertThat(cli.readJson("release", "list", "-n=small")).isEmpty();
  }

  @Test
  void valueWithUnbalancedQuotesArrivesUnchangedAndWithoutAWarning() throws Exception {
    Path jobs = writeServices("quoted", "q1");
    Files.writeString(
        jobs.resolve("screen.yaml"),
        "{name: screen, type: batch, command: [sleep, '0'], parameters: {optional: [SIZE]}}");

    String value = "\\\"\\\"\" wide";
    Cli.Result applied = cli.runCommand("apply", jobs, "--var=version=" + value);
    assertThat(applied.stderr()).doesNotContain("WARN");
    assertThat(readVariable("q1", "VERSION")).isEqualTo(value);
    Cli.Result dispatched = cli.runCommand("job", "dispatch", "screen", "SIZE=27\" wide");
    assertThat(dispatched.exitCode()).isEqualTo(ExitCodes.SUCCESS);
    assertThat(dispatched.stderr()).doesNotContain("WARN");
  }

  @Test
  void invalidOptionValueIsAUsageErrorThatNamesTheOption() throws Exception {
    Path jobs = writeServices("options", "o1");

    Cli.Result limit = cli.runCommand("apply", jobs, "--max-parallel-jobs=0");
    assertThat(limit.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(limit.stderr())
        .startsWith("tiller: --max-parallel-jobs must be at least 1, found 0");
    Cli.Result variable = cli.runCommand("apply", jobs, "--var=version");
    assertThat(variable.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(variable.stderr()).contains("--var", "version");
  }

  @Test
  void dryRunNamesTheJobThatWouldNotFit() throws Exception {
    Path jobs = writeServices("large", "fits");
    Files.writeString(
        jobs.resolve("large.yaml"), "{name: large, command: [run], resources: {cpu: 1000}}");

    Cli.Result plan = cli.runCommand("apply", jobs, "--var=version=1", "--dry-run");
    assertThat(plan.exitCode()).isEqualTo(ExitCodes.BLOCKED);
    assertThat(plan.stdout()).startsWith("create fits\ncreate large\n  would not fit: ");
  }

  @Test
  void applyRestoresAManualChangeAndKeepsAManualCount() throws Exception {
    Path jobs = writeServices("drift", "d1", "d2");
    cli.runSuccessfully("apply", jobs, "--var=version=1");
    cli.runSuccessfully("job", "scale", "d1", 2);
    cli.runSuccessfully("job", "run", jobs.resolve("d2.yaml"), "--var=version=manual");

    Cli.Result result = cli.runCommand("apply", jobs, "--var=version=1");
    assertThat(result.stdout()).contains("1 to update, 0 to prune, 1 unchanged");
    assertThat(result.stderr())
        .contains("warning: job d2: token initial-admin changed it outside the release");
    assertThat(readVariable("d2", "VERSION")).isEqualTo("1");
    assertThat(cli.readJson("job", "status", "d1").at("/summary/count").asInt()).isEqualTo(2);

    Path other = writeServices("other/drift", "d3");
    assertRefused("may be that of another directory", "apply", other, "--var=version=1", "--prune");
    assertRefused("release drift owns it", "apply", jobs, "--var=version=1", "--release=second");
    cli.runSuccessfully("apply", jobs, "--var=version=1", "--release=second", "--take-ownership");
    cli.runSuccessfully("apply", other, "--var=version=1", "--release=drift", "--prune");
    assertThat(cli.readJson("job", "status", "d2").at("/summary/status").asString())
        .isEqualTo("running");
  }

  @Test
  void unchangedFileIsAppliedAgainOnlyIfItsVariablesOrOneOfItsJobsDiffer() throws Exception {
    Path jobs = writeServices("skipped");
    Files.writeString(
        jobs.resolve("two.yaml"), SERVICE.formatted("s1") + "---\n" + SERVICE.formatted("s2"));
    Files.writeString(jobs.resolve("wide.yaml"), SERVICE.formatted("s3"), StandardCharsets.UTF_16);
    cli.runSuccessfully("apply", jobs, "--var=version=1");
    assertThat(cli.runSuccessfully("apply", jobs, "--var=version=1", "--var=unused=1"))
        .contains("no changes; 3 unchanged");
    assertThat(cli.runCommand("apply", jobs, "--var=version=2", "--dry-run").stdout())
        .contains("3 to update");

    cli.runSuccessfully("job", "stop", "s2");
    assertThat(cli.runSuccessfully("apply", jobs, "--var=version=1", "--prune"))
        .contains("1 to create, 0 to update, 0 to prune, 2 unchanged");
    Files.copy(jobs.resolve("two.yaml"), jobs.resolve("copy.yaml"));
    assertRefused("is already defined at", "apply", jobs, "--var=version=1");
  }

  @Test
  void tokenNeedsEveryNamespaceOfARelease() throws Exception {
    cli.runSuccessfully("namespace", "put", "second");
    Path jobs = writeServices("spanning", "own");
    Files.writeString(
        jobs.resolve("foreign.yaml"), SERVICE.formatted("foreign") + "namespace: second\n");
    Path defaultToken = createToken("default-only", "--role=deploy", "--namespace=default");
    Path readToken = createToken("reader", "--role=read", "--namespace=*");
    assertRefused(
        "no access to namespace=second",
        "apply",
        jobs,
        "--var=version=1",
        "--token-file",
        defaultToken);

    cli.runSuccessfully("apply", jobs, "--var=version=1");
    assertRefused("no access", "release", "revert", "spanning", "--token-file", defaultToken);
    assertRefused("no access", "release", "delete", "spanning", "--token-file", defaultToken);
    assertRefused(
        "deploy", "apply", jobs, "--var=version=1", "--dry-run", "--token-file", readToken);
    assertThat(cli.runSuccessfully("release", "status", "spanning", "--token-file", defaultToken))
        .contains("own")
        .doesNotContain("foreign");

    cli.runSuccessfully("job", "stop", "--purge", "-n=second", "foreign");
    assertRefused("release=spanning still uses namespace=second", "namespace", "delete", "second");
    cli.runSuccessfully("release", "delete", "spanning");
    cli.runSuccessfully("namespace", "delete", "second");
  }

  @Test
  void valueReachesATaskUnchangedThroughAnArgumentAVariableAndATemplate() throws Exception {
    Path jobs = writeServices("values");
    Files.writeString(
        jobs.resolve("job.yaml"),
        """
        name: values
        type: batch
        command: [sh, -c, 'printf "%s|%s|" "$0" "$VALUE"; cat file', $(var.value)]
        env: {VALUE: $(var.value)}
        files: [{path: file, template: $(var.value)}]
        """);
    String value =
        "{{secrets.a}} {{{ ${TILLER_JOB} $${A} $(var.value) \"a\": [b], # \\1\n{\ncount: 9";

    cli.runSuccessfully("apply", jobs, "--var", "value=" + value);
    waitUntil(() ->
        cli.readJson("job", "status", "values")
            .at("/summary/status")
            .asString()
            .equals("completed"));
    assertThat(cli.runSuccessfully("task", "logs", "values"))
        .isEqualTo(value + "|" + value + "|" + value);
  }

  /** V3. */
  @Test
  void failedApplyPrintsAResultThatIsNotHalted() throws Exception {
    Path jobs = writeServices("scripted", "r1");

    for (String option : List.of("--var=other=1", "--unknown-option", "--token-file=absent")) {
      Cli.Result result = cli.runCommand("apply", jobs, option, "--json");
      assertThat(result.exitCode()).isNotEqualTo(ExitCodes.SUCCESS);
      assertThat(result.stdout()).isEqualTo("{\"status\":\"refused\"}\n");
    }
  }

  /** N1736. */
  @Test
  void linkWithoutATargetPrunesNothing() throws Exception {
    Path jobs = writeServices("linking", "l1");
    Path shared = writeServices("linked", "l2");
    Files.createSymbolicLink(jobs.resolve("shared"), shared);
    Files.createSymbolicLink(jobs.resolve(".editor-lock"), Path.of("absent"));
    cli.runSuccessfully("apply", jobs, "--var=version=1");
    Files.move(shared, directory.resolve("moved"));

    assertRefused("cannot follow the link", "apply", jobs, "--var=version=1", "--prune");
    assertThat(cli.readJson("job", "status", "l2").at("/summary/status").asString())
        .isEqualTo("running");
  }

  private static void assertRefused(String message, Object... arguments) throws Exception {
    Cli.Result result = cli.runCommand(arguments);
    assertThat(result.stderr()).contains(message);
    assertThat(result.exitCode()).isEqualTo(ExitCodes.FAILURE);
  }

  private static Path createToken(String name, String role, String namespaces) throws Exception {
    return cli.writeFile(
        name, cli.readJson("token", "create", name, role, namespaces).get("secret").asString());
  }

  private static String readVariable(String jobName, String name) throws Exception {
    return cli.readJson("job", "status", jobName).at("/definition/env/" + name).asString();
  }

  private static Path writeServices(String directoryName, String... jobNames) throws IOException {
    Path jobs = Files.createDirectories(directory.resolve(directoryName));
    for (String name : jobNames) {
      Files.writeString(jobs.resolve(name + ".yaml"), SERVICE.formatted(name));
    }
    return jobs;
  }
}
