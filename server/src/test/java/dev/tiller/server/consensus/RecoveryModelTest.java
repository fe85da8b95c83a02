package dev.tiller.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.consensus.RecoveryModel.Bounds;
import dev.tiller.server.consensus.RecoveryModel.Result;
import dev.tiller.server.consensus.RecoveryModel.Rule;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dtiller.model.large=true} adds searches that take minutes and need a 14 GiB heap. */
class RecoveryModelTest {
  private static final Bounds FIVE_SERVERS_ONE_WIPE = new Bounds(5, 2, 2, 1, 0, 0);
  private static final Bounds THREE_SERVERS_TWO_WIPES = new Bounds(3, 2, 2, 2, 0, 0);

  static Stream<Bounds> listBounds() {
    List<Bounds> quick =
        List.of(
            FIVE_SERVERS_ONE_WIPE,
            THREE_SERVERS_TWO_WIPES,
            new Bounds(4, 2, 2, 2, 0, 0),
            new Bounds(3, 2, 2, 0, 1, 2));
    List<Bounds> large =
        List.of(
            new Bounds(3, 3, 3, 3, 0, 0),
            new Bounds(5, 2, 2, 2, 0, 0),
            new Bounds(5, 2, 2, 0, 1, 1),
            new Bounds(5, 3, 3, 1, 0, 0));
    return Boolean.getBoolean("tiller.model.large")
        ? Stream.concat(quick.stream(), large.stream())
        : quick.stream();
  }

  @ParameterizedTest
  @MethodSource("listBounds")
  void protocolKeepsEveryCommittedEntry(Bounds bounds) {
    Result result = RecoveryModel.checkModel(bounds, EnumSet.allOf(Rule.class));

    assertThat(result.violation()).isEmpty();
    assertThat(result.stateCount()).isGreaterThan(40_000);
    assertThat(result.recoveryCount()).isPositive();
    assertThat(result.commitCount()).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void omittingAnyRuleBreaksAnInvariant(Rule rule) {
    Bounds bounds =
        switch (rule) {
          case CONFIRM_VOTES, ADVANCE_TERM_WITHOUT_LEADER -> FIVE_SERVERS_ONE_WIPE;
          case REPORT_FLOOR -> new Bounds(3, 2, 3, 2, 0, 0);
          default -> THREE_SERVERS_TWO_WIPES;
        };

    assertThat(RecoveryModel.checkModel(bounds, EnumSet.complementOf(EnumSet.of(rule))).violation())
        .isNotEmpty();
  }

  /** This is the documented limit: a rollback without evidence may be the only concurrent loss. */
  @Test
  void undetectedRollbackTogetherWithAWipeIsUnsafe() {
    Result result =
        RecoveryModel.checkModel(new Bounds(3, 2, 2, 1, 1, 0), EnumSet.allOf(Rule.class));

    assertThat(result.violation()).contains("wipe", "roll back");
  }
}
