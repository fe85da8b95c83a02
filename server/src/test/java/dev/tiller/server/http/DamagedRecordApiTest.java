package dev.tiller.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tiller.client.model.RolloutStatus;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.core.state.NamespaceUsage;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import dev.tiller.core.state.collections.IntTrie;
import dev.tiller.server.TestCluster;
import dev.tiller.server.TillerServer;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.node.ServerNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads of a record that changed in a server's memory, before the scrubber has found it. */
class DamagedRecordApiTest {
  private static final List<String> DEFINITION_TARGETS =
      List.of("/v1/jobs", "/v1/jobs/web", "/v1/jobs/web/versions");

  private final CompletableFuture<Void> scrubberResumption = new CompletableFuture<>();
  private ApiFixture api;
  private ServerNode node;
  private List<String> slotTargets;

  @BeforeEach
  void startJobsAndSuspendScrubber(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
    node = api.cluster.getServer(1).getNode();
    for (String name : List.of("web", "intact")) {
      api.sendRequest(
          "PUT",
          "/v1/jobs/" + name,
          """
          {"command": ["run"], "lease": "5m", "resources": {"ports": ["http"]},
           "update": {"min_healthy": "0s"}}
          """);
      api.awaitJob(name, job -> job.rollout().status() == RolloutStatus.SUCCEEDED);
    }
    slotTargets =
        List.of(
            "/v1/tasks",
            "/v1/tasks/" + node.getLocalState().findJob("web").slots().get(0).getTask().getId(),
            "/v1/jobs/web/tasks",
            "/v1/jobs/web/addresses",
            "/v1/discovery/prometheus");
    api.cluster.getServer(1).getExecutor(Component.BACKGROUND).execute(scrubberResumption::join);
    assertStatuses(200, Iterables.concat(DEFINITION_TARGETS, slotTargets));
  }

  @AfterEach
  void stopCluster() {
    scrubberResumption.complete(null);
    api.close();
  }

  @Test
  void readOfADamagedVersionIsRefused() {
    JobState job = node.getLocalState().findJob("web");
    JobVersion.Builder version = job.getCurrentVersion().toBuilder();
    version.getSpecBuilder().setCount(7);

    replaceRecords(job, List.of(version.build()), job.slots());

    assertStatuses(503, Iterables.concat(DEFINITION_TARGETS, slotTargets));
    assertStatuses(200, List.of("/v1/jobs/intact", "/v1/jobs/intact/addresses"));
  }

  @Test
  void readOfADamagedSlotIsRefused() {
    JobState job = node.getLocalState().findJob("web");
    Slot.Builder slot = job.slots().get(0).toBuilder();
    slot.getTaskBuilder().setPorts(0, 1);

    replaceRecords(job, job.versions(), job.slots().with(0, slot.build()));

    assertStatuses(503, slotTargets);
  }

  @Test
  void damagedCountOfAJobIsRecomputed() {
    JobState job = node.getLocalState().findJob("web");
    List<String> expectedBodies = readBodies("/v1/jobs/web", "/v1/jobs");

    replaceJob(job.withSummary(JobSummary.EMPTY));

    assertThat(readBodies("/v1/jobs/web", "/v1/jobs")).isEqualTo(expectedBodies);
  }

  @Test
  void damagedUsageOfAWorkerIsRecomputed() {
    List<String> expectedBodies = readBodies("/v1/workers", "/v1/workers/worker-1");
    var usage = new WorkerUsage(7, 7, 7);

    node.transformState(state -> state.withWorker(state.findWorker("worker-1").withUsage(usage)));
    ApiFixture.awaitValue(() -> node.getLocalState().findWorker("worker-1").usage(), usage::equals);

    assertThat(readBodies("/v1/workers", "/v1/workers/worker-1")).isEqualTo(expectedBodies);
  }

  @Test
  void readOfARecordWhoseEncodedSizeHasChangedIsRefused() throws Exception {
    JobState job = node.getLocalState().findJob("web");

    FieldUtils.writeField(job.record(), "stableVersion_", 1L << 40, /* forceAccess= */ true);

    assertStatuses(503, DEFINITION_TARGETS);
  }

  @Test
  void usageIsNotRecomputedFromADamagedTask() {
    Slot slot = node.getLocalState().findJob("web").slots().get(0);
    int workerId = slot.getTask().getWorkerId();
    Slot.Builder damaged = slot.toBuilder();
    damaged.getTaskBuilder().setCpuMillis(slot.getTask().getCpuMillis() ^ 1);
    WorkerUsage usage = node.getLocalState().findWorker(workerId).usage();
    WorkerState worker =
        node.getLocalState()
            .findWorker(workerId)
            .replaceSlot("web", slot, damaged.build(), node.getLocalState().getSequence())
            .withUsage(usage);
    JobState job = node.getLocalState().findJob("web");

    node.transformState(state -> state.withWorker(worker));
    replaceRecords(job, job.versions(), job.slots().with(0, damaged.build()));

    assertStatuses(503, List.of("/v1/workers", "/v1/workers/" + worker.info().getName()));
  }

  @Test
  void readOfADamagedWorkerIsRefused() throws Exception {
    damageWorker();

    assertThat(readBodies("/v1/workers", "/v1/workers/worker-1"))
        .allMatch(body -> body.contains("\"status\":503") && body.contains("worker-1 is damaged"));
    assertStatuses(200, List.of("/v1/workers/worker-2"));
  }

  @Test
  @ExpectedToFail("L6: a read verifies no record of a namespace or token")
  void damagedUsageOfANamespaceIsNotRead() {
    String expectedBody = readBodies("/v1/namespaces/default").getFirst();

    node.transformState(state -> state.withNamespaceUsage("default", NamespaceUsage.EMPTY));
    ApiFixture.awaitValue(
        () -> node.getLocalState().getNamespaces().getUsage("default"),
        NamespaceUsage.EMPTY::equals);

    assertThat(readBodies("/v1/namespaces/default").getFirst())
        .containsAnyOf(expectedBody, "\"status\":503");
  }

  @Test
  void soleServerEndsBeforeItAppliesAWriteOfADamagedJob() throws Exception {
    JobState job = node.getLocalState().findJob("web");
    FieldUtils.writeField(job.record(), "stableVersion_", 7L, /* forceAccess= */ true);

    assertServerEnds(
        Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName("web").setCount(0)));
  }

  @Test
  void soleServerEndsBeforeItAppliesAWriteOfADamagedWorker() throws Exception {
    damageWorker();

    assertServerEnds(
        Command.newBuilder()
            .setDrainWorker(DrainWorker.newBuilder().setName("worker-1").setEnable(true)));
  }

  @Test
  void soleServerEndsBeforeItAppliesAWriteOfADamagedNamespace() throws Exception {
    api.sendRequest("PUT", "/v1/namespaces/team", "{\"weight\": 2}");
    Namespace namespace = node.getLocalState().getNamespaces().findNamespace("team");
    FieldUtils.writeField(namespace, "weight_", 3, /* forceAccess= */ true);

    assertServerEnds(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team").setWeight(4)));
  }

  /** The replay of the log would reject the command's entry, and skip every later one. */
  private void assertServerEnds(Command.Builder command) {
    TillerServer server = api.cluster.getServer(1);
    CompletableFuture<CommandResult> result = node.submitCommand(command.build());
    var termination =
        new FutureTask<>(() -> {
          server.awaitTermination();
          return true;
        });
    Thread.startVirtualThread(termination);
    ApiFixture.awaitValue(() -> result.isDone() || termination.isDone(), isDone -> isDone);

    assertThat(result.exceptionally(_ -> null).getNow(null))
        .matches(decided -> decided == null || decided.getCode() != CommandResult.Code.APPLIED);
    assertThat(termination)
        .failsWithin(TestCluster.TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("do not sum to their digest");
  }

  private void damageWorker() throws IllegalAccessException {
    WorkerInfo info = node.getLocalState().findWorker("worker-1").info();
    FieldUtils.writeField(info, "cpuMillis_", info.getCpuMillis() ^ 1, /* forceAccess= */ true);
  }

  private List<String> readBodies(String... targets) {
    return Stream.of(targets).map(target -> api.sendRequest("GET", target, null).body()).toList();
  }

  private void replaceRecords(JobState job, List<JobVersion> versions, IntTrie<Slot> slots) {
    replaceJob(
        new JobState(
            job.name(),
            job.record(),
            versions,
            slots,
            job.storedSummary(),
            job.volumes(),
            job.checksum()));
  }

  private void replaceJob(JobState damaged) {
    node.transformState(state -> state.withJob(damaged));
    ApiFixture.awaitValue(() -> node.getLocalState().findJob("web"), damaged::equals);
  }

  private void assertStatuses(int expectedStatus, Iterable<String> targets) {
    for (String target : targets) {
      HttpResponse<String> response = api.sendRequest("GET", target, null);
      assertThat(response.statusCode())
          .as("%s: %s", target, response.body())
          .isEqualTo(expectedStatus);
      assertThat(response.body().contains("job=web is damaged")).isEqualTo(expectedStatus == 503);
    }
  }
}
