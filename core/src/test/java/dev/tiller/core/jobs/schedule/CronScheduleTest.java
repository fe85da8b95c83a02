package dev.tiller.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tiller.core.model.Schedule;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CronScheduleTest {
  private static final String NEW_YORK = "America/New_York";

  /** A cron field and the values that it matches. */
  private record Field(String text, Set<Integer> values) {
    boolean isWildcard() {
      return text.equals("*");
    }
  }

  /**
   * A transition launches a job thousands of times: https://github.com/hashicorp/nomad/issues/5410
   */
  @Test
  void skippedTimeLaunchesAtTheTransition() {
    assertThat(listLaunches("30 2 * * *", NEW_YORK, "2027-03-13T00:00-05:00", 3))
        .containsExactly(
            "2027-03-13T02:30-05:00", "2027-03-14T03:00-04:00", "2027-03-15T02:30-04:00");
    assertThat(listLaunches("30 1 * * *", NEW_YORK, "2027-03-13T00:00-05:00", 3))
        .containsExactly(
            "2027-03-13T01:30-05:00", "2027-03-14T01:30-05:00", "2027-03-15T01:30-04:00");
  }

  @Test
  void repeatedTimeLaunchesOnce() {
    assertThat(listLaunches("30 1 * * *", NEW_YORK, "2027-11-06T00:00-04:00", 3))
        .containsExactly(
            "2027-11-06T01:30-04:00", "2027-11-07T01:30-04:00", "2027-11-08T01:30-05:00");
    assertThat(listLaunches("30 1 * * *", NEW_YORK, "2027-11-07T01:10-05:00", 1))
        .containsExactly("2027-11-08T01:30-05:00");
    assertThat(listLaunches("30 2 * * *", NEW_YORK, "2027-11-06T00:00-04:00", 3))
        .containsExactly(
            "2027-11-06T02:30-04:00", "2027-11-07T02:30-05:00", "2027-11-08T02:30-05:00");
  }

  @Test
  void hourlyScheduleKeepsItsIntervalAcrossBothTransitions() {
    assertThat(listLaunches("30 * * * *", NEW_YORK, "2027-11-07T01:00-04:00", 3))
        .containsExactly(
            "2027-11-07T01:30-04:00", "2027-11-07T01:30-05:00", "2027-11-07T02:30-05:00");
    assertThat(listLaunches("30 * * * *", NEW_YORK, "2027-03-14T01:00-05:00", 2))
        .containsExactly("2027-03-14T01:30-05:00", "2027-03-14T03:30-04:00");
  }

  @ParameterizedTest
  @CsvSource({
    "@daily, 2027-01-02T00:00Z",
    "@weekly, 2027-01-03T00:00Z",
    "' 0  0 * * 7 ', 2027-01-03T00:00Z",
    "0 9 * feb mon-fri, 2027-02-01T09:00Z",
    "0 9 * * SAT-SUN, 2027-01-02T09:00Z",
    "0 9 * * SUN-TUE, 2027-01-03T09:00Z",
    "0 0 */2 * MON, 2027-01-11T00:00Z",
    "0 0 4 * */2, 2027-02-04T00:00Z",
    "0 0 1-31/2 * MON, 2027-01-03T00:00Z",
    "0 0 29 2 */7, 2032-02-29T00:00Z",
    "0 0 29 2 *, 2028-02-29T00:00Z"
  })
  void namesAndAliasesAreAccepted(String cron, String expected) {
    assertThat(listLaunches(cron, "UTC", "2027-01-01T00:00Z", 1)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "* * * *, UTC, contains 4 parts",
    "'', UTC, is invalid",
    "60 * * * *, UTC, 60",
    "*/0 * * * *, UTC, is invalid",
    "0 22-2 * * *, UTC, is invalid",
    "0 0 * * * || 0 1 * * *, UTC, is invalid",
    "0 0 30 2 *, UTC, matches no date",
    "0 0 * * *, New York, time zone \"New York\" is unknown"
  })
  void invalidScheduleNamesTheCause(String cron, String timeZone, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CronSchedule.validateSchedule(createSchedule(cron, timeZone)))
        .withMessageContaining(expectedMessage);
  }

  @Property(seed = "1", tries = 3000, shrinking = ShrinkingMode.OFF)
  void dayFieldsAgreeWithExhaustiveSearch(@ForAll long seed) {
    var random = new Random(seed);
    Field day = createRandomField(random, 1, 31);
    Field month = createRandomField(random, 1, 12);
    Field weekday = createRandomField(random, 0, 7);
    LocalDate start = LocalDate.of(2027, 1, 1).plusDays(random.nextInt(1500));
    Predicate<LocalDate> matchesDay = date -> day.values().contains(date.getDayOfMonth());
    Predicate<LocalDate> matchesWeekday =
        date ->
            weekday.values().contains(date.getDayOfWeek().getValue())
                || weekday.values().contains(date.getDayOfWeek().getValue() % 7);
    long expected =
        start
            .plusDays(1)
            .datesUntil(start.plusYears(41))
            .filter(date -> month.values().contains(date.getMonthValue()))
            .filter(
                day.text().startsWith("*") || weekday.text().startsWith("*")
                    ? matchesDay.and(matchesWeekday)
                    : matchesDay.or(matchesWeekday))
            .mapToLong(date -> date.toEpochDay() * 86_400_000)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    String cron = String.join(" ", "0 0", day.text(), month.text(), weekday.text());

    assertThat(
            CronSchedule.findNextLaunchMillis(
                createSchedule(cron, ""), start.toEpochDay() * 86_400_000))
        .as("%s after %s", cron, start)
        .isEqualTo(expected);
  }

  @Property(seed = "1", tries = 1000, shrinking = ShrinkingMode.OFF)
  void launchNearTransitionAgreesWithExhaustiveSearch(@ForAll long seed) {
    var random = new Random(seed);
    List<String> zones =
        List.of(NEW_YORK, "Europe/London", "Australia/Lord_Howe", "America/Santiago");
    String zone = zones.get(random.nextInt(zones.size()));
    ZoneRules rules = ZoneId.of(zone).getRules();
    Instant origin = Instant.parse("2027-01-01T00:00:00Z").plusSeconds(random.nextInt(60_000_000));
    long afterMillis =
        rules.nextTransition(origin).getInstant().toEpochMilli()
            + 60_000L * random.nextInt(-150, 150)
            + random.nextInt(-1, 2);
    Field minute = createRandomField(random, 0, 59);
    Field hour = createRandomField(random, 0, 23);
    Predicate<LocalDateTime> matches =
        time ->
            minute.values().contains(time.getMinute())
                && (hour.isWildcard() || hour.values().contains(time.getHour()));
    Instant expected = Instant.ofEpochMilli((afterMillis / 60_000 + 1) * 60_000);
    while (!isLaunch(expected, rules, matches, hour.isWildcard())) {
      expected = expected.plusSeconds(60);
    }
    String cron = minute.text() + " " + hour.text() + " * * *";

    assertThat(CronSchedule.findNextLaunchMillis(createSchedule(cron, zone), afterMillis))
        .as("%s in %s after %d", cron, zone, afterMillis)
        .isEqualTo(expected.toEpochMilli());
  }

  @Property(seed = "1", tries = 500, shrinking = ShrinkingMode.OFF)
  void latestLaunchIsTheLastOneInTheInterval(@ForAll long seed) {
    var random = new Random(seed);
    String cron =
        String.join(
            " ",
            createRandomField(random, 0, 59).text(),
            createRandomField(random, 0, 23).text(),
            createRandomField(random, 1, 31).text(),
            createRandomField(random, 1, 12).text(),
            createRandomField(random, 0, 7).text());
    Schedule schedule = createSchedule(cron, NEW_YORK);
    long endMillis = 1_800_000_000_000L + 60_000L * random.nextInt(600_000) + random.nextInt(-1, 2);
    long afterMillis = endMillis - random.nextLong(1L << random.nextInt(16, 34));
    long expected = 0;
    for (long millis = CronSchedule.findNextLaunchMillis(schedule, afterMillis);
        millis <= endMillis;
        millis = CronSchedule.findNextLaunchMillis(schedule, millis)) {
      expected = millis;
    }

    assertThat(CronSchedule.findLatestLaunchMillis(schedule, afterMillis, endMillis))
        .as("%s from %d to %d", cron, afterMillis, endMillis)
        .isEqualTo(expected);
  }

  private static boolean isLaunch(
      Instant instant, ZoneRules rules, Predicate<LocalDateTime> matches, boolean isHourly) {
    ZoneOffset offset = rules.getOffset(instant);
    LocalDateTime local = LocalDateTime.ofInstant(instant, offset);
    if (isHourly) {
      return matches.test(local);
    }
    for (var skipped = local.minusMinutes(1);
        rules.getValidOffsets(skipped).isEmpty();
        skipped = skipped.minusMinutes(1)) {
      if (matches.test(skipped)) {
        return true;
      }
    }
    return matches.test(local) && rules.getValidOffsets(local).getFirst().equals(offset);
  }

  private static Field createRandomField(Random random, int min, int max) {
    if (random.nextInt(3) == 0) {
      return new Field("*", new TreeSet<>(IntStream.rangeClosed(min, max).boxed().toList()));
    }
    if (random.nextInt(4) == 0) {
      int step = random.nextInt(2, 4);
      return new Field(
          "*/" + step,
          new TreeSet<>(IntStream.iterate(min, n -> n <= max, n -> n + step).boxed().toList()));
    }
    List<String> parts = new ArrayList<>();
    Set<Integer> values = new TreeSet<>();
    for (int i = random.nextInt(1, 3); i > 0; i--) {
      int first = random.nextInt(min, max + 1);
      int last = random.nextBoolean() ? first : random.nextInt(first, max + 1);
      int step = first < last && random.nextBoolean() ? random.nextInt(2, 4) : 1;
      parts.add(first + (first < last ? "-" + last : "") + (step > 1 ? "/" + step : ""));
      Collections.addAll(
          values,
          IntStream.iterate(first, n -> n <= last, n -> n + step).boxed().toArray(Integer[]::new));
    }
    return new Field(String.join(",", parts), values);
  }

  private static List<String> listLaunches(String cron, String timeZone, String after, int count) {
    List<String> launches = new ArrayList<>();
    long millis = OffsetDateTime.parse(after).toInstant().toEpochMilli();
    for (int i = 0; i < count; i++) {
      millis = CronSchedule.findNextLaunchMillis(createSchedule(cron, timeZone), millis);
      launches.add(
          OffsetDateTime.ofInstant(Instant.ofEpochMilli(millis), ZoneId.of(timeZone)).toString());
    }
    return launches;
  }

  private static Schedule createSchedule(String cron, String timeZone) {
    return Schedule.newBuilder().setCron(cron).setTimeZone(timeZone).build();
  }
}
