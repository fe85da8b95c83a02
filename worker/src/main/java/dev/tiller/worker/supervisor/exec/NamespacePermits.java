package dev.tiller.worker.supervisor.exec;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.model.BudgetShares;

/** Bounds concurrent requests, so that no namespace takes the last permits. Thread-safe. */
public final class NamespacePermits {
  private final int permitCount;
  private final Multiset<String> holders = HashMultiset.create();

  public NamespacePermits(int permitCount) {
    this.permitCount = permitCount;
  }

  public synchronized boolean tryAcquire(String namespace) {
    return BudgetShares.mayTakePermit(holders.count(namespace), permitCount - holders.size())
        && holders.add(namespace);
  }

  public synchronized void releasePermit(String namespace) {
    holders.remove(namespace);
  }
}
