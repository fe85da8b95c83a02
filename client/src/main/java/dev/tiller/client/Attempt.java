package dev.tiller.client;

import org.jspecify.annotations.Nullable;

/** One transmission of a request. A losing attempt is left to end, as it cannot be recalled. */
final class Attempt implements Transport.Listener {
  private final Call call;
  final ServerRoute route;
  final long sentNanos;

  /** Null for the first attempt of a call. */
  final RetryBudget.@Nullable Cause resendCause;

  /** Whether an earlier change of the job was unanswered when this attempt was sent. */
  final boolean behindPredecessor;

  /** When a later attempt was first seen to have been answered. */
  long overtakenNanos = Long.MAX_VALUE;

  /** The age at which the attempt last caused a probe of its server. */
  long probedAgeNanos;

  /** Whether the job's changes have moved to another server. */
  boolean abandoned;

  Attempt(
      Call call,
      ServerRoute route,
      long sentNanos,
      RetryBudget.@Nullable Cause resendCause,
      boolean behindPredecessor) {
    this.call = call;
    this.route = route;
    route.attemptCount++;
    this.sentNanos = sentNanos;
    this.resendCause = resendCause;
    this.behindPredecessor = behindPredecessor;
  }

  @Override
  public long getKeyAgeMillis() {
    return call.getKeyAgeMillis();
  }

  @Override
  public long getTimeoutMillis() {
    return call.getTimeoutMillis();
  }

  @Override
  public void onAmbiguousRefusal() {
    call.recordAmbiguousRefusal(this);
  }

  @Override
  public void onReply(HttpReply reply) {
    route.attemptCount--;
    call.handleReply(this, reply);
  }

  @Override
  public void onFailure(Throwable cause, boolean sent) {
    route.attemptCount--;
    call.handleFailure(this, cause, sent);
  }
}
