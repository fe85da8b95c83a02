package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.RolloutStatus;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import dev.tiller.client.model.WorkerRemoval;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.EndedTask;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.LostTask;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.AuditLog;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.secrets.SecretsKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What events, plans, metrics, discovery and the audit log say of the state. */
class StateViewsApiTest {
  private static ApiFixture api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @Test
  void taskThatARolloutReplacesGetsAStoppingEvent() {
    putJob(
        "replaced",
        "\"shutdown_delay\": \"10m\", \"lease\": \"5m\", \"update\": {\"min_healthy\": \"0s\"}");
    api.awaitJob("replaced", job -> job.rollout().status() == RolloutStatus.SUCCEEDED);
    long taskId = listTasks("replaced").getFirst().id();

    api.cluster.execute(Api.restartJob("replaced"));
    awaitValue(() -> api.cluster.execute(Api.getTask(taskId)).state(), TaskState.STOPPING::equals);

    assertThat(readJson("/v1/events?job=replaced").get("events").values())
        .filteredOn(event -> event.path("task_id").asLong(0) == taskId)
        .extracting(event -> event.get("type").asString())
        .endsWith("task.stopping");
  }

  @Test
  void templateWithABlockedChildRanksBeforeHealthyJobs() {
    api.sendRequest("PUT", "/v1/namespaces/ranked", "{}");
    api.sendRequest(
        "POST",
        "/v1/batch/submit?namespace=ranked",
        """
        {"jobs": [{"name": "large", "command": ["run"], "count": 3},
          {"name": "report", "type": "batch", "command": ["run"], "resources": {"cpu": "999"},
           "parameters": {"optional": ["A"]}}]}
        """);
    String child =
        api.cluster.execute(Api.dispatchJob("report", Map.of()).withNamespace("ranked")).name();

    awaitValue(
        () -> api.sendRequest("GET", "/metrics?namespace=ranked&job_limit=1", null).body(),
        metrics -> metrics.contains("job_name=\"report\""));
    for (String name : List.of(child, "report", "large")) {
      api.cluster.execute(Api.stopJob(name, true).withNamespace("ranked"));
    }
  }

  @Test
  void lostTaskIsListedAlthoughNoRetainedEntryHasIt() {
    var end = TaskEnd.newBuilder().setTaskId(987_654).setWorkerId(11).setReason(StopReason.LOST);
    commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(
                createWorker(11, "silent").toBuilder()
                    .addLostTasks(LostTask.newBuilder().setJobName("moved").setEnd(end))));

    assertThat(readJson("/v1/tasks?worker=silent&state=stopped").findValuesAsString("stop_reason"))
        .containsExactly("lost");
    assertThat(api.cluster.execute(Api.getTask(987_654)).worker()).isEqualTo("silent");
  }

  @Test
  void taskKeepsItsTagsUntilACanarysVersionReplacesIt() {
    String fields =
        "\"count\": 2, \"lease\": \"%s\", \"tags\": [\"%s\"], \"update\": {\"canary\": 1, \"min_healthy\": \"0s\"}";
    putJob("retagged", fields.formatted("5m", "first"));
    api.awaitJob("retagged", job -> job.rollout().status() == RolloutStatus.SUCCEEDED);
    putJob("retagged", fields.formatted("5m", "old"));
    api.awaitJob("retagged", job -> job.rollout().status() == RolloutStatus.SUCCEEDED);

    putJob("retagged", fields.formatted("4m", "new"));
    api.awaitJob("retagged", job -> job.rollout().status() == RolloutStatus.AWAITING_PROMOTION);

    for (String tag : List.of("old", "new")) {
      assertThat(readJson("/v1/jobs/retagged/addresses?tag=" + tag).findValues("tags"))
          .extracting(JsonNode::toString)
          .containsExactly("[\"" + tag + "\"]");
    }
    putJob("retagged", fields.formatted("4m", "new\", \"public"));
    assertThat(readJson("/v1/jobs/retagged/addresses?tag=public").findValues("tags"))
        .extracting(JsonNode::toString)
        .containsExactlyInAnyOrder("[\"old\",\"public\"]", "[\"new\",\"public\"]");
  }

  @Test
  void changeOfTagsAloneOutlastsThePruningOfTheHistory() {
    String fields =
        "\"count\": 2, \"lease\": \"%s\", \"tags\": [\"%s\"], \"priority\": %d,"
            + " \"update\": {\"canary\": 1, \"min_healthy\": \"0s\"}";
    putJob("pruned", fields.formatted("5m", "public", 1));
    api.awaitJob("pruned", job -> job.rollout().status() == RolloutStatus.SUCCEEDED);
    putJob("pruned", fields.formatted("4m", "public", 1));
    api.awaitJob("pruned", job -> job.rollout().status() == RolloutStatus.AWAITING_PROMOTION);

    for (int priority = 2; priority <= 20; priority++) {
      String tag = priority < 10 ? "public" : "internal";
      putJob("pruned", fields.formatted("4m", tag, priority));

      assertThat(readJson("/v1/jobs/pruned/addresses").findValues("tags"))
          .as("priority=%d", priority)
          .extracting(JsonNode::toString)
          .containsExactly("[\"" + tag + "\"]", "[\"" + tag + "\"]");
    }
    // The last six and the stable one.
    assertThat(readJson("/v1/jobs/pruned/versions").path("items")).hasSize(7);
  }

  @Test
  void jobListsNoTaskOfAPurgedJobOfItsName() {
    putJob("reused", "\"count\": 1");
    long taskId = awaitValue(() -> listTasks("reused"), tasks -> !tasks.isEmpty()).getFirst().id();
    api.cluster.execute(Api.stopJob("reused", true));
    awaitValue(() -> api.cluster.execute(Api.getTask(taskId)).state(), TaskState.STOPPED::equals);

    putJob("reused", "\"count\": 0");

    assertThat(listTasks("reused")).isEmpty();
    for (int priority = 1; priority <= 20; priority++) {
      putJob("reused", "\"count\": 0, \"priority\": " + priority);
    }
    assertThat(listTasks("reused")).isEmpty();
  }

  @Test
  void eventsOfARemovedWorkerKeepItsName() {
    Worker worker = createWorker(7, "removed");
    commitTransaction(Transaction.newBuilder().addPutWorkers(worker));
    var ended = EndedTask.newBuilder().setEnd(TaskEnd.newBuilder().setTaskId(1).setWorkerId(7));
    commitTransaction(
        Transaction.newBuilder()
            .setRepair(true)
            .addJobWrites(
                JobWrite.newBuilder().setName("gone").addEndedTasks(ended).setDeleteJob(true)));
    commitTransaction(Transaction.newBuilder().addDeletedWorkerIds(7));
    commitTransaction(Transaction.newBuilder().addPutWorkers(createWorker(7, "successor")));

    assertThat(readJson("/v1/events?worker=removed").findValuesAsString("type"))
        .containsExactly("worker.enrolled", "task.stopped", "worker.removed");
    assertThat(readJson("/v1/events?worker=successor").findValuesAsString("type"))
        .containsExactly("worker.enrolled");
  }

  @Test
  void repeatedRemovalOfAWorkerListsTheSameVolumes() {
    var volume = VolumeManifest.newBuilder().setId(5).setJobName("db");
    commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(createWorker(9, "holder").toBuilder().addUnclaimedVolumes(volume)));
    var request = Api.removeWorker("holder").withIdempotencyKey("removal");

    WorkerRemoval first = api.cluster.execute(request);

    assertThat(first.volumes()).hasSize(1);
    assertThat(api.cluster.execute(request)).isEqualTo(first);
  }

  @Test
  void auditOfAJobOmitsTheSecretOfItsName() {
    putJob("db", "\"count\": 0");
    api.cluster.execute(Api.putSecret("db", "value"));
    api.cluster.execute(Api.deleteSecret("db"));

    assertThat(readJson("/v1/audit?job=db").findValuesAsString("action"))
        .containsExactly("put_job");
  }

  /** A partitioned round seals a chunk after its last record, and so leaves no open one. */
  @Test
  void auditPagesContinueWithoutOpenRecords() {
    putJob("sealed-1", "\"count\": 0");
    putJob("sealed-2", "\"count\": 0");
    AuditLog log = getNode().getLocalState().getAuditLog();
    AuditChunk.Builder chunk =
        AuditChunk.newBuilder()
            .setFirstNumber(log.getFirstOpenNumber())
            .setRecordCount((int) log.openRecords().size())
            .setLastRecordedAtMs(log.openRecords().last().getRecordedAtMs())
            .setData(AuditLog.compressRecords(log.openRecords()));
    commitTransaction(
        Transaction.newBuilder().setAudit(AuditWrite.newBuilder().setSealedChunk(chunk)));

    String pageToken = readJson("/v1/audit?limit=1").required("next_page_token").asString();

    assertThat(readJson("/v1/audit?limit=1&page_token=" + pageToken).findValuesAsString("subject"))
        .containsExactly("sealed-1");
  }

  @Test
  void jobThatWaitsForADependencyIsNotCountedAsBlocked() {
    putJob("dependent", "\"type\": \"batch\", \"depends_on\": [\"absent\"]");
    api.awaitJob("dependent", job -> job.blockedReason() != null);
    String jobCountSample = "tiller_jobs %d.0".formatted(readJson("/v1/jobs").get("total").asInt());

    assertThat(
            awaitValue(
                () -> api.sendRequest("GET", "/metrics", null).body(),
                text -> text.contains(jobCountSample)))
        .contains("tiller_blocked_jobs 0.0");
  }

  @Test
  void planCountsTheWorkersOnWhichASystemJobDoesNotFit() {
    String body =
        "{\"type\": \"system\", \"command\": [\"run\"], \"resources\": {\"cpu\": \"64\"}}";

    JsonNode plan =
        parseBody(
            awaitValue(
                () -> api.sendRequest("POST", "/v1/jobs/large/plan", body),
                reply -> reply.statusCode() != 429));

    assertThat(plan.get("blocked_count").asInt()).as(plan.toString()).isEqualTo(2);
  }

  @Test
  void drainingWorkerIsRenderedOffTheEventLoop() {
    Worker.Builder worker = createWorker(8, "draining").toBuilder().setDrainDeadlineAtMs(1);
    commitTransaction(Transaction.newBuilder().addPutWorkers(worker));

    assertReadIsALookup("/v1/workers/draining");
  }

  @Test
  void rolloutWithRegexpsIsRenderedOffTheEventLoop() {
    putJob(
        "matched",
        """
        "update": {"min_healthy": "4m"},
        "constraints": [{"attribute": "name", "operator": "regexp", "value": "w.*"}]
        """);

    assertReadIsALookup("/v1/jobs/matched");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"secrets\": {\"A\": \"used\"}",
        "\"files\": [{\"path\": \"a\", \"template\": \"{{secrets.used}}\"}]"
      })
  void secretOfAnActiveJobIsDeletedOnlyByForce(String fields) {
    api.cluster.execute(Api.putSecret("used", "value"));
    putJob("user", "\"count\": 0, " + fields);

    assertThat(api.sendRequest("DELETE", "/v1/secrets/used", null).body())
        .contains("409", "job=user");
    assertThat(api.sendRequest("DELETE", "/v1/secrets/used?force=true", null).body())
        .contains("updated");

    api.cluster.execute(Api.putSecret("used", "value"));
    api.cluster.execute(Api.stopJob("user", false));
    assertThat(api.sendRequest("DELETE", "/v1/secrets/used", null).body()).contains("updated");
  }

  @Test
  void serverWithAnotherSecretsKeyIsNotReady() throws IOException {
    api.cluster.execute(Api.putSecret("sealed", "value"));
    Path file =
        api.cluster.getFiles().getConfigFile(1).resolveSibling("tls").resolve(SecretsKey.FILE_NAME);
    Path original = Files.move(file, file.resolveSibling("original.key"));
    try {
      SecretsKey.generateKey().writeTo(file);
      awaitValue(
          () -> api.sendRequest("GET", "/health/ready", null).body(),
          body -> body.contains("another secrets.key"));
    } finally {
      Files.move(original, file, StandardCopyOption.REPLACE_EXISTING);
    }
    awaitValue(
        () -> api.sendRequest("GET", "/health/ready", null).statusCode(), status -> status == 200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{{}}",
        "{{ }}",
        "a {{secrets.a",
        "{{secrets.a} b",
        "{{address}}",
        "{{^services.a}}{{slot}}{{/services.a}}",
        "{{ports.http}}"
      })
  void templateThatCannotRenderIsRefused(String template) {
    String body =
        "{\"command\": [\"run\"], \"count\": 0, \"files\": [{\"path\": \"a\", \"template\": \"%s\"}]}"
            .formatted(template);

    assertThat(api.sendRequest("PUT", "/v1/jobs/templated", body).body())
        .contains("\"status\":400", "files[0].template");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{{=<% %>=}}{{ <%secrets.a%>",
        "{{{secrets.a}}}",
        "{ {{secrets.a}} }",
        "{{! note }}",
        "{{#services.a}}{{^-first}},{{/-first}}{{slot}}{{/services.a}}"
      })
  void unusualTemplateIsAccepted(String template) {
    putJob(
        "unusual",
        "\"count\": 0, \"files\": [{\"path\": \"a\", \"template\": \"%s\"}]".formatted(template));

    assertThat(readJson("/v1/jobs/unusual").at("/definition/files/0/template").asString())
        .isEqualTo(template);
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, /v1/jobs/compiled, '%s', PARSERS",
    "POST, /v1/batch/submit, '{\"jobs\": [%s]}', PARSERS",
    "POST, /v1/jobs/compiled/plan, '%s', LOOKUPS"
  })
  void regexpOfASmallBodyIsCompiledOffTheEventLoop(
      String method, String target, String bodyFormat, ShareMeters.Resource resource) {
    String job =
        """
        {"name": "compiled", "command": ["run"],
         "constraints": [{"attribute": "name", "operator": "regexp", "value": "a{501}"}]}
        """;
    LongAdder servedCount = getServedCount(resource);
    long startCount = servedCount.sum();

    assertThat(api.sendRequest(method, target, bodyFormat.formatted(job)).body())
        .contains("the regexp compiles to");

    assertThat(servedCount.sum()).isGreaterThan(startCount);
  }

  private static LongAdder getServedCount(ShareMeters.Resource resource) {
    return getNode().getShares().meters().getMeter(resource, new Flow("default", "")).servedCount;
  }

  private static void assertReadIsALookup(String target) {
    LongAdder lookupCount = getServedCount(ShareMeters.Resource.LOOKUPS);
    long startCount = lookupCount.sum();

    readJson(target);

    assertThat(lookupCount.sum()).isGreaterThan(startCount);
  }

  private static Worker createWorker(int id, String name) {
    return Worker.newBuilder()
        .setId(id)
        .setStatus(Worker.Status.DOWN)
        .setInfo(WorkerInfo.newBuilder().setName(name))
        .build();
  }

  private static void commitTransaction(Transaction.Builder transaction) {
    getNode().commitTransaction(_ -> transaction.build());
    // The read's barrier follows the transaction.
    readJson("/v1/namespaces");
  }

  private static ServerNode getNode() {
    return api.cluster.getServer(1).getNode();
  }

  private static void putJob(String name, String fields) {
    String body = "{\"name\": \"%s\", \"command\": [\"run\"], %s}".formatted(name, fields);
    api.cluster.execute(Api.putJob(ApiJson.MAPPER.readValue(body, JobDefinition.class)));
  }

  private static List<TaskInfo> listTasks(String jobName) {
    return api.cluster.execute(Api.listJobTasks(jobName, null)).items();
  }

  private static JsonNode readJson(String target) {
    return parseBody(
        awaitValue(() -> api.sendRequest("GET", target, null), reply -> reply.statusCode() == 200));
  }
}
