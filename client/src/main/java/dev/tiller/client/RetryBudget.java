package dev.tiller.client;

import org.jspecify.annotations.Nullable;

/**
 * Limits the requests that a client sends again, after a burst: those that were refused to a tenth
 * of its answered requests, and all others to another tenth. See journal/client-window.md.
 */
final class RetryBudget {
  /** Why a request is sent again, which determines the balance that it may use. */
  enum Cause {
    /**
     * It was refused. It has a balance of its own, so refusals and faults never delay each other.
     */
    REFUSAL(0),
    /** Its server has failed, and another is healthy. */
    FAILOVER(0),
    /** Later requests have overtaken it. Half of the balance is reserved for a failover. */
    DELAY(MAX_FAULT_BALANCE / 2),
    /** Nothing indicates that another attempt will fare better. It gets only the minimum rate. */
    SPECULATION(MAX_FAULT_BALANCE);

    private final int reservedBalance;

    Cause(int reservedBalance) {
      this.reservedBalance = reservedBalance;
    }
  }

  private static final int MAX_FAULT_BALANCE = 2000;
  private static final int MAX_REFUSAL_BALANCE = 1000;
  private static final int MIN_RESENDS_PER_SECOND = 10;
  private static final double ANSWER_DEPOSIT = 0.1;

  /** More than the cost, so that a backlog drains at a rate that doubles with each round trip. */
  private static final double NECESSARY_RESEND_DEPOSIT = 2;

  private static final class Balance {
    final int maxValue;
    double value;

    Balance(int maxValue) {
      this.maxValue = maxValue;
      this.value = maxValue;
    }

    void addDeposit(double deposit) {
      value = Math.min(value + deposit, maxValue);
    }
  }

  private final TokenBucket minRateTokens = new TokenBucket(MIN_RESENDS_PER_SECOND, 0);
  private final Balance faultBalance = new Balance(MAX_FAULT_BALANCE);
  private final Balance refusalBalance = new Balance(MAX_REFUSAL_BALANCE);

  boolean tryAcquire(Cause cause, long nowNanos) {
    Balance balance = getBalance(cause);
    if (balance.value - 1 < cause.reservedBalance) {
      return minRateTokens.tryAcquire(nowNanos);
    }
    balance.value--;
    return true;
  }

  /** {@code resendCause} is null unless a resend got the answer, and duplicated no work. */
  void recordAnswer(@Nullable Cause resendCause) {
    if (resendCause == null) {
      faultBalance.addDeposit(ANSWER_DEPOSIT);
      refusalBalance.addDeposit(ANSWER_DEPOSIT);
    } else {
      getBalance(resendCause).addDeposit(NECESSARY_RESEND_DEPOSIT);
    }
  }

  private Balance getBalance(Cause cause) {
    return cause == Cause.REFUSAL ? refusalBalance : faultBalance;
  }
}
