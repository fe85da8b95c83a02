package dev.tiller.bench.replay;

import static java.util.Objects.requireNonNull;

import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.trace.FaultKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects faults into the processes, disks and hooks of local servers. */
final class ServerFaults {
  static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private static final Logger logger = LoggerFactory.getLogger(ServerFaults.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration ROLLED_BACK_TIME = Duration.ofSeconds(1);

  private final LocalServers servers;
  private final Map<Integer, ClientLink> clientLinks;
  private final ClusterObserver observer;
  private final RunClock clock;
  private final BooleanSupplier isLoadFinished;

  ServerFaults(
      LocalServers servers,
      Map<Integer, ClientLink> clientLinks,
      ClusterObserver observer,
      RunClock clock,
      BooleanSupplier isLoadFinished) {
    this.servers = servers;
    this.clientLinks = clientLinks;
    this.observer = observer;
    this.clock = clock;
    this.isLoadFinished = isLoadFinished;
  }

  /** Injects the fault, and reverts it after its duration, if it has one. */
  void runFault(FaultRecord fault) throws IOException, InterruptedException {
    int minEntriesBehind = fault.event.minEntriesBehind();
    beginFault(fault);
    fault.effectiveUs = clock.readMicros();
    Long durationMs = fault.event.durationMs();
    if (durationMs == null) {
      return;
    }
    long firstIndex = minEntriesBehind > 0 ? observer.readHighestAppliedIndex() : 0;
    clock.sleepUntil(fault.startUs + durationMs * 1_000);
    if (minEntriesBehind > 0) {
      clock.waitUntil(
          () -> {
            fault.entriesBehind = observer.readHighestAppliedIndex() - firstIndex;
            return fault.entriesBehind >= minEntriesBehind || isLoadFinished.getAsBoolean();
          },
          Duration.ofMillis(200),
          RECOVERY_TIMEOUT);
    }
    fault.endUs = clock.readMicros();
    revertFault(fault);
  }

  /** Runs a fault of all servers. They have recovered once they answer a linearizable read. */
  void runClusterFault(FaultRecord fault) throws InterruptedException {
    servers.getClusterFaults().beginFault(fault.event.kind());
    fault.effectiveUs = clock.readMicros();
    Long durationMs = fault.event.durationMs();
    if (durationMs == null) {
      return;
    }
    clock.sleepUntil(fault.startUs + durationMs * 1_000);
    fault.endUs = clock.readMicros();
    servers.getClusterFaults().endFault(fault.event.kind());
    if (clock.waitUntil(() -> observer.readStatus().isPresent(), POLL_INTERVAL, RECOVERY_TIMEOUT)) {
      fault.recoveredUs = clock.readMicros();
    }
  }

  /** Asks the processes, and so needs no quorum. Returns 0 if none of {@code serverIds} leads. */
  int probeLeaderId(List<Integer> serverIds) throws InterruptedException {
    int leaderId = 0;
    long highestTerm = 0;
    for (int serverId : serverIds) {
      try {
        long term = servers.isListening(serverId) ? servers.readProbe(serverId).getLeaderTerm() : 0;
        if (term > highestTerm) {
          highestTerm = term;
          leaderId = serverId;
        }
      } catch (IOException e) {
        logger.debug("no probe of server {}", serverId, e);
      }
    }
    return leaderId;
  }

  void awaitRecovery(FaultRecord fault) throws InterruptedException {
    if (clock.waitUntil(
        () -> servers.isListening(fault.serverId) && observer.isServing(fault.serverId),
        POLL_INTERVAL,
        RECOVERY_TIMEOUT)) {
      fault.recoveredUs = clock.readMicros();
    }
  }

  /** Injects a fault without a duration, and waits until each server has repaired it. */
  void injectOnce(FaultRecord fault, List<Integer> serverIds, List<String> workerNames)
      throws IOException, InterruptedException {
    var injectedUs = new LongAccumulator(Math::max, fault.startUs);
    var repairedUs = new LongAccumulator(Math::max, fault.startUs);
    Concurrently.forEach(
        serverIds,
        serverId -> {
          try {
            servers.enableHook(serverId, fault, workerNames);
          } catch (IOException e) {
            logger.warn(
                "line={} damaged nothing on server {}: {}", fault.line, serverId, e.getMessage());
          }
          injectedUs.accumulate(clock.readMicros());
          // Each server is observed separately, because later faults may restart or damage it.
          boolean repaired =
              clock.waitUntil(() -> isRepaired(fault, serverId), POLL_INTERVAL, RECOVERY_TIMEOUT);
          repairedUs.accumulate(repaired ? clock.readMicros() : History.NEVER);
        });
    fault.effectiveUs = injectedUs.get();
    fault.endUs = fault.effectiveUs;
    fault.recoveredUs = repairedUs.get();
  }

  private boolean isRepaired(FaultRecord fault, int serverId) {
    try {
      return !servers.readProbe(serverId).getUnrepairedLinesList().contains(fault.line);
    } catch (IOException e) {
      // Damage is in memory, so it ends with the process.
      return !servers.isAlive(serverId);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private void beginFault(FaultRecord fault) throws IOException, InterruptedException {
    int serverId = fault.serverId;
    Path dataDirectory = servers.getDataDirectory(serverId);
    switch (fault.event.kind()) {
      case KILL -> servers.killServer(serverId);
      case TERMINATE -> servers.terminateServer(serverId);
      case PAUSE -> servers.pauseServer(serverId);
      case PACKET_LOSS -> PrivateNetwork.beginLoss(serverId);
      case POWER_LOSS -> {
        servers.killServer(serverId);
        DiskDamage.deleteDirectory(servers.getMarkDirectory(serverId));
      }
      case WIPE -> {
        servers.killServer(serverId);
        DiskDamage.deleteDirectory(dataDirectory);
        Files.createDirectory(dataDirectory);
      }
      case CORRUPT_DISK -> {
        servers.killServer(serverId);
        DiskDamage.corruptFiles(dataDirectory, new Random(Double.hashCode(fault.event.atMs())));
      }
      case ROLL_BACK_DISK -> {
        Path copy = dataDirectory.resolveSibling("older-data");
        servers.pauseServer(serverId);
        DiskDamage.copyDirectory(dataDirectory, copy);
        servers.resumeServer(serverId);
        Thread.sleep(ROLLED_BACK_TIME);
        servers.killServer(serverId);
        DiskDamage.deleteDirectory(dataDirectory);
        Files.move(copy, dataDirectory);
      }
      default -> {
        setClientFault(serverId, fault.event.kind(), true);
        servers.enableHook(serverId, fault, List.of());
      }
    }
  }

  private void revertFault(FaultRecord fault) throws IOException, InterruptedException {
    int serverId = fault.serverId;
    FaultKind kind = fault.event.kind();
    if (kind.endsProcess()) {
      servers.startServer(serverId);
    } else if (kind == FaultKind.PACKET_LOSS) {
      fault.droppedPacketCount = PrivateNetwork.endLoss(serverId);
    } else if (kind == FaultKind.PAUSE) {
      servers.resumeServer(serverId);
    } else {
      servers.disableHook(serverId, kind);
      setClientFault(serverId, kind, false);
    }
  }

  private void setClientFault(int serverId, FaultKind kind, boolean enabled) {
    if (ClientLink.isAffectedBy(kind)) {
      requireNonNull(clientLinks.get(serverId)).setFault(kind, enabled);
    }
  }
}
