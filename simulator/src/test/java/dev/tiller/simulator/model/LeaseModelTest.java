package dev.tiller.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.simulator.model.StateSearch.Result;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@link LeaseBounds#parseBounds} describes the bounds, and has their defaults. */
class LeaseModelTest {
  private static final String BOUNDS_PROPERTY = "tiller.model.bounds";

  private static final String PROMISES = "promise=2 fastClocks=1";
  private static final String PROMISES_WITH_DRIFT = "promise=2 leases=1 maxLease=3 drift=1";
  private static final String REPLACED_VOTER =
      "promise=2 leases=1 maxLease=3 voters=1 nextVoters=10 transition=CHANGE";
  private static final String RECOVERY =
      "promise=2 leases=1 maxLease=2 nextMaxLease=1 nextVoters=1 transition=RECOVERY";
  private static final String UPGRADE = "promise=2 leases=1 maxLease=3 transition=UPGRADE";
  private static final String DEFERRED = "deferred=true leases=3 drift=1 renewals=2";
  private static final String DEFERRED_ON_OLD_WORKER = "deferred=true oldWorker=true";
  private static final String DEFERRED_WITH_RECOVERY = "deferred=true transition=RECOVERY";

  /** Returns bounds that are safe with all rules, and unsafe without {@code rule}. */
  private static String getBounds(LeaseRule rule) {
    return switch (rule) {
      case REQUIRE_ATTESTING_MAJORITY,
          REQUIRE_PROMISING_MAJORITY,
          COLLECT_PROMISES_AFTER_REQUEST,
          COUNT_PROMISE_FROM_REQUEST,
          NEVER_EXTEND_PAST_DEADLINE,
          START_ONLY_UNDER_GRANT,
          TAKE_FLOOR_FROM_BARRIER,
          RAISE_FLOOR_AT_START,
          RAISE_FLOOR_AT_CONNECTION,
          REQUIRE_CLEARING_MAJORITY,
          CLEAR_AFTER_ATTESTATIONS,
          ATTEST_AGE_OF_FLOOR ->
          PROMISES;
      case ADD_MARGIN_TO_PROMISE -> PROMISES_WITH_DRIFT;
      case TAKE_VOTERS_FROM_EACH_GRANT,
          DISTINGUISH_REPLACED_VOTER,
          REQUIRE_FORMER_VOTERS,
          RELEASE_ONLY_UNDER_NEW_TERMS,
          RELEASE_ONLY_AFTER_PROMISES,
          DISCARD_ROUND_AT_RETIREMENT ->
          REPLACED_VOTER;
      case LIMIT_PROMISES_TO_MAX_LEASE, KEEP_FORMER_MAX_LEASE, RECORD_NO_LOSS_EARLY_IN_EPOCH ->
          RECOVERY;
      case RELEASE_ONLY_WITHOUT_PENDING_GRANT -> REPLACED_VOTER + " renewals=2";
      case RAISE_LIMIT_ONCE_STORED_BY_ALL -> RECOVERY + " raised=true";
      case OFFER_PROMISES_FROM_LEVEL_4 -> UPGRADE;
      case APPLY_ASSIGNMENT_BEFORE_GRANT,
          REJECT_LOSS_AFTER_RENEWAL,
          START_ONLY_UNDER_LATER_RENEWAL,
          REJECT_REFILL_AFTER_RENEWAL ->
          DEFERRED;
      case REQUIRE_WORKER_CAPABILITY -> DEFERRED_ON_OLD_WORKER;
      case EXEMPT_TASKS_OF_EARLIER_EPOCH -> DEFERRED_WITH_RECOVERY;
    };
  }

  static Stream<String> listBoundsOfMutations() {
    return Arrays.stream(LeaseRule.values()).map(LeaseModelTest::getBounds).distinct();
  }

  @ParameterizedTest
  @MethodSource("listBoundsOfMutations")
  @ValueSource(
      strings = {
        "leases=1/3 drift=1 fastClocks=1 transition=RECOVERY",
        "promise=2 deferred=true",
        "promise=2 leases=1/2 maxLease=3",
        "promise=2 leases=1 maxLease=3 voters=1 renewals=2 requests=2",
        "promise=2 leases=1 maxLease=2 nextVoters=11 transition=CHANGE",
        "promise=2 deferred=true maxLease=3 voters=1 nextVoters=10 transition=RECOVERY",
        "deferred=true leases=2/3 fastClocks=1"
      })
  void noTaskRunsWhileItsSlotMayBeRefilled(String bounds) {
    assertSafe(bounds, LeaseModel.checkBounds(bounds));
  }

  @ParameterizedTest
  @EnumSource
  void omittingARuleGivesACounterexample(LeaseRule rule) {
    assertThat(LeaseModel.checkBounds(getBounds(rule), rule).counterexample()).isNotEmpty();
  }

  @Test
  void onlyAMajorityCanPreventALoss() {
    String bounds = "promise=2 leases=1 maxLease=2 blockers=";
    assertThat(LeaseModel.checkBounds(bounds + "1").stepNames()).contains("commit loss");
    assertThat(LeaseModel.checkBounds(bounds + "11").stepNames()).doesNotContain("commit loss");
  }

  @Test
  void falseClearanceIsToleratedOnlyWithALargerQuorumOfPromises() {
    assertThat(LeaseModel.checkBounds("promise=2 liars=1").counterexample()).isNotEmpty();
    String bounds = "promise=2 liars=1 extraPromises=1";
    assertSafe(bounds, LeaseModel.checkBounds(bounds));
  }

  @Test
  @ExpectedToFail(
      value = "U1: no protocol tolerates it while a plain majority both promises and clears",
      withExceptions = AssertionError.class)
  void oneFalseFloorDoesNotBreakP3() {
    assertThat(LeaseModel.checkBounds("promise=2 liars=1").counterexample()).isEmpty();
  }

  @Test
  void chainsOfPromisesAreSafeWithCorrectClocksAndFixedVoters() {
    Result result = ChainModel.checkBounds("promise=2");
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.stepNames()).contains("extend", "commit loss");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "promise=2 fastClocks=1",
        "promise=2 voters=1 nextVoters=10 transition=CHANGE",
        "promise=3"
      })
  void chainsOfPromisesHaveACounterexample(String bounds) {
    assertThat(ChainModel.checkBounds(bounds).counterexample()).isNotEmpty();
  }

  /** Runs a search that is too large for every build. */
  @Test
  @EnabledIfSystemProperty(named = BOUNDS_PROPERTY, matches = ".+")
  void requestedBoundsAreSafe() {
    String bounds = System.getProperty(BOUNDS_PROPERTY);
    Result result = LeaseModel.checkBounds(bounds);
    System.out.printf("%s: stateCount=%d%n", bounds, result.stateCount());
    assertSafe(bounds, result);
  }

  /** Also asserts that the search has used each mechanism that {@code text} enables. */
  private static void assertSafe(String text, Result result) {
    LeaseBounds bounds = LeaseBounds.parseBounds(text);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.stepNames()).contains("start", "grant", "commit loss");
    if (bounds.promise() > 0) {
      assertThat(result.stepNames()).contains("extend");
    }
    if (bounds.isDeferred() && !bounds.isOldWorker()) {
      assertThat(result.stepNames()).contains("commit refill");
    }
  }
}
