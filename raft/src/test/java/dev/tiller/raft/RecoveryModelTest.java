package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.RecoveryModel.Bounds;
import dev.tiller.raft.RecoveryModel.Result;
import dev.tiller.raft.RecoveryModel.Rule;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A set of voters is written with one binary digit for each server. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryModelTest {
  private static final String FORCED_PREFIX = "forced ";
  private static final String CASE = "{0}: {1} campaigns, {2} wipes, {3} rollbacks, {4} reboots";

  @ParameterizedTest(name = CASE)
  @CsvSource({
    "111, 2, 2, 0, 0",
    "111, 2, 0, 1, 2",
    "111, 2, 1, 0, 2",
    "1111, 2, 2, 0, 0",
    "1111, 2, 0, 2, 0",
    "1111, 2, 1, 1, 0",
    "11111, 2, 1, 0, 0",
    "01 11, 2, 2, 0, 0",
    "111 011, 2, 1, 0, 0",
    "1111 0111, 2, 1, 0, 0",
    "forced 111, 3, 1, 0, 0",
    "forced 111, 3, 0, 1, 0",
    "forced 111, 3, 0, 0, 1"
  })
  void noScheduleLosesACommittedEntry(
      String voterSets, int campaigns, int wipes, int rollbacks, int reboots) {
    Bounds bounds = parseBounds(voterSets, campaigns, wipes, rollbacks, reboots);
    Result result = RecoveryModel.checkModel(bounds, EnumSet.allOf(Rule.class));

    assertThat(result.violation()).isEmpty();
    assertThat(result.hasRecovered()).isTrue();
    assertThat(result.hasLoweredFloor()).isTrue();
    assertThat(result.lastCommittedStage()).isEqualTo(2 * bounds.voterSets().size() - 2);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "RECOVER_BEFORE_PARTICIPATING, 111, 2, 1",
    "REQUIRE_ANSWER_QUORUM, 111, 2, 1",
    "IGNORE_DAMAGED_ANSWERS, 111, 2, 2",
    "ADVANCE_TERM_WITHOUT_LEADER, 11111, 2, 1",
    "IGNORE_DEPOSED_LEADER, 111, 3, 1",
    "DISCARD_ACKNOWLEDGEMENTS, 111, 2, 1",
    "ADOPT_TERM_BOUND, 111, 2, 1",
    "SPEND_VOTE, 111, 2, 1",
    "VOTE_ONLY_ABOVE_FLOOR, 111, 2, 1",
    "COMPLETE_ONLY_ABOVE_FLOOR, 111, 2, 1",
    "REPORT_FLOOR, 111, 2, 2",
    "CONFIRM_VOTES, 11111, 2, 1",
    "CONFIRM_WITHIN_ONE_BOOT, 11111, 2, 2",
    "JOINT_CONSENSUS, 1111 0111, 2, 1",
    "SUFFICE_FOR_LATER_MEMBERSHIPS, 1111 0111, 2, 1"
  })
  void everyRuleIsNecessary(Rule omitted, String voterSets, int campaigns, int wipes) {
    Bounds bounds = parseBounds(voterSets, campaigns, wipes, 0, 0);
    Set<Rule> rules = EnumSet.complementOf(EnumSet.of(omitted));

    assertThat(RecoveryModel.checkModel(bounds, rules).violation()).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUIRE_ALL_IF_UNVERIFIED", "REPORT_FLOOR_IF_UNVERIFIED"})
  void ruleIsNecessaryForTwoUndetectedRollbacks(Rule omitted) {
    Bounds bounds = parseBounds("11111", 2, 0, 2, 0);
    Set<Rule> rules = EnumSet.complementOf(EnumSet.of(omitted));

    assertThat(RecoveryModel.checkModel(bounds, rules).violation()).isNotEmpty();
  }

  /** With three voters, that can destroy every copy of an entry and leave no evidence. */
  @Test
  void undetectedRollbackTogetherWithAWipeIsUnsafe() {
    Bounds bounds = parseBounds("111", 2, 1, 1, 0);

    assertThat(RecoveryModel.checkModel(bounds, EnumSet.allOf(Rule.class)).violation())
        .isNotEmpty();
  }

  private static Bounds parseBounds(
      String voterSets, int campaigns, int wipes, int rollbacks, int reboots) {
    List<Integer> sets =
        Stream.of(voterSets.replace(FORCED_PREFIX, "").split(" ", -1))
            .map(digits -> Integer.parseInt(digits, 2))
            .toList();
    return new Bounds(
        sets, campaigns, wipes, rollbacks, reboots, voterSets.startsWith(FORCED_PREFIX));
  }
}
