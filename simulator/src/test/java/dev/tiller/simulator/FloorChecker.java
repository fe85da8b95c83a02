package dev.tiller.simulator;

import dev.tiller.core.model.Clearance;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.PromiseBatch;
import java.util.HashMap;
import java.util.Map;

/** Checks that one process's clearances name an entry from after its start and its last promise. */
final class FloorChecker {
  private final Cluster cluster;
  private final Server server;
  private final long startSequence;
  private long promisedSequence;

  /** Of the promises that answered a peer's batch. */
  private final Map<Integer, Long> promisedSequencesByWorker = new HashMap<>();

  private PromiseBatch lastBatch = PromiseBatch.getDefaultInstance();

  FloorChecker(Cluster cluster, Server server) {
    this.cluster = cluster;
    this.server = server;
    this.startSequence = cluster.getState().getSequence();
    this.promisedSequence = startSequence;
  }

  void recordReceived(PeerMessage message) {
    if (message.hasPromiseBatch()) {
      lastBatch = message.getPromiseBatch();
    }
  }

  void checkMessage(PeerMessage message) {
    if (message.hasPromise()) {
      promisedSequence = cluster.getState().getSequence();
      if (message.getPromise().getBatchId() == lastBatch.getBatchId()) {
        lastBatch
            .getWorkerHashesList()
            .forEach(hash -> promisedSequencesByWorker.put(hash, promisedSequence));
      }
    }
    if (message.getStatus().getClearance().hasUnlistedFloorSequence() && !server.hasLostHistory) {
      checkUnlistedFloor(message.getStatus().getClearance());
    }
    long floorSequence = message.getStatus().getClearance().getFloorSequence();
    if (message.getStatus().hasClearance()
        && floorSequence <= promisedSequence
        && !server.hasLostHistory) {
      throw new Violation(
          "P3: %s clears with floorSequence=%d, but promised or started at sequence=%d",
          server, floorSequence, promisedSequence);
    }
  }

  private void checkUnlistedFloor(Clearance clearance) {
    long sequence =
        promisedSequencesByWorker.entrySet().stream()
            .filter(entry -> !clearance.getListedWorkerHashesList().contains(entry.getKey()))
            .map(Map.Entry::getValue)
            .reduce(startSequence, Math::max);
    if (clearance.getUnlistedFloorSequence() <= sequence) {
      throw new Violation(
          "P3: %s clears with unlistedFloorSequence=%d, but started or promised to an unlisted worker at sequence=%d",
          server, clearance.getUnlistedFloorSequence(), sequence);
    }
  }
}
