package dev.tiller.server.jobspec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Variable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TaskConfigurationFieldsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "args: ['', b]",
        "command: [a], args: [b]",
        "sidecars: [{name: s, image: other, args: [b]}]",
        "init: [{name: s, command: [a], env: {A: '${B}'}}]",
        "env: {A: '$${B} ${C}'}",
        "env: {discovery.type: single}",
        "secrets: {db.password: name}",
        "user: '1:app'",
        "cap_add: [cap_net_raw, CHOWN]",
        "cap_drop: [all]",
        "resources: {cpu_limit: unlimited}",
        "resources: {cpu_limit: 2}",
        "resources: {memory_limit: 1GiB}",
        "files: [{path: /etc/a, content: x}]",
        "files: [{path: a, template: 'A={{secrets.a}}', env: true}]",
        "files: [{path: a, template: '{{env.TILLER_HOST_PORT_A}}'}], resources: {ports: [a]}",
        "artifacts: [{url: 'http://a/b', sha256: SHA, path: /usr/bin/}]",
        "volumes: [{name: d, sub_path: ./a/b/, path: /data}]",
        "volumes: [{name: d, path: /data/cache}, {name: e, path: /data}]"
      })
  void featureRequiresTheCapabilityAndSurvivesFormatting(String fields) {
    JobSpec spec = parseFields("image: app, " + fields);

    assertThat(Capabilities.isRequired(spec, Capabilities.TASK_CONFIGURATION)).isTrue();
    assertThat(JobSpecParser.parseJob("job", JobSpecFormatter.formatJob(spec))).isEqualTo(spec);
  }

  @Test
  void templateThatReadsAnUndefinedVariableIsRefused() {
    assertThatThrownBy(() ->
            parseFields("image: app, files: [{path: a, template: '{{env.TILLER_PORT_HTTP}}'}]"))
        .hasMessageContaining("files[0].template")
        .hasMessageContaining("{{env.TILLER_PORT_HTTP}} is not in the job's env");
  }

  @Test
  void defaultsWrittenOutChangeNothing() {
    assertThat(
            parseFields(
                "image: app, args: [], cap_add: [], resources: {cpu_limit: 100m, memory_limit: 256MiB},"
                    + " files: [{path: /task/a, content: x, env: false}]"))
        .isEqualTo(parseFields("image: app, files: [{path: a, content: x}]"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"${TILLER_PORT_HTTP}", "$${A}", "$$${A}${B}", "${a.b} $A ${"})
  void storedLiteralKeepsItsMeaningWhenItIsReadAndSubmitted(String value) {
    JobSpec.Builder stored = parseFields("command: [run]").toBuilder();
    stored.getTaskBuilder().addEnv(Variable.newBuilder().setName("A").setValue(value));

    assertThat(JobSpecParser.parseJob("job", JobSpecFormatter.formatJob(stored.build())))
        .isEqualTo(stored.build());
  }

  @Test
  void workerMustAllowTheUserAndTheCapabilitiesBeyondTheDefaults() {
    JobSpec spec = parseFields("image: app, args: [a], user: '7:8', cap_add: [chown, sys_ptrace]");

    assertThat(spec.getUsesImageStopSignal()).isTrue();
    assertThat(spec.getPlacement().getConstraintsList())
        .map(Constraint::getAttribute)
        .containsExactlyInAnyOrder(
            "capability.containers",
            "capability.container_user.7",
            "capability.task_configuration",
            "capability.cap_add.SYS_PTRACE");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          args: [a]                                                  | command
          command: [a], cap_add: [chown]                             | requires an image
          command: [a], files: [{path: /etc/a, content: x}]          | requires an image
          command: [a], volumes: [{name: a, path: /a}, {name: b, path: /a/b}] | conflicts with
          image: a, cap_add: [all]                                   | expected a Linux capability
          image: a, user: "1:2:3"                                    | USER:GROUP
          image: a, resources: {cpu: 2, cpu_limit: 1}                | at least resources.cpu (2000m)
          image: a, resources: {memory_limit: 1MiB}                  | at least resources.memory
          image: a, files: [{path: /etc/../../a, content: x}]        | normalized path
          image: a, files: [{path: /task/../a, content: x}]          | inside the task
          image: a, files: [{path: /task//a, content: x}]            | inside the task
          image: a, files: [{path: /proc/a, content: x}]             | outside /dev, /proc and /sys
          image: a, files: [{path: /, content: x}]                   | normalized path
          image: a, files: [{path: a, content: x, env: true}]        | line 1 is not NAME=VALUE
          image: a, files: [{path: a, content: TILLER_JOB=a, env: true}] | is set by Tiller
          image: a, volumes: [{name: d, path: /d, sub_path: a/../..}] | inside the volume
          image: a, volumes: [{name: d, path: /d, sub_path: /etc}]   | inside the volume
          image: a, volumes: [{name: d, path: /a/b}], files: [{path: /a, content: x}] | conflicts with
          image: a, artifacts: [{url: "http://a/b", sha256: SHA, path: /a/}], files: [{path: /a/b, content: x}] | conflicts with
          image: a, type: batch, parameters: {required: [a.b]}       | a variable name
          """)
  void invalidFieldIsRefused(String fields, String expectedMessage) {
    assertThatExceptionOfType(InvalidFieldException.class)
        .isThrownBy(() -> parseFields(fields))
        .withMessageContaining(expectedMessage);
  }

  private static JobSpec parseFields(String fields) {
    String text = "{name: job, " + fields.replace("SHA", "a".repeat(64)) + "}";
    JobFileEntry entry = JobFileReader.parseJobs(text.getBytes(UTF_8), "job").getFirst();
    return JobSpecParser.parseJob(entry.name(), entry.definition());
  }
}
