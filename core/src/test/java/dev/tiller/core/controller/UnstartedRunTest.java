package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.schedule.Templates;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.Schedule.Overlap;
import dev.tiller.core.model.StopReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** N715. The fixture's clock starts at 08:00:00 UTC on 15 January 2027. */
class UnstartedRunTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final String NAME = "import";
  private static final String FIRST_RUN = "import@20270115T090000Z";
  private static final String SECOND_RUN = "import@20270115T100000Z";

  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void registerWorker() {
    fixture.registerWorker("a", 1000, 1);
  }

  private static JobSpec.Builder createTemplate(Overlap overlap, int cpuMillis) {
    return createSpec(NAME, 1, cpuMillis)
        .setType(JobType.BATCH)
        .setSchedule(Schedule.newBuilder().setCron("0 * * * *").setOverlap(overlap));
  }

  private void advanceHours(int count) {
    for (int index = 0; index < count; index++) {
      fixture.advanceBy(HOUR_MILLIS);
    }
  }

  private Job getRecord(String name) {
    return fixture.getJob(name).record();
  }

  @ParameterizedTest
  @EnumSource(names = {"SKIP", "WAIT"})
  void blockedRunGivesWayToTheCorrectedTemplate(Overlap overlap) {
    fixture.putJob(createTemplate(overlap, 2000));
    advanceHours(1);
    fixture.putJob(createTemplate(overlap, 100));

    advanceHours(1);

    assertThat(getRecord(NAME).getLastChild()).isEqualTo(SECOND_RUN);
    assertThat(fixture.getTasks(SECOND_RUN)).hasSize(1);
    assertThat(getRecord(FIRST_RUN).getFailed()).isTrue();
    assertThat(getRecord(FIRST_RUN).getBlockedReason()).contains("template", "changed");
  }

  @Test
  void runThatAwaitsAMisspelledDependencyGivesWayToTheCorrectedTemplate() {
    fixture.putJob(createTemplate(Overlap.SKIP, 100).addDependsOn("misspelled"));
    advanceHours(1);
    fixture.putJob(createTemplate(Overlap.SKIP, 100));

    advanceHours(1);

    assertThat(getRecord(NAME).getLastChild()).isEqualTo(SECOND_RUN);
  }

  @Test
  void blockedRunFailsAfterTwelveHoursWhateverElseHasChanged() {
    JobSpec.Builder template = createTemplate(Overlap.SKIP, 2000);
    fixture.putJob(template);
    advanceHours(1);
    template.getTaskBuilder().setCommand(0, "v2");
    fixture.putJob(template);

    advanceHours(11);
    assertThat(getRecord(NAME).getLastChild()).isEqualTo(FIRST_RUN);

    advanceHours(1);
    assertThat(getRecord(NAME).getLastChild()).isEqualTo("import@20270115T210000Z");
    assertThat(getRecord(FIRST_RUN).getFailed()).isTrue();
    assertThat(getRecord(FIRST_RUN).getBlockedReason()).contains("12 hours");
  }

  @Test
  void runThatHasStartedHasNoDeadline() {
    fixture.putJob(createTemplate(Overlap.SKIP, 100));
    advanceHours(1);
    fixture.putJob(createTemplate(Overlap.SKIP, 200));

    advanceHours(13);

    assertThat(getRecord(FIRST_RUN).getFinishedAtMs()).isZero();
  }

  @Test
  void skipNamesItsTimeAndTheUnfinishedRun() {
    fixture.putJob(createTemplate(Overlap.SKIP, 100));

    advanceHours(2);

    assertThat(Templates.explainBlock(getRecord(NAME)))
        .contains("the launch at 20270115T100000Z was skipped", FIRST_RUN);
  }

  @Test
  void backlogIsShownUntilItsLastLaunch() {
    fixture.putJob(createTemplate(Overlap.WAIT, 100));

    advanceHours(3);
    assertThat(Templates.explainBlock(getRecord(NAME)))
        .isEqualTo("2 launches since 20270115T100000Z wait for an unfinished run");

    fixture.reportTask(fixture.getTasks(FIRST_RUN).getFirst(), StopReason.COMPLETED);
    assertThat(Templates.explainBlock(getRecord(NAME)))
        .isEqualTo("the launch at 20270115T110000Z waits for an unfinished run");

    fixture.reportTask(fixture.getTasks(SECOND_RUN).getFirst(), StopReason.COMPLETED);
    assertThat(Templates.explainBlock(getRecord(NAME))).isEmpty();
  }
}
