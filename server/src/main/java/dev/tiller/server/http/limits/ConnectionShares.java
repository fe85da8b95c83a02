package dev.tiller.server.http.limits;

import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.server.admission.ShareContext;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Bounds the open connections, each of which belongs to the flow of its latest request. A new one
 * is always accepted, because its flow is unknown. Beyond the bound, the flow that is furthest over
 * its share loses its oldest. Thread-safe.
 */
public final class ConnectionShares<C> {
  private final ShareContext context;
  private final int maxCount;
  private final Consumer<C> closer;
  private final FairQueue<C> connections;
  private final Map<C, FairQueue.Entry<C>> entriesByConnection = new ConcurrentHashMap<>();

  public ConnectionShares(ShareContext context, int maxCount, Consumer<C> closer) {
    this.context = context;
    this.maxCount = maxCount;
    this.closer = closer;
    this.connections = new FairQueue<>(context.weights(), 1);
  }

  public void addConnection(C connection, Flow flow) {
    FairQueue.Entry<C> excess;
    synchronized (this) {
      entriesByConnection.put(connection, connections.addFirstItem(flow, flow, connection));
      if (connections.size() <= maxCount) {
        return;
      }
      excess = Objects.requireNonNull(connections.pollExcessEntry());
      entriesByConnection.remove(excess.getItem());
    }
    context
        .meters()
        .getMeter(ShareMeters.Resource.CONNECTIONS, excess.getFlow())
        .refusedCount
        .increment();
    closer.accept(excess.getItem());
  }

  public void setFlow(C connection, Flow flow) {
    FairQueue.Entry<C> entry = entriesByConnection.get(connection);
    if (entry != null && !entry.getFlow().equals(flow)) {
      synchronized (this) {
        if (connections.removeEntry(entry)) {
          entriesByConnection.put(connection, connections.addFirstItem(flow, flow, connection));
        }
      }
    }
  }

  public synchronized void removeConnection(C connection) {
    FairQueue.Entry<C> entry = entriesByConnection.remove(connection);
    if (entry != null) {
      connections.removeEntry(entry);
    }
  }
}
