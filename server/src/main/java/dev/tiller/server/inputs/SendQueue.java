package dev.tiller.server.inputs;

import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.server.admission.ShareContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose message is rendered and sent next. An item waits without its message, and is
 * returned only once its connection and the whole queue have few enough unwritten bytes. Namespaces
 * share by weight, and pay for the bytes that are rendered and sent for them. Confined to the
 * thread of its executor.
 */
final class SendQueue<T> {
  static final long STALL_TIMEOUT_NANOS = 5_000_000_000L;

  private static final int CONNECTION_WINDOW_BYTES = 64 << 10;

  /** The cost of an item besides its bytes. */
  private static final int ITEM_COST_BYTES = 1024;

  /** An estimate for the metrics. */
  private static final long NANOS_PER_BYTE = 2;

  private static final long MAX_DEBT_BYTES = 8 << 20;

  /** The items of one namespace on one connection. */
  private final class Backlog {
    final Link link;
    final Flow flow;
    final SequencedSet<T> requests = new LinkedHashSet<>();
    final SequencedSet<T> updates = new LinkedHashSet<>();
    long readyNanos;

    Backlog(Link link, String namespace) {
      this.link = link;
      this.flow = new Flow(namespace, "");
    }
  }

  private final class Link {
    // Each is either ready or blocked.
    final Map<String, Backlog> backlogsByNamespace = new HashMap<>();
    final List<Backlog> blockedBacklogs = new ArrayList<>(0);
    long unwrittenBytes;
    long progressNanos;
    boolean closed;
  }

  private final Executor executor;
  private final int maxUnwrittenBytes;
  private final Map<InputConnection, Link> links = new HashMap<>();
  private final ShareContext shares;
  private final FairQueue<Backlog> ready;
  private long unwrittenBytes;
  private long nowNanos;

  /** {@code executor} runs the handling of written messages, after which items may be ready. */
  SendQueue(Executor executor, ShareContext shares, int maxUnwrittenBytes, long nowNanos) {
    this.shares = shares;
    this.ready = new FairQueue<>(shares.weights(), MAX_DEBT_BYTES);
    this.executor = executor;
    this.maxUnwrittenBytes = maxUnwrittenBytes;
    this.nowNanos = nowNanos;
  }

  /** An item that is {@code requested} precedes the updates of its namespace and connection. */
  void addItem(InputConnection connection, String namespace, T item, boolean requested) {
    Link link = links.computeIfAbsent(connection, _ -> new Link());
    Backlog backlog = link.backlogsByNamespace.get(namespace);
    if (backlog == null) {
      backlog = new Backlog(link, namespace);
      link.backlogsByNamespace.put(namespace, backlog);
      markReady(backlog);
    }
    (requested ? backlog.requests : backlog.updates).add(item);
  }

  @Nullable T pollItem() {
    while (unwrittenBytes < maxUnwrittenBytes && !ready.isEmpty()) {
      Backlog backlog = Objects.requireNonNull(ready.pollEntry()).getItem();
      if (backlog.link.closed) {
        continue;
      }
      if (backlog.link.unwrittenBytes >= CONNECTION_WINDOW_BYTES) {
        backlog.link.blockedBacklogs.add(backlog);
        continue;
      }
      ready.chargeFlow(backlog.flow, ITEM_COST_BYTES);
      getMeter(backlog.flow).recordWait(shares.clock().getAsLong() - backlog.readyNanos);
      T item = (backlog.requests.isEmpty() ? backlog.updates : backlog.requests).removeFirst();
      if (backlog.requests.isEmpty() && backlog.updates.isEmpty()) {
        backlog.link.backlogsByNamespace.remove(backlog.flow.namespace());
      } else {
        markReady(backlog);
      }
      return item;
    }
    return null;
  }

  void chargeBytes(String namespace, int byteCount) {
    var flow = new Flow(namespace, "");
    ready.chargeFlow(flow, byteCount);
    getMeter(flow).usedNanos.add(byteCount * NANOS_PER_BYTE);
  }

  /** Sends the message of the item that {@link #pollItem} has just returned. */
  void sendMessage(InputConnection connection, String namespace, GatewayMessage message) {
    Link link = links.computeIfAbsent(connection, _ -> new Link());
    int byteCount = message.getSerializedSize();
    if (link.unwrittenBytes == 0) {
      link.progressNanos = nowNanos;
    }
    chargeBytes(namespace, byteCount);
    link.unwrittenBytes += byteCount;
    unwrittenBytes += byteCount;
    connection.sendInputs(message, () -> executor.execute(() -> recordWrite(link, byteCount)));
  }

  void removeConnection(InputConnection connection) {
    Link link = links.remove(connection);
    if (link != null) {
      link.closed = true;
      unwrittenBytes -= link.unwrittenBytes;
    }
  }

  /** Closes the connections that read nothing, if their messages keep all others waiting. */
  void handleTimer(long newNowNanos) {
    nowNanos = newNowNanos;
    if (unwrittenBytes < maxUnwrittenBytes) {
      return;
    }
    links.forEach((connection, link) -> {
      if (link.unwrittenBytes > 0 && nowNanos - link.progressNanos > STALL_TIMEOUT_NANOS) {
        connection.closeOnLimit(
            "%d bytes of task inputs were not read within %d ms"
                .formatted(link.unwrittenBytes, STALL_TIMEOUT_NANOS / 1_000_000));
      }
    });
  }

  private void recordWrite(Link link, int byteCount) {
    if (!link.closed) {
      link.unwrittenBytes -= byteCount;
      link.progressNanos = nowNanos;
      unwrittenBytes -= byteCount;
      link.blockedBacklogs.forEach(this::markReady);
      link.blockedBacklogs.clear();
    }
  }

  private void markReady(Backlog backlog) {
    backlog.readyNanos = shares.clock().getAsLong();
    ready.addItem(backlog.flow, backlog.flow, backlog);
  }

  private ShareMeters.Meter getMeter(Flow flow) {
    return shares.meters().getMeter(ShareMeters.Resource.INPUTS, flow);
  }
}
