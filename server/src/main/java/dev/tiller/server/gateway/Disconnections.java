package dev.tiller.server.gateway;

import java.util.ArrayList;
import java.util.List;

/** Tells the leader of closed and silent connections. See journal/redundant-paths.md. */
final class Disconnections {
  /** A primary connection without a renewal for this long is reported as disconnected. */
  private static final long SILENCE_NANOS = 5_000_000_000L;

  private final BatchSender batches;

  /** Closed primary connections of workers that may still have others. */
  private final List<Session> closedPrimaries = new ArrayList<>();

  Disconnections(BatchSender batches) {
    this.batches = batches;
  }

  /** {@code sequence} is the latest that has applied. */
  void reportClose(Session session, long sequence) {
    session.disconnectedSequence = sequence;
    if (session.primary && session.standbyCount == 0) {
      session.disconnected = true;
    } else {
      session.lost = true;
      if (session.primary) {
        closedPrimaries.add(session);
      }
    }
    batches.queueRenewal(session, true);
  }

  void reportIfSilent(Session primary, long sequence, long nowNanos) {
    if (nowNanos - primary.heardNanos > SILENCE_NANOS) {
      primary.heardNanos = nowNanos;
      primary.disconnectedSequence = sequence;
      reportDisconnection(primary);
    }
  }

  /**
   * Covers the case that another gateway fails to report its loss of the worker. The leader ignores
   * the disconnection of a worker that has renewed elsewhere.
   */
  void reportClosedPrimaries(long nowNanos) {
    closedPrimaries.removeIf(session -> {
      boolean isSilent = nowNanos - session.heardNanos > SILENCE_NANOS;
      if (isSilent) {
        reportDisconnection(session);
      }
      return isSilent;
    });
  }

  private void reportDisconnection(Session session) {
    session.disconnected = true;
    batches.queueRenewal(session, true);
  }
}
