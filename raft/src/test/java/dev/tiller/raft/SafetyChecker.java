package dev.tiller.raft;

import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.RaftMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks Raft's invariants, in each epoch, against everything that the servers do. */
final class SafetyChecker {
  private record Term(Epoch epoch, long term) {}

  private record Life(Peer peer, RaftCore core) {}

  private final Map<Epoch, NavigableMap<Long, Entry>> histories = new HashMap<>();
  private final Map<Term, Life> leaders = new HashMap<>();

  /** False in a test that provokes a fork. */
  boolean isEnabled = true;

  void checkApplied(TestServer server, Entry entry) {
    Entry earlier = getHistory(server.getStatus().epoch()).putIfAbsent(entry.getIndex(), entry);
    if (isEnabled && earlier != null && !earlier.equals(entry)) {
      throw new AssertionError(
          "%s applied term=%d at index=%d, but another server applied term=%d"
              .formatted(server, entry.getTerm(), entry.getIndex(), earlier.getTerm()));
    }
  }

  void checkMessage(TestServer sender, RaftMessage message) {
    if (!isEnabled || !message.hasAppendRequest()) {
      return;
    }
    var life = new Life(sender.peer, sender.core);
    Life earlier = leaders.putIfAbsent(new Term(message.getEpoch(), message.getTerm()), life);
    if (earlier != null && !earlier.equals(life)) {
      throw new AssertionError(
          "term=%d has two leaders: %s and %s"
              .formatted(message.getTerm(), sender, earlier.peer().getAddress()));
    }
    // A leader holds every committed entry, unless a later term has committed it.
    Map.Entry<Long, Entry> last = getHistory(message.getEpoch()).lastEntry();
    if (earlier == null
        && last != null
        && leaders.keySet().stream()
            .noneMatch(
                term -> term.epoch().equals(message.getEpoch()) && term.term() > message.getTerm())
        && last.getValue().getTerm() < message.getTerm()
        && message.getAppendRequest().getLeaderLastIndex() <= last.getKey()) {
      throw new AssertionError(
          "%s leads term=%d without committed index=%d"
              .formatted(sender, message.getTerm(), last.getKey()));
    }
  }

  NavigableMap<Long, Entry> getHistory(Epoch epoch) {
    return histories.computeIfAbsent(epoch, _ -> new TreeMap<>());
  }
}
