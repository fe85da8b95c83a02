package dev.tiller.server.node;

import dev.tiller.core.model.Attestation;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.health.PeerTable;
import dev.tiller.server.health.ServiceMonitor;
import dev.tiller.server.leader.Leadership;
import dev.tiller.server.replica.Replica;
import java.util.ArrayList;
import java.util.List;

/** Attests which sequence this server had applied a lease ago, and collects the peers' word. */
public final class Attester {
  private final NodeContext context;
  private final PeerTable peers;
  private final Replica replica;
  private final ServiceMonitor monitor;

  public Attester(NodeContext context, PeerTable peers, Replica replica, ServiceMonitor monitor) {
    this.context = context;
    this.peers = peers;
    this.replica = replica;
    this.monitor = monitor;
  }

  public List<Attestation> createAttestations(List<Long> requestedElapsedMillis) {
    long nowNanos = context.readNanos();
    List<Attestation> attestations = new ArrayList<>();
    if (monitor.mayAttest(nowNanos) && replica.getReloadReason() == null) {
      for (long elapsedMillis : requestedElapsedMillis) {
        Attestation attestation = replica.createAttestation(elapsedMillis);
        if (attestation != null) {
          attestations.add(attestation);
        }
      }
    }
    return attestations;
  }

  /** A server speaks only for itself. A leader that may not attest yet expires nothing. */
  public List<Attestation> collectAttestations(Leadership leadership) {
    List<Attestation> attestations =
        createAttestations(leadership.getController().getRequestedElapsedMillis());
    if (!monitor.mayAttest(context.readNanos())) {
      return attestations;
    }
    for (PeerTable.Peer peer : peers.getPeers()) {
      if (peer.status != null) {
        for (Attestation attestation : peer.status.getAttestationsList()) {
          if (attestation.getServerId() == peer.id) {
            attestations.add(attestation);
          }
        }
      }
    }
    return attestations;
  }
}
