package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.InvalidFieldException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and formats durations and resource quantities. */
public final class Units {
  public static final long SECOND = 1000;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  private static final int MAX_CORES = 4096;
  private static final int MAX_MEMORY_TIB = 64;
  private static final Pattern QUANTITY =
      Pattern.compile(" *(\\d{1,15}(?:\\.\\d{1,9})?|\\.\\d{1,9}) ?([A-Za-z]{0,3}) *");
  private static final Map<String, Long> DURATION_UNITS =
      Map.of("ms", 1L, "s", SECOND, "m", MINUTE, "h", HOUR, "d", DAY);
  private static final Map<String, Long> MEMORY_UNITS =
      Map.ofEntries(
          Map.entry("mib", 1L << 20),
          Map.entry("mi", 1L << 20),
          Map.entry("gib", 1L << 30),
          Map.entry("gi", 1L << 30),
          Map.entry("tib", 1L << 40),
          Map.entry("ti", 1L << 40),
          Map.entry("kib", 1L << 10),
          Map.entry("ki", 1L << 10),
          Map.entry("mb", 1_000_000L),
          Map.entry("gb", 1_000_000_000L),
          Map.entry("tb", 1_000_000_000_000L));

  private Units() {}

  /** Parses a duration such as "1h30m" into milliseconds; null gives {@code defaultMillis}. */
  public static long parseDuration(
      String field, @Nullable String text, long defaultMillis, long minMillis, long maxMillis) {
    if (text == null) {
      return defaultMillis;
    }
    BigDecimal millis = BigDecimal.ZERO;
    Matcher matcher = QUANTITY.matcher(text.equals("0") ? "0s" : text);
    do {
      Long unit = matcher.lookingAt() ? DURATION_UNITS.get(matcher.group(2)) : null;
      if (unit == null) {
        throw new InvalidFieldException(
            field,
            "expected a duration with a unit (ms, s, m, h or d), such as 20s or 1h30m, found "
                + quoteValue(text));
      }
      millis = millis.add(multiplyQuantity(matcher, unit));
      matcher.region(matcher.end(), matcher.regionEnd());
    } while (matcher.regionStart() < matcher.regionEnd());
    if (!isWithin(millis, minMillis, maxMillis)) {
      throw new InvalidFieldException(
          field,
          "must be from %s to %s, found %s"
              .formatted(formatDuration(minMillis), formatDuration(maxMillis), quoteValue(text)));
    }
    return roundUp(millis);
  }

  public static String formatDuration(long millis) {
    for (String suffix : List.of("d", "h", "m", "s")) {
      long unit = DURATION_UNITS.getOrDefault(suffix, 1L);
      if (millis >= unit && millis % unit == 0) {
        return millis / unit + suffix;
      }
    }
    return millis == 0 ? "0s" : millis + "ms";
  }

  /** Parses cores such as "0.5", or millicores such as "500m", into millicores. */
  public static int parseCpu(String field, String text) {
    return (int) parseCpu(field, text, 1, MAX_CORES);
  }

  public static long parseCpu(String field, String text, long minMillicores, long maxCores) {
    Matcher matcher = QUANTITY.matcher(text);
    if (!matcher.matches() || !(matcher.group(2).isEmpty() || matcher.group(2).equals("m"))) {
      throw new InvalidFieldException(
          field, "expected cores such as 2 or millicores such as 500m, found " + quoteValue(text));
    }
    BigDecimal millicores = multiplyQuantity(matcher, matcher.group(2).isEmpty() ? 1000 : 1);
    if (!isWithin(millicores, minMillicores, maxCores * 1000)) {
      throw new InvalidFieldException(
          field,
          "must be from %dm to %d cores, found %s"
              .formatted(minMillicores, maxCores, quoteValue(text)));
    }
    return roundUp(millicores);
  }

  public static String formatCpu(long millicores) {
    return millicores + "m";
  }

  /** Parses a size such as "1.5GiB" into MiB, rounding up. A number without a unit is ambiguous. */
  public static int parseMemory(String field, String text) {
    return (int) parseMemory(field, text, 1, MAX_MEMORY_TIB);
  }

  public static long parseMemory(String field, String text, long minMib, long maxTib) {
    Matcher matcher = QUANTITY.matcher(text);
    Long unit =
        matcher.matches() ? MEMORY_UNITS.get(matcher.group(2).toLowerCase(Locale.ROOT)) : null;
    if (unit == null) {
      throw new InvalidFieldException(
          field,
          "expected a size with a unit (MiB, GiB, MB or GB), such as 256MiB, found "
              + quoteValue(text));
    }
    BigDecimal mebibytes =
        multiplyQuantity(matcher, unit)
            .divide(BigDecimal.valueOf(1 << 20), 0, RoundingMode.CEILING);
    if (!isWithin(mebibytes, minMib, maxTib << 20)) {
      throw new InvalidFieldException(
          field,
          "must be from %dMiB to %dTiB, found %s".formatted(minMib, maxTib, quoteValue(text)));
    }
    return mebibytes.longValueExact();
  }

  public static String formatMemory(long mebibytes) {
    return mebibytes % 1024 == 0 ? mebibytes / 1024 + "GiB" : mebibytes + "MiB";
  }

  private static BigDecimal multiplyQuantity(Matcher quantity, long unit) {
    return new BigDecimal(quantity.group(1)).multiply(BigDecimal.valueOf(unit));
  }

  private static boolean isWithin(BigDecimal value, long min, long max) {
    return value.compareTo(BigDecimal.valueOf(min)) >= 0
        && value.compareTo(BigDecimal.valueOf(max)) <= 0;
  }

  private static long roundUp(BigDecimal value) {
    return value.setScale(0, RoundingMode.CEILING).longValueExact();
  }
}
