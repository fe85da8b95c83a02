package dev.tiller.cli.nomad;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.cli.nomad.NomadImporter.Conversion;
import dev.tiller.cli.nomad.syntax.InputVariables;
import dev.tiller.cli.nomad.syntax.SourceException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An import keeps the meaning of each construct, or reports the difference. */
class ImportFidelityTest {
  private static final String CONTAINER = "driver = \"docker\" config { image = \"x:1\" }";
  private static final String PROCESS = "driver = \"exec\" config { command = \"run\" }";

  /** Expands the abbreviations of the tables below. */
  private static Conversion convertText(String text) {
    String source =
        text.replace("CONTAINER", CONTAINER)
            .replace("PROCESS", PROCESS)
            .replace("CHECKSUM", "checksum = \"sha256:%s\"".formatted("a".repeat(64)))
            .replace("TEMPLATE", "template { destination = \"local/run\" data =");
    return new NomadImporter(new InputVariables()).readFile(Path.of("job"), source).convertJobs();
  }

  private static Conversion convertJob(String body) {
    return convertText("job \"a\" { %s }".formatted(body));
  }

  private static Conversion convertTask(String body) {
    return convertJob("group \"g\" { task \"t\" { %s } }".formatted(body));
  }

  private static List<String> listMessages(Conversion conversion, Finding.Kind kind) {
    return conversion.findings().stream()
        .filter(finding -> finding.kind() == kind)
        .map(Finding::message)
        .toList();
  }

  private static void assertReported(Conversion conversion, Finding.Kind kind, String expected) {
    assertThat(listMessages(conversion, kind)).anyMatch(message -> message.contains(expected));
  }

  private static void assertConverted(Conversion conversion, String expected) {
    assertThat(listMessages(conversion, Finding.Kind.UNSUPPORTED)).isEmpty();
    assertThat(conversion.yaml()).contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '§',
      textBlock =
          """
          CONTAINER ~ NOTE ~ the worker's network
          PROCESS ~ NOTE ~ node pools
          CONTAINER config { invented = false } ~ UNSUPPORTED ~ config.invented
          CONTAINER config { invented = 0 } ~ UNSUPPORTED ~ config.invented
          CONTAINER vault = {} ~ UNSUPPORTED ~ task.vault
          CONTAINER restart { delay = "0s" } ~ NOTE ~ delay = 0
          CONTAINER env { A = "secrets/prod" } ~ NOTE ~ became "/secrets/prod"
          CONTAINER env { A = "/alloc" } ~ UNSUPPORTED ~ the path /alloc
          PROCESS env { A = "/local/a" } ~ UNSUPPORTED ~ the path /local
          CONTAINER TEMPLATE "log=/alloc/logs/a" } ~ UNSUPPORTED ~ the path /alloc
          CONTAINER TEMPLATE "include local/a" } ~ NOTE ~ write /local/
          CONTAINER TEMPLATE "echo $NOMAD_CPU_CORES" } ~ UNSUPPORTED ~ NOMAD_CPU_CORES
          CONTAINER TEMPLATE "k" perms = "600" } ~ UNSUPPORTED ~ perms = 600
          CONTAINER TEMPLATE "k" perms = "666" } ~ NOTE ~ perms = 666
          CONTAINER TEMPLATE "{{ if nomadVarExists `a` }}x{{ end }}" } ~ UNSUPPORTED ~ nomadVarExists
          CONTAINER TEMPLATE "{{ with keyOrDefault `a` `` }}x{{ end }}" } ~ UNSUPPORTED ~ with key
          CONTAINER TEMPLATE "{{ range nomadService 1 `k` `db` }}{{ end }}" } ~ UNSUPPORTED ~ nomadService 1
          CONTAINER TEMPLATE "{{ range service `db` `any` }}{{ end }}" } ~ UNSUPPORTED ~ any
          CONTAINER TEMPLATE "{{ key `a/b` }}{{ key `a-b` }}" } ~ UNSUPPORTED ~ the same secret a-b
          CONTAINER TEMPLATE "{{ key `a/b` }}{{ (nomadVar `a`).b }}" } ~ UNSUPPORTED ~ the same secret a-b
          CONTAINER TEMPLATE "{{ range $a := service `a` }}{{ range service `b` }}{{ $a.Port }}{{ end }}{{ end }}" } ~ UNSUPPORTED ~ $a.Port
          CONTAINER config { volumes = ["/a/b:/x", "/a-b:/y"] } ~ UNSUPPORTED ~ the same host volume
          CONTAINER config { args = ["sh", "-c", "echo '${NOMAD_ALLOC_INDEX}'"] } ~ UNSUPPORTED ~ in a script
          CONTAINER config { args = ["fish", "-c", "echo ${NOMAD_ALLOC_INDEX}"] } ~ UNSUPPORTED ~ in a script
          PROCESS artifact { source = "http://h/a.zip" options { CHECKSUM archive = false } } ~ UNSUPPORTED ~ Tiller unpacks it
          PROCESS artifact { source = "http://h/a.gz" options { CHECKSUM } } ~ UNSUPPORTED ~ Nomad unpacks it
          PROCESS artifact { source = "http://h/a?archive=zip" options { CHECKSUM } } ~ UNSUPPORTED ~ does not interpret
          PROCESS artifact { source = "http://h/a.zip" options { CHECKSUM } } ~ NOTE ~ does not search local/
          """)
  void differenceOfATaskIsReported(String body, Finding.Kind kind, String expected) {
    assertReported(convertTask(body), kind, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '§',
      textBlock =
          """
          type = "batch" parameterized {} task "t" { PROCESS env { A = "${NOMAD_JOB_ID}" } } ~ NOMAD_JOB_ID
          type = "batch" periodic { cron = "@daily" } task "t" { PROCESS TEMPLATE "echo $NOMAD_JOB_NAME" } } ~ NOMAD_JOB_NAME
          constraint { distinct_hosts = true } task "t" { PROCESS } task "u" { PROCESS } ~ distinct_hosts
          group "g" { network { port "a-b" {} port "a_b" {} } task "t" { PROCESS } } ~ the same port a_b
          group "g" { volume "v" { sticky = true } task "t" { PROCESS volume_mount { volume = "v" destination = "/v" } } } ~ volume.sticky
          group "g" { task "t" { PROCESS } task "u" { PROCESS lifecycle { hook = "poststart" sidecar = true } } } ~ poststart sidecar u
          group "g" { task "t" { PROCESS } task "u" { PROCESS lifecycle { hook = "prestart" sidecar = true } } task "v" { PROCESS lifecycle { hook = "prestart" } } } ~ prestart sidecar u
          """)
  void differenceOfAJobIsReported(String body, String expected) {
    assertReported(convertJob(body), Finding.Kind.UNSUPPORTED, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '§',
      textBlock =
          """
          task "t" { CONTAINER config { privileged = false dns_servers = [] } } ~ image: x:1
          task "t" { CONTAINER config { args = ["sh", "-c", "echo 'a' ${NOMAD_ALLOC_INDEX}"] } } ~ TILLER_SLOT
          task "t" { CONTAINER TEMPLATE "{{ env `NOMAD_ALLOC_DIR` }}/local /usr/local/a" } } ~ /task/alloc/local
          task "t" { CONTAINER TEMPLATE "{{ range service `db.x` }}{{ .Name }}{{ `a  b` }}{{ end }}" } } ~ }}xa  b{{
          task "t" { PROCESS TEMPLATE "x" } } ~ executable: true
          task "t" { PROCESS TEMPLATE "x" } } ~ - local/run
          task "t" { PROCESS artifact { source = "http://h/run" options { CHECKSUM } } } ~ - local/run
          task "t" { PROCESS artifact { source = "http://h/b" mode = "file" options { CHECKSUM } } } ~ path: local/b
          task "t" { PROCESS meta { h = "${node.unique.name}" } env { A = "${NOMAD_META_h}" } } ~ ${TILLER_WORKER}
          task "t" { PROCESS constraint { distinct_hosts = false } } ~ name: a
          type = "batch" task "t" { PROCESS } ~ attempts: 8
          type = "batch" periodic { cron = "0 3 */10 * 1" } task "t" { PROCESS } ~ 0 3 1-31/10 * 1
          type = "batch" periodic { cron = "0 3 1 * */2" } task "t" { PROCESS } ~ 0 3 1 * 0-6/2
          group "g" { task "t" { PROCESS kill_timeout = "5s" } task "u" { PROCESS kill_timeout = "2m" } } ~ stop_timeout: 2m
          group "g" { shutdown_delay = "5s" task "t" { PROCESS shutdown_delay = "20s" } } ~ shutdown_delay: 25s
          """)
  void meaningIsKept(String body, String expected) {
    assertConverted(convertJob(body), expected);
  }

  @Test
  void tagSelectsAmongTheRegistrationsOfAService() {
    String body =
        """
        group "g" {
          network { port "sql" {} port "metrics" {} }
          service { name = "db" port = "sql" tags = ["sql"] }
          service { name = "db" port = "metrics" tags = ["metrics"] }
          task "t" { PROCESS TEMPLATE "{{ range service `%s` }}{{ .Port }}{{ end }}" } }
        }
        """;

    assertConverted(convertJob(body.formatted("sql.db")), "{{ports.sql}}");
    assertReported(convertJob(body.formatted("db")), Finding.Kind.UNSUPPORTED, "matches 2 groups");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          join("+", var.zones) ~ a+b
          join("+", [for key, zone in var.zones : key]) ~ a+b
          format("%[2]s-%[1]s-%[3]X%%", "a", "b", 255) ~ b-a-FF%
          join("+", formatlist("%s%s%s", ["a", "b"], "-", [1, 2])) ~ a-1+b-2
          regex_replace("ab", "(a)(?P<x>b)", "$${x}$1-$1x") ~ ba-
          regex_replace("baac", "a*", "x") ~ xbxcx
          join("+", split("", "ab")) ~ a+b
          title("a-b c") ~ A-B C
          """)
  void expressionHasNomadsValue(String expression, String expected) {
    Conversion conversion =
        convertText(
            """
            variable "zones" {
              type = set(string)
              default = ["b", "a", "b"]
            }
            job "a" { task "t" { PROCESS env { A = %s } } }
            """
                .formatted(expression));

    assertThat(conversion.yaml().replace("\"", "")).contains("A: " + expected + "\n");
  }

  @Test
  void unknownFormatVerbIsAnError() {
    assertThatThrownBy(() -> convertTask("PROCESS user = format(\"%b\", 5)"))
        .isInstanceOf(SourceException.class)
        .hasMessageContaining("%b");
  }
}
