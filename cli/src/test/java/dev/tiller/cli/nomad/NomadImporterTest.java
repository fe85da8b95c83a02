package dev.tiller.cli.nomad;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.samskivert.mustache.Mustache;
import dev.tiller.cli.nomad.NomadImporter.Conversion;
import dev.tiller.cli.nomad.syntax.InputVariables;
import dev.tiller.cli.nomad.syntax.SourceException;
import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.JobSpec;
import dev.tiller.server.jobspec.JobSpecParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NomadImporterTest {
  private static final Path SAMPLES = Path.of("src/test/resources/nomad");

  private final InputVariables variables = new InputVariables();

  private Conversion convertText(String text) {
    return new NomadImporter(variables).readFile(SAMPLES.resolve("job"), text).convertJobs();
  }

  private Conversion convertSample(String name) throws IOException {
    return convertText(Files.readString(SAMPLES.resolve(name)));
  }

  /** {@code body} begins in line 2. */
  private Conversion convertTask(String body) {
    return convertText(
        "job \"a\" { group \"g\" { task \"t\" { driver = \"docker\" config { image = \"x:1\" }\n%s\n}}}"
            .formatted(body));
  }

  /** X1: an unread false was taken for the default. */
  @Test
  void taskThatNomadWouldNotReplaceRunsAtMostOnceOrIsReported() {
    String source =
        """
        job "a" { type = "%s" group "g" { disconnect { replace = false } restart { attempts = 2 }
          task "t" { driver = "docker" config { image = "x:1" } } } }
        """;

    assertThat(parseSpecs(convertText(source.formatted("batch"))))
        .singleElement()
        .matches(spec -> spec.getRestart().getAtMostOnce());
    assertThat(listUnsupported(convertText(source.formatted("service"))))
        .singleElement()
        .asString()
        .contains("disconnect.replace");
  }

  private static List<JobDefinition> readJobs(Conversion conversion) {
    return JobFileReader.parseJobs(conversion.yaml().getBytes(UTF_8), "jobs").stream()
        .map(JobFileEntry::definition)
        .toList();
  }

  private static List<JobSpec> parseSpecs(Conversion conversion) {
    return readJobs(conversion).stream()
        .map(job -> JobSpecParser.parseJob(job.name(), job))
        .toList();
  }

  private static List<String> listUnsupported(Conversion conversion) {
    return conversion.findings().stream()
        .filter(finding -> finding.kind() == Finding.Kind.UNSUPPORTED)
        .map(finding -> finding.line() + ": " + finding.message())
        .toList();
  }

  /** Each JSON file is the output of Nomad 1.11.3's {@code job run -output}, without its nulls. */
  @ParameterizedTest
  @ValueSource(strings = {"web", "expressions"})
  void hclGivesTheSameJobsAsNomadsOwnEvaluation(String name) throws IOException {
    Conversion fromHcl = convertSample(name + ".nomad.hcl");
    Conversion fromJson = convertSample(name + ".json");

    assertThat(listUnsupported(fromHcl)).isEmpty();
    assertThat(listUnsupported(fromJson)).isEmpty();
    assertThat(parseSpecs(fromHcl)).isEqualTo(parseSpecs(fromJson));
  }

  @Test
  void unlimitedMemoryAndTheDefaultOfAKeyAreReported() {
    Conversion conversion =
        convertTask(
            """
            resources { memory_max = -1 }
            template { destination = "local/f" data = "{{ keyOrDefault `zone` `UTC` }}" }
            """);

    assertThat(listUnsupported(conversion)).singleElement().asString().contains("unlimited memory");
    assertThat(conversion.findings())
        .anyMatch(finding -> finding.message().contains("store \"UTC\""));
  }

  @Test
  void devicesKeepTheirTypeAndCount() {
    Conversion conversion =
        convertTask(
            "resources { device \"nvidia/gpu\" { count = 2 }\n device \"xilinx/fpga/u250\" {} }");

    assertThat(readJobs(conversion).getFirst().resources().devices())
        .isEqualTo(Map.of("gpu", 2, "fpga", 1));
    assertThat(listUnsupported(conversion)).singleElement().asString().contains("model u250");
  }

  @Test
  void middlewareOfAnotherJobMovesToTraefiksFile() {
    Conversion conversion =
        convertTask(
            """
            resources { network { port "http" {} } }
            service {
              port = "http"
              tags = ["traefik.enable=true", "traefik.http.routers.a.rule=Host(`a.example`)",
                "traefik.http.routers.a.middlewares=login@consulcatalog, zip@nomad",
                "traefik.http.middlewares.zip.compress=true"]
            }
            """);

    assertThat(listUnsupported(conversion)).isEmpty();
    assertThat(readJobs(conversion).getFirst().tags())
        .contains("traefik.http.routers.a.middlewares=login@file,zip");
  }

  @Test
  void groupsBecomeJobsThatListEachOther() throws IOException {
    List<JobDefinition> jobs = readJobs(convertSample("web.nomad.hcl"));

    assertThat(jobs).extracting(JobDefinition::name).containsExactly("maps-web", "maps-tiles");
    JobDefinition web = jobs.getFirst();
    assertThat(web.image()).isEqualTo("nginx:1.27");
    assertThat(web.init()).extracting(JobDefinition.Command::name).containsExactly("migrate");
    assertThat(web.args().getFirst())
        .isEqualTo("--admin=${TILLER_WORKER_ADDRESS}:${TILLER_HOST_PORT_ADMIN_UI}");
    assertThat(web.files())
        .anyMatch(file ->
            String.valueOf(file.template())
                .contains("ADVERTISE=\"{{env.TILLER_WORKER_ADDRESS}}\""));
    assertThat(web.files().getFirst().path()).isEqualTo("/etc/nginx/conf.d/upstream.conf");
    var tile = Map.of("address", "10.0.0.1", "ports", Map.of("grpc", 9090));
    assertThat(renderTemplate(web.files().getFirst().template(), "maps-tiles", List.of(tile)))
        .isEqualTo("upstream tiles {\n  server 10.0.0.1:9090;\n}\nlisten 20001;\n");
    assertThat(jobs.getLast().env()).containsEntry("NOMAD_PORT_grpc", "${TILLER_PORT_GRPC}");
  }

  private static String renderTemplate(String template, String jobName, List<?> tasks) {
    return Mustache.compiler()
        .compile(template)
        .execute(
            Map.of(
                "services", Map.of(jobName, tasks), "env", Map.of("TILLER_PORT_ADMIN_UI", 20001)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          {{ range $i, $s := service `db` }}{{ if $i }},{{ end }}{{ $s.Address }}{{ end }} ~ a,b
          {{ with service `db` }}{{ with index . 0 }}{{ .Address }}:{{ .Port }}{{ end }}{{ end }} ~ a:1
          {{ with service `db` }}\\n{{ range . }}{{ .Address }}{{ end }}\\n{{ end }}\\nz ~ |ab||z
          {{ if $s := service `db` }}{{ range $s }}{{ .Port }}{{ end }}{{ else }}none{{ end }} ~ 12
          {{ (index (nomadService `db`) 0).Port }} ~ 1
          {{ range service `db` }}\\n{{ .Address }}\\n{{ end }}\\nz ~ |a||b||z
          {{/* c */}}{{ `{{x}}` }}{{ range service `db` }}{{ .Port }}{{ end }} ~ {{x}}12
          """)
  void templateRendersAsGoWould(String source, String expected) {
    Conversion conversion =
        convertTask("template { destination = \"local/f\" data = \"%s\" }".formatted(source));
    var tasks =
        List.of(
            Map.of("address", "a", "ports", Map.of("http", 1)),
            Map.of("address", "b", "ports", Map.of("http", 2)));

    assertThat(listUnsupported(conversion)).isEmpty();
    assertThat(
            renderTemplate(
                readJobs(conversion).getFirst().files().getFirst().template(), "db", tasks))
        .isEqualTo(expected.replace('|', '\n'));
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "{{ else }}none, none"})
  void textInsideAWithNeedsAListedTask(String elseBranch, String expected) {
    Conversion conversion =
        convertTask(
            "template { destination = \"local/f\" data = \"{{ with service `db` }}URL=%s{{ end }}\" }"
                .formatted(elseBranch));

    assertThat(
            renderTemplate(
                readJobs(conversion).getFirst().files().getFirst().template(), "db", List.of()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          config { mount { source = "v" target = "/v" readonly = true } } ~ read-only volume at /v
          vault { policies = ["a"] } ~ task.vault
          config { privileged = true } ~ config.privileged
          config { invented_next_year = 1 } ~ config.invented_next_year
          env { A = "${attr.cpu.numcores}" } ~ ${attr.cpu.numcores} has no value
          artifact { source = "https://example.com/a.zip" } ~ needs options.checksum
          constraint { attribute = "${meta.a}" operator = ">" value = "1" } ~ has no equivalent
          template { destination = "local/f" data = "{{ timestamp }}" } ~ {{ timestamp }}
          """)
  void constructWithoutAnEquivalentIsNamedWithItsLine(String body, String expected) {
    assertThat(listUnsupported(convertTask(body)))
        .singleElement()
        .asString()
        .startsWith("2: ")
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          user = var.missing ~ var.missing is not declared
          user = nonesuch(1) ~ nonesuch: the importer lacks this function
          user = = 1 ~ invalid HCL at '='
          kill_timeout = "5 minutes" ~ expected a duration
          resources { memory = "lots" } ~ memory: expected a number
          user = join("", range(5000)) ~ over 1024 elements
          user = file("absent") ~ there is no file
          """)
  void invalidFileIsRefusedWithItsLine(String body, String expected) {
    assertThatThrownBy(() -> convertTask(body))
        .hasMessageContaining(expected)
        .isInstanceOfSatisfying(
            SourceException.class, error -> assertThat(error.getLine()).isEqualTo(2));
  }

  @Test
  void argumentOverridesAFileWhichOverridesTheDefault() throws IOException {
    variables.addFile(Path.of("values.hcl"), "tag = \"2\"\ndomains = [\"file.example.com\"]");
    variables.addArgument("domains", "[\"argument.example.com\"]");

    JobDefinition web = readJobs(convertSample("web.nomad.hcl")).getFirst();

    assertThat(web.image()).isEqualTo("nginx:2");
    assertThat(web.tags()).contains("traefik.http.routers.maps.rule=Host(`argument.example.com`)");
  }

  @Test
  void fileForNomadBeforeVersion1IsRead() {
    Conversion conversion =
        convertTask(
            """
            env { "A.B" = "1", C = "2" }
            config { port_map { db = 6379 } }
            resources { network { mbits = 10 port "db" {} } }\
            """);

    JobDefinition job = readJobs(conversion).getFirst();
    assertThat(job.env()).isEqualTo(Map.of("A.B", "1", "C", "2"));
    assertThat(job.resources().ports()).containsExactly(new JobDefinition.Port("db", null, 6379));
  }
}
