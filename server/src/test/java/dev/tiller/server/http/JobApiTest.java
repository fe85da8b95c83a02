package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.defineJob;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.BatchResponse;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.DrainState;
import dev.tiller.client.model.Event;
import dev.tiller.client.model.EventPage;
import dev.tiller.client.model.FieldChange;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDefinitionBuilder;
import dev.tiller.client.model.JobPlan;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.RolloutStatus;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import dev.tiller.client.model.WorkerDetail;
import dev.tiller.server.http.routing.Router;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobApiTest {
  private static ApiFixture api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @Test
  void largeSpecIsReadBackWholeAndDiffersOnlyWhereItChanged() {
    JobDefinitionBuilder job = JobDefinition.builder("large-spec").command(List.of("run")).count(0);
    String padding = "x".repeat(5_000);
    api.cluster.execute(Api.putJob(job.env(Map.of("A", "1", "PADDING", padding)).build()));
    Map<String, String> env = Map.of("A", "2", "PADDING", padding);
    api.cluster.execute(Api.putJob(job.env(env).build()));

    assertThat(api.cluster.execute(Api.getJob("large-spec")).definition().env()).isEqualTo(env);
    assertThat(api.cluster.execute(Api.planJob(job.build())).changes()).isEmpty();
    JobRevision latest = api.cluster.execute(Api.listJobVersions("large-spec")).items().getFirst();
    assertThat(latest.definition().env()).isEqualTo(env);
    assertThat(latest.changes()).hasSize(1);
  }

  @Test
  void leaseIsLimitedByMaxLease() {
    String body = "{\"command\": [\"run\"], \"count\": 0, \"lease\": \"%s\"}";
    assertThat(api.sendRequest("PUT", "/v1/jobs/leased", body.formatted("301s")).body())
        .contains("max_lease=5m");
    assertThat(api.sendRequest("PUT", "/v1/jobs/leased", body.formatted("5m")).statusCode())
        .isEqualTo(200);
  }

  @Test
  void submissionWithoutACountKeepsTheScaledOne() {
    String body = "{\"command\": [\"run\"]}";
    api.sendRequest("PUT", "/v1/jobs/uncounted", body);
    api.sendRequest("POST", "/v1/jobs/uncounted/scale", "{\"count\": 5}");

    assertThat(api.sendRequest("PUT", "/v1/jobs/uncounted", body).body()).contains("unchanged");
  }

  @Test
  void writeIsVisibleOnAnotherServerAtOnce() {
    for (int count = 0; count < 30; count++) {
      api.sendTo(
          1 + count % 3,
          api.adminToken,
          "PUT",
          "/v1/jobs/visible",
          "{\"command\":[\"run\"],\"count\":0,\"priority\":%d}".formatted(count));
      HttpResponse<String> read =
          api.sendTo(1 + (count + 1) % 3, api.adminToken, "GET", "/v1/jobs/visible", null);
      assertThat(parseBody(read).at("/summary/priority").asInt()).isEqualTo(count);
    }
  }

  @Test
  void expectedVersionIsACompareAndSet() {
    JobDefinition job = defineJob("guarded").count(0).build();
    assertThat(execute(Api.putJob(job).withExpectedVersion(0L)))
        .usingRecursiveComparison()
        .ignoringFields("runId")
        .isEqualTo(new JobChange("guarded", 1, ChangeOutcome.CREATED, "default"));
    assertThat(execute(Api.putJob(job)).outcome()).isEqualTo(ChangeOutcome.UNCHANGED);

    assertThat(catchFailure(Api.putJob(job).withExpectedVersion(0L)).getStatus()).isEqualTo(409);
    assertThat(catchFailure(Api.stopJob("guarded", true).withExpectedVersion(2L)).getStatus())
        .isEqualTo(409);
    assertThat(execute(Api.scaleJob("guarded", 1).withExpectedVersion(1L)).version()).isEqualTo(2);
  }

  @Test
  void repeatedKeyAppliesOnceAndCannotBeReused() {
    execute(Api.putJob(defineJob("repeated").count(0).build()));
    JobChange first = execute(Api.scaleJob("repeated", 1).withIdempotencyKey("key"));
    execute(Api.scaleJob("repeated", 2));

    assertThat(execute(Api.scaleJob("repeated", 1).withIdempotencyKey("key"))).isEqualTo(first);
    assertThat(execute(Api.getJob("repeated")).summary().count()).isEqualTo(2);
    assertThat(catchFailure(Api.scaleJob("repeated", 3).withIdempotencyKey("key")).getStatus())
        .isEqualTo(400);
  }

  @Test
  void repeatMayDifferInWhiteSpaceAndOrder() {
    String first = "{\"command\":[\"run\"],\"count\":0,\"env\":{\"A\":\"1\",\"B\":\"2\"}}";
    String repeat = "{\"env\": {\"B\": \"2\", \"A\": \"1\"}, \"count\": 0, \"command\": [\"run\"]}";

    String result =
        api.sendRequest("PUT", "/v1/jobs/canonical", first, "Idempotency-Key", "c").body();

    assertThat(api.sendRequest("PUT", "/v1/jobs/canonical", repeat, "Idempotency-Key", "c").body())
        .contains("created")
        .isEqualTo(result);
  }

  @Test
  void keyOfABatchCannotBeReused() {
    JobDefinition invalid = defineJob("reused-0").lease("1s").build();
    JobDefinition first = defineJob("reused-1").count(0).build();
    JobDefinition second = defineJob("reused-2").count(0).build();
    BatchResponse result =
        execute(Api.putJobs(List.of(invalid, first)).withIdempotencyKey("batch"));

    for (ApiRequest<?> other :
        List.of(
            Api.putJobs(List.of(invalid, first, second)),
            Api.putJobs(List.of(second, first)),
            Api.stopJobs(List.of("absent", "absent", "reused-1"), true),
            Api.putJob(second))) {
      assertThat(catchFailure(other.withIdempotencyKey("batch")).getStatus()).isEqualTo(400);
    }

    assertThat(execute(Api.putJobs(List.of(invalid, first)).withIdempotencyKey("batch")))
        .isEqualTo(result);
    assertThat(execute(Api.listJobs("reused-", null, null)).items())
        .extracting(JobSummary::name)
        .containsExactly("reused-1");
  }

  @Test
  void batchHasAResultForEachItem() {
    List<JobDefinition> jobs =
        new ArrayList<>(
            IntStream.range(0, Api.MAX_BATCH_SIZE)
                .mapToObj(index -> defineJob("batch-" + index).count(0).build())
                .toList());
    jobs.set(500, defineJob("batch-500").lease("1s").build());

    List<BatchResponse.Item> submitted = execute(Api.putJobs(jobs)).results();
    List<BatchResponse.Item> stopped =
        execute(Api.stopJobs(List.of("batch-1", "batch-1", "batch-500", "batch-2"), true))
            .results();

    assertThat(submitted)
        .extracting(BatchResponse.Item::name)
        .isEqualTo(jobs.stream().map(JobDefinition::name).toList());
    assertThat(submitted)
        .filteredOn(item -> item.problem() != null)
        .extracting(item -> item.problem().field())
        .containsExactly("lease");
    assertThat(stopped)
        .extracting(item -> item.change().outcome())
        .containsExactly(
            ChangeOutcome.UPDATED,
            ChangeOutcome.UNCHANGED,
            ChangeOutcome.UNCHANGED,
            ChangeOutcome.UPDATED);
    assertThat(execute(Api.listJobs("batch-", null, null)).total()).isEqualTo(997);
  }

  @Test
  void pagesSkipNoJobWhenEarlierOnesAreRemoved() {
    execute(
        Api.putJobs(
            IntStream.range(0, 5)
                .mapToObj(index -> defineJob("page-" + index).count(0).build())
                .toList()));
    var request = Api.listJobs("page-", JobType.SERVICE, null);

    Page<JobSummary> first = execute(request.withPage(2, null));
    execute(Api.stopJob("page-0", true));
    Page<JobSummary> rest = execute(request.withPage(3, first.nextPageToken()));

    assertThat(first.items()).extracting(JobSummary::name).containsExactly("page-0", "page-1");
    assertThat(rest.items())
        .extracting(JobSummary::name)
        .containsExactly("page-2", "page-3", "page-4");
    assertThat(rest.nextPageToken()).isNull();
  }

  @Test
  void serviceThatKeepsCrashingAfterItsRolloutIsListedAsCrashLooping() {
    execute(
        Api.putJob(
            defineJob("crashing")
                .env(Map.of(SimulatedRuntime.RUN_MS, "100", SimulatedRuntime.EXIT_CODE, "7"))
                .restart(new JobDefinition.Restart(null, "100ms", null, null))
                .build()));

    JobSummary job = api.awaitJob("crashing", summary -> summary.crashLoopReason() != null);

    assertThat(job.status()).isEqualTo(JobStatus.CRASH_LOOPING);
    assertThat(job.rollout().status()).isEqualTo(RolloutStatus.SUCCEEDED);
    assertThat(job.crashLoopReason()).contains("slot 0 has failed", "failed with exit code 7");
    ApiFixture.awaitValue(
        () -> api.sendRequest("GET", "/metrics", null).body(),
        metrics -> metrics.contains("tiller_crash_looping_jobs 1.0"));
    execute(Api.stopJob("crashing", true));
  }

  @Test
  void rolloutThatWaitsSaysWhy() {
    execute(Api.putJob(defineJob("waiting").count(2).build()));
    api.awaitJob("waiting", job -> job.tasks().healthy() == 2);

    execute(
        Api.putJob(
            defineJob("waiting")
                .count(2)
                .env(Map.of("A", "1"))
                .update(new JobDefinition.Update(1, null, null, null, null, "5m", 1))
                .build()));

    JobSummary job = api.awaitJob("waiting", summary -> summary.tasks().running() == 3);
    assertThat(job.rollout().waitReason())
        .isEqualTo("0 of 1 extra slots are healthy, and max_surge is 1");
    assertThat(job.rollout().updatedCount()).isZero();
  }

  @Test
  void planShowsTheDiffAndChangesNothing() {
    execute(Api.putJob(defineJob("planned").count(2).build()));
    api.awaitJob("planned", job -> job.tasks().healthy() == 2);

    JobPlan plan =
        execute(Api.planJob(defineJob("planned").count(3).env(Map.of("A", "1")).build()));

    assertThat(plan.changes())
        .containsExactly(new FieldChange("count", "2", "3"), new FieldChange("env.A", null, "1"));
    assertThat(List.of(plan.placeCount(), plan.replaceCount(), plan.stopCount()))
        .containsExactly(1, 2, 0);
    assertThat(execute(Api.getJob("planned")).summary().version()).isEqualTo(1);
  }

  @Test
  void blockedJobSaysWhy() {
    execute(
        Api.putJob(
            defineJob("oversized")
                .resources(new JobDefinition.Resources(null, "1TiB", null))
                .build()));

    assertThat(api.awaitJob("oversized", job -> job.status() == JobStatus.BLOCKED).blockedReason())
        .contains("memory");
  }

  @Test
  void failedTaskKeepsItsReasonAndExitCode() {
    execute(
        Api.putJob(
            defineJob("failing")
                .type(JobType.BATCH)
                .env(Map.of("TILLER_SIMULATED_RUN_MS", "1", "TILLER_SIMULATED_EXIT_CODE", "7"))
                .restart(new JobDefinition.Restart(2, "10ms", null, null))
                .build()));
    api.awaitJob("failing", job -> job.status() == JobStatus.FAILED);

    List<TaskInfo> tasks = execute(Api.listJobTasks("failing", TaskState.STOPPED)).items();

    assertThat(tasks)
        .hasSize(2)
        .allSatisfy(task -> {
          assertThat(task.stopReason()).isEqualTo("failed");
          assertThat(task.exitCode()).isEqualTo(7);
          assertThat(execute(Api.getTask(task.id()))).isEqualTo(task);
        });
  }

  @Test
  void discoveryListsOnlyHealthyTasks() {
    JobDefinition.Resources resources = new JobDefinition.Resources(null, null, List.of("http"));
    execute(Api.putJob(defineJob("web").count(2).resources(resources).build()));
    execute(
        Api.putJob(
            defineJob("warming")
                .resources(resources)
                .update(new JobDefinition.Update(null, null, null, null, null, "5m"))
                .build()));
    api.awaitJob("web", job -> job.tasks().healthy() == 2);
    api.awaitJob("warming", job -> job.tasks().running() == 1);

    List<String> expected =
        execute(Api.listJobAddresses("web")).items().stream()
            .map(task -> task.address() + ":" + task.ports().get("http"))
            .toList();

    assertThat(expected).hasSize(2);
    assertThat(execute(Api.listPrometheusTargets(null, "http")))
        .flatExtracting(group -> group.targets())
        .isEqualTo(expected);
    assertThat(execute(Api.listJobAddresses("warming")).items()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker-1", "worker-2"})
  void workerFilterOmitsNoEvent(String worker) {
    String name = "on-" + worker;
    var constraint = new JobDefinition.Constraint("name", "=", worker, null);
    execute(Api.putJob(defineJob(name).constraints(List.of(constraint)).build()));
    api.awaitJob(name, job -> job.tasks().healthy() == 1);
    execute(Api.stopJob(name, false));
    api.awaitJob(name, job -> job.status() == JobStatus.STOPPED);

    List<Event> expected = execute(Api.readEvents(null, name, worker, Duration.ZERO)).events();

    assertThat(expected).extracting(Event::type).contains("task.placed", "task.stopped");
    assertThat(execute(Api.readEvents(null, null, worker, Duration.ZERO)).events())
        .containsAll(expected);
  }

  @Test
  void drainNamesTheTaskThatBlocksIt() {
    execute(Api.putJob(defineJob("long-batch").type(JobType.BATCH).build()));
    api.awaitJob("long-batch", job -> job.tasks().running() == 1);
    String worker = execute(Api.listJobTasks("long-batch", null)).items().getFirst().worker();

    execute(Api.drainWorker(worker, "1h"));
    WorkerDetail draining = execute(Api.getWorker(worker));
    execute(Api.drainWorker(worker, "0s"));
    awaitValue(
        () -> execute(Api.getWorker(worker)),
        detail -> detail.summary().drain() == DrainState.DRAINED);
    execute(Api.cancelDrain(worker));

    assertThat(draining.summary().drain()).isEqualTo(DrainState.DRAINING);
    assertThat(draining.blockingTasks())
        .filteredOn(task -> task.job().equals("long-batch"))
        .singleElement()
        .satisfies(task -> assertThat(task.reason()).contains("deadline"));
  }

  @Test
  void eventStreamResumesOnAnyServerWithoutGapsOrRepeats() throws Exception {
    String start = execute(Api.readEvents(null, "observed", null, Duration.ZERO)).cursor();
    try (TillerClient client = api.cluster.createClient(api.cluster.getMembers())) {
      CompletableFuture<EventPage> waiting =
          client.executeAsync(Api.readEvents(start, "observed", null, Duration.ofSeconds(30)));
      execute(
          Api.putJob(
              defineJob("observed")
                  .count(3)
                  .type(JobType.BATCH)
                  .env(Map.of("TILLER_SIMULATED_RUN_MS", "50"))
                  .build()));
      assertThat(waiting.join().events().getFirst().type()).isEqualTo("job.created");
    }
    api.awaitJob("observed", job -> job.status() == JobStatus.COMPLETED);
    List<Event> expected = execute(Api.readEvents(start, "observed", null, Duration.ZERO)).events();

    List<Event> resumed = new ArrayList<>();
    String cursor = start;
    for (int count = 0; count <= expected.size(); count++) {
      EventPage page =
          execute(Api.readEvents(cursor, "observed", null, Duration.ZERO).withPage(1, null));
      resumed.addAll(page.events());
      cursor = page.cursor();
    }

    assertThat(resumed).isEqualTo(expected);
    assertThat(expected)
        .extracting(Event::type)
        .containsSubsequence(
            "job.created",
            "task.placed",
            "task.stopped",
            "task.stopped",
            "task.stopped",
            "job.completed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          PUT    | /v1/jobs/bad | {"command":["run"],"resources":{"memroy":"1GiB"}} | 400 | resources.memroy: unknown field; the nearest valid name is "memory"
          PUT    | /v1/jobs/bad | {"command":["run"],"count":1.5} | 400 | count: expected an integer
          PUT    | /v1/jobs/bad | {"command":["run"],"count":1,"count":2} | 400 | Duplicate
          PUT    | /v1/jobs/bad | {"command":["run"],"name":"other"} | 400 | name: is "other" in the body
          PUT    | /v1/jobs/bad | {"command":["run"]} {} | 400 | one mapping
          PUT    | /v1/jobs/bad | {"command":["run"] | 400 | end-of-input
          PUT    | /v1/jobs/bad | null | 400 | JSON object
          PUT    | /v1/jobs/bad | {} | 400 | command: is required
          PUT    | /v1/jobs/bad?expect_version=1 | {"command":["run"]} | 400 | "expected_version"
          PUT    | /v1/jobs/a%2Fb | {"command":["run"]} | 400 | name: expected
          POST   | /v1/jobs/bad/scale | {} | 400 | count
          POST   | /v1/jobs/bad/scale | {"count":1} | 404 | does not exist
          POST   | /v1/batch/submit | {"jobs":[null]} | 400 | jobs[0]
          DELETE | /v1/jobs/bad?purge=maybe | | 400 | purge: expected one of
          GET    | /v1/jobs?status=unrecognized | | 400 | status: expected one of
          GET    | /v1/jobs?limit=0 | | 400 | limit: must be
          GET    | /v1/tasks/abc | | 400 | id: expected an integer
          GET    | /v1/events?after=999999999999 | | 410 | cursor
          POST   | /v1/jobs | {} | 405 | GET
          GET    | /v1/job | | 404 | /openapi.json
          GET    | /ui/../logback.xml | | 404 | no endpoint
          """)
  void invalidRequestGetsAProblemAndChangesNothing(
      String method, String target, String body, int expectedStatus, String expectedDetail) {
    HttpResponse<String> response = api.sendRequest(method, target, body);

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.headers().firstValue("content-type")).contains("application/problem+json");
    assertThat(parseBody(response).get("detail").asString()).contains(expectedDetail);
    assertThat(parseBody(response).get("outcome").asString()).isEqualTo("refused");
    assertThat(catchFailure(Api.getJob("bad")).getStatus()).isEqualTo(404);
  }

  @Test
  void oversizedBodiesAreRefusedAndTheirBufferIsReleased() {
    String body = " ".repeat(Router.MAX_BODY_BYTES + 1);
    for (int count = 0; count < 10; count++) {
      assertThat(api.sendRequest("PUT", "/v1/jobs/large", body).statusCode()).isEqualTo(413);
    }

    assertThat(
            api.sendRequest(
                    "PUT",
                    "/v1/jobs/large",
                    "{\"command\":[\"run\"],\"count\":0}" + " ".repeat(1 << 20))
                .statusCode())
        .isEqualTo(200);
  }

  @Test
  void burstBeyondTheServersLimitsIsRetriedUntilEveryWriteAppliesOnce() throws Exception {
    execute(
        Api.putJob(
            defineJob("template")
                .type(JobType.BATCH)
                .count(0)
                .parameters(new JobDefinition.Parameters(null, null))
                .build()));
    try (TillerClient client = api.cluster.createClient(api.cluster.getMembers())) {
      List<CompletableFuture<JobChange>> launches =
          IntStream.range(0, 5000)
              .mapToObj(_ -> client.executeAsync(Api.dispatchJob("template", Map.of())))
              .toList();
      launches.forEach(CompletableFuture::join);

      assertThat(client.listAll(Api.listJobs("template@", null, null))).hasSize(5000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2 * Api.MAX_BUFFERED_PAGE_SIZE + 1})
  void copiedListEqualsTheDecodedList(int taskCount) throws Exception {
    String name = "many-" + taskCount;
    execute(
        Api.putJob(
            defineJob(name)
                .count(taskCount)
                .resources(new JobDefinition.Resources("1m", "1MiB", null))
                .build()));
    api.awaitJob(name, job -> job.tasks().healthy() == taskCount);
    try (TillerClient client = api.cluster.createClient(api.cluster.getMembers())) {
      var json = new ByteArrayOutputStream();

      client.copyAll(Api.listJobTasks(name, null), json::writeBytes);

      assertThat(ApiJson.MAPPER.readValue(json.toByteArray(), TaskInfo[].class))
          .hasSize(taskCount)
          .isEqualTo(client.listAll(Api.listJobTasks(name, null)).toArray())
          .isEqualTo(client.listAll(Api.listNewestJobTasks(name)).reversed().toArray());
      // The same list as one streamed HTTP/1.1 response. The scans above may exhaust the budget.
      HttpResponse<String> response =
          awaitValue(
              () -> api.sendRequest("GET", "/v1/tasks?limit=250000&job=" + name, null),
              reply -> reply.statusCode() != 429);
      assertThat(response.statusCode()).as(response::body).isEqualTo(200);
      assertThat(
              ApiFixture.parseBody(response)
                  .get("items")
                  .equals(ApiJson.MAPPER.readTree(json.toByteArray())))
          .isTrue();
    }
    execute(Api.stopJob(name, true));
  }

  private static <T> T execute(ApiRequest<T> request) {
    return api.cluster.execute(request);
  }

  private static TillerException catchFailure(ApiRequest<?> request) {
    return catchThrowableOfType(TillerException.class, () -> execute(request));
  }
}
