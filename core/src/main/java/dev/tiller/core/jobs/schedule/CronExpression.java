package dev.tiller.core.jobs.schedule;

import com.cronutils.model.Cron;
import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.field.CronFieldName;
import com.cronutils.model.field.expression.Always;
import com.cronutils.model.field.expression.And;
import com.cronutils.model.field.expression.Between;
import com.cronutils.model.field.expression.Every;
import com.cronutils.model.field.expression.FieldExpression;
import com.cronutils.model.field.expression.On;
import com.cronutils.parser.CronParser;
import com.google.common.base.Splitter;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cron expression with one bit for each value that a field accepts. The library only parses,
 * because its search takes up to a millisecond.
 *
 * @param weekdays has bit 0 for Sunday
 * @param isHourly whether the hour field is {@code *}
 * @param requiresBothDays whether a date must match both day fields
 */
record CronExpression(
    long minutes,
    long hours,
    long days,
    long months,
    long weekdays,
    boolean isHourly,
    boolean requiresBothDays) {
  private static final int MAX_EXPRESSION_LENGTH = 256;

  /** Every date falls on each day of the week within this many years. */
  private static final int MAX_YEAR_COUNT = 40;

  /** Multiplying by this repeats seven bits for six weeks. */
  private static final long WEEKLY_BITS = 1L | 1L << 7 | 1L << 14 | 1L << 21 | 1L << 28 | 1L << 35;

  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));
  private static final Map<String, String> EXPRESSIONS_BY_ALIAS =
      Map.of(
          "@hourly", "0 * * * *",
          "@daily", "0 0 * * *",
          "@weekly", "0 0 * * 0",
          "@monthly", "0 0 1 * *",
          "@yearly", "0 0 1 1 *");

  /** Throws {@link IllegalArgumentException} if {@code text} is invalid. */
  static CronExpression parseExpression(String text) {
    String normalized = normalizeExpression(text);
    try {
      if (normalized.contains("|")) {
        throw new IllegalArgumentException("\"|\" is not supported");
      }
      Cron cron = PARSER.parse(normalized);
      List<String> fields = Splitter.on(' ').splitToList(normalized);
      long weekdays = getBits(cron, CronFieldName.DAY_OF_WEEK, 0, 7);
      return new CronExpression(
          getBits(cron, CronFieldName.MINUTE, 0, 59),
          getBits(cron, CronFieldName.HOUR, 0, 23),
          getBits(cron, CronFieldName.DAY_OF_MONTH, 1, 31),
          getBits(cron, CronFieldName.MONTH, 1, 12),
          (weekdays & 0x7f) | (weekdays >> 7),
          cron.retrieve(CronFieldName.HOUR).getExpression() instanceof Always,
          fields.get(2).startsWith("*") || fields.get(4).startsWith("*"));
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "cron expression \"%s\" is invalid (expected: minute hour day-of-month month day-of-week): %s"
              .formatted(text, e.getMessage()),
          e);
    }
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

  private static long getBits(Cron cron, CronFieldName name, int min, int max) {
    return getBits(cron.retrieve(name).getExpression(), min, max, 1);
  }

  private static long getBits(FieldExpression expression, int min, int max, int step) {
    return switch (expression) {
      case Always _ -> getRangeBits(min, max, step);
      case On on -> 1L << on.getTime().getValue();
      case Between range ->
          getRangeBits(
              (Integer) range.getFrom().getValue(), (Integer) range.getTo().getValue(), step);
      case Every every when every.getExpression() instanceof On start -> {
        int first = start.getTime().getValue();
        // Steps from Sunday begin the week, also if it is written as SUN or 7.
        yield getRangeBits(max == 7 ? first % 7 : first, max, every.getPeriod().getValue());
      }
      case Every every -> getBits(every.getExpression(), min, max, every.getPeriod().getValue());
      case And list ->
          list.getExpressions().stream()
              .mapToLong(element -> getBits(element, min, max, 1))
              .reduce(0, (left, right) -> left | right);
      default -> throw new IllegalArgumentException(expression.asString() + " is not supported");
    };
  }

  private static long getRangeBits(int first, int last, int step) {
    long bits = 0;
    for (long value = first; value <= last; value += Math.max(1, step)) {
      bits |= 1L << value;
    }
    return bits;
  }

  /** Returns the first matching minute after {@code after}, or null if there is none. */
  @Nullable LocalDateTime findNextMatch(LocalDateTime after) {
    LocalDate date = findDate(after.toLocalDate());
    if (date != null && date.equals(after.toLocalDate())) {
      int minute = findBit(minutes, after.getMinute() + 1);
      int hour = findBit(hours, after.getHour() + (minute < Long.SIZE ? 0 : 1));
      if (hour < Long.SIZE) {
        return date.atTime(hour, hour == after.getHour() ? minute : findBit(minutes, 0));
      }
      date = findDate(date.plusDays(1));
    }
    return date == null ? null : date.atTime(findBit(hours, 0), findBit(minutes, 0));
  }

  /** Returns the first matching date from {@code first} on, or null. */
  private @Nullable LocalDate findDate(LocalDate first) {
    for (int year = first.getYear(); year <= first.getYear() + MAX_YEAR_COUNT; year++) {
      for (int month = findBit(months, year == first.getYear() ? first.getMonthValue() : 1);
          month < Long.SIZE;
          month = findBit(months, month + 1)) {
        LocalDate monthStart = LocalDate.of(year, month, 1);
        int day =
            findBit(getDayBits(monthStart), monthStart.isAfter(first) ? 1 : first.getDayOfMonth());
        if (day <= monthStart.lengthOfMonth()) {
          return monthStart.withDayOfMonth(day);
        }
      }
    }
    return null;
  }

  private long getDayBits(LocalDate monthStart) {
    long daysByWeekday = (weekdays * WEEKLY_BITS) >> (monthStart.getDayOfWeek().getValue() - 1);
    return requiresBothDays ? days & daysByWeekday : days | daysByWeekday;
  }

  /** Returns the lowest set bit from {@code fromIndex} up, or {@code Long.SIZE}. */
  private static int findBit(long bits, int fromIndex) {
    return Long.numberOfTrailingZeros(bits & (-1L << fromIndex));
  }
}
