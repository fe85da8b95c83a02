package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.defineJob;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.model.AuditEntry;
import dev.tiller.client.model.AuditPage;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.NamespaceDefinition;
import dev.tiller.client.model.NamespaceDefinition.Amounts;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import dev.tiller.client.model.TokenRole;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Token;
import dev.tiller.protocol.tls.Secrets;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two teams on one cluster: "billing" runs the job "ledger", and "routing" has a limited token. */
class NamespaceApiTest {
  private static final String JOB = "{\"command\":[\"run\"],\"count\":0%s}";

  private static ApiFixture api;
  private static String routingToken;
  private static TaskInfo ledgerTask;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
    execute(Api.putNamespace("routing", new NamespaceDefinition(new Amounts("2", "4GiB"), 60)));
    execute(Api.putNamespace("billing", new NamespaceDefinition(null, null)));
    routingToken =
        execute(Api.createToken("routing-ci", TokenRole.DEPLOY, null, List.of("routing"))).secret();
    var resources = new JobDefinition.Resources(null, null, List.of("http"));
    execute(Api.putJob(defineJob("ledger").namespace("billing").resources(resources).build()));
    api.sendRequest("PUT", "/v1/secrets/ledger?namespace=billing", "{\"value\":\"1\"}");
    ledgerTask = awaitHealthyTask("billing", "ledger", 0);
    // This also puts the task into the server's cache of locations.
    execute(Api.getTask(ledgerTask.id()));
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @Test
  void noOperationShowsOrChangesAnotherTeamsJob() {
    for (var path :
        parseBody(api.sendRequest("GET", "/openapi.json", null)).get("paths").properties()) {
      for (String method : path.getValue().propertyNames()) {
        for (String name : List.of("ledger", "billing%2Fledger", ledgerTask.worker())) {
          for (String query :
              List.of("", "?namespace=billing", "?namespace=routing", "?namespace=*")) {
            String target =
                path.getKey().replace("{name}", name).replace("{id}", "" + ledgerTask.id()) + query;
            HttpResponse<String> response =
                sendAsRouting(method.toUpperCase(Locale.ROOT), target, null);

            if (response.statusCode() == 200 && !method.equals("delete")) {
              assertThat(response.body())
                  .as("%s %s", method, target)
                  .doesNotContain("ledger", "billing");
              assertThat(target).doesNotStartWith("/v1/tasks/");
            }
          }
        }
      }
    }
    String foreignJob = JOB.formatted(",\"name\":\"ledger\",\"namespace\":\"billing\"");
    assertThat(sendAsRouting("PUT", "/v1/jobs/ledger", foreignJob).statusCode()).isEqualTo(403);
    assertThat(sendAsRouting("POST", "/v1/jobs/ledger/plan", foreignJob).statusCode())
        .isEqualTo(403);
    assertThat(sendAsRouting("POST", "/v1/batch/submit", "{\"jobs\":[" + foreignJob + "]}").body())
        .contains("403");
    assertThat(
            sendAsRouting(
                    "POST",
                    "/v1/batch/delete?namespace=routing",
                    "{\"names\":[\"billing/ledger\"]}")
                .body())
        .contains("400");

    assertThat(execute(Api.listJobTasks("ledger", null).withNamespace("billing")).items())
        .containsExactly(ledgerTask);
    for (String target :
        List.of(
            "/v1/secrets",
            "/v1/jobs?prefix=ledger",
            "/v1/tasks",
            "/v1/events?limit=10000",
            "/v1/discovery/prometheus",
            "/metrics")) {
      assertThat(
              api.sendRequest(
                      "GET", target + (target.contains("?") ? "&" : "?") + "namespace=*", null)
                  .body())
          .as(target)
          .contains("\"ledger\"", "\"billing\"");
    }
  }

  @Test
  void weightIsStoredAndDefaultsToOne() {
    execute(Api.putNamespace("weighted", new NamespaceDefinition(null, null, 20)));
    assertThat(execute(Api.getNamespace("weighted")).weight()).isEqualTo(20);
    assertThat(api.sendRequest("GET", "/v1/audit", null).body()).contains("weight=20");
    execute(Api.putNamespace("weighted", new NamespaceDefinition(null, null)));
    assertThat(execute(Api.getNamespace("weighted")).weight()).isEqualTo(1);
    assertThat(api.sendRequest("PUT", "/v1/namespaces/weighted", "{\"weight\": 0}").body())
        .contains("weight", "1000");
    execute(Api.deleteNamespace("weighted"));
  }

  @Test
  void readInProgressIsRetryableWhenItsTokenLosesAnotherNamespace() {
    execute(Api.putNamespace("kept", new NamespaceDefinition(null, null)));
    execute(Api.putNamespace("dropped", new NamespaceDefinition(null, null)));
    String token =
        execute(Api.createToken("narrowed", TokenRole.READ, null, List.of("kept", "dropped")))
            .secret();
    String target = "/v1/events?namespace=kept&job=absent";
    LongAdder pollCount =
        api.cluster
            .getServer(1)
            .getNode()
            .getShares()
            .meters()
            .getMeter(ShareMeters.Resource.LONG_POLLS, new Flow("kept", "narrowed"))
            .servedCount;
    var poll =
        CompletableFuture.supplyAsync(
            () -> api.sendTo(1, token, "GET", target + "&wait_ms=30000", null));
    awaitValue(pollCount::sum, count -> count > 0);

    execute(Api.deleteNamespace("dropped"));

    assertThat(poll.join().body()).contains("\"status\":503", "repeat the request");
    awaitValue(() -> api.sendTo(1, token, "GET", target, null).statusCode(), code -> code == 200);
  }

  @Test
  void nothingOfADeletedNamespacePassesToItsSuccessor() {
    var unlimited = new NamespaceDefinition(null, null);
    execute(Api.putNamespace("reused", unlimited));
    String oldToken =
        execute(Api.createToken("predecessor", TokenRole.DEPLOY, null, List.of("reused"))).secret();
    String wideToken =
        execute(Api.createToken("wide", TokenRole.READ, null, List.of("reused", "routing")))
            .secret();
    execute(Api.putJob(defineJob("former").namespace("reused").shutdownDelay("1h").build()));
    TaskInfo task = awaitHealthyTask("reused", "former", 0);
    execute(Api.getTask(task.id()));
    execute(Api.stopJob("former", true).withNamespace("reused"));
    execute(Api.deleteNamespace("reused"));
    execute(Api.putNamespace("reused", unlimited));
    String newToken =
        execute(Api.createToken("successor", TokenRole.DEPLOY, null, List.of("reused"))).secret();
    api.sendTo(1, newToken, "PUT", "/v1/jobs/current?namespace=reused", JOB.formatted(""));

    assertThat(api.sendTo(1, oldToken, "GET", "/v1/jobs?namespace=reused", null).statusCode())
        .isEqualTo(401);
    assertThat(api.sendTo(1, wideToken, "GET", "/v1/jobs?namespace=reused", null).statusCode())
        .isEqualTo(403);
    assertThat(api.sendTo(1, wideToken, "GET", "/v1/jobs?namespace=routing", null).statusCode())
        .isEqualTo(200);
    for (String path :
        List.of("/v1/audit", "/v1/events", "/v1/tasks", "/v1/workers/" + task.worker())) {
      String target = path.startsWith("/v1/workers") ? path : path + "?namespace=reused";
      assertThat(api.sendRequest("GET", target, null).body()).as(path).contains("former");
      HttpResponse<String> response = api.sendTo(1, newToken, "GET", target, null);
      assertThat(response.statusCode()).isEqualTo(200);
      assertThat(response.body()).as(path).doesNotContain("former");
    }
    for (String path : List.of("/v1/audit", "/v1/events")) {
      assertThat(api.sendTo(1, newToken, "GET", path + "?namespace=reused", null).body())
          .contains("current");
    }
    assertThat(
            api.sendTo(1, newToken, "GET", "/v1/tasks/" + task.id() + "/logs", null).statusCode())
        .isEqualTo(404);

    execute(Api.forceStopTask(task.id()));
    awaitValue(() -> execute(Api.getTask(task.id())).state(), state -> state == TaskState.STOPPED);
    // The former job's records are deleted before those of a job that is purged later.
    execute(Api.stopJob("current", true).withNamespace("reused"));
    String events =
        awaitValue(
            () -> api.sendTo(1, newToken, "GET", "/v1/events?namespace=reused", null).body(),
            body -> body.contains("job.deleted"));
    assertThat(events).doesNotContain("former");
  }

  @Test
  void oneNameIsASeparateJobInEachNamespace() {
    sendAsRouting("PUT", "/v1/jobs/twin?namespace=routing", JOB.formatted(",\"priority\":1"));
    execute(Api.putJob(defineJob("twin").count(0).priority(2).build()));

    assertThat(execute(Api.listJobs("twin", null, null).withNamespace("*")).items())
        .extracting(JobSummary::namespace, JobSummary::name, JobSummary::priority)
        .containsExactlyInAnyOrder(tuple("routing", "twin", 1), tuple("default", "twin", 2));
    assertThat(execute(Api.listJobs("twin", null, null)).items()).hasSize(1);
    assertThat(
            sendAsRouting(
                    "PUT",
                    "/v1/jobs/twin?namespace=routing",
                    JOB.formatted(",\"namespace\":\"default\""))
                .statusCode())
        .isEqualTo(400);
  }

  @Test
  void limitsApplyToPutsAndPlans() {
    for (String request : List.of("PUT /v1/jobs/large", "POST /v1/jobs/large/plan")) {
      String method = request.substring(0, request.indexOf(' '));
      String target = request.substring(method.length() + 1) + "?namespace=routing";

      assertThat(sendAsRouting(method, target, JOB.formatted(",\"priority\":1000")).body())
          .contains("403", "max_priority=60");
      assertThat(
              sendAsRouting(
                      method, target, "{\"command\":[\"run\"],\"resources\":{\"memory\":\"5GiB\"}}")
                  .body())
          .contains("409", "memory quota");
    }
    assertThat(
            api.sendRequest("PUT", "/v1/jobs/large?namespace=absent", JOB.formatted(""))
                .statusCode())
        .isEqualTo(404);
    assertThat(
            api.sendRequest(
                    "POST",
                    "/v1/tokens",
                    "{\"name\":\"t\",\"role\":\"admin\",\"namespaces\":[\"routing\"]}")
                .statusCode())
        .isEqualTo(400);
  }

  @Test
  void tokenFromBeforeNamespacesWorksOnlyInDefault() {
    Token.Builder token =
        Token.newBuilder()
            .setName("old")
            .setRole(Token.Role.DEPLOY)
            .setHash(Secrets.hashSecret("old"));
    api.cluster
        .getServer(1)
        .getNode()
        .submitCommand(Command.newBuilder().setPutToken(token).build())
        .join();

    assertThat(api.sendTo(1, "old", "PUT", "/v1/jobs/old", JOB.formatted("")).statusCode())
        .isEqualTo(200);
    assertThat(api.sendTo(1, "old", "GET", "/v1/jobs?namespace=billing", null).statusCode())
        .isEqualTo(403);
  }

  @Test
  void dependenciesAndChildrenStayInTheirNamespace() {
    var parameters = new JobDefinition.Parameters(null, null);
    Map<String, String> env = Map.of("TILLER_SIMULATED_RUN_MS", "1");
    execute(
        Api.putJob(
            defineJob("first")
                .namespace("routing")
                .type(JobType.BATCH)
                .env(env)
                .parameters(parameters)
                .build()));
    String child = execute(Api.dispatchJob("first", Map.of()).withNamespace("routing")).name();
    execute(
        Api.putJob(
            defineJob("second")
                .namespace("routing")
                .type(JobType.BATCH)
                .env(env)
                .dependsOn(List.of("first"))
                .build()));

    var second =
        awaitValue(
            () -> execute(Api.getJob("second").withNamespace("routing")),
            job -> job.summary().status() == JobStatus.COMPLETED);

    assertThat(second.definition().dependsOn()).containsExactly("first");
    assertThat(execute(Api.getJob("first").withNamespace("routing")).lastChild())
        .isEqualTo(child)
        .startsWith("first@");
  }

  @Test
  void historyAndAuditNameTheTokenOfEachChange() {
    sendAsRouting(
        "PUT",
        "/v1/jobs/web?namespace=routing",
        "{\"command\":[\"run\"],\"update\":{\"min_healthy\":\"0s\"}}");
    TaskInfo first = awaitHealthyTask("routing", "web", 0);
    sendAsRouting("POST", "/v1/tasks/" + first.id() + "/stop", null);
    TaskInfo second = awaitHealthyTask("routing", "web", first.id());
    execute(Api.restartJob("web").withNamespace("routing"));
    awaitHealthyTask("routing", "web", second.id());
    sendAsRouting("POST", "/v1/jobs/web/scale?namespace=routing", "{\"count\": 1}");

    assertThat(execute(Api.getTask(first.id())).stopReason()).isEqualTo("stopped_by_user");
    assertThat(execute(Api.listJobVersions("web").withNamespace("routing")).items())
        .extracting(JobRevision::token, JobRevision::restart)
        .containsExactly(tuple("initial-admin", true), tuple("routing-ci", false));
    assertThat(execute(Api.listAuditEntries("web", null, null, null)).items())
        .extracting(
            AuditEntry::token, AuditEntry::action, AuditEntry::namespace, AuditEntry::version)
        .containsExactly(
            tuple("initial-admin", "restart_job", "routing", 2L),
            tuple("routing-ci", "stop_task", "routing", 1L),
            tuple("routing-ci", "put_job", "routing", 1L));
    assertThat(api.sendRequest("GET", "/v1/audit?limit=10000", null).body())
        .contains("put_token", "put_namespace");
    assertThat(sendAsRouting("GET", "/v1/audit?limit=10000", null).body())
        .doesNotContain("put_token");
  }

  @Test
  void auditPagesAndJobMetricsCoverManyJobsWithinTheirLimits() {
    execute(Api.putNamespace("bulk", new NamespaceDefinition(null, null)));
    List<String> names = IntStream.range(0, 1000).mapToObj(index -> "job-" + index).toList();
    execute(
        Api.putJobs(names.stream().map(name -> defineJob(name).count(0).build()).toList())
            .withNamespace("bulk"));
    var oversized = new JobDefinition.Resources(null, "1TiB", null);
    execute(Api.putJob(defineJob("stuck").namespace("bulk").resources(oversized).build()));

    List<String> subjects = new ArrayList<>();
    String pageToken = null;
    do {
      AuditPage page =
          execute(
              Api.listAuditEntries(null, null, null, null)
                  .withNamespace("bulk")
                  .withPage(77, pageToken));
      page.items().forEach(entry -> subjects.add(entry.subject()));
      pageToken = page.nextPageToken();
    } while (pageToken != null);
    String metrics =
        awaitValue(
            () -> api.sendRequest("GET", "/metrics?namespace=bulk", null).body(),
            text -> text.contains("status=\"blocked\""));

    assertThat(subjects).hasSize(1001).startsWith("stuck").containsAll(names);
    assertThat(metrics.lines())
        .contains(
            "tiller_job_desired_tasks{namespace=\"bulk\",job_name=\"stuck\"} 1",
            "tiller_namespace_jobs{namespace=\"bulk\"} 1001",
            "tiller_job_metrics_omitted_jobs 501")
        .filteredOn(line -> line.startsWith("tiller_job_version"))
        .hasSize(500);
  }

  private static TaskInfo awaitHealthyTask(String namespace, String job, long afterId) {
    return awaitValue(
            () -> execute(Api.listNewestJobTasks(job).withNamespace(namespace)).items(),
            tasks ->
                !tasks.isEmpty() && tasks.getFirst().healthy() && tasks.getFirst().id() > afterId)
        .getFirst();
  }

  private static HttpResponse<String> sendAsRouting(String method, String target, String body) {
    return api.sendTo(1, routingToken, method, target, body);
  }

  private static <T> T execute(ApiRequest<T> request) {
    return api.cluster.execute(request);
  }
}
