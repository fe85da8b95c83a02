package dev.tiller.worker.agent;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tiller.core.model.WorkerInfo;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import java.util.List;

/**
 * The identity and the settings of an {@link Agent}.
 *
 * @param incarnation random and not 0; a new one with each new driver
 * @param seeds the gateways to try until one has named the members
 * @param useStandby false keeps a single connection, and makes a paused gateway cost its workers a
 *     grant timeout; see journal/gateway-failover.md
 */
public record AgentConfig(
    WorkerInfo info, long incarnation, List<GatewayAddress> seeds, boolean useStandby) {
  public AgentConfig {
    checkArgument(incarnation != 0, "incarnation must not be 0");
    checkArgument(!seeds.isEmpty(), "seeds must name at least one server");
    seeds = List.copyOf(seeds);
  }
}
