package dev.tiller.worker.driver;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.core.model.SlotDownload;
import dev.tiller.protocol.wire.DownloadOrder;
import dev.tiller.protocol.wire.DownloadOrders;
import dev.tiller.protocol.wire.DownloadStatus;
import dev.tiller.protocol.wire.DownloadStatuses;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Runs a worker's orders, and repeats those that fail. Confined to its {@link EventLoop}. */
public final class OrderedDownloads implements Prefetcher {
  private static final long FIRST_DELAY_NANOS = SECONDS.toNanos(5);
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(60);

  private record Key(String jobName, long revision) {}

  private final EventLoop loop;
  private final TaskRuntime runtime;
  private final Map<Key, Download> downloads = new LinkedHashMap<>();
  private Consumer<DownloadStatuses> listener = _ -> {};

  OrderedDownloads(EventLoop loop, TaskRuntime runtime) {
    this.loop = loop;
    this.runtime = runtime;
  }

  @Override
  public void attachDownloadListener(Consumer<DownloadStatuses> newListener) {
    listener = newListener;
    if (!downloads.isEmpty()) {
      publishStatuses();
    }
  }

  @Override
  public void setDownloadOrders(DownloadOrders orders) {
    Set<Key> removedKeys = new LinkedHashSet<>(downloads.keySet());
    for (DownloadOrder order : orders.getOrdersList()) {
      var key = new Key(order.getJobName(), order.getRevision());
      if (removedKeys.remove(key)) {
        // The next attempt uses the current credentials.
        requireNonNull(downloads.get(key)).order = order;
      } else {
        var download = new Download(order);
        downloads.put(key, download);
        download.startAttempt();
      }
    }
    removedKeys.forEach(key -> requireNonNull(downloads.remove(key)).attempt.cancel());
    publishStatuses();
  }

  private void publishStatuses() {
    DownloadStatuses.Builder statuses = DownloadStatuses.newBuilder();
    downloads.values().forEach(download -> statuses.addStatuses(download.status));
    listener.accept(statuses.build());
  }

  private final class Download implements TaskRuntime.DownloadListener {
    private DownloadOrder order;
    private DownloadStatus status;

    /** The current attempt, or the wait for the next. */
    private EventLoop.Timer attempt = () -> {};

    private long delayNanos = FIRST_DELAY_NANOS;

    Download(DownloadOrder order) {
      this.order = order;
      this.status =
          DownloadStatus.newBuilder()
              .setJobName(order.getJobName())
              .setRevision(order.getRevision())
              .build();
    }

    void startAttempt() {
      attempt =
          order.getError().isEmpty()
              ? runtime.startDownload(order, this)::run
              : loop.scheduleAction(0, () -> onFailed(order.getError()));
    }

    @Override
    public void onRetry(String detail) {
      setStatus(status.getStatus(), detail);
    }

    @Override
    public void onFailed(String detail) {
      attempt.cancel();
      attempt = loop.scheduleAction(delayNanos, this::startAttempt);
      delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
      setStatus(SlotDownload.Status.FAILED, detail);
    }

    @Override
    public void onFinished() {
      setStatus(SlotDownload.Status.FINISHED, "");
    }

    /** Each change is a write to the log, so a failed download keeps its first cause. */
    private void setStatus(SlotDownload.Status newStatus, String detail) {
      if (status.getStatus() != SlotDownload.Status.FAILED
          || newStatus == SlotDownload.Status.FINISHED) {
        status = status.toBuilder().setStatus(newStatus).setDetail(detail).build();
        publishStatuses();
      }
    }
  }
}
