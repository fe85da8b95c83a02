package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleTasksTest {
  private static final String FIELDS =
      "'update':{'max_surge':1},'files':[{'path':'a','template':'{{secrets.key}}'}]";

  private InputFixture fixture;
  private Task staleTask;

  @BeforeEach
  void changeSecretOfRunningJob(@TempDir Path directory) throws IOException {
    fixture = new InputFixture(directory);
    fixture.registerWorker("a");
    fixture.putSecret("key", "good");
    fixture.putJob("web", FIELDS);
    fixture.finishRollout("web");
    staleTask = fixture.getTasks("web").getFirst();
    fixture.subscribeToJob("web");
    fixture.sendAllInputs();
    fixture.putSecret("key", "bad");
    fixture.advanceBy(1_000);
  }

  private Rollout getRollout() {
    return fixture.getState().findJob("web").record().getRollout();
  }

  private void failRollout() {
    for (int count = 0; count < 3; count++) {
      fixture.reportTask(fixture.getTasks("web").getLast(), false, StopReason.FAILED);
      fixture.advanceBy(10_000);
    }
    assertThat(getRollout().getFailedVersion()).isNotZero();
    assertThat(getRollout().getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
    assertThat(fixture.getTasks("web")).containsExactly(staleTask);
  }

  private boolean needsRestart() {
    return StaleTasks.needsRestart(
        fixture.getState().findJob("web"), staleTask, fixture.subscriptions);
  }

  /** N343. */
  @Test
  void revertedRestartIsRepeatedOnlyAfterAnotherChange() {
    assertThat(needsRestart()).isTrue();
    fixture.restartJob("web");
    failRollout();
    assertThat(needsRestart()).isFalse();

    fixture.putSecret("key", "corrected");
    fixture.advanceBy(1_000);
    assertThat(needsRestart()).isTrue();
  }

  /** N1960. */
  @Test
  void anotherServerRepeatsARevertedRestartOnlyIfTheSecretHasChangedSince() {
    fixture.restartJob("web");
    failRollout();

    replaceServer();
    assertThat(needsRestart()).isFalse();

    fixture.putSecret("key", "corrected");
    replaceServer();
    assertThat(needsRestart()).isTrue();
  }

  private void replaceServer() {
    fixture.replaceServer();
    fixture.subscribeToJob("web");
    fixture.sendAllInputs();
  }

  /** N2022. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartWaitsWhileNoSuccessorCouldStart(boolean isOversized) {
    fixture.putSecret("part", "small");
    String other = isOversized ? "{{secrets.part}}".repeat(17) : "{{secrets.absent}}";
    fixture.putJob(
        "web",
        "'files':[{'path':'a','template':'{{secrets.key}}'},{'path':'b','template':'%s'}]"
            .formatted(other));
    fixture.finishRollout("web");
    staleTask = fixture.getTasks("web").getFirst();
    fixture.putSecret("part", "x".repeat(64_000));
    fixture.subscribeToJob("web");
    assertThat(needsRestart()).as("before the first rendering").isFalse();
    fixture.sendAllInputs();
    assertThat(needsRestart()).isFalse();

    fixture.putSecret(isOversized ? "part" : "absent", "small");
    fixture.advanceBy(1_000);
    fixture.sendAllInputs();
    assertThat(needsRestart()).isTrue();
  }

  @Test
  void revertOfAnotherChangeDoesNotCancelTheRestart() {
    fixture.putJob("web", FIELDS + ",'env':{'RELEASE':'2'}");
    failRollout();

    assertThat(needsRestart()).isTrue();
  }
}
