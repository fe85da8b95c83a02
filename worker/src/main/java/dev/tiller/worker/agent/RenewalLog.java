package dev.tiller.worker.agent;

import dev.tiller.core.model.PromiseTerms;
import dev.tiller.protocol.wire.Grant;
import java.util.Arrays;

/** The latest renewals, their send times and their grants: lease rules 1 and 2. */
final class RenewalLog {
  static final long NONE = 0;
  private static final int CAPACITY = 32;
  private static final long NOT_GRANTED = Long.MAX_VALUE;

  private final long[] sentNanos = new long[CAPACITY];
  private final long[] grantedVersions = new long[CAPACITY];
  private final PromiseTerms[] grantedTerms = new PromiseTerms[CAPACITY];
  private final long[] grantedSequences = new long[CAPACITY];
  private long lastRequestId;
  private long lastUrgentRequestId;
  private long lastHonoredRequestId;
  private PromiseTerms lastTerms = PromiseTerms.getDefaultInstance();

  /**
   * Request ids start at the clock's value, so that a grant for an earlier agent of the incarnation
   * never matches a request of this one.
   */
  RenewalLog(long nowNanos) {
    lastRequestId = Math.max(nowNanos / 1000, NONE);
    lastHonoredRequestId = lastRequestId;
    Arrays.fill(grantedVersions, NOT_GRANTED);
  }

  /** Returns the id of the new request. */
  long recordRequest(long nowNanos, boolean isUrgent) {
    int index = toIndex(++lastRequestId);
    lastUrgentRequestId = isUrgent ? lastRequestId : lastUrgentRequestId;
    sentNanos[index] = nowNanos;
    grantedVersions[index] = NOT_GRANTED;
    return lastRequestId;
  }

  void recordGrant(Grant grant) {
    long requestId = grant.getRequestId();
    if (requestId <= lastRequestId && requestId > lastRequestId - CAPACITY) {
      grantedVersions[toIndex(requestId)] = grant.getAssignmentVersion();
      grantedSequences[toIndex(requestId)] = grant.getRenewalSequence();
      // The terms rarely change, so one copy serves all requests.
      lastTerms = lastTerms.equals(grant.getPromiseTerms()) ? lastTerms : grant.getPromiseTerms();
      grantedTerms[toIndex(requestId)] = lastTerms;
    }
  }

  /** Returns the newest request whose grant has become valid at {@code version}, or NONE. */
  long honorNewestGrant(long version) {
    long oldestId = Math.max(lastHonoredRequestId, lastRequestId - CAPACITY) + 1;
    for (long requestId = lastRequestId; requestId >= oldestId; requestId--) {
      if (grantedVersions[toIndex(requestId)] <= version) {
        lastHonoredRequestId = requestId;
        return requestId;
      }
    }
    return NONE;
  }

  /** No request so far can be honored any more. */
  void discardGrants() {
    lastHonoredRequestId = lastRequestId;
  }

  long getSentNanos(long requestId) {
    return sentNanos[toIndex(requestId)];
  }

  /** {@code requestId} must have been granted. */
  PromiseTerms getTerms(long requestId) {
    return grantedTerms[toIndex(requestId)];
  }

  /** Returns the {@code renewal_sequence} of the grant of {@code requestId}. */
  long getRenewalSequence(long requestId) {
    return grantedSequences[toIndex(requestId)];
  }

  boolean isAwaitingUrgentGrant() {
    return lastHonoredRequestId < lastUrgentRequestId;
  }

  long getLastRequestId() {
    return lastRequestId;
  }

  /** Returns whether no grant for {@code requestId} or a later request has been honored. */
  boolean isAwaitingGrant(long requestId) {
    return lastHonoredRequestId < requestId;
  }

  boolean isAwaitingGrant() {
    return lastHonoredRequestId < lastRequestId;
  }

  private static int toIndex(long requestId) {
    return Math.floorMod(requestId, CAPACITY);
  }
}
