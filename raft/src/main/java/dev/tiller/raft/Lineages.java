package dev.tiller.raft;

import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.LogLineage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the logs of two survivors are of one history. Histories that have diverged use
 * the same terms and indexes for different entries, so their positions are not comparable.
 */
final class Lineages {
  private Lineages() {}

  /** Returns {@code state} in {@code nextEpoch}, with a record of the epoch that it leaves. */
  static HardState.Builder enterEpoch(HardState state, Epoch loggedEpoch, Epoch nextEpoch) {
    HardState extended = state.toBuilder().addUnloggedEpochs(state.getEpoch()).build();
    return state.toBuilder()
        .clearUnloggedEpochs()
        .addAllUnloggedEpochs(listUnloggedEpochs(extended, loggedEpoch))
        .setEpoch(nextEpoch);
  }

  /** Returns null if the log is a prefix of every history. */
  static @Nullable LogLineage describeLog(Node node) {
    if (node.getLog().getLastIndex() <= StoredState.FOUNDING_INDEX) {
      return null;
    }
    Epoch loggedEpoch = node.getLog().getLastMembership().getEpoch();
    return LogLineage.newBuilder()
        .setLoggedEpoch(loggedEpoch)
        .addAllUnloggedEpochs(listUnloggedEpochs(node.getHardState(), loggedEpoch))
        .build();
  }

  /** An epoch continues the log of each server that has joined it, in later terms. */
  static boolean areComparable(LogLineage lineage, LogLineage other) {
    return lineage.getLoggedEpoch().equals(other.getLoggedEpoch())
        || lineage.getUnloggedEpochsList().contains(other.getLoggedEpoch())
        || other.getUnloggedEpochsList().contains(lineage.getLoggedEpoch());
  }

  private static List<Epoch> listUnloggedEpochs(HardState state, Epoch loggedEpoch) {
    return state.getUnloggedEpochsList().stream()
        .filter(epoch -> epoch.getNumber() > loggedEpoch.getNumber())
        .toList();
  }
}
