package dev.tiller.core.controller;

import static dev.tiller.core.controller.ReleaseFixture.NAME;
import static dev.tiller.core.controller.ReleaseFixture.createService;
import static dev.tiller.core.controller.ReleaseFixture.createServices;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Release.Status;
import dev.tiller.core.releases.ReleaseCheck;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.scrub.Scrubber;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N1745: the undo set within the state budget. */
class ReleaseBudgetTest {
  private static final int JOB_COUNT = 40;
  private static final int CONTENT_LENGTH = 50_000;
  private static final String[] JOB_NAMES =
      createServices(JOB_COUNT, "").stream().map(JobSpec.Builder::getName).toArray(String[]::new);

  private final ReleaseFixture releases = new ReleaseFixture();
  private final ControllerFixture fixture = releases.fixture;

  @Test
  void undoSetStoresSharedContentOnceAndRestoresItAfterTheJobsAreDeleted() throws IOException {
    applyJobs(_ -> createContent(0));
    Map<String, String> commands = releases.getCommands();
    long chargeBytes = getChargeBytes();

    assertThat(releases.runApply(List.of(), JOB_NAMES)).isEqualTo(Status.SUCCEEDED);
    assertThat(getChargeBytes() - chargeBytes).isLessThan(4L * CONTENT_LENGTH);
    commands.keySet().forEach(name -> fixture.stopJob(name, /* purge= */ true));
    assertThat(fixture.getState().getContents().getByteCount()).isZero();

    var bytes = new ByteArrayOutputStream();
    new Snapshot(fixture.getState(), 1).writeTo(bytes);
    ClusterState restored =
        Snapshot.readFrom(new ByteArrayInputStream(bytes.toByteArray())).state();
    assertThat(StateBudget.getChargeBytes(restored)).isEqualTo(getChargeBytes());
    assertThat(new Scrubber().scrubState(restored, true).digestMismatch()).isFalse();

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).isEqualTo(commands);
  }

  @Test
  void pruneWhoseUndoSetExceedsTheBudgetFailsItsCheck() {
    applyJobs(ReleaseBudgetTest::createContent);
    setFreeBytes(JOB_COUNT * CONTENT_LENGTH / 2);
    assertThat(releases.checkUpload(List.of(), JOB_NAMES).problems())
        .singleElement()
        .asString()
        .startsWith("the state budget is exhausted");

    long budgetBytes = setFreeBytes(JOB_COUNT * CONTENT_LENGTH * 6 / 5);
    assertThat(releases.runApply(List.of(), JOB_NAMES)).isEqualTo(Status.SUCCEEDED);
    assertThat(getChargeBytes()).isLessThanOrEqualTo(budgetBytes);
  }

  @Test
  void pruneHaltsWithoutStoppingItsJobOnceTheBudgetIsExhausted() {
    applyJobs(ReleaseBudgetTest::createContent);
    Map<String, String> commands = releases.getCommands();
    ReleaseCheck check = releases.checkUpload(List.of(), JOB_NAMES);
    long budgetBytes = setFreeBytes(JOB_COUNT * CONTENT_LENGTH / 2);
    releases.startRelease(NAME, check, releases.getGeneration());

    assertThat(releases.runUntilSettled()).isEqualTo(Status.HALTED);
    assertThat(releases.getRelease().getDetail()).contains("the state budget is exhausted");
    assertThat(getChargeBytes()).isLessThanOrEqualTo(budgetBytes);
    assertThat(releases.getCommands().values())
        .filteredOn("stopped"::equals)
        .isNotEmpty()
        .hasSize(releases.getRelease().getSucceededCount());

    setFreeBytes(JOB_COUNT * CONTENT_LENGTH);
    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).isEqualTo(commands);
  }

  private void applyJobs(IntFunction<String> createCommand) {
    releases.runApply(
        IntStream.range(0, JOB_COUNT)
            .mapToObj(
                index -> createService(JOB_NAMES[index], createCommand.apply(index)).setCount(0))
            .toList());
  }

  private static String createContent(int seed) {
    return new Random(seed)
        .ints(CONTENT_LENGTH, 'c', 'z')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private long setFreeBytes(long freeBytes) {
    long budgetBytes = getChargeBytes() + freeBytes;
    fixture.controller.recordStateBudget(budgetBytes);
    fixture.runUntilSettled();
    return budgetBytes;
  }

  private long getChargeBytes() {
    return StateBudget.getChargeBytes(fixture.getState());
  }
}
