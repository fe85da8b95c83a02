package dev.tiller.core.planner;

import com.cronutils.model.Cron;
import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.field.CronFieldName;
import com.cronutils.model.field.expression.Always;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import com.google.common.base.Splitter;
import dev.tiller.core.model.Schedule;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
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
  private static final int MAX_EXPRESSION_LENGTH = 256;
  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));
  private static final Map<String, String> EXPRESSIONS_BY_ALIAS =
      Map.of(
          "@hourly", "0 * * * *",
          "@daily", "0 0 * * *",
          "@weekly", "0 0 * * 0",
          "@monthly", "0 0 1 * *",
          "@yearly", "0 0 1 1 *");

  /** Returns the first matching minute after {@code after}, or null if there is none. */
  private interface Matcher {
    @Nullable LocalDateTime findNextMatch(LocalDateTime after);
  }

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
    String expression = normalizeExpression(schedule.getCron());
    Cron cron = parseExpression(expression, schedule.getCron());
    ZoneRules rules = parseTimeZone(schedule.getTimeZone()).getRules();
    Matcher matcher = createMatcher(cron, expression);
    Instant after = Instant.ofEpochMilli(afterMillis);
    Instant launch =
        cron.retrieve(CronFieldName.HOUR).getExpression() instanceof Always
            ? findNextIntervalLaunch(matcher, rules, after)
            : findNextTimeOfDayLaunch(matcher, rules, after);
    return launch == null ? Long.MAX_VALUE : launch.toEpochMilli();
  }

  private static @Nullable Instant findNextIntervalLaunch(
      Matcher matcher, ZoneRules rules, Instant after) {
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
      earliest = transition.getInstant();
    }
  }

  private static @Nullable Instant findNextTimeOfDayLaunch(
      Matcher matcher, ZoneRules rules, Instant after) {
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

  /** The library accepts either day field unless one is exactly "*". */
  private static Matcher createMatcher(Cron cron, String expression) {
    List<String> fields = Splitter.on(' ').splitToList(expression);
    String day = fields.get(2);
    String weekday = fields.get(4);
    if (day.equals("*")
        || weekday.equals("*")
        || !(day.startsWith("*") || weekday.startsWith("*"))) {
      return createLibraryMatcher(cron);
    }
    Matcher dates =
        createLibraryMatcher(PARSER.parse(String.join(" ", fields.subList(0, 4)) + " *"));
    Matcher weekdays = createLibraryMatcher(PARSER.parse("* * * * " + weekday));
    // Every date falls on each day of the week within 40 years.
    return after -> {
      LocalDateTime match = dates.findNextMatch(after);
      while (match != null && !match.equals(weekdays.findNextMatch(match.minusMinutes(1)))) {
        match = dates.findNextMatch(match.with(LocalTime.MAX));
      }
      return match;
    };
  }

  /** Matches in UTC, so that the library's own handling of transitions never applies. */
  private static Matcher createLibraryMatcher(Cron cron) {
    ExecutionTime times = ExecutionTime.forCron(cron);
    return after ->
        times
            .nextExecution(after.truncatedTo(ChronoUnit.MINUTES).atZone(ZoneOffset.UTC))
            .map(match -> match.toLocalDateTime())
            .orElse(null);
  }

  private static String normalizeExpression(String expression) {
    if (expression.length() > MAX_EXPRESSION_LENGTH) {
      throw new IllegalArgumentException(
          "cron expression has %d characters; the limit is %d"
              .formatted(expression.length(), MAX_EXPRESSION_LENGTH));
    }
    // The library maps SUN to 7, and would reject SUN-THU as a descending range.
    return EXPRESSIONS_BY_ALIAS
        .getOrDefault(expression.strip(), expression.trim())
        .replaceAll("\\s+", " ")
        .replaceAll("(?i)SUN-", "0-");
  }

  private static Cron parseExpression(String normalized, String expression) {
    try {
      return PARSER.parse(normalized);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "cron expression \"%s\" is invalid (expected: minute hour day-of-month month day-of-week): %s"
              .formatted(expression, e.getMessage()),
          e);
    }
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
