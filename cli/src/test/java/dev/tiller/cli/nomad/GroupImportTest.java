package dev.tiller.cli.nomad;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.nomad.NomadImporter.Conversion;
import dev.tiller.cli.nomad.syntax.InputVariables;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.model.JobDefinition;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Settings that Nomad has for each group or task, and Tiller once for a job. */
class GroupImportTest {
  private static Conversion convertGroup(String jobBody, String groupBody) {
    String text = "job \"a\" {\n%s\ngroup \"g\" {\n%s\n}\n}".formatted(jobBody, groupBody);
    return new NomadImporter(new InputVariables()).readFile(Path.of("job"), text).convertJobs();
  }

  private static String formatTask(String name, String body) {
    return "task \"%s\" {\ndriver = \"exec\"\nconfig { command = \"run\" }\n%s\n}\n"
        .formatted(name, body);
  }

  private static String formatEnvFile(String path, String line) {
    return "template {\ndestination = \"%s\"\nenv = true\ndata = \"%s\"\n}".formatted(path, line);
  }

  private static JobDefinition readJob(Conversion conversion) {
    return JobFileReader.parseJobs(conversion.yaml().getBytes(UTF_8), "jobs")
        .getFirst()
        .definition();
  }

  private static List<String> listMessages(Conversion conversion, Finding.Kind kind) {
    return conversion.findings().stream()
        .filter(finding -> finding.kind() == kind)
        .map(Finding::message)
        .toList();
  }

  @Test
  void restartPolicyIsThatOfTheMainTask() {
    Conversion conversion =
        convertGroup(
            "type = \"batch\"",
            "reschedule { attempts = 0 }\n"
                + formatTask(
                    "wait", "lifecycle { hook = \"prestart\" }\nrestart { mode = \"delay\" }")
                + formatTask("charge", "restart { attempts = 0 }"));

    assertThat(conversion.yaml()).contains("attempts: 1\n");
    assertThat(listMessages(conversion, Finding.Kind.NOTE))
        .anyMatch(message -> message.startsWith("task.restart is omitted"));
  }

  @Test
  void groupDisablesTheCanariesOfItsJob() {
    Conversion conversion =
        convertGroup("update { canary = 2 }", "update { canary = 0 }\n" + formatTask("t", ""));

    assertThat(conversion.yaml()).doesNotContain("canary", "max_surge");
  }

  @ParameterizedTest
  @CsvSource({"ROLE=exporter, 1", "ROLE=server, 0", "OTHER=exporter, 0"})
  void envFileThatOverridesAnotherTaskIsReported(String line, int expectedCount) {
    for (String main :
        List.of("env { ROLE = \"server\" }", formatEnvFile("local/a", "ROLE=server"))) {
      Conversion conversion =
          convertGroup(
              "", formatTask("main", main) + formatTask("side", formatEnvFile("local/b", line)));

      assertThat(listMessages(conversion, Finding.Kind.UNSUPPORTED))
          .hasSize(expectedCount)
          .allMatch(message -> message.contains("ROLE"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "${NOMAD_ALLOC_DIR}/data/x, alloc/data/.keep alloc/logs/.keep alloc/tmp/.keep",
    "$NOMAD_SECRETS_DIR/x, secrets/.keep",
    "local/x, local/.keep"
  })
  void directoryThatATaskRefersToExists(String path, String expectedPaths) {
    JobDefinition job =
        readJob(convertGroup("", formatTask("t", "env { OUTPUT = \"%s\" }".formatted(path))));

    assertThat(job.files()).extracting("path").containsExactly((Object[]) expectedPaths.split(" "));
  }

  @Test
  void envFileReadsAParameterAndTheDatacenter() {
    Conversion conversion =
        convertGroup(
            "type = \"batch\"\nparameterized { meta_required = [\"day\"] }",
            formatTask(
                "t",
                formatEnvFile("local/a", "KEY={{ env `NOMAD_DC` }}/{{ env `NOMAD_META_day` }}")));

    assertThat(listMessages(conversion, Finding.Kind.UNSUPPORTED)).isEmpty();
    assertThat(readJob(conversion).files().getFirst().template())
        .isEqualTo("KEY={{env.TILLER_DATACENTER}}/{{env.day}}");
  }

  @Test
  void conditionOnAnOptionalParameterIsReported() {
    Conversion conversion =
        convertGroup(
            "type = \"batch\"\nparameterized { meta_optional = [\"day\"] }",
            formatTask(
                "t", formatEnvFile("local/a", "{{ with env `NOMAD_META_day` }}A=1{{ end }}")));

    assertThat(listMessages(conversion, Finding.Kind.UNSUPPORTED))
        .singleElement()
        .asString()
        .contains("with env");
  }

  @Test
  void scriptCheckOfASidecarIsReported() {
    String service = "service {\ncheck {\ntype = \"script\"\ncommand = \"test\"\n}\n}";
    Conversion conversion = convertGroup("", formatTask("main", "") + formatTask("side", service));

    assertThat(conversion.yaml()).doesNotContain("health_check");
    assertThat(listMessages(conversion, Finding.Kind.UNSUPPORTED))
        .singleElement()
        .asString()
        .contains("a script check of another task");
  }

  @Test
  void volumeThatOneTaskWritesIsWritable() {
    String mount = "volume_mount {\nvolume = \"v\"\ndestination = \"/v\"\nread_only = %s\n}";
    Conversion conversion =
        convertGroup(
            "",
            "volume \"v\" {}\n"
                + formatTask("reader", mount.formatted(true))
                + formatTask("writer", mount.formatted(false)));

    assertThat(conversion.yaml()).contains("host_volume").doesNotContain("read_only");
    assertThat(listMessages(conversion, Finding.Kind.NOTE))
        .anyMatch(message -> message.contains("/v is writable"));
  }

  @Test
  void unrelatedPathAddsNoFile() {
    Conversion conversion = convertGroup("", formatTask("t", "env { BIN = \"/usr/local/bin\" }"));

    assertThat(conversion.yaml()).doesNotContain(".keep");
  }
}
