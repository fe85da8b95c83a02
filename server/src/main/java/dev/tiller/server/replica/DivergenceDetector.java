package dev.tiller.server.replica;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.protocol.wire.PeerStatus;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares this server's digest and chain head with each peer's, at the same log index. */
public final class DivergenceDetector {
  /** A stored snapshot was confirmed by a majority, so a restart discards a transient damage. */
  static final String ADVICE =
      "; start any server that is down, and upgrade any of version 0.4.0 or earlier, whose restart"
          + " can lose writes. Then restart each server that still gives this reason, which"
          + " reloads its state from its disk. Only if the reason returns, stop all servers and run"
          + " `tiller cluster recover --survivors` with the id of the one whose state to keep";

  private static final int HISTORY_LENGTH = 1 << 13;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final long[] indexes = new long[HISTORY_LENGTH];
  private final long[] fingerprints = new long[HISTORY_LENGTH];
  // For each peer that is ahead, the status to compare once this server reaches its index.
  private final Map<Integer, PeerStatus> waitingStatuses = new HashMap<>();
  private final Map<Integer, Boolean> agreementByPeer = new TreeMap<>();
  private final Map<Integer, Long> confirmedIndexesByPeer = new HashMap<>();

  public static long computeFingerprint(ClusterState state) {
    return computeFingerprint(state.getHead(), getComparedDigest(state));
  }

  /** Servers of 0.4.0 compare the digest of the log, with their error. */
  private static long getComparedDigest(ClusterState state) {
    return state.getDigest() + state.getDigestOffset().audit();
  }

  private static long computeFingerprint(ChainHead head, long digest) {
    long hash = digest * MULTIPLIER + head.getTerm();
    return hash * MULTIPLIER + head.getSequence();
  }

  void recordState(long index, ClusterState state) {
    recordState(index, state.getHead(), getComparedDigest(state));
  }

  void recordState(long index, ChainHead head, long digest) {
    int position = (int) (index % HISTORY_LENGTH);
    indexes[position] = index;
    fingerprints[position] = computeFingerprint(head, digest);
  }

  public void comparePeer(int peerId, PeerStatus status, long appliedIndex) {
    PeerStatus waiting = waitingStatuses.get(peerId);
    if (waiting != null && waiting.getAppliedIndex() <= appliedIndex) {
      waitingStatuses.remove(peerId);
      compareFingerprint(peerId, waiting);
    }
    if (status.getAppliedIndex() <= appliedIndex) {
      waitingStatuses.remove(peerId);
      compareFingerprint(peerId, status);
    } else {
      waitingStatuses.putIfAbsent(peerId, status);
    }
  }

  private void compareFingerprint(int peerId, PeerStatus status) {
    int position = Math.floorMod(status.getAppliedIndex(), HISTORY_LENGTH);
    if (status.getAppliedIndex() > 0 && indexes[position] == status.getAppliedIndex()) {
      boolean agrees = fingerprints[position] == status.getFingerprint();
      agreementByPeer.put(peerId, agrees);
      confirmedIndexesByPeer.put(peerId, agrees ? status.getAppliedIndex() : -1);
    }
  }

  /**
   * Makes {@link #hasConfirmed} count only later comparisons, with {@code current} as it is now.
   */
  void restartConfirmation(Snapshot current) {
    recordState(current.appliedIndex(), current.state());
    confirmedIndexesByPeer.clear();
  }

  /** Returns whether the peer's state equalled this server's at {@code index} or later. */
  boolean hasConfirmed(int peerId, long index) {
    return confirmedIndexesByPeer.getOrDefault(peerId, -1L) >= index;
  }

  boolean isDisagreeing(int peerId) {
    return !agreementByPeer.getOrDefault(peerId, true);
  }

  public List<Integer> getAgreeingIds() {
    return agreementByPeer.keySet().stream().filter(id -> !isDisagreeing(id)).toList();
  }

  List<Integer> getDisagreeingIds() {
    return agreementByPeer.keySet().stream().filter(this::isDisagreeing).toList();
  }

  /** Forgets every comparison, because the state was replaced. */
  void clear() {
    Arrays.fill(indexes, 0);
    waitingStatuses.clear();
    agreementByPeer.clear();
  }
}
