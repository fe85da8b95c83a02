package dev.tiller.core.state;

import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.TermMark;
import java.util.List;

/** Compares a state with a position that a worker has seen, to detect a forked history. */
public final class Histories {
  /** A position from before this many terms is taken to be part of the history. */
  public static final int MAX_TERM_MARK_COUNT = 64;

  private Histories() {}

  public static HistoryPosition getPosition(ClusterState state) {
    List<TermMark> marks = state.clusterInfo.getTermMarksList();
    return HistoryPosition.newBuilder()
        .setGeneration(state.clusterInfo.getGeneration())
        .setTermMarkId(marks.isEmpty() ? 0 : marks.getLast().getId())
        .setSequence(state.getSequence())
        .build();
  }

  /** Returns false if {@code state} is older than {@code position}, or of another history. */
  public static boolean containsPosition(ClusterState state, HistoryPosition position) {
    ClusterInfo info = state.clusterInfo;
    if (position.getGeneration() > info.getGeneration()) {
      return false;
    }
    long endSequence = state.getSequence() + 1;
    for (TermMark mark : info.getTermMarksList().reversed()) {
      if (mark.getId() == position.getTermMarkId()) {
        return position.getSequence() < endSequence;
      }
      endSequence = mark.getFirstSequence();
    }
    return position.getTermMarkId() == 0
        || (info.getTermMarksCount() == MAX_TERM_MARK_COUNT
            && position.getSequence() < endSequence);
  }
}
