package dev.tiller.server.jobspec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.jobfile.JobFileEntry;
import dev.tiller.client.jobfile.JobFileReader;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.model.JobSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GangFieldsTest {
  private static JobSpec parseFields(String fields) {
    String text = "{name: job, command: [a], " + fields + "}";
    JobFileEntry entry = JobFileReader.parseJobs(text.getBytes(UTF_8), "job").getFirst();
    return JobSpecParser.parseJob(entry.name(), entry.definition());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: system | gang",
        "count: 1025 | count",
        "count: 4, type: batch, parallelism: 3 | parallelism",
        "update: {canary: 1} | update.canary",
        "update: {max_surge: 1} | update.max_surge",
        "count: 4, update: {max_parallel: 3} | update.max_parallel",
        "surge_after: 10s | surge_after",
        "max_unavailable: 2 | max_unavailable",
        "volumes: [{name: d, path: d}] | volumes",
        "env: {TILLER_PEERS_HTTP: a} | env.TILLER_PEERS_HTTP"
      })
  void fieldThatTreatsTasksSeparatelyIsRefused(String fields, String expectedField) {
    assertThatThrownBy(() -> parseFields("gang: true, " + fields))
        .isInstanceOf(InvalidFieldException.class)
        .hasMessageStartingWith(expectedField + ": ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count: 1024",
        "count: 4, type: batch, parallelism: 4",
        "update: {max_parallel: 0}"
      })
  void gangSurvivesFormatting(String fields) {
    JobSpec spec = parseFields("gang: true, " + fields);

    assertThat(spec.getGang()).isTrue();
    assertThat(JobSpecParser.parseJob("job", JobSpecFormatter.formatJob(spec))).isEqualTo(spec);
  }

  @Test
  void falseChangesNothing() {
    assertThat(parseFields("count: 2, gang: false")).isEqualTo(parseFields("count: 2"));
  }
}
