package dev.tiller.core.controller;

import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.state.JobLinks.Relation;
import dev.tiller.core.state.JobState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/** Deletes the oldest finished jobs. A job goes whole, so no slot forgets that it completed. */
final class FinishedJobs {
  static final long RETENTION_MILLIS = 24 * 3_600_000L;
  static final int MAX_JOB_COUNT = 30_000;

  private static final int MAX_DELETIONS_PER_CALL = 200;

  private record Finished(long finishedAtMillis, String name) {}

  private final Tip tip;
  private final JobQueue queue;
  private final Map<String, Finished> byName = new HashMap<>();
  private final TreeSet<Finished> byAge =
      new TreeSet<>(
          Comparator.comparingLong(Finished::finishedAtMillis).thenComparing(Finished::name));

  FinishedJobs(Tip tip, JobQueue queue) {
    this.tip = tip;
    this.queue = queue;
  }

  void addJob(JobState job) {
    addJob(job.name(), job.job().getFinishedAtMs());
  }

  private void addJob(String name, long finishedAtMillis) {
    removeJob(name);
    Finished finished = new Finished(finishedAtMillis, name);
    byName.put(name, finished);
    byAge.add(finished);
  }

  void removeJob(String name) {
    Finished finished = byName.remove(name);
    if (finished != null) {
      byAge.remove(finished);
    }
  }

  void collectJobs() {
    for (int count = 0; count < MAX_DELETIONS_PER_CALL && !byAge.isEmpty(); count++) {
      Finished oldest = byAge.first();
      if (byAge.size() <= MAX_JOB_COUNT
          && tip.getWallMillis() - oldest.finishedAtMillis() < RETENTION_MILLIS) {
        return;
      }
      removeJob(oldest.name());
      JobState job = tip.getState().findJob(oldest.name());
      if (job == null || job.job().getFinishedAtMs() == 0) {
        continue;
      }
      if (queue.isWatched(job.name()) || isAwaited(job.name()) || isLastChild(job.name())) {
        addJob(job.name(), tip.getWallMillis());
      } else {
        tip.commitTransaction(JobWrite.newBuilder().setName(job.name()).setDeleteJob(true));
      }
    }
  }

  private boolean isAwaited(String name) {
    return tip.getState().getJobLinks().getNames(Relation.WAITER, name).size() > 0;
  }

  private boolean isLastChild(String name) {
    String templateName = JobSpecs.findTemplateName(name);
    JobState template = templateName == null ? null : tip.getState().findJob(templateName);
    return template != null && template.job().getLastChild().equals(name);
  }
}
