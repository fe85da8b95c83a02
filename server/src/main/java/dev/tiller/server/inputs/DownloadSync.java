package dev.tiller.server.inputs;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DownloadReport;
import dev.tiller.core.model.Downloads;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.DownloadOrder;
import dev.tiller.protocol.wire.DownloadOrders;
import dev.tiller.protocol.wire.DownloadStatus;
import dev.tiller.protocol.wire.DownloadStatuses;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.server.inputs.DownloadIndex.SlotKey;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends workers the downloads that the state asks of them, and the leader what they report. A
 * difference is forwarded until it is gone, so a lost command needs no retry of its own. Confined
 * to one thread.
 */
final class DownloadSync {
  private static final long REPEAT_INTERVAL_NANOS = 1_000_000_000;
  private static final int MAX_DETAIL_LENGTH = 512;
  private static final int MAX_REPORTS_PER_COMMAND = 64;

  /** A worker gets further orders as its earlier ones end. */
  private static final int MAX_ORDER_BYTES = 1 << 20;

  private record Revision(String jobName, long revision) {}

  private static final class Subscriber {
    final InputConnection connection;
    Map<Revision, DownloadStatus> statuses = Map.of();

    /** Null if the worker may have other orders than this server knows. */
    @Nullable DownloadOrders sentOrders;

    boolean isWriting;

    Subscriber(InputConnection connection) {
      this.connection = connection;
    }
  }

  private final Executor executor;
  private final ServerNode node;
  private final InputRenderer renderer;
  private final DownloadIndex index = new DownloadIndex();
  private final Map<String, Subscriber> subscribersByName = new HashMap<>();
  private final Set<String> changedNames = new LinkedHashSet<>();
  private long repeatedNanos;

  DownloadSync(Executor executor, ServerNode node, SecretsKeyFile keyFile) {
    this.executor = executor;
    this.node = node;
    this.renderer =
        new InputRenderer(new SecretCache(keyFile), new ServiceCache(), new ExportCache());
    this.repeatedNanos = node.getShares().clock().getAsLong();
  }

  void recordStatuses(InputConnection connection, DownloadStatuses message) {
    Subscriber subscriber = subscribersByName.get(connection.getWorkerName());
    if (subscriber == null || !subscriber.connection.equals(connection)) {
      subscriber = new Subscriber(connection);
      subscribersByName.put(connection.getWorkerName(), subscriber);
    }
    subscriber.statuses = new HashMap<>();
    for (DownloadStatus status : message.getStatusesList()) {
      subscriber.statuses.put(new Revision(status.getJobName(), status.getRevision()), status);
    }
    // The worker may have had another primary, and its orders, since the last message.
    if (subscriber.sentOrders == null
        || !listRevisions(subscriber.sentOrders).equals(subscriber.statuses.keySet())) {
      subscriber.sentOrders =
          subscriber.statuses.isEmpty() ? DownloadOrders.getDefaultInstance() : null;
    }
    changedNames.add(connection.getWorkerName());
  }

  private static Set<Revision> listRevisions(DownloadOrders orders) {
    return orders.getOrdersList().stream()
        .map(order -> new Revision(order.getJobName(), order.getRevision()))
        .collect(Collectors.toSet());
  }

  void removeConnection(InputConnection connection) {
    subscribersByName.computeIfPresent(
        connection.getWorkerName(),
        (_, subscriber) -> subscriber.connection.equals(connection) ? null : subscriber);
  }

  /** Handles the workers whose downloads or statuses have changed, and every second all others. */
  void synchronizeWorkers() {
    if (subscribersByName.isEmpty()) {
      // Otherwise the index would retain an old state.
      index.clear();
      changedNames.clear();
      return;
    }
    ClusterState state = node.getLocalState();
    long nowNanos = node.getShares().clock().getAsLong();
    index.advanceState(state, workerId -> markChanged(state, workerId));
    if (nowNanos - repeatedNanos >= REPEAT_INTERVAL_NANOS) {
      repeatedNanos = nowNanos;
      index.getWorkerIds().forEach(workerId -> markChanged(state, workerId));
    }
    List<DownloadReport> reports = new ArrayList<>();
    Map<Revision, Optional<DownloadOrder>> ordersByRevision = new HashMap<>();
    for (String name : changedNames) {
      Subscriber subscriber = subscribersByName.get(name);
      WorkerState worker = state.findWorker(name);
      if (subscriber != null
          && worker != null
          && !subscriber.connection.isStandby()
          && subscriber.connection.isAuthorizedIn(state)) {
        Map<SlotKey, SlotDownload> downloads = index.getDownloads(worker.id());
        downloads.forEach((key, download) -> addReport(reports, subscriber, key, download));
        sendOrders(
            subscriber,
            downloads,
            revision ->
                ordersByRevision.computeIfAbsent(
                    revision, _ -> createOrder(state, revision, nowNanos)));
      }
    }
    changedNames.clear();
    for (List<DownloadReport> part : Lists.partition(reports, MAX_REPORTS_PER_COMMAND)) {
      var _ =
          node.submitCommand(
              Command.newBuilder()
                  .setWorkerBatch(WorkerBatch.newBuilder().addAllDownloadReports(part))
                  .build());
    }
  }

  private void markChanged(ClusterState state, int workerId) {
    WorkerState worker = state.findWorker(workerId);
    if (worker != null) {
      changedNames.add(worker.info().getName());
    }
  }

  private static void addReport(
      List<DownloadReport> reports, Subscriber subscriber, SlotKey key, SlotDownload stored) {
    DownloadStatus status =
        subscriber.statuses.get(new Revision(key.jobName(), stored.getRevision()));
    if (status == null) {
      return;
    }
    SlotDownload reported =
        stored.toBuilder()
            .setStatusValue(status.getStatusValue())
            .setDetail(Ascii.truncate(status.getDetail(), MAX_DETAIL_LENGTH, ""))
            .build();
    if (Downloads.isChangedBy(stored, reported)) {
      reports.add(
          DownloadReport.newBuilder()
              .setJobName(key.jobName())
              .setSlotIndex(key.index())
              .setDownload(reported)
              .build());
    }
  }

  private void sendOrders(
      Subscriber subscriber,
      Map<SlotKey, SlotDownload> downloads,
      Function<Revision, Optional<DownloadOrder>> findOrder) {
    DownloadOrders.Builder orders = DownloadOrders.newBuilder();
    int[] byteCount = {0};
    // A finished download is only kept from the worker's collector, so it gives way to the others.
    downloads.entrySet().stream()
        .sorted(Comparator.comparing(entry -> entry.getValue().getStatus()))
        .map(entry -> new Revision(entry.getKey().jobName(), entry.getValue().getRevision()))
        .distinct()
        .flatMap(revision -> findOrder.apply(revision).stream())
        .takeWhile(_ -> byteCount[0] < MAX_ORDER_BYTES)
        .forEachOrdered(order -> {
          byteCount[0] += order.getSerializedSize();
          orders.addOrders(order);
        });
    DownloadOrders sent = subscriber.sentOrders;
    if (subscriber.isWriting
        || (sent != null
            && Set.copyOf(sent.getOrdersList()).equals(Set.copyOf(orders.getOrdersList())))) {
      return;
    }
    subscriber.sentOrders = orders.build();
    subscriber.isWriting = true;
    subscriber.connection.sendInputs(
        GatewayMessage.newBuilder().setDownloadOrders(subscriber.sentOrders).build(),
        () ->
            executor.execute(() -> {
              subscriber.isWriting = false;
              changedNames.add(subscriber.connection.getWorkerName());
            }));
  }

  private Optional<DownloadOrder> createOrder(
      ClusterState state, Revision revision, long nowNanos) {
    // A job of a deleted namespace is not visible, and must not get its successor's secrets.
    JobState job = state.findVisibleJob(revision.jobName());
    JobVersion version = job == null ? null : job.findRevision(revision.revision());
    if (version == null) {
      return Optional.empty();
    }
    TaskTemplate task = version.getSpec().getTask();
    TaskInputs inputs =
        Objects.requireNonNull(
                renderer.renderInputs(
                    state,
                    Namespaces.getNamespace(revision.jobName()),
                    TaskTemplate.newBuilder().setRegistrySecret(task.getRegistrySecret()).build(),
                    TaskIdentity.NONE,
                    /* small= */ false,
                    nowNanos))
            .inputs();
    return Optional.of(
        DownloadOrder.newBuilder()
            .setJobName(revision.jobName())
            .setRevision(revision.revision())
            .setNamespaceCreationId(state.getNamespaces().getCreationId(revision.jobName()))
            .addAllImages(Downloads.listImages(task))
            .addAllArtifacts(task.getArtifactsList())
            .setRegistryAuth(inputs.getRegistryAuth())
            .addAllSecretValues(inputs.getSecretValuesList())
            .setError(inputs.getError())
            .build());
  }
}
