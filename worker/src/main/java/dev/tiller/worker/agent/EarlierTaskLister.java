package dev.tiller.worker.agent;

import dev.tiller.protocol.wire.Renew;

/**
 * Adds the worker's batch tasks to its renewals whenever a new epoch may have lost their records.
 */
final class EarlierTaskLister {
  private final TaskTable tasks;
  private final FollowedHistory history;
  private final RenewalLog renewals;

  // Of the first renewal with that generation.
  private long generation = -1;
  private long firstRequestId;

  EarlierTaskLister(TaskTable tasks, FollowedHistory history, RenewalLog renewals) {
    this.tasks = tasks;
    this.history = history;
    this.renewals = renewals;
  }

  /** Returns whether a renewal must precede the next reports, which may end those tasks. */
  boolean isRenewalDue() {
    return generation != history.getPosition().getGeneration() && tasks.hasEarlierTasks();
  }

  Renew.Builder addTasks(Renew.Builder renew) {
    if (generation != history.getPosition().getGeneration()) {
      generation = history.getPosition().getGeneration();
      firstRequestId = renew.getRequestId();
    }
    return renewals.isAwaitingGrant(firstRequestId)
        ? renew.addAllEarlierTasks(tasks.listEarlierTasks())
        : renew.setOmitsEarlierTasks(tasks.hasEarlierTasks());
  }
}
