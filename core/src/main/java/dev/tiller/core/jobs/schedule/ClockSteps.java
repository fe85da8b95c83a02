package dev.tiller.core.jobs.schedule;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.state.JobState;
import java.time.Instant;

/**
 * Lets a schedule follow a wall clock that ran ahead and was corrected. That cannot be told from a
 * clock that is now behind, so a schedule returns only to times that it is known to have missed.
 */
final class ClockSteps {
  /** More than the clocks of two leaders may differ by. */
  private static final long MIN_STEP_MILLIS = 60_000;

  private static final String SUSPENSION_REASON =
      "the clock has stepped back; unless the job is stopped and run again, nothing launches until after ";

  private ClockSteps() {}

  /** Returns the latest time that was launched, skipped or delayed. */
  static long getLastDueMillis(Job template) {
    int waitingCount = template.getWaitingLaunchesAtMsCount();
    return Math.max(
        template.getLastLaunchAtMs(),
        waitingCount == 0 ? 0 : template.getWaitingLaunchesAtMs(waitingCount - 1));
  }

  /** Returns whether the clock is back among the times that {@code template} has missed. */
  static boolean needsRewind(Job template, long nowMillis) {
    return template.getMissedAfterMs() <= nowMillis
        && nowMillis + MIN_STEP_MILLIS < template.getMissedBeforeMs();
  }

  /** Returns the record of {@code template} after any step of the clock up to {@code nowMillis}. */
  static Job adjustRecord(JobState template, long nowMillis) {
    Job record = template.record();
    Schedule schedule = template.getSpec().getSchedule();
    Job.Builder adjusted = record.toBuilder();
    if (record.getBlockedReason().startsWith(SUSPENSION_REASON)) {
      adjusted.clearBlockedReason();
    }
    long lastMillis = getLastDueMillis(record);
    if (needsRewind(record, nowMillis)) {
      adjusted
          .setLastLaunchAtMs(record.getMissedAfterMs())
          .setFirstEarlyLaunchAtMs(record.getMissedBeforeMs())
          .setLastEarlyLaunchAtMs(record.getLastLaunchAtMs())
          .clearMissedAfterMs()
          .clearMissedBeforeMs()
          .clearWaitingLaunchesAtMs();
      record.getWaitingLaunchesAtMsList().stream()
          .filter(millis -> millis <= record.getMissedAfterMs())
          .forEach(adjusted::addWaitingLaunchesAtMs);
    } else if (CronSchedule.findNextLaunchMillis(schedule, nowMillis + MIN_STEP_MILLIS)
        <= lastMillis) {
      adjusted.setBlockedReason(SUSPENSION_REASON + Instant.ofEpochMilli(lastMillis));
    } else {
      long dueMillis = CronSchedule.findLatestLaunchMillis(schedule, lastMillis, nowMillis);
      if (dueMillis > CronSchedule.findNextLaunchMillis(schedule, lastMillis)
          && replacesMissedTimes(record, lastMillis, dueMillis)) {
        adjusted.setMissedAfterMs(lastMillis).setMissedBeforeMs(dueMillis);
      }
    }
    return adjusted.build();
  }

  /** A longer interval stays on record for as long as the correct time could still be within it. */
  private static boolean replacesMissedTimes(Job record, long afterMillis, long beforeMillis) {
    long recordedMillis = record.getMissedBeforeMs() - record.getMissedAfterMs();
    return beforeMillis - Math.min(afterMillis, record.getMissedBeforeMs()) > recordedMillis;
  }
}
