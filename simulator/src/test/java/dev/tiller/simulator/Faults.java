package dev.tiller.simulator;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Injects faults of processes, clocks and the network. Each method returns the fault's undo. */
final class Faults {
  private final Cluster cluster;

  Faults(Cluster cluster) {
    this.cluster = cluster;
  }

  Runnable pauseServer(Server server) {
    return combineUndos(
        server.getProcess().getAllThreads().stream().map(SimulatedThread::pauseThread).toList());
  }

  /** Deschedules the server's virtual machine, so that its kernel acknowledges no segment. */
  void pauseMachine(Server server, long durationNanos) {
    cluster.events.scheduleAction(durationNanos, pauseServer(server));
    for (int hostId : getServerHostIds()) {
      cluster.network.withholdAcknowledgements(hostId, server.hostId, durationNanos);
    }
  }

  Runnable slowThread(Server server, Component component, long taskCostNanos) {
    SimulatedThread thread = server.getThread(component);
    thread.setTaskCostNanos(taskCostNanos);
    return () -> thread.setTaskCostNanos(0);
  }

  /** No entry commits, although every server runs. */
  Runnable stallAllDisks() {
    return combineUndos(
        cluster.servers.stream()
            .filter(Server::isUp)
            .map(server -> server.getLog().stallDisk())
            .toList());
  }

  /** Restarts every server, and keeps it from loading its state until the undo. */
  Runnable restartAllWithoutState() {
    List<Server> running = cluster.servers.stream().filter(Server::isUp).toList();
    running.forEach(server -> server.crashProcess(true));
    running.forEach(Server::start);
    return combineUndos(
        running.stream()
            .filter(Server::isUp)
            .map(server -> server.getProcess().getThread(LogThread.SNAPSHOTS).pauseThread())
            .toList());
  }

  /**
   * Lets {@code machine} reach only {@code gateway}, which does not reach the leader. The other
   * followers stall for one second in every two, so they promise, and attest too.
   */
  Runnable splitPromisesFromLeader(Machine machine, Server gateway, Server leader) {
    List<Integer> otherIds =
        getServerHostIds().stream().filter(id -> id != gateway.hostId).toList();
    var isActive = new AtomicBoolean(true);
    for (Server server : cluster.servers) {
      if (!server.equals(gateway) && !server.equals(leader)) {
        stallRepeatedly(server, isActive);
      }
    }
    return combineUndos(
        List.of(
            partitionServers(List.of(machine.hostId), otherIds),
            partitionServers(List.of(gateway.hostId), List.of(leader.hostId)),
            () -> isActive.set(false)));
  }

  private void stallRepeatedly(Server server, AtomicBoolean isActive) {
    if (isActive.get()) {
      cluster.events.scheduleAction(EventQueue.SECOND, delayCommands(server));
      cluster.events.scheduleAction(2 * EventQueue.SECOND, () -> stallRepeatedly(server, isActive));
    }
  }

  Runnable speedUpClock(Server server) {
    server.clock.setSpeedFactor(10);
    return () -> server.clock.setSpeedFactor(1);
  }

  Runnable stepWallClock(Server server, long offsetMillis) {
    server.clock.setWallOffsetMillis(offsetMillis);
    return () -> server.clock.setWallOffsetMillis(0);
  }

  Runnable dropProposals(Server server, int percent) {
    server.proposalLossPercent += percent;
    return () -> server.proposalLossPercent -= percent;
  }

  List<Integer> getServerIds() {
    return cluster.servers.stream().map(server -> server.id).toList();
  }

  List<Integer> getServerHostIds() {
    return cluster.listAllServers().stream().map(server -> server.hostId).distinct().toList();
  }

  List<Integer> getHostIds() {
    return Stream.of(
            getServerHostIds().stream(),
            cluster.machines.stream().map(machine -> machine.hostId),
            Stream.of(Cluster.CLIENT_HOST_ID))
        .flatMap(ids -> ids)
        .toList();
  }

  /** Blocks what each of {@code sourceIds} sends to each of {@code targetIds}. */
  Runnable blockTraffic(List<Integer> sourceIds, List<Integer> targetIds) {
    return changeLinks(sourceIds, targetIds, cluster.network::blockTraffic);
  }

  Runnable partitionServers(List<Integer> leftIds, List<Integer> rightIds) {
    return combineUndos(List.of(blockTraffic(leftIds, rightIds), blockTraffic(rightIds, leftIds)));
  }

  /**
   * Withholds the commands that {@code server} forwards, as a stalled TCP connection does. The undo
   * delivers them in order, to the process that they were sent to.
   */
  Runnable delayCommands(Server server) {
    return delayMessages(server, PeerMessage::hasCommands);
  }

  @SuppressWarnings("ReferenceEquality")
  Runnable delayMessages(Server server, Predicate<PeerMessage> selector) {
    List<Runnable> deliveries = new ArrayList<>();
    Server.MessageDelay delay = new Server.MessageDelay(selector, deliveries);
    server.messageDelays.add(delay);
    return () -> {
      server.messageDelays.removeIf(other -> other == delay);
      deliveries.forEach(Runnable::run);
    };
  }

  /** Changes each command that {@code server} forwards. */
  Runnable changeCommands(Server server, Consumer<ForwardedCommand.Builder> change) {
    return addFilter(
        server.outboundFilters,
        message -> {
          if (!message.hasCommands()) {
            return message;
          }
          PeerMessage.Builder changed = message.toBuilder();
          changed.getCommandsBuilder().getCommandsBuilderList().forEach(change);
          return changed.build();
        });
  }

  Runnable isolateHost(int hostId) {
    return partitionServers(List.of(hostId), getHostIds());
  }

  Runnable degradeTraffic(
      List<Integer> sourceIds, List<Integer> targetIds, int lossPercent, long jitterNanos) {
    return changeLinks(
        sourceIds,
        targetIds,
        (source, target) ->
            cluster.network.degradeTraffic(source, target, lossPercent, jitterNanos));
  }

  Runnable impairPackets(
      List<Integer> sourceIds, List<Integer> targetIds, int lossPercent, long delayNanos) {
    return changeLinks(
        sourceIds,
        targetIds,
        (source, target) -> cluster.network.impairPackets(source, target, lossPercent, delayNanos));
  }

  private static Runnable changeLinks(
      List<Integer> sourceIds,
      List<Integer> targetIds,
      BiFunction<Integer, Integer, Runnable> change) {
    List<Runnable> undos = new ArrayList<>();
    for (int sourceId : sourceIds) {
      for (int targetId : targetIds) {
        if (sourceId != targetId) {
          undos.add(change.apply(sourceId, targetId));
        }
      }
    }
    return combineUndos(undos);
  }

  /**
   * As leader, the server confirms the other gateways' batches without recording their renewals.
   */
  Runnable ignoreRenewals(Server server) {
    return filterBatches(
        server,
        forwarded -> {
          ForwardedCommand.Builder stripped = forwarded.toBuilder();
          stripped.getCommandBuilder().getWorkerBatchBuilder().clearRenewals().clearRegistrations();
          return stripped.build();
        });
  }

  /** As leader, the server never answers the other gateways' batches, but does answer the rest. */
  Runnable dropBatches(Server server) {
    return filterBatches(server, _ -> null);
  }

  static Runnable filterBatches(Server server, UnaryOperator<ForwardedCommand> filter) {
    return addFilter(
        server.inboundFilters,
        message -> {
          if (!message.hasCommands()) {
            return message;
          }
          List<ForwardedCommand> commands =
              message.getCommands().getCommandsList().stream()
                  .map(forwarded ->
                      forwarded.getCommand().hasWorkerBatch() ? filter.apply(forwarded) : forwarded)
                  .filter(Objects::nonNull)
                  .toList();
          return message.toBuilder()
              .setCommands(
                  message.getCommands().toBuilder().clearCommands().addAllCommands(commands))
              .build();
        });
  }

  /**
   * The server reports every peer as silent, the leader as stalled, every worker as disconnected
   * and every lease as expired, also in the names of the other servers.
   */
  Runnable sendFalseReports(Server server) {
    return addFilter(
        server.outboundFilters,
        message -> {
          if (message.hasHealth()) {
            PeerMessage.Builder falsified = message.toBuilder();
            falsified
                .getHealthBuilder()
                .addAllSilentServerIds(getServerIds())
                .addAllSlowServerIds(getServerIds());
            return falsified.build();
          }
          if (message.hasStatus()) {
            return message.toBuilder().setStatus(falsifyStatus(message.getStatus())).build();
          }
          if (!message.hasCommands() || !cluster.events.drawPercent(20)) {
            return message;
          }
          PeerMessage.Builder falsified = message.toBuilder();
          WorkerBatch.Builder batch =
              falsified
                  .getCommandsBuilder()
                  .addCommandsBuilder()
                  .getCommandBuilder()
                  .getWorkerBatchBuilder();
          cluster
              .getState()
              .getWorkers()
              .forEach(worker ->
                  batch.addDisconnections(
                      WorkerSession.newBuilder()
                          .setWorkerId(worker.id())
                          .setIncarnation(worker.worker().getIncarnation())));
          return falsified.build();
        });
  }

  private PeerStatus.Builder falsifyStatus(PeerStatus status) {
    PeerStatus.Builder falsified =
        status.toBuilder()
            .setStalledTerm(cluster.committedLog.getLastTerm())
            .setRenewalsStalled(true);
    getServerIds().forEach(id -> falsified.addAttestations(createFalseAttestation(id)));
    return falsified;
  }

  static Attestation createFalseAttestation(int serverId) {
    return Attestation.newBuilder()
        .setServerId(serverId)
        .setSequence(Long.MAX_VALUE)
        .setElapsedMs(Integer.MAX_VALUE)
        .build();
  }

  static Runnable addFilter(
      List<UnaryOperator<PeerMessage>> filters, UnaryOperator<PeerMessage> filter) {
    filters.add(filter);
    return () -> filters.remove(filter);
  }

  /** Makes each status that passes {@code filters} name {@code level} as the supported one. */
  static Runnable setFeatureLevel(List<UnaryOperator<PeerMessage>> filters, int level) {
    return addFilter(
        filters,
        message ->
            message.hasStatus()
                ? message.toBuilder()
                    .setStatus(message.getStatus().toBuilder().setSupportedFeatureLevel(level))
                    .build()
                : message);
  }

  static Runnable combineUndos(List<Runnable> undos) {
    return () -> undos.forEach(Runnable::run);
  }
}
