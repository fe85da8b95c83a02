package dev.tiller.client;

/**
 * Limits every request that a client sends again, hedges included, to a tenth of its answered
 * requests, after a burst. See journal/client-window.md.
 */
final class RetryBudget {
  /** Why a request is sent again, which determines how much of the balance it may use. */
  enum Cause {
    /** Its server has failed, and another is healthy. */
    FAILOVER(0),
    /** It was refused, or later requests have overtaken it. Half is reserved for a failover. */
    DELAY(MAX_BALANCE / 2),
    /** Nothing indicates that another attempt will fare better. It gets only the minimum rate. */
    SPECULATION(MAX_BALANCE);

    private final int reservedBalance;

    Cause(int reservedBalance) {
      this.reservedBalance = reservedBalance;
    }
  }

  private static final int MAX_BALANCE = 2000;
  private static final int MIN_RESENDS_PER_SECOND = 10;
  private static final double ANSWER_DEPOSIT = 0.1;

  /** More than the cost, so that a backlog drains at a rate that doubles with each round trip. */
  private static final double NECESSARY_RESEND_DEPOSIT = 2;

  private final TokenBucket minRateTokens = new TokenBucket(MIN_RESENDS_PER_SECOND, 0);
  private double balance = MAX_BALANCE;

  boolean tryAcquire(Cause cause, long nowNanos) {
    if (balance - 1 < cause.reservedBalance) {
      return minRateTokens.tryAcquire(nowNanos);
    }
    balance--;
    return true;
  }

  /** {@code necessaryResend} is true if a resend got the answer, and duplicated no work. */
  void recordAnswer(boolean necessaryResend) {
    balance =
        Math.min(
            balance + (necessaryResend ? NECESSARY_RESEND_DEPOSIT : ANSWER_DEPOSIT), MAX_BALANCE);
  }
}
