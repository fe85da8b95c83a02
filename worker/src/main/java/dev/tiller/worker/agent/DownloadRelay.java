package dev.tiller.worker.agent;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.wire.DownloadOrders;
import dev.tiller.protocol.wire.DownloadStatuses;
import dev.tiller.protocol.wire.InputRequest;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.driver.Driver;
import dev.tiller.worker.driver.Prefetcher;
import org.jspecify.annotations.Nullable;

/** Passes the primary's orders to the driver, and the driver's statuses to the primary. */
final class DownloadRelay {
  private final GatewayLinks links;

  /** Null on a worker without the capability, which exchanges no message. */
  private final @Nullable Prefetcher prefetcher;

  private DownloadStatuses statuses = DownloadStatuses.getDefaultInstance();

  DownloadRelay(WorkerInfo info, Driver driver, GatewayLinks links) {
    this.links = links;
    this.prefetcher =
        info.getAttributesList().contains(Capabilities.createAttribute(Capabilities.PREFETCH))
            ? driver.getPrefetcher()
            : null;
  }

  void attachToDriver() {
    if (prefetcher != null) {
      prefetcher.attachDownloadListener(newStatuses -> {
        if (!statuses.equals(newStatuses)) {
          statuses = newStatuses;
          sendStatuses();
        }
      });
    }
  }

  void recordOrders(GatewayLink link, DownloadOrders orders) {
    if (prefetcher != null && links.isPrimary(link)) {
      prefetcher.setDownloadOrders(orders);
    }
  }

  /** Call it on each new primary connection, after its first renewal. */
  void sendStatuses() {
    if (prefetcher != null && links.getPrimaryServerId() != 0) {
      links.sendOnPrimary(
          WorkerMessage.newBuilder()
              .setInputRequest(InputRequest.newBuilder().setDownloads(statuses))
              .build());
    }
  }
}
