package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.StopTask;
import dev.tiller.core.model.Task;
import dev.tiller.protocol.wire.FileVariance;
import dev.tiller.server.inputs.InputFixture.Connection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the clients of a job {@code db} are sent while its tasks are replaced. */
class AddressRetentionTest {
  private static final String STATIC_PORT = "'resources':{'ports':[{'name':'sql','static':5432}]}";
  private static final String DYNAMIC_PORT = "'resources':{'ports':['sql']}";

  private InputFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new InputFixture(directory);
    fixture.registerWorker("a");
  }

  private void runDatabase(String fields) {
    fixture.putJob("db", fields);
    fixture.finishRollout("db");
  }

  private Connection runClient(String action) {
    fixture.putJob(
        action.equals("restart") ? "client" : "proxy",
        ("'files':[{'path':'a','on_change':'%s','template':"
                + "'{{#services.db}}{{address}}:{{ports.sql}};{{/services.db}}'}]")
            .formatted(action));
    Connection connection = fixture.subscribeToJob(action.equals("restart") ? "client" : "proxy");
    fixture.sendAllInputs();
    return connection;
  }

  @ParameterizedTest
  @CsvSource({"restart, 1", "restart, 3", "SIGHUP, 1"})
  void slowRestartInPlaceChangesNoFile(String action, int count) {
    runDatabase(DYNAMIC_PORT + ",'count':" + count);
    Connection client = runClient(action);

    fixture.restartJob("db");
    fixture.advanceBy(120_000);
    fixture.finishRollout("db");

    assertThat(client.getContents()).singleElement().asString().matches("(a:\\d+;){" + count + "}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "SIGHUP"})
  void stopOfTheTaskChangesNoFile(String action) {
    runDatabase(STATIC_PORT);
    Connection client = runClient(action);

    fixture.decideCommand(
        Command.newBuilder()
            .setStopTask(
                StopTask.newBuilder()
                    .setJobName("db")
                    .setTaskId(fixture.getTasks("db").getFirst().getId())));
    fixture.finishRollout("db");

    assertThat(client.getContents()).containsExactly("a:5432;");
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "SIGHUP"})
  void serverThatFirstListsTheJobDuringItsRestartHasTheAddress(String action) {
    runDatabase(STATIC_PORT);
    fixture.restartJob("db");
    fixture.reportTask(fixture.getTasks("db").getFirst(), false, StopReason.JOB_STOPPED);

    Connection client = runClient(action);
    fixture.finishRollout("db");

    // A file that restarts its job is sent once more, when the server has seen the slot healthy.
    assertThat(client.messages)
        .extracting(
            inputs -> inputs.getFiles(0).getContent(),
            inputs ->
                inputs
                    .getVariancesOrDefault("a", FileVariance.getDefaultInstance())
                    .getLacksAddress())
        .containsExactlyElementsOf(
            action.equals("restart")
                ? List.of(tuple("a:5432;", true), tuple("a:5432;", false))
                : List.of(tuple("a:5432;", false)));
  }

  @Test
  void crashRestartsNoClientButReachesAProxy() {
    runDatabase(STATIC_PORT);
    Connection client = runClient("restart");
    Connection proxy = runClient("SIGHUP");

    fixture.reportTask(fixture.getTasks("db").getFirst(), false, StopReason.FAILED);
    fixture.advanceBy(100);
    fixture.advanceBy(120_000);
    fixture.finishRollout("db");

    assertThat(client.getContents()).containsExactly("a:5432;");
    assertThat(proxy.getContents()).containsExactly("a:5432;", "", "a:5432;");
  }

  @Test
  void serverThatFirstListsTheJobAfterItsCrashHasTheStaticAddress() {
    runDatabase(STATIC_PORT);
    Connection before = runClient("restart");
    fixture.reportTask(fixture.getTasks("db").getFirst(), false, StopReason.FAILED);
    assertThat(fixture.getTasks("db")).isEmpty();

    fixture.replaceServer();
    Connection after = fixture.subscribeToJob("client");
    fixture.sendAllInputs();
    fixture.advanceBy(120_000);
    fixture.finishRollout("db");

    assertThat(after.getContents()).containsExactly("a:5432;").isEqualTo(before.getContents());
  }

  @Test
  void serverThatMissedADynamicAddressSaysSoUntilTheSlotIsHealthy() {
    runDatabase(DYNAMIC_PORT);
    runClient("restart");
    fixture.reportTask(fixture.getTasks("db").getFirst(), false, StopReason.FAILED);

    fixture.replaceServer();
    Connection client = fixture.subscribeToJob("client");
    fixture.sendAllInputs();
    fixture.advanceBy(120_000);
    fixture.finishRollout("db");

    assertThat(client.messages)
        .extracting(inputs ->
            inputs.getVariancesOrDefault("a", FileVariance.getDefaultInstance()).getLacksAddress())
        .containsExactly(true, false);
  }

  /** N167. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void serverThatKnowsOnlyTheAddressOfAnUnstartedSuccessorLacksTheAddress(
      boolean restartsBefore, boolean restartsAfter) {
    runDatabase(DYNAMIC_PORT);
    runClient("restart");
    if (restartsBefore) {
      fixture.restartJob("db");
      fixture.reportTask(fixture.getTasks("db").getFirst(), false, StopReason.JOB_STOPPED);
    }
    fixture.reportTask(fixture.getTasks("db").getFirst(), false, StopReason.WORKER_STOPPED);
    assertThat(fixture.getTasks("db")).hasSize(1);
    if (restartsAfter) {
      fixture.restartJob("db");
    }

    fixture.replaceServer();
    Connection client = fixture.subscribeToJob("client");
    fixture.sendAllInputs();

    assertThat(client.messages.getFirst().getVariancesMap().values())
        .extracting(FileVariance::getLacksAddress)
        .containsExactly(true);
  }

  @Test
  void digestOfAFilesSecretsChangesOnlyWithThem() {
    fixture.putSecret("password", "older");
    fixture.putJob(
        "client",
        "'files':[{'path':'a','template':'{{secrets.password}} {{#services.db}}up{{/services.db}}'}]");
    Connection client = fixture.subscribeToJob("client");
    fixture.sendAllInputs();

    runDatabase(STATIC_PORT);
    fixture.putSecret("password", "old");
    fixture.advanceBy(1_000);

    assertThat(client.getContents()).containsExactly("older ", "older up", "old up");
    var digests =
        client.messages.stream().map(inputs -> inputs.getSourceDigestsOrThrow("a")).toList();
    assertThat(digests.get(1)).isEqualTo(digests.get(0)).isNotEqualTo(digests.get(2));
  }

  @Test
  void serverMarksTheTaskIdsOfAJobInACycle() {
    String template =
        "'files':[{'path':'a','template':'{{#services.%s}}t{{task_id}};{{/services.%1$s}}'}]";
    fixture.putJob("client", template.formatted("db"));
    runDatabase(template.formatted("client"));

    Connection client = fixture.subscribeToJob("client");
    fixture.sendAllInputs();

    assertThat(client.getContents()).containsExactly("t2;");
    assertThat(client.messages.getFirst().getVariancesOrThrow("a").getTaskIdOffsetsList())
        .containsExactly(1, 2);
  }

  @Test
  void newAddressReplacesTheOldOnceItIsHealthy() {
    runDatabase(STATIC_PORT);
    Connection client = runClient("restart");

    runDatabase(STATIC_PORT.replace("5432", "5433"));

    assertThat(client.getContents()).containsExactly("a:5432;", "a:5433;");
  }

  @Test
  void unhealthyTaskLeavesAProxyAtOnceAndAClientAfterTheRetention() {
    runDatabase(DYNAMIC_PORT + ",'count':2");
    Connection client = runClient("restart");
    Connection proxy = runClient("SIGHUP");
    Task remaining = fixture.getTasks("db").getLast();

    fixture.reportTask(fixture.getTasks("db").getFirst(), false, StopReason.NONE);
    fixture.advanceBy(ServiceListing.RETENTION_NANOS / 1_000_000 - 1);
    assertThat(proxy.getContents()).hasSize(2).endsWith("a:" + remaining.getPorts(0) + ";");
    assertThat(client.getContents()).hasSize(1);

    fixture.advanceBy(1_000);
    assertThat(client.getContents()).isEqualTo(proxy.getContents());
  }

  @Test
  void scaleDownAndStopReachAClientAtOnce() {
    runDatabase(DYNAMIC_PORT + ",'count':2");
    Connection client = runClient("restart");

    fixture.decideCommand(
        Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName("db").setCount(1)));
    fixture.advanceBy(100);
    fixture.decideCommand(Command.newBuilder().setStopJob(StopJob.newBuilder().setName("db")));
    fixture.advanceBy(100);

    assertThat(client.getContents())
        .extracting(content -> content.chars().filter(character -> character == ';').count())
        .containsExactly(2L, 1L, 0L);
  }

  @Test
  void jobThatIsCreatedAfterItsClientIsListedOnceItIsHealthy() {
    Connection client = runClient("restart");
    fixture.putJob("db", STATIC_PORT);
    fixture.advanceBy(100);
    assertThat(client.getContents()).containsExactly("");

    fixture.finishRollout("db");
    assertThat(client.getContents()).containsExactly("", "a:5432;");
  }

  @Test
  void newTaskIdReachesAClientThatIsInNoCycle() {
    runDatabase(STATIC_PORT);
    fixture.putJob(
        "client",
        "'files':[{'path':'a','template':'{{#services.db}}{{task_id}}{{/services.db}}'}]");
    Connection client = fixture.subscribeToJob("client");
    fixture.sendAllInputs();

    fixture.restartJob("db");
    fixture.finishRollout("db");

    assertThat(client.getContents())
        .hasSize(2)
        .endsWith(Long.toString(fixture.getTasks("db").getFirst().getId()));
  }
}
