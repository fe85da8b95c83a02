package dev.tiller.server.gateway;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** For each worker, the session on which this gateway sends its assignments. */
@SuppressWarnings("ReferenceEquality")
final class SessionIndex {
  private final Map<Integer, Session> sessionsByWorkerId = new ConcurrentHashMap<>();
  private int primaryCount;

  /** Thread-safe. */
  @Nullable Session findSession(int workerId) {
    return sessionsByWorkerId.get(workerId);
  }

  boolean containsSession(Session session) {
    return sessionsByWorkerId.get(session.indexedWorkerId) == session;
  }

  boolean isEmpty() {
    return sessionsByWorkerId.isEmpty();
  }

  int getPrimaryCount() {
    return primaryCount;
  }

  /** Replaces any other session of {@code workerId}. */
  void addSession(Session session, int workerId) {
    if (session.indexedWorkerId != workerId) {
      removeSession(session);
    }
    session.indexedWorkerId = workerId;
    Session previous = sessionsByWorkerId.put(workerId, session);
    primaryCount += (session.primary ? 1 : 0) - (previous != null && previous.primary ? 1 : 0);
  }

  void removeSession(Session session) {
    if (containsSession(session)) {
      sessionsByWorkerId.remove(session.indexedWorkerId);
      primaryCount -= session.primary ? 1 : 0;
    }
  }

  void setPrimary(Session session, boolean primary) {
    if (session.primary != primary && containsSession(session)) {
      primaryCount += primary ? 1 : -1;
    }
    session.primary = primary;
  }
}
