package dev.tiller.core.state;

import com.google.common.collect.Iterables;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.TermMark;
import java.util.List;
import java.util.stream.IntStream;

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
        .setTaskIdFloor(state.clusterInfo.getTaskIdFloor())
        .build();
  }

  /** Returns false if {@code state} is older than {@code position}, or of another history. */
  public static boolean containsPosition(ClusterState state, HistoryPosition position) {
    return position.getSequence() < findTermEnd(state, position);
  }

  /**
   * Returns the last position of each term between that of {@code position} and the current one,
   * oldest first. It is empty if {@code state} lacks the term of {@code position}.
   */
  public static List<HistoryPosition> listIntermediatePositions(
      ClusterState state, HistoryPosition position) {
    List<TermMark> marks = state.clusterInfo.getTermMarksList();
    int termIndex = Iterables.indexOf(marks, mark -> mark.getId() == position.getTermMarkId());
    return IntStream.range(termIndex < 0 ? marks.size() : termIndex + 1, marks.size() - 1)
        .mapToObj(index ->
            HistoryPosition.newBuilder()
                .setTermMarkId(marks.get(index).getId())
                .setSequence(marks.get(index + 1).getFirstSequence() - 1)
                .build())
        .toList();
  }

  /**
   * Returns the first sequence that {@code state} does not contain in the term of {@code position},
   * which is 0 if it lacks that term.
   */
  public static long findTermEnd(ClusterState state, HistoryPosition position) {
    ClusterInfo info = state.clusterInfo;
    if (position.getGeneration() > info.getGeneration()) {
      return 0;
    }
    long endSequence = state.getSequence() + 1;
    for (int index = info.getTermMarksCount() - 1; index >= 0; index--) {
      TermMark mark = info.getTermMarks(index);
      if (mark.getId() == position.getTermMarkId()) {
        return endSequence;
      }
      endSequence = mark.getFirstSequence();
    }
    if (position.getTermMarkId() == 0) {
      return Long.MAX_VALUE;
    }
    return info.getTermMarksCount() == MAX_TERM_MARK_COUNT ? endSequence : 0;
  }
}
