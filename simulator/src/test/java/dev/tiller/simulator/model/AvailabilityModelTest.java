package dev.tiller.simulator.model;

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
    Result result = checkPromises(Design.FINAL, getMinLease(), getMinLease());
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.stepNames()).contains("stay stopped");
  }

  @Test
  void shorterLeaseOrPromiseStopsTheTask() {
    int lease = getMinLease();
    assertThat(checkPromises(Design.FINAL, lease - 1, lease).counterexample()).isNotEmpty();
    assertThat(checkPromises(Design.FINAL, lease, lease - 1).counterexample()).isNotEmpty();
  }

  @Test
  void eachOtherDesignStopsTheTask() {
    for (Design design : Design.values()) {
      Result result = checkPromises(design, getMinLease(), getMinLease());
      assertThat(result.counterexample().isEmpty())
          .as("%s", design)
          .isEqualTo(design == Design.FINAL);
    }
  }

  private int getMinLease() {
    return interval + latency + stallTimeout + 1;
  }

  private Result checkPromises(Design design, int promise, int lease) {
    return StateSearch.checkModel(
        new AvailabilityModel(design, interval, latency, stallTimeout, promise, lease, MAX_LEASE));
  }
}
