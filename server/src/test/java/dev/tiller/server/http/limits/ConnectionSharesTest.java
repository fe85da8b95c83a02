package dev.tiller.server.http.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.server.admission.ShareContext;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionSharesTest {
  private final List<String> closed = new ArrayList<>();
  private final ConnectionShares<String> connections =
      new ConnectionShares<>(new ShareContext(_ -> 1, new ShareMeters(), () -> 0), 10, closed::add);

  @Test
  void onlyTheNamespaceWithTheMostConnectionsLosesItsOldest() {
    openConnection("other", 0);
    for (int index = 0; index < 10; index++) {
      openConnection("flood", index);
    }
    openConnection("other", 1);
    assertThat(closed).containsExactly("flood-0", "flood-1");

    connections.removeConnection("flood-0");
    connections.removeConnection("flood-5");
    openConnection("other", 2);
    assertThat(closed).hasSize(2);
    openConnection("other", 3);
    assertThat(closed).endsWith("flood-2").hasSize(3);
  }

  private void openConnection(String namespace, int index) {
    connections.addConnection(namespace + "-" + index, new Flow(Flow.NO_NAMESPACE, ""));
    connections.setFlow(namespace + "-" + index, new Flow(namespace, "token"));
  }
}
