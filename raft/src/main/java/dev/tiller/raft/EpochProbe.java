package dev.tiller.raft;

import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.raft.model.RecoveryAnswer;
import dev.tiller.raft.model.RecoveryQuery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the servers that a forced recovery has left out from electing a leader when they start.
 * Until a starting server has a leader, it asks all members for their epoch. It neither votes nor
 * campaigns while it waits for their answers, or once one has answered from a later epoch that has
 * begun or can begin.
 *
 * <p>The query is a recovery query without an epoch. docs/storage.md has the rules, and
 * EpochProbeModel checks them.
 */
final class EpochProbe {
  /** Unlike a real boot id, it does not make a leader discard this server's acknowledgements. */
  private static final long BOOT_ID = 0;

  private static final long NOT_STARTED = Long.MAX_VALUE;

  private final Node node;
  private final List<Peer> silentMembers = new ArrayList<>();

  /** For each member whose later epoch has not begun, the survivors that this epoch needs. */
  private final Map<Peer, List<Peer>> pendingSurvivors = new LinkedHashMap<>();

  private final Set<Integer> sameEpochIds = new HashSet<>();
  private @Nullable Peer laterEpochMember;
  private long deadlineMillis = NOT_STARTED;
  private long nextQueryMillis;

  /** A blank server needs answers from its own epoch in any case, and a survivor from all. */
  EpochProbe(Node node, boolean isBlank) {
    this.node = node;
    sameEpochIds.add(node.getSelf().getId());
    if (!isBlank && !node.isAwaitingSurvivors() && !node.getHardState().getKeepsEpoch()) {
      node.listMemberships().stream()
          .flatMap(membership -> Memberships.listServers(membership).stream())
          .filter(member -> member.getId() != node.getSelf().getId())
          .distinct()
          .forEach(silentMembers::add);
    }
  }

  static boolean isProbe(RaftMessage message) {
    return message.hasRecoveryQuery()
        && !message.hasEpoch()
        && message.getRecoveryQuery().getBootId() == BOOT_ID;
  }

  static RaftMessage.Builder createQuery(Peer sender, Peer receiver) {
    return RaftMessage.newBuilder()
        .setFrom(sender)
        .setTo(receiver)
        .setRecoveryQuery(RecoveryQuery.newBuilder().setBootId(BOOT_ID));
  }

  /** Returns the answer of a survivor whose epoch has not begun; null unless it is probed. */
  static RaftMessage.@Nullable Builder createPendingAnswer(Node node, RaftMessage message) {
    if (!isProbe(message)) {
      return null;
    }
    return node.createMessage(message.getFrom())
        .setRecoveryAnswer(
            RecoveryAnswer.newBuilder()
                .setBootId(BOOT_ID)
                .addAllMemberships(node.listMemberships()));
  }

  /** Returns whether this server may vote and campaign. */
  boolean allowsElection() {
    return getLaterEpochMember() == null
        && (silentMembers.isEmpty() || node.getMillis() >= deadlineMillis);
  }

  /** Returns null unless this server elects no leader because of that member's answer. */
  @Nullable Peer getLaterEpochMember() {
    if (laterEpochMember != null) {
      return laterEpochMember;
    }
    // An epoch cannot begin while one of its survivors runs in this server's epoch.
    for (Map.Entry<Peer, List<Peer>> pending : pendingSurvivors.entrySet()) {
      if (pending.getValue().stream().map(Peer::getId).noneMatch(sameEpochIds::contains)) {
        return pending.getKey();
      }
    }
    return null;
  }

  /** Continues after the deadline, because an answer counts until this server has a leader. */
  void sendQueries() {
    if (silentMembers.isEmpty() || node.getMillis() < nextQueryMillis) {
      return;
    }
    RaftOptions.Timing timing = node.getTiming();
    nextQueryMillis = node.getMillis() + timing.heartbeatMillis();
    deadlineMillis = Math.min(deadlineMillis, node.getMillis() + timing.getProbeTimeoutMillis());
    for (Peer member : silentMembers) {
      node.sendMessage(createQuery(node.getSelf(), member).setTerm(node.getTerm()));
    }
  }

  /** Takes a recovery answer of any epoch. */
  void handleAnswer(RaftMessage message) {
    if (message.getRecoveryAnswer().getBootId() != BOOT_ID) {
      return;
    }
    Peer sender = message.getFrom();
    Predicate<Peer> isSender = member -> member.getId() == sender.getId();
    if (silentMembers.stream().noneMatch(isSender)) {
      return;
    }
    pendingSurvivors.keySet().removeIf(isSender);
    List<Membership> memberships = message.getRecoveryAnswer().getMembershipsList();
    if (message.getEpoch().getNumber() <= node.getEpoch().getNumber()) {
      sameEpochIds.add(sender.getId());
    } else if (memberships.stream().anyMatch(Membership::hasPosition)) {
      laterEpochMember = sender;
    } else {
      // A forced membership has no position until the first leader of its epoch has logged it.
      memberships.forEach(forced -> pendingSurvivors.put(sender, forced.getVotersList()));
      return;
    }
    silentMembers.removeIf(isSender);
  }

  /** Ends the probe, because a leader shows that this server's own epoch is still in use. */
  void recordLeader() {
    silentMembers.clear();
    pendingSurvivors.clear();
    laterEpochMember = null;
    if (node.getHardState().getKeepsEpoch()) {
      node.saveHardState(node.getHardState().toBuilder().clearKeepsEpoch());
    }
  }
}
