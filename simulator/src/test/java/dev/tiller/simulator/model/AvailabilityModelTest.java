package dev.tiller.simulator.model;

import static dev.tiller.simulator.model.AvailabilityModel.UNBOUNDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.simulator.model.AvailabilityModel.Design;
import dev.tiller.simulator.model.StateSearch.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Each bound is asserted from both sides. The last case has the proposed values, in 250 ms. */
@ParameterizedClass(name = "interval={0} latency={1} stallTimeout={2}")
@CsvSource({"4, 1, 1", "5, 1, 2", "4, 2, 1", "8, 1, 2"})
class AvailabilityModelTest {
  private static final int MAX_LEASE = 30;

  @Parameter(0)
  int interval;

  @Parameter(1)
  int latency;

  @Parameter(2)
  int stallTimeout;

  @Test
  void taskRunsUntilMaxLeaseWhileAnyMajorityAnswers() {
    Result result = checkPromises(Design.FINAL, getMinLease(), getMinLease(), getMinHeadroom());
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.stepNames()).contains("stay stopped");
  }

  @Test
  void shorterLeaseOrPromiseStopsTheTask() {
    int lease = getMinLease();
    assertThat(checkPromises(Design.FINAL, lease - 1, lease, getMinHeadroom()).counterexample())
        .isNotEmpty();
    assertThat(checkPromises(Design.FINAL, lease, lease - 1, getMinHeadroom()).counterexample())
        .isNotEmpty();
  }

  @Test
  void startWithLessHeadroomStopsTheTask() {
    assertThat(
            checkPromises(Design.FINAL, getMinLease(), getMinLease(), getMinHeadroom() - 1)
                .counterexample())
        .isNotEmpty();
  }

  @Test
  void eachOtherDesignStopsTheTask() {
    for (Design design : Design.values()) {
      Result result = checkPromises(design, getMinLease(), getMinLease(), getMinHeadroom());
      assertThat(result.counterexample().isEmpty())
          .as("%s", design)
          .isEqualTo(design == Design.FINAL);
    }
  }

  @Test
  void withoutPromisesAStallStopsAnUnconfirmedTaskOnceItUsesUpTheHeadroom() {
    int headroom = latency + 3;
    assertThat(checkStall(2, headroom, interval + headroom).counterexample()).isEmpty();
    assertThat(checkStall(3, headroom, interval + headroom).counterexample()).isNotEmpty();
    assertThat(checkStall(3, headroom + 1, interval + headroom).counterexample()).isEmpty();
  }

  private int getMinHeadroom() {
    return latency + stallTimeout + 1;
  }

  private int getMinLease() {
    return interval + getMinHeadroom();
  }

  /** The start lease is the shortest that lets a task start one round trip after a renewal. */
  private Result checkPromises(Design design, int promise, int lease, int headroom) {
    return StateSearch.checkModel(
        new AvailabilityModel(
            design,
            interval,
            latency,
            stallTimeout,
            UNBOUNDED,
            promise,
            lease,
            getMinHeadroom() + latency,
            headroom,
            MAX_LEASE));
  }

  private Result checkStall(int maxStall, int headroom, int startLease) {
    return StateSearch.checkModel(
        new AvailabilityModel(
            Design.FINAL,
            interval,
            latency,
            stallTimeout,
            maxStall,
            0,
            MAX_LEASE - 1,
            startLease,
            headroom,
            MAX_LEASE));
  }
}
