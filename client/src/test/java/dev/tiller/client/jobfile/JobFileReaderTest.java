package dev.tiller.client.jobfile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobType;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class JobFileReaderTest {
  private static final String YAML =
      """
      name: route-planner
      type: service  # a comment
      count: 3
      command: [./plan-routes, --port, "${TILLER_PORT_HTTP}", 010]
      env: {REGION: Zürich, RELEASE: 1.10, DEBUG: no}
      resources: {cpu: 0.5, memory: 256MiB, ports: [http]}
      constraints:
        - {attribute: meta.class, operator: "=", value: large}
        - operator: distinct_hosts
      files:
        - path: run.sh
          content: |
            first
            second
      """;

  private static final JobDefinition EXPECTED =
      JobDefinition.builder("route-planner")
          .type(JobType.SERVICE)
          .count(3)
          .command(List.of("./plan-routes", "--port", "${TILLER_PORT_HTTP}", "010"))
          .env(Map.of("REGION", "Zürich", "RELEASE", "1.10", "DEBUG", "no"))
          .resources(new JobDefinition.Resources("0.5", "256MiB", List.of("http")))
          .constraints(
              List.of(
                  new JobDefinition.Constraint("meta.class", "=", "large", null),
                  new JobDefinition.Constraint(null, "distinct_hosts", null, null)))
          .files(List.of(new JobDefinition.InlineFile("run.sh", "first\nsecond\n", null)))
          .build();

  private static final String JSON =
      ApiJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(EXPECTED);

  /** N719. */
  @Test
  void scannerErrorsNameTheirLine() {
    Map.of(
            "name: a\n\tcommand: a\n", "for indentation)",
            "name: a\ncommand: @a\n", "for indentation)",
            "name: a\ncommand: a\033b\n", "U+001B must be escaped, inside double quotes")
        .forEach((text, ending) ->
            assertThatThrownBy(() -> JobFileReader.parseJobs(text.getBytes(UTF_8), "job.yaml"))
                .hasMessageStartingWith("job.yaml:2: invalid YAML: ")
                .hasMessageEndingWith(ending));
  }

  static Stream<byte[]> listEquivalentFiles() {
    return Stream.of(
            YAML,
            "x-count: &count 3\n" + YAML.replace("count: 3", "count: *count"),
            "x-defaults: &defaults {count: 3}\n---\n" + YAML.replace("count: 3", "<<: *defaults"),
            "---\n" + YAML + "---\n# empty\n",
            JSON,
            JSON.replace("  ", "\t"),
            "[" + JSON + ",]",
            "// comment\n" + JSON)
        .flatMap(text ->
            Stream.of(
                text.getBytes(UTF_8),
                ("\uFEFF" + text).getBytes(UTF_8),
                ("\uFEFF" + text).getBytes(UTF_16LE),
                text.replace("\n", "\r\n").getBytes(UTF_8)));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void encodingLineEndingsAndSyntaxDoNotChangeTheJob(byte[] content) {
    assertThat(JobFileReader.parseJobs(content, "job"))
        .extracting(JobFileEntry::definition)
        .containsExactly(EXPECTED);
  }

  @Test
  void fileMayHoldSeveralJobs() {
    for (String text :
        List.of(
            "name: a\n---\nname: b\n",
            "- name: a\n- name: b\n",
            "{\"name\":\"a\"}\n{\"name\":\"b\"}",
            "{\"name\":\"a\"}\n---\n{\"name\":\"b\"}")) {
      assertThat(parseJobs(text)).extracting(JobFileEntry::name).containsExactly("a", "b");
    }
  }

  @Test
  void commentsOfAJsonDocumentAreIgnoredBesideOtherDocuments() {
    String json = "{\"name\": \"b\", \"command\": [\"run\",\n // remove\n \"--dry-run\",]}\n";
    for (String lineEnding : List.of("\n", "\r\n", "\r")) {
      List<JobFileEntry> jobs =
          parseJobs(("name: a\n---\n" + json + "---\nname: c\n").replace("\n", lineEnding));

      assertThat(jobs.get(1).definition().command()).containsExactly("run", "--dry-run");
      assertThat(jobs)
          .extracting(job -> job.locateField("name"))
          .containsExactly("job:1", "job:3", "job:7");
    }
  }

  @Test
  void jsonCommentInAYamlDocumentIsRefused() {
    for (String text :
        List.of(
            "# title\n{\"name\": \"a\", \"command\": [\n // remove\n \"--dry-run\"]}",
            "{name: a, env: {RETRIES: 1 // at most\n }}",
            "name: a\ncommand: [run,\n // remove\n --dry-run]")) {
      assertThatThrownBy(() -> parseJobs(text)).hasMessageContaining("comments start with #");
    }
    assertThat(parseJobs("{name: a, command: [//host/share]}").getFirst().definition().command())
        .containsExactly("//host/share");
  }

  @Test
  void aliasesAndMergeKeysAreResolved() {
    List<JobFileEntry> jobs =
        parseJobs("- &base {name: a, count: 2, command: [run]}\n- {<<: *base, name: b}\n");

    assertThat(jobs.get(1).definition())
        .isEqualTo(JobDefinition.builder("b").count(2).command(List.of("run")).build());
  }

  @Test
  void serverErrorIsLocatedAtItsFieldOrTheNearestAncestor() {
    JobFileEntry entry = parseJobs(YAML).getFirst();

    assertThat(entry.locateField("constraints[1].operator")).isEqualTo("job:9");
    assertThat(entry.locateField("files[0].executable")).isEqualTo("job:11");
  }

  static Stream<Arguments> listInvalidFiles() {
    return Stream.of(
        arguments(
            "name: a\ncuont: 2\ntype: batch\n",
            "job:2: cuont: unknown field; the nearest valid name is \"count\""),
        arguments(
            "name: a\n---\nname: b\nupdate:\n  maxParallel: 2\n",
            "job:5: update.maxParallel: unknown field; the nearest valid name is \"max_parallel\""),
        arguments(
            "{\"name\": \"a\",\n\"comand\": [],\n\"count\": 1}",
            "job:2: comand: unknown field; the nearest valid name is \"command\""),
        arguments("name: a\ncount: many\n", "job:2: count: expected an integer, found \"many\""),
        arguments("name: a\ncount: 1.5\n", "job:2: count: expected an integer"),
        arguments("name: a\ncount: 99999999999\n", "job:2: count: expected an integer"),
        arguments("name: a\ncount: \"\"\n", "job:2: count: expected an integer"),
        arguments("name: a\ntype: 1\n", "job:2: type: expected one of service, batch, system"),
        arguments("name: a\ncommand: sleep 5\n", "job:2: command: expected a list"),
        arguments("name: a\nenv: [A=1]\n", "job:2: env: expected one mapping"),
        arguments(
            "name: a\ncount: 1\nname: b\n", "job:3: name: duplicate field, first set on line 1"),
        arguments("{\"name\": \"a\",\n\"name\": \"b\"}", "job:2: invalid JSON: Duplicate"),
        arguments("name: a\n---\nname: a\n", "job:3: name: job \"a\" is already defined at job:1"),
        arguments("name: a\ncount:\n", "job:2: count: has no value"),
        arguments("name:\u00a0a\ncount: 1\n", "line 1 has a no-break space"),
        arguments("name: a\ntype: \"a\\e[32m\\nb\"\n", "found \"a\\u001B[32m\\nb\""),
        arguments("count: 1\n", "job:1: name: is required"),
        arguments("name: a\nconstraints:\n- operator: !=\n", "job:3: unsupported tag \"!=\""),
        arguments("name: a\ncommand: [a, \"b]\n", "invalid YAML"),
        arguments("name: &x [*x]\n", "job:1: undefined alias"),
        arguments("# nothing\n", "job: the file defines no job"),
        arguments("name: " + "[".repeat(100_000), "nesting exceeds 16 levels"),
        arguments("{\"name\": " + "[".repeat(100_000), "nesting depth"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("listInvalidFiles")
  void invalidFileNamesTheLineAndTheCause(String text, String expectedMessage) {
    assertThatThrownBy(() -> parseJobs(text))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void otherEncodingIsRefusedRatherThanMisread() {
    assertThatThrownBy(() -> JobFileReader.parseJobs(YAML.getBytes(ISO_8859_1), "job"))
        .hasMessageContaining("not valid UTF-8");
  }

  @Test
  void sizeIsLimitedBeforeAndAfterAliasExpansion() {
    var text = new StringBuilder("a0: &a0 [x, x]\n");
    for (int level = 1; level < 40; level++) {
      text.append("a%d: &a%d [*a%d, *a%d]\n".formatted(level, level, level - 1, level - 1));
    }

    assertThatThrownBy(() -> parseJobs(text.toString())).hasMessageContaining("aliases expand");
    assertThatThrownBy(
            () -> JobFileReader.parseJobs(new byte[JobFileReader.MAX_FILE_BYTES + 1], "job"))
        .hasMessageContaining("exceeds");
  }

  @Test
  void mutatedFilesGiveJobsOrAJobFileException() {
    List<String> fragments =
        List.of(
            "[", "]", "{", "}", ":", ": ", ",", "\"", "'", "\n", "\t", "- ", "&a ", "*a", "<<: ",
            "!!str ", "? ", "---\n", "|", ">", "\\", "\\U", "%", "null", "\0", "😀", "#");
    var random = new Random(1);
    int acceptedCount = 0;
    int refusedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      var text = new StringBuilder(random.nextBoolean() ? YAML : JSON);
      for (int edit = random.nextInt(4); edit >= 0; edit--) {
        int start = random.nextInt(text.length() + 1);
        text.replace(
            start,
            start + (random.nextInt(20) == 0 ? 1000 : random.nextInt(4)),
            fragments.get(random.nextInt(fragments.size())));
      }
      try {
        acceptedCount += parseJobs(text.toString()).size();
      } catch (JobFileException expected) {
        assertThat(expected)
            .as(text.toString())
            .message()
            .startsWith("job:")
            .doesNotContain("dev.tiller", "java.");
        refusedCount++;
      }
    }
    assertThat(acceptedCount).isGreaterThan(200);
    assertThat(refusedCount).isGreaterThan(200);
  }

  private static List<JobFileEntry> parseJobs(String text) {
    return JobFileReader.parseJobs(text.getBytes(UTF_8), "job");
  }
}
