package dev.tiller.worker.agent;

import dev.tiller.core.model.HistoryPosition;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import java.util.List;

/** Keeps the position and the servers of the history that a worker follows, for its next agent. */
public interface HistoryStore {
  /** Returns the default instance if the worker has followed no history. */
  HistoryPosition getPosition();

  /** Never blocks, because a stalled disk must not delay renewals. */
  void storePosition(HistoryPosition position);

  /** Returns the value for {@code Registration.former_id_base}. */
  default long getFormerIdBase() {
    return 0;
  }

  /** Returns the members that a serving server has named last. */
  List<GatewayAddress> getGateways();

  /** Never blocks. */
  void storeGateways(List<GatewayAddress> gateways);

  /** Outlasts an agent, but not its process. */
  final class InMemory implements HistoryStore {
    private volatile HistoryPosition position = HistoryPosition.getDefaultInstance();
    private volatile List<GatewayAddress> gateways = List.of();

    @Override
    public List<GatewayAddress> getGateways() {
      return gateways;
    }

    @Override
    public void storeGateways(List<GatewayAddress> newGateways) {
      gateways = newGateways;
    }

    @Override
    public HistoryPosition getPosition() {
      return position;
    }

    @Override
    public void storePosition(HistoryPosition newPosition) {
      position = newPosition;
    }
  }
}
