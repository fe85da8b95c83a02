package dev.tiller.server.jobspec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LabelSelectorTest {
  private static final JobSpec SPEC =
      parseJob(Map.of("team", "maps", "example.com/branch", "fix/v1.2+3", "in", "notin"));

  private static JobSpec parseJob(Map<String, String> labels) {
    return JobSpecParser.parseJob(
        "job", JobDefinition.builder("job").command(List.of("run")).labels(labels).build());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          team=maps | true
          team == maps | true
          team=map | false
          team=Maps | false
          team!=maps | false
          team!=fleet | true
          tier!=db | true
          team | true
          tier | false
          !team | false
          ! tier | true
          team in (fleet, maps) | true
          team in (fleet) | false
          tier in (db) | false
          team notin (fleet,maps) | false
          tier notin(db) | true
          in in (notin) | true
          example.com/branch=fix/v1.2+3 , team in (a,maps),!tier | true
          team=maps,team=fleet | false
          """)
  void everyRequirementMustMatch(String selector, boolean expected) {
    assertThat(LabelSelector.parse(selector).matchesJob(SPEC)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "team=",
        "team!=",
        "=maps",
        "team=maps,",
        "team maps",
        "team=a=b",
        "team notin ()",
        "team in (a,)",
        "team in (a",
        "!team=maps",
        "team=ma*"
      })
  void malformedSelectorIsRefused(String selector) {
    assertThatThrownBy(() -> LabelSelector.parse(selector))
        .isInstanceOf(InvalidFieldException.class)
        .hasMessageContaining("expected KEY=VALUE");
  }

  @Test
  void labelsRoundTripAndReplaceNoTask() {
    assertThat(JobSpecParser.parseJob("job", JobSpecFormatter.formatJob(SPEC))).isEqualTo(SPEC);
    assertThat(JobSpecs.computeRevision(SPEC, 0))
        .isEqualTo(JobSpecs.computeRevision(parseJob(Map.of()), 0));
  }

  @ParameterizedTest
  @CsvSource({"team, 'a,b'", "team, ''", "'a b', maps", "!team, maps"})
  void labelThatNoSelectorCouldNameIsRefused(String key, String value) {
    assertThatThrownBy(() -> parseJob(Map.of(key, value)))
        .isInstanceOf(InvalidFieldException.class)
        .hasMessageContaining("1 to 128 letters");
  }
}
