package dev.tiller.worker.agent;

import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.IdentityRequest;
import dev.tiller.core.model.InlineFile;
import dev.tiller.protocol.inputs.FileVariances;
import dev.tiller.protocol.wire.FileDelta;
import dev.tiller.protocol.wire.FileVariance;
import dev.tiller.protocol.wire.IdentityStamp;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.ManualEventLoop;
import dev.tiller.worker.RecordingObserver;
import dev.tiller.worker.driver.TaskSupervisor;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class InputTableTest {
  private static final InlineFile TEMPLATE =
      InlineFile.newBuilder().setPath("conf").setTemplate(true).setOnChange("none").build();
  private static final InlineFile IDENTITY =
      TEMPLATE.toBuilder().setIdentity(IdentityRequest.newBuilder().setAudience("x")).build();

  private final ManualEventLoop loop = new ManualEventLoop();
  private final TaskSupervisor driver =
      new TaskSupervisor(loop, new SimulatedRuntime("w", loop, new RecordingObserver()));
  private InputTable table = new InputTable(driver);

  @Test
  void overflowFailsOnlyTheNamespaceThatCausesIt() {
    long taskId = 1;
    while (taskId < 400 && startTask(taskId, "large/job" + taskId, taskId).isEmpty()) {
      taskId++;
    }

    assertThat(taskId * 1_000_000).isBetween(100L << 20, ContentBudget.BUDGET_BYTES);
    assertThat(startTask(1000, "large/distinct", 1000)).contains("exceed its share");
    assertThat(startTask(1001, "large/equal", 1)).isEmpty();
    assertThat(startTask(1002, "other/job", 1002)).isEmpty();

    table.pollRequest();
    table.recordInputs(createInputs(2, 2000).setSequence(2).build(), true);
    assertThat(table.pollRequest().getStaleTaskIdsList()).containsExactly(2L);

    for (long endedId = 1; endedId < 10; endedId++) {
      table.removeTask(endedId);
    }
    assertThat(startTask(1003, "large/distinct", 1003)).isEmpty();
  }

  @Test
  void requestToANewPrimaryNamesTheDigestOfTheInputs() {
    ByteString digest = ByteString.copyFromUtf8("digest");
    startTask(1, "job", 7);
    table.recordInputs(createInputs(1, 7).setDigest(digest).build(), true);

    table.requestAllInputs();

    assertThat(table.pollRequest().getBaseDigestsMap()).containsEntry(1L, digest);
  }

  @Test
  void requestNamesTheStampOfTheJwtThatTheStartedTaskHas() {
    TaskLaunch.Builder launch = createLaunch(1);
    launch.getTemplateBuilder().addFiles(IDENTITY);
    table.addTask(launch.build(), false);
    table.recordInputs(createIdentityInputs(10), true);
    assertThat(table.pollRequest().getIdentityStampsMap()).isEmpty();

    table.startTask(launch.build(), table.findInputs(1));
    assertThat(pollRenewalMillis()).isEqualTo(10);

    table.recordInputs(createIdentityInputs(20), false);
    assertThat(pollRenewalMillis()).isEqualTo(10);

    table.recordInputs(TaskInputs.newBuilder().addTaskIds(1).build(), true);
    assertThat(pollRenewalMillis()).isEqualTo(10);

    table.recordInputs(createIdentityInputs(30), true);
    assertThat(pollRenewalMillis()).isEqualTo(30);
  }

  private long pollRenewalMillis() {
    table.requestAllInputs();
    return table.pollRequest().getIdentityStampsOrThrow(1).getRenewAtMs();
  }

  private static TaskInputs createIdentityInputs(long renewAtMillis) {
    return TaskInputs.newBuilder()
        .addTaskIds(1)
        .addFiles(IDENTITY.toBuilder().setContent("jwt" + renewAtMillis))
        .setIdentityStamp(IdentityStamp.newBuilder().setRenewAtMs(renewAtMillis))
        .build();
  }

  @Test
  void deltaAppliesOnlyToItsBaseAndOtherwiseRepeatsTheRequest() {
    startTask(1, "job", 7);
    table.recordInputs(
        createInputs(1, 7).setDigest(ByteString.copyFromUtf8("first")).build(), true);
    assertThat(table.pollRequest().getAcceptsDeltas()).isTrue();
    TaskInputs update =
        TaskInputs.newBuilder()
            .addTaskIds(1)
            .addFiles(TEMPLATE)
            .setDigest(ByteString.copyFromUtf8("second"))
            .setBaseDigest(ByteString.copyFromUtf8("first"))
            .addDeltas(
                FileDelta.newBuilder()
                    .addParts(
                        FileDelta.Part.newBuilder()
                            .setLiteral(ByteString.copyFromUtf8("new "))
                            .setBaseLength(3)))
            .build();

    table.recordInputs(update, true);
    assertThat(table.findInputs(1).getFiles(0).getContent()).isEqualTo("new 7xx");
    assertThat(table.pollRequest()).isNull();

    table.recordInputs(update, true);
    assertThat(table.findInputs(1).getFiles(0).getContent()).isEqualTo("new 7xx");
    assertThat(table.pollRequest().getTaskIdsList()).containsExactly(1L);
  }

  @ParameterizedTest
  @CsvSource({
    "t7 a:80, t<12> a:80, false",
    "t7 a:80, t<12> a:81, true",
    "t70, t<12>0, false",
    "t70, t<12>1, true",
    "t7 t8, t<7>, true",
    "t7, t<7> t<8>, true"
  })
  void anotherIdOfTheSameSlotMakesNoTaskStale(
      String written, String marked, boolean expectedStale) {
    addRunningTask(written);
    FileVariance.Builder variance = FileVariance.newBuilder();
    String content = FileVariances.removeMarks(marked.replaceAll("[<>]", "\0"), variance);

    assertThat(isStaleAfter(content, variance)).isEqualTo(expectedStale);
  }

  @ParameterizedTest
  @CsvSource({
    "db=a cache=b, false, false",
    "db= cache=b, true, false",
    "db= cache=b, false, true",
    "db= cache=c, true, true"
  })
  void serverThatLacksAnAddressMakesATaskStaleOnlyByALaterChange(
      String content, boolean lacksAddress, boolean expectedStale) {
    addRunningTask("db=a cache=b");
    assertThat(isStaleAfter("db=a cache=b", FileVariance.newBuilder())).isFalse();
    table.requestAllInputs();

    assertThat(isStaleAfter("db= cache=b", FileVariance.newBuilder().setLacksAddress(true)))
        .isFalse();
    assertThat(isStaleAfter(content, FileVariance.newBuilder().setLacksAddress(lacksAddress)))
        .isEqualTo(expectedStale);
  }

  @ParameterizedTest
  @CsvSource({"old, false", "new, true"})
  void missingAddressHidesNoChangeOfASecret(String secret, boolean expectedStale) {
    addRunningTask("db=a password=old");

    assertThat(
            isStaleAfter(
                "db= password=" + secret, FileVariance.newBuilder().setLacksAddress(true), secret))
        .isEqualTo(expectedStale);
  }

  @ParameterizedTest
  @CsvSource({"older, false", "old, true"})
  void missingAddressHidesNoChangeOfASecretToAPartOfTheFile(String secret, boolean expectedStale) {
    startTaskWithInputs(createSecretInputs("a", "older").build());
    restartAgent();
    FileVariance variance = FileVariance.newBuilder().setLacksAddress(true).build();

    table.recordInputs(createSecretInputs("", secret).putVariances("conf", variance).build(), true);

    assertThat(table.pollRequest().getStaleTaskIdsCount() > 0).isEqualTo(expectedStale);
  }

  @Test
  void taskWhoseFileChangedBeforeItsMainCommandIsStaleForTheNextAgentToo() {
    startTaskWithInputs(createSecretInputs("", "old").build());
    TaskInputs changed = createSecretInputs("a", "old").build();
    table.recordInputs(changed, true);
    assertThat(table.pollRequest().getStaleTaskIdsList()).containsExactly(1L);

    restartAgent();
    table.recordInputs(changed, true);

    assertThat(table.pollRequest().getStaleTaskIdsList()).containsExactly(1L);
  }

  private void startTaskWithInputs(TaskInputs inputs) {
    TaskLaunch.Builder launch = createLaunch(1);
    launch.getTemplateBuilder().addFiles(createRestartFile(""));
    driver.extendLeases(loop.readRawNanos());
    table.addTask(launch.build(), false);
    table.recordInputs(inputs, true);
    assertThat(table.startTask(launch.build(), inputs)).isNull();
  }

  private void restartAgent() {
    table = new InputTable(driver);
    table.addTask(driver.listTasks().getFirst().launch(), true);
  }

  private static TaskInputs.Builder createSecretInputs(String address, String secret) {
    return TaskInputs.newBuilder()
        .addTaskIds(1)
        .addSecretValues(secret)
        .putSourceDigests("conf", ByteString.copyFromUtf8("digest of " + secret))
        .addFiles(createRestartFile("db=%s password=%s".formatted(address, secret)));
  }

  private void addRunningTask(String content) {
    TaskLaunch.Builder launch = createLaunch(1);
    launch.getTemplateBuilder().addFiles(createRestartFile(content));
    table.addTask(launch.build(), true);
  }

  private boolean isStaleAfter(String content, FileVariance.Builder variance, String... secrets) {
    table.recordInputs(
        TaskInputs.newBuilder()
            .addAllSecretValues(List.of(secrets))
            .addTaskIds(1)
            .addFiles(createRestartFile(content))
            .putVariances(TEMPLATE.getPath(), variance.build())
            .build(),
        true);
    var request = table.pollRequest();
    return request != null && request.getStaleTaskIdsCount() > 0;
  }

  private static InlineFile createRestartFile(String content) {
    return TEMPLATE.toBuilder().setOnChange("restart").setContent(content).build();
  }

  /** Returns the error, or an empty string. */
  private String startTask(long taskId, String jobName, long contentNumber) {
    TaskLaunch.Builder launch = createLaunch(taskId).setJobName(jobName);
    launch.getTemplateBuilder().addFiles(TEMPLATE);
    table.addTask(launch.build(), false);
    table.recordInputs(createInputs(taskId, contentNumber).build(), true);
    TaskInputs inputs = table.findInputs(taskId);
    String error =
        inputs.getError().isEmpty() ? table.startTask(launch.build(), inputs) : inputs.getError();
    return error == null ? "" : error;
  }

  private static TaskInputs.Builder createInputs(long taskId, long contentNumber) {
    return TaskInputs.newBuilder()
        .addTaskIds(taskId)
        .addFiles(TEMPLATE.toBuilder().setContent(contentNumber + "x".repeat(1_000_000)));
  }
}
