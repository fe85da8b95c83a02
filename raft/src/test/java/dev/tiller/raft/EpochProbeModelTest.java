package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.EpochProbeModel.Result;
import dev.tiller.raft.EpochProbeModel.Rule;
import dev.tiller.raft.EpochProbeModel.Scenario;
import java.util.EnumSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochProbeModelTest {
  private static final String CASE = "{0} voters, {1} survivors: {2}";

  @ParameterizedTest(name = CASE)
  @CsvSource({
    "3, 1, INTENDED",
    "5, 1, INTENDED",
    "5, 2, INTENDED",
    "7, 1, INTENDED",
    "5, 1, INTENDED_WITH_PENDING_EPOCH",
    "5, 2, INTENDED_WITH_PENDING_EPOCH",
    "5, 1, ROLLING_RESTART",
    "7, 2, ROLLING_RESTART",
    "3, 1, RESTARTS_BESIDE_PENDING_EPOCH",
    "5, 2, RESTARTS_BESIDE_PENDING_EPOCH",
    "3, 1, RESTARTS_WITH_OVERRIDE",
    "5, 1, RESTARTS_WITH_OVERRIDE"
  })
  void rulesAreSafeAndLive(int voterCount, int survivorCount, Scenario scenario) {
    Result result =
        EpochProbeModel.checkModel(voterCount, survivorCount, scenario, EnumSet.allOf(Rule.class));

    assertThat(result.violation()).isEmpty();
    assertThat(result.stateCount()).isGreaterThan(10);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "WAIT_FOR_ANSWERS, INTENDED",
    "WITHHOLD_VOTE, INTENDED",
    "WITHHOLD_CAMPAIGN, INTENDED",
    "HEED_PENDING_EPOCH, INTENDED_WITH_PENDING_EPOCH",
    "IGNORE_IMPOSSIBLE_EPOCH, RESTARTS_BESIDE_PENDING_EPOCH",
    "FOLLOW_OWN_EPOCH, ROLLING_RESTART",
    "END_PROBE_WITH_LEADER, ROLLING_RESTART",
    "HONOR_OVERRIDE, RESTARTS_WITH_OVERRIDE",
    "CLEAR_OVERRIDE, RESTARTS_WITH_OVERRIDE"
  })
  void everyRuleIsNecessary(Rule omitted, Scenario scenario) {
    Result result =
        EpochProbeModel.checkModel(5, 1, scenario, EnumSet.complementOf(EnumSet.of(omitted)));

    assertThat(result.violation()).isNotEmpty();
  }

  /** The documented limits. */
  @ParameterizedTest(name = CASE)
  @CsvSource({
    "5, 2, INTENDED_WITH_RUNNING_LEADER, has a quorum again",
    "3, 1, ROLLING_RESTART, never all serve again",
    "5, 2, ROLLING_RESTART, never all serve again",
    "5, 1, RESTARTS, never all serve again"
  })
  void someProceduresNeedTheOperator(
      int voterCount, int survivorCount, Scenario scenario, String expectedViolation) {
    Result result =
        EpochProbeModel.checkModel(voterCount, survivorCount, scenario, EnumSet.allOf(Rule.class));

    assertThat(result.violation()).endsWith(expectedViolation);
  }
}
