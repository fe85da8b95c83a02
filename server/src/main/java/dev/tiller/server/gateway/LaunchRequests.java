package dev.tiller.server.gateway;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Histories;
import dev.tiller.protocol.wire.LaunchRequest;
import java.util.LinkedHashMap;
import java.util.Map;

/** Answers requests for withheld launches, each once this server's state contains its position. */
final class LaunchRequests {
  private final Map<Session, LaunchRequest> heldRequests = new LinkedHashMap<>();

  void addRequest(Session session, LaunchRequest request, ClusterState state) {
    dropRequest(session);
    if (!tryAnswer(session, request, state)) {
      heldRequests.put(session, request);
    }
  }

  void dropRequest(Session session) {
    heldRequests.remove(session);
  }

  boolean hasHeldRequests() {
    return !heldRequests.isEmpty();
  }

  void answerRequests(ClusterState state) {
    if (!heldRequests.isEmpty()) {
      heldRequests.entrySet().removeIf(held -> tryAnswer(held.getKey(), held.getValue(), state));
    }
  }

  private static boolean tryAnswer(Session session, LaunchRequest request, ClusterState state) {
    if (!Histories.containsPosition(state, request.getPosition())) {
      return false;
    }
    session.assignments.sendLaunches(state, session.findWorker(state), request);
    return true;
  }
}
