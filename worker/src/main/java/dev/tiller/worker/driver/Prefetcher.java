package dev.tiller.worker.driver;

import dev.tiller.protocol.wire.DownloadOrders;
import dev.tiller.protocol.wire.DownloadStatuses;
import java.util.function.Consumer;

/** Downloads for tasks that the worker may get. It outlives an agent, like the {@link Driver}. */
public interface Prefetcher {
  /**
   * Replaces the listener, which gets all statuses at each change, and now unless there are none.
   */
  void attachDownloadListener(Consumer<DownloadStatuses> listener);

  /** Starts the new orders, and cancels or releases those that {@code orders} lacks. */
  void setDownloadOrders(DownloadOrders orders);
}
