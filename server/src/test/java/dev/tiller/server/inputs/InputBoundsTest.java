package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.EnrolWorker;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.RevokeWorker;
import dev.tiller.core.model.Task;
import dev.tiller.protocol.inputs.FileDeltas;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.server.inputs.InputFixture.Connection;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputBoundsTest {
  private static final String LARGE_VALUE = "x".repeat(64_000);
  private static final String LARGE_TEMPLATE = "{{secrets.large}}".repeat(16);
  private static final int LARGE_BYTES = 16 * LARGE_VALUE.length();

  private InputFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new InputFixture(directory);
    fixture.registerWorker("a");
    fixture.putSecret("large", LARGE_VALUE);
    fixture.putSecret("small", "one");
  }

  private void putJob(String name, String template) {
    fixture.putJob(name, "'files':[{'path':'a','on_change':'none','template':'" + template + "'}]");
  }

  private void subscribe(Connection connection, String jobName) {
    fixture.subscriptions.addTasks(
        fixture.getState(),
        connection,
        fixture.getTasks(jobName).stream().map(Task::getId).toList(),
        Map.of(),
        Map.of());
  }

  /** Each job has another file, unless {@code equal}. */
  private Connection subscribeToLargeJobs(int jobCount, boolean equal) {
    var connection = new Connection("a");
    for (int index = 0; index < jobCount; index++) {
      putJob("large-" + index, LARGE_TEMPLATE + (equal ? "" : index));
      subscribe(connection, "large-" + index);
    }
    return connection;
  }

  @Test
  void sentFilesAreNotRetainedBeyondTheCache() {
    Connection connection = subscribeToLargeJobs(100, false);
    fixture.sendAllInputs();
    assertThat(connection.messages).hasSize(100);
    List<WeakReference<ByteString>> contents =
        connection.messages.stream()
            .map(inputs -> new WeakReference<>(inputs.getFiles(0).getContentBytes()))
            .toList();

    connection.messages.clear();
    System.gc();

    assertThat(contents.stream().filter(content -> !content.refersTo(null)).count() * LARGE_BYTES)
        .isBetween(1L, (long) InputSubscriptions.MAX_CACHED_BYTES);
    fixture.advanceBy(1_000);
    assertThat(connection.messages).isEmpty();
    fixture.putSecret("large", LARGE_VALUE.replace('x', 'y'));
    fixture.advanceBy(100);
    assertThat(connection.messages).hasSize(100);
  }

  @Test
  void equalFilesOfDifferentJobsAreOneObject() {
    Connection connection = subscribeToLargeJobs(5, true);
    fixture.sendAllInputs();

    Set<ByteString> contents = Sets.newIdentityHashSet();
    connection.messages.forEach(inputs -> contents.add(inputs.getFiles(0).getContentBytes()));
    assertThat(connection.messages).hasSize(5);
    assertThat(contents.size()).isEqualTo(1);
  }

  @Test
  void slowConnectionHasOneLargeMessageAndStillGetsSmallOnesAndOtherNamespaces() {
    Connection connection = subscribeToLargeJobs(200, false);
    connection.reading = false;
    fixture.sendAllInputs();
    assertThat(connection.messages.size()).isEqualTo(1);

    putJob("small", "{{secrets.small}}");
    subscribe(connection, "small");
    fixture.subscriptions.sendInputs();
    assertThat(connection.getContents().getLast()).isEqualTo("one");

    fixture.decideCommand(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team")));
    fixture.putSecret("team/large", LARGE_VALUE.replace('x', 't'));
    putJob("team/large", LARGE_TEMPLATE);
    subscribe(connection, "team/large");
    for (int round = 0; round < 2; round++) {
      List.copyOf(connection.unwritten).forEach(Runnable::run);
      connection.unwritten.clear();
      fixture.sendAllInputs();
    }
    assertThat(connection.getContents())
        .extracting(content -> content.charAt(0))
        .hasSize(4)
        .contains('t');
  }

  @Test
  void namespacesShareTheBytesOfLargeInputsByWeight() {
    Connection connection = subscribeToLargeJobs(10, false);
    fixture.decideCommand(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team")));
    fixture.weightsByNamespace.put("team", 2);
    fixture.putSecret("team/large", LARGE_VALUE.replace('x', 't'));
    for (int index = 0; index < 30; index++) {
      putJob("team/quarter-" + index, "{{secrets.large}}".repeat(4) + index);
      subscribe(connection, "team/quarter-" + index);
    }

    fixture.sendAllInputs();

    assertThat(connection.getContents().subList(0, 27))
        .filteredOn(content -> content.startsWith("x"))
        .hasSizeBetween(2, 4);
  }

  @Test
  void connectionsThatReadNothingShareOneLimitAndAreClosedOnceTheyExhaustIt() {
    putJob("large", LARGE_TEMPLATE);
    List<Connection> connections = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      connections.add(fixture.subscribeToJob("large"));
      connections.getLast().reading = false;
    }
    Connection reader = fixture.subscribeToJob("large");

    fixture.advanceBy(0);
    fixture.advanceBy(SendQueue.STALL_TIMEOUT_NANOS / 1_000_000);
    List<Connection> stalled =
        connections.stream().filter(connection -> !connection.messages.isEmpty()).toList();
    assertThat((stalled.size() - 1) * LARGE_BYTES)
        .isBetween(1, InputSubscriptions.MAX_UNWRITTEN_LARGE_BYTES);
    assertThat(connections).allMatch(connection -> connection.closeReason == null);

    fixture.advanceBy(1);
    assertThat(connections).filteredOn(each -> each.closeReason != null).isEqualTo(stalled);
    stalled.forEach(fixture.subscriptions::removeConnection);
    fixture.sendAllInputs();
    assertThat(reader.messages.size()).isEqualTo(1);
  }

  @Test
  void updatesOfALargeFanOutArePacedAndCoalescedWhileOtherJobsAreNot() {
    putJob("proxy", "{{secrets.large}}{{secrets.small}}");
    putJob("other", "{{secrets.small}}");
    List<Connection> proxies =
        IntStream.range(0, 1_000).mapToObj(_ -> fixture.subscribeToJob("proxy")).toList();
    Connection other = fixture.subscribeToJob("other");
    fixture.sendAllInputs();

    for (int index = 0; index < 10; index++) {
      // Each delta then holds the whole file.
      fixture.putSecret("large", LARGE_VALUE.replace('x', (char) ('A' + index)));
      fixture.putSecret("small", "value-" + index);
      fixture.advanceClock(100);
      fixture.subscriptions.sendInputs();
      assertThat(other.getContents().getLast()).isEqualTo("value-" + index);
      fixture.sendAllInputs();
    }
    int updateCount = proxies.stream().mapToInt(proxy -> proxy.messages.size() - 1).sum();
    assertThat(updateCount * proxies.getFirst().messages.getFirst().getSerializedSize())
        .isBetween(20_000_000, 45_000_000);
    for (int step = 0; step < 60; step++) {
      fixture.advanceBy(100);
    }

    assertThat(proxies).allMatch(proxy -> proxy.messages.size() <= 3);
    assertThat(proxies)
        .allMatch(proxy ->
            proxy
                .messages
                .getLast()
                .getDeltas(0)
                .getParts(0)
                .getLiteral()
                .toStringUtf8()
                .endsWith("JJvalue-9"));
  }

  @Test
  void largeFanOutGetsDeltasWithinTwoSecondsAndNeverAllAtOnce() {
    String servers =
        IntStream.range(0, 2000)
            .mapToObj("server 10.0.0.1:%d check,"::formatted)
            .collect(Collectors.joining());
    putJob("proxy", servers + "{{secrets.small}}," + servers);
    List<Connection> proxies =
        IntStream.range(0, 1_600).mapToObj(_ -> fixture.subscribeToJob("proxy")).toList();
    fixture.sendAllInputs();

    for (int step = 0; step < 30; step++) {
      int earlierCount = proxies.stream().mapToInt(proxy -> proxy.messages.size()).sum();
      fixture.putSecret("small", "value-" + Math.min(step, 14));
      fixture.advanceBy(100);
      assertThat(proxies.stream().mapToInt(proxy -> proxy.messages.size()).sum() - earlierCount)
          .isLessThan(250);
    }

    for (Connection proxy : proxies) {
      assertThat(proxy.messages.subList(1, proxy.messages.size()))
          .allMatch(update -> update.getSerializedSize() < 300);
      assertThat(
              proxy.messages.stream()
                  .reduce(FileDeltas::applyDeltas)
                  .orElseThrow()
                  .getFiles(0)
                  .getContent())
          .isEqualTo(proxy.getContents().getFirst().replace("one", "value-14"));
    }
  }

  @Test
  void anotherServerSendsNoFileThatTheWorkerHas() {
    putJob("large", "x".repeat(100_000) + "{{secrets.small}}");
    Connection connection = fixture.subscribeToJob("large");
    fixture.sendAllInputs();
    TaskInputs first = connection.messages.removeFirst();
    long taskId = first.getTaskIds(0);

    fixture.replaceServer();
    fixture.subscriptions.addTasks(
        fixture.getState(),
        connection,
        List.of(taskId),
        Map.of(taskId, first.getDigest()),
        Map.of());
    fixture.sendAllInputs();

    TaskInputs second = connection.messages.getFirst();
    assertThat(second.getSerializedSize()).isLessThan(300);
    assertThat(FileDeltas.applyDeltas(first, second).getFilesList())
        .isEqualTo(first.getFilesList());
  }

  @Test
  void filesAndVariablesShareOneLimit() {
    fixture.putJob(
        "files",
        IntStream.range(0, 64)
            .mapToObj(index -> "{'path':'f%d','template':'%s'}".formatted(index, LARGE_TEMPLATE))
            .collect(Collectors.joining(",", "'files':[", "]")));
    fixture.putJob(
        "variables",
        IntStream.range(0, 20)
            .mapToObj("'V%d':'large'"::formatted)
            .collect(Collectors.joining(",", "'secrets':{", "}")));

    for (String name : List.of("files", "variables")) {
      Connection connection = fixture.subscribeToJob(name);
      fixture.sendAllInputs();
      TaskInputs inputs = connection.messages.getFirst();
      assertThat(inputs.getError()).contains("more than 1048576 bytes");
      assertThat(
              inputs.getFilesList().stream().mapToInt(file -> file.getContentBytes().size()).sum())
          .isLessThanOrEqualTo(1 << 20);
      assertThat(inputs.getFilesCount()).isEqualTo(name.equals("files") ? 1 : 0);
      assertThat(inputs.getSecretValuesCount()).isEqualTo(inputs.getFilesCount());
      assertThat(inputs.toBuilder().clearFiles().clearSecretValues().build().getSerializedSize())
          .isLessThan(200);
    }
  }

  @Test
  void templateWithVeryManySourcesFollowsEach() {
    IntStream.range(0, 100).forEach(index -> fixture.putSecret("s" + index, "."));
    putJob(
        "many",
        IntStream.range(0, 100)
            .mapToObj("{{secrets.s%d}}"::formatted)
            .collect(Collectors.joining()));
    Connection connection = fixture.subscribeToJob("many");
    fixture.sendAllInputs();

    fixture.putSecret("s99", "!");
    fixture.advanceBy(100);

    assertThat(connection.getContents()).containsExactly(".".repeat(100), ".".repeat(99) + "!");
  }

  @Test
  void keyFileIsReadUntilItExistsAndThenNoMore() throws IOException {
    Files.delete(fixture.keyPath);
    putJob("job", "{{secrets.small}}");
    Connection connection = fixture.subscribeToJob("job");
    fixture.sendAllInputs();
    assertThat(connection.messages.removeFirst().getError()).contains("has no secrets key");

    fixture.key.writeTo(fixture.keyPath);
    fixture.advanceBy(1_000);
    Files.delete(fixture.keyPath);
    fixture.putSecret("small", "two");
    fixture.advanceBy(100);

    assertThat(connection.getContents()).containsExactly("one", "two");
  }

  @Test
  void standbyConnectionGetsInputsOnlyUntilTheTaskHasStarted() {
    putJob("job", "{{secrets.small}}");
    Connection primary = fixture.subscribeToJob("job");
    Connection standby = fixture.subscribeToJob("job");
    standby.standby = true;
    fixture.sendAllInputs();

    fixture.finishRollout("job");
    fixture.putSecret("small", "two");
    fixture.advanceBy(100);

    assertThat(primary.getContents()).containsExactly("one", "two");
    assertThat(standby.getContents()).containsExactly("one");
  }

  @Test
  void subscriptionOfARevokedKeyGetsNoSecretAfterAnotherKeyHasEnrolled() {
    putJob("job", "{{secrets.small}}");
    Connection revoked = fixture.subscribeToJob("job");
    fixture.finishRollout("job");

    fixture.decideCommand(
        Command.newBuilder().setRevokeWorker(RevokeWorker.newBuilder().setName("a")));
    fixture.decideCommand(
        Command.newBuilder()
            .setEnrolWorker(
                EnrolWorker.newBuilder().setName("a").setKeyHash(ByteString.copyFromUtf8("new"))));
    fixture.putSecret("small", "two");
    fixture.advanceBy(100);

    assertThat(revoked.getContents()).containsExactly("one");
  }
}
