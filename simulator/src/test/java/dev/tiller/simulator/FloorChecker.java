package dev.tiller.simulator;

import dev.tiller.protocol.wire.PeerMessage;

/** Checks that one process's clearances name an entry from after its start and its last promise. */
final class FloorChecker {
  private final Cluster cluster;
  private final Server server;
  private long promisedSequence;

  FloorChecker(Cluster cluster, Server server) {
    this.cluster = cluster;
    this.server = server;
    this.promisedSequence = cluster.getState().getSequence();
  }

  void checkMessage(PeerMessage message) {
    if (message.hasPromise()) {
      promisedSequence = cluster.getState().getSequence();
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
}
