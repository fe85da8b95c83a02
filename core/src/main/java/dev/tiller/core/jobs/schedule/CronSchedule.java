package dev.tiller.core.jobs.schedule;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.planner.WorkLimit;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;

/**
 * Computes the launch times of a five-field cron expression in a time zone (UTC if empty).
 *
 * <p>As in Vixie cron, a date must match both day fields if either starts with {@code *}, and
 * otherwise one of them.
 *
 * <p>The policy for daylight-saving transitions depends on the hour field:
 *
 * <ul>
 *   <li>If it is {@code *}, the schedule keeps its interval: it launches in both occurrences of a
 *       repeated hour, and a skipped hour has no launches.
 *   <li>Otherwise a repeated local time launches at its first occurrence only, and all skipped
 *       local times cause one launch, at the instant of the transition.
 * </ul>
 */
public final class CronSchedule {
  // Units of WorkLimit.
  private static final int SEARCH_WORK = 10;
  private static final int PARSE_WORK_PER_CHARACTER = 10;

  /** More than any transition moves the local time. */
  private static final Duration MAX_OFFSET_CHANGE = Duration.ofDays(2);

  /** An entry takes less than 1 kB. */
  private static final Cache<String, CronExpression> EXPRESSIONS =
      CacheBuilder.newBuilder().maximumSize(4096).build();

  private CronSchedule() {}

  /**
   * Checks that the schedule can launch.
   *
   * @throws IllegalArgumentException if the expression or the time zone is invalid, or if the
   *     expression matches no date
   */
  public static void validateSchedule(Schedule schedule) {
    if (findNextLaunchMillis(schedule, 0) == Long.MAX_VALUE) {
      throw new IllegalArgumentException(
          "cron expression \"%s\" matches no date".formatted(schedule.getCron()));
    }
  }

  /** Returns the first launch time greater than {@code afterMillis}, or {@code Long.MAX_VALUE}. */
  public static long findNextLaunchMillis(Schedule schedule, long afterMillis) {
    CronExpression matcher = getExpression(schedule.getCron());
    ZoneRules rules = parseTimeZone(schedule.getTimeZone()).getRules();
    WorkLimit.chargeWork(SEARCH_WORK, "cron", schedule.getCron());
    Instant after = Instant.ofEpochMilli(afterMillis);
    Instant launch =
        matcher.isHourly()
            ? findNextIntervalLaunch(matcher, rules, after)
            : findNextTimeOfDayLaunch(matcher, rules, after);
    return launch == null ? Long.MAX_VALUE : launch.toEpochMilli();
  }

  /**
   * Returns the last launch time greater than {@code afterMillis} and at most {@code endMillis}, or
   * 0. It bisects the interval, so its cost does not depend on the number of launches.
   */
  public static long findLatestLaunchMillis(Schedule schedule, long afterMillis, long endMillis) {
    long latestMillis = 0;
    long lowMillis = afterMillis;
    long highMillis = endMillis;
    long nextMillis;
    while ((nextMillis = findNextLaunchMillis(schedule, lowMillis)) <= highMillis) {
      long middleMillis = (nextMillis + highMillis) / 2;
      long laterMillis = findNextLaunchMillis(schedule, middleMillis);
      if (laterMillis <= highMillis) {
        latestMillis = laterMillis;
      } else {
        latestMillis = nextMillis;
        highMillis = middleMillis;
      }
      lowMillis = latestMillis;
    }
    return latestMillis;
  }

  private static CronExpression getExpression(String text) {
    WorkLimit.chargeOnce(text, (long) PARSE_WORK_PER_CHARACTER * text.length(), "cron", text);
    CronExpression expression = EXPRESSIONS.getIfPresent(text);
    if (expression == null) {
      expression = CronExpression.parseExpression(text);
      EXPRESSIONS.put(text, expression);
    }
    return expression;
  }

  private static @Nullable Instant findNextIntervalLaunch(
      CronExpression matcher, ZoneRules rules, Instant after) {
    // Each iteration searches one period of constant offset.
    for (Instant earliest = after.plusMillis(1); ; ) {
      ZoneOffset offset = rules.getOffset(earliest);
      LocalDateTime match =
          matcher.findNextMatch(LocalDateTime.ofInstant(earliest.minusMillis(1), offset));
      if (match == null) {
        return null;
      }
      ZoneOffsetTransition transition = rules.nextTransition(earliest);
      if (transition == null || match.toInstant(offset).isBefore(transition.getInstant())) {
        return match.toInstant(offset);
      }
      // Only a near transition can repeat a local time that this search has not covered.
      earliest =
          transition.getInstant().isBefore(earliest.plus(MAX_OFFSET_CHANGE))
              ? transition.getInstant()
              : Comparators.max(
                  transition.getInstant(), match.toInstant(offset).minus(MAX_OFFSET_CHANGE));
    }
  }

  private static @Nullable Instant findNextTimeOfDayLaunch(
      CronExpression matcher, ZoneRules rules, Instant after) {
    LocalDateTime match = LocalDateTime.ofInstant(after, rules.getOffset(after));
    while ((match = matcher.findNextMatch(match)) != null) {
      ZoneOffsetTransition transition = rules.getTransition(match);
      // In an overlap, getOffset returns the offset of the first occurrence.
      Instant launch =
          transition != null && transition.isGap()
              ? transition.getInstant()
              : match.toInstant(rules.getOffset(match));
      if (launch.isAfter(after)) {
        return launch;
      }
    }
    return null;
  }

  private static ZoneId parseTimeZone(String timeZone) {
    try {
      return timeZone.isEmpty() ? ZoneOffset.UTC : ZoneId.of(timeZone);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "time zone \"%s\" is unknown; expected an IANA name such as America/New_York"
              .formatted(timeZone),
          e);
    }
  }
}
