package dev.tiller.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.model.JobDefinition;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobVariablesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"", "null", "1.10", "a\ncount: 9", "\"}, [", "*x # y", "$(var.v)", "$1\\"})
  void valueChangesNoStructure(String value) {
    JobDefinition job = parseJob("{name: a, env: {A: $(var.v), command: 'x$(var.v)'}}", value);

    assertThat(job.env()).isEqualTo(Map.of("A", value, "command", "x" + value));
    assertThat(job.count()).isNull();
  }

  @Test
  void numberAndAliasedNodeGetTheirValues() {
    JobDefinition job =
        parseJob("{name: a, count: $(var.v), env: &e {A: $$(var.v)$(var.v)}, secrets: *e}", "3");

    assertThat(job.count()).isEqualTo(3);
    assertThat(job.env()).isEqualTo(Map.of("A", "$(var.v)3")).isEqualTo(job.secrets());
  }

  @Test
  void otherSyntaxesAreLeftAlone() {
    String script = "echo ${A} {{b}} $(date) $((1+2)) $$";

    assertThat(
            parseJob("{name: a, command: [sh, -c, '%s $(var.v)']}".formatted(script), "r/a:1.0")
                .command())
        .containsExactly("sh", "-c", script + " r/a:1.0");
  }

  @Test
  void valueThatAScriptWouldInterpretIsRefused() {
    assertThatThrownBy(() -> parseJob("name: a\ncommand:\n- sh\n- -c\n- echo $(var.v)", "a; true"))
        .hasMessageStartingWith(
            "job.yaml:5: command[2]: the value of variable v has characters that this shell script");
  }

  @Test
  void scriptInArgsAndEnvFileRefuseSuchAValueToo() {
    String job = "{name: a, command: [sh, -c], args: ['echo $(var.v)']}";
    assertThatThrownBy(() -> parseJob(job, "a; true")).hasMessageContaining("args[0]: the value");
    assertThat(parseJob("{name: a, command: [sh, -c], args: [env, $(var.v)]}", "a; b").args())
        .containsExactly("env", "a; b");

    String files = "{name: a, files: [{path: a, env: true, content: 'A=$(var.v)'}]}";
    assertThatThrownBy(() -> parseJob(files, "1\nB=2")).hasMessageContaining("an env file would");
    assertThat(parseJob(files, "1.2").files().getFirst().content()).isEqualTo("A=1.2");
  }

  @Test
  void missingAndMalformedReferencesNameTheirLine() {
    assertThatThrownBy(() -> parseJob("name: a\nenv:\n  A: $(var.w)", "1"))
        .hasMessageStartingWith("job.yaml:3: env.A: variable w has no value");
    assertThatThrownBy(() -> parseJob("name: a\nimage: $(var.v", "1"))
        .hasMessageStartingWith("job.yaml:2: image: expected $(var.NAME)");
  }

  @Test
  void everyMissingVariableOfEveryJobIsReportedOnce() {
    String text =
        """
        name: a
        command: [run, "$(var.w) $(var.x)", $(var.w), $$(var.escaped), $(var.v)]
        env: {A: $(var.y)}
        ---
        name: $(var.z)
        """;
    assertThatThrownBy(() -> parseJob(text, "1"))
        .hasMessage(
            """
            job.yaml:2: command[1]: variable w has no value; set it with --var or --var-file
            job.yaml:2: command[1]: variable x has no value; set it with --var or --var-file
            job.yaml:3: env.A: variable y has no value; set it with --var or --var-file
            job.yaml:5: name: variable z has no value; set it with --var or --var-file\
            """);
  }

  private static JobDefinition parseJob(String text, String value) {
    return JobFileReader.parseJobs(
            text.getBytes(UTF_8), "job.yaml", new JobVariables(Map.of("v", value)))
        .getFirst()
        .definition();
  }
}
