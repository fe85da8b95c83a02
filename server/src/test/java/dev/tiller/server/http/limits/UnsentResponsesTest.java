package dev.tiller.server.http.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.server.admission.ShareContext;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnsentResponsesTest {
  private final List<String> closedNamespaces = new ArrayList<>();
  private long nowNanos;
  private final UnsentResponses responses =
      new UnsentResponses(new ShareContext(_ -> 1, new ShareMeters(), () -> nowNanos), 1 << 20);

  @Test
  void unreadAnswersOfWritesNeitherCloseNorRefuseAnotherNamespacesResponse() {
    assertThat(reserveMemory("other", false)).isTrue();

    for (int index = 0; index < 1000; index++) {
      assertThat(reserveMemory("flood", false)).isTrue();
    }

    assertThat(reserveMemory("other", true)).isTrue();
    assertThat(closedNamespaces).containsOnly("flood");
  }

  @Test
  void flowOverItsShareIsRefusedUntilItsOwnResponsesHaveStalled() {
    assertThat(reserveMemory("other", true)).isTrue();
    for (int index = 0; index < 1000; index++) {
      var _ = reserveMemory("flood", true);
    }

    nowNanos += RequestLimits.STALL_TIMEOUT.toNanos() - 1;
    assertThat(reserveMemory("flood", true)).isFalse();
    assertThat(closedNamespaces).isEmpty();

    nowNanos++;
    assertThat(reserveMemory("flood", true)).isTrue();
    assertThat(closedNamespaces).containsExactly("flood");
  }

  private boolean reserveMemory(String namespace, boolean refusable) {
    var flow = new Flow(namespace, "token");
    return responses.reserveMemory(flow, 10_000, refusable, () -> closedNamespaces.add(namespace))
        != null;
  }
}
