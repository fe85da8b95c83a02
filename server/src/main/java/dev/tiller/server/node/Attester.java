package dev.tiller.server.node;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Clearance;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.health.PeerTable;
import dev.tiller.server.health.ServiceMonitor;
import dev.tiller.server.leader.Leadership;
import dev.tiller.server.promises.ClearanceRounds;
import dev.tiller.server.promises.ClearanceRounds.Answer;
import dev.tiller.server.promises.PromiseVoter;
import dev.tiller.server.replica.Replica;
import java.util.ArrayList;
import java.util.List;

/** Attests which sequence this server had applied a lease ago, and collects the peers' word. */
public final class Attester {
  private final NodeContext context;
  private final PeerTable peers;
  private final Replica replica;
  private final ServiceMonitor monitor;
  private final PromiseVoter voter;
  private final ClearanceRounds rounds;

  public Attester(
      NodeContext context,
      PeerTable peers,
      Replica replica,
      ServiceMonitor monitor,
      PromiseVoter voter) {
    this.context = context;
    this.peers = peers;
    this.replica = replica;
    this.monitor = monitor;
    this.voter = voter;
    this.rounds = new ClearanceRounds(context.random().nextLong(1, Long.MAX_VALUE / 2));
  }

  /** Fixes the attestations at hand, and asks for clearances in the leader's {@code status}. */
  void beginRound(Leadership leadership, PeerStatus.Builder status) {
    long sequence = replica.getApplied().state().getSequence();
    status.setRoundId(rounds.beginRound(sequence, collectAttestations(leadership)));
  }

  /** Adds what the leader's {@code request} asks for to a follower's {@code status}. */
  void answerLeader(int leaderId, PeerStatus request, PeerStatus.Builder status) {
    status.addAllAttestations(createAttestations(request.getRequestedElapsedMsList()));
    Clearance clearance = request.getRoundId() == 0 ? null : voter.createClearance(leaderId);
    if (clearance != null) {
      status.setClearedRoundId(request.getRoundId()).setClearance(clearance);
    }
  }

  /** Gives the controller the answered rounds, and returns the newest attestations. */
  List<Attestation> prepareLeaseScan(Leadership leadership) {
    List<Answer> answers = new ArrayList<>();
    Clearance own = voter.createClearance(context.serverId());
    if (own != null) {
      answers.add(new Answer(rounds.getLastRoundId(), own));
    }
    for (PeerTable.Peer peer : peers.getPeers()) {
      if (peer.status != null && peer.status.getClearance().getVoter().getId() == peer.id) {
        answers.add(new Answer(peer.status.getClearedRoundId(), peer.status.getClearance()));
      }
    }
    leadership.getController().setClearedAttestations(rounds.listAnsweredRounds(answers));
    return collectAttestations(leadership);
  }

  private List<Attestation> createAttestations(List<Long> requestedElapsedMillis) {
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
  private List<Attestation> collectAttestations(Leadership leadership) {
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
