package dev.tiller.raft;

import dev.tiller.raft.model.Position;
import java.util.Comparator;

/** Raft's order of log positions: by term, then by index. */
public final class Positions {
  public static final Position ZERO = Position.getDefaultInstance();
  public static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::getTerm).thenComparingLong(Position::getIndex);

  private Positions() {}

  public static Position of(long term, long index) {
    return Position.newBuilder().setTerm(term).setIndex(index).build();
  }

  public static boolean isOlder(Position position, Position other) {
    return ORDER.compare(position, other) < 0;
  }

  public static Position selectNewer(Position position, Position other) {
    return isOlder(position, other) ? other : position;
  }
}
