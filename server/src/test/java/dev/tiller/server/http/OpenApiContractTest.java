package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.parseBody;
import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.RolloutStatus;
import dev.tiller.server.secrets.SecretsKey;
import java.io.File;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Holds the document that a real server publishes against what that server does. */
class OpenApiContractTest {
  private static final String SERVICE =
      """
      {"command": ["run"], "count": 2, "env": {"RELEASE": "%d"}, "resources": {"ports": ["http"]},
       "constraints": [{"attribute": "datacenter", "operator": "in", "values": ["dc1"]}],
       "health_check": {"type": "http", "interval": "100ms"}, "update": {"canary": 1, "min_healthy": "0s"}}
      """;

  private record Operation(String method, String path, JsonNode description) {}

  private static ApiFixture api;
  private static JsonNode document;

  private final Map<String, Operation> operations = new HashMap<>();
  private final Set<String> calledIds = new TreeSet<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 1);
    document = parseBody(api.sendRequest("GET", "/openapi.json", null));
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @Test
  void everyOperationMatchesItsSchemas() {
    document
        .get("paths")
        .forEachEntry((path, methods) ->
            methods.forEachEntry((method, description) ->
                operations.put(
                    description.get("operationId").asString(),
                    new Operation(method.toUpperCase(Locale.ROOT), path, description))));

    callOperation("putJob", "web", SERVICE.formatted(1), 200);
    api.awaitJob("web", job -> job.rollout().status() == RolloutStatus.SUCCEEDED);
    callOperation("planJob", "web", SERVICE.formatted(2), 200);
    callOperation("putJob", "web", SERVICE.formatted(2), 200);
    api.awaitJob("web", job -> job.rollout().status() == RolloutStatus.AWAITING_PROMOTION);
    assertThat(
            api.sendRequest("POST", "/v1/jobs/web/promote?expected_version=1", null).statusCode())
        .isEqualTo(409);
    callOperation("promoteJob", "web", null, 200);
    callOperation("rebalanceJob", "web", null, 200);
    callOperation("revertJob", "web", "{\"version\": 1}", 200);
    callOperation("scaleJob", "web", "{\"count\": 3}", 200);
    api.awaitJob(
        "web",
        job -> job.rollout().status() == RolloutStatus.SUCCEEDED && job.tasks().healthy() == 3);
    callOperation(
        "putJobs",
        "",
        """
        {"jobs": [{"name": "invalid"}, {"name": "nightly", "type": "batch", "command": ["run"],
          "schedule": {"cron": "0 1 * * *"}, "parameters": {"optional": ["A"]}}]}
        """,
        200);
    callOperation("recordSelection", "", "{\"names\": [\"web\"]}", 200);
    callOperation("dispatchJob", "nightly", "{\"parameters\": {\"A\": \"1\"}}", 200);
    callOperation("getJob", "nightly", null, 200);
    for (String id :
        List.of(
            "getJob",
            "listJobs",
            "listJobVersions",
            "listJobTasks",
            "listTasks",
            "listJobAddresses",
            "listPrometheusTargets",
            "listExports",
            "getTraefikConfiguration",
            "listWorkers",
            "getCluster",
            "getActivity",
            "listRepairs",
            "getBackup",
            "listTokens",
            "getOwnToken",
            "readEvents",
            "checkLiveness",
            "checkReadiness",
            "getMetrics",
            "getOpenApiDocument")) {
      callOperation(id, "web", null, 200);
    }
    String taskId =
        parseBody(api.sendRequest("GET", "/v1/jobs/web/tasks?state=running", null))
            .at("/items/0/id")
            .asString();
    callOperation("getTask", taskId, null, 200);
    callOperation("readTaskLog", taskId, null, 200);
    callOperation("getTaskUsage", taskId, null, 200);
    callOperation("listTaskUsage", "", null, 200);
    callOperation("listPrometheusWorkers", "", null, 200);
    callOperation("getWorkerMetrics", "worker-1", null, 502);
    callOperation("execInTask", taskId, "{\"command\": [\"true\"]}", 502);
    callOperation("stopTask", taskId, null, 200);
    callOperation("restartJob", "web", null, 200);
    callOperation(
        "putNamespace", "team", "{\"quota\": {\"cpu\": \"2\"}, \"max_priority\": 60}", 200);
    callOperation("updateNamespace", "team", "{\"weight\": 5}", 200);
    for (String id :
        List.of("getNamespace", "listNamespaces", "deleteNamespace", "listAuditEntries")) {
      callOperation(id, "team", null, 200);
    }
    callOperation("putResource", "seats", "{\"limit\": 5}", 200);
    callOperation("listResources", "", null, 200);
    callOperation("deleteResource", "seats", null, 200);
    callOperation("drainWorker", "worker-1", "{\"deadline\": \"1h\"}", 200);
    callOperation("getWorker", "worker-1", null, 200);
    callOperation("cordonWorker", "worker-1", null, 200);
    callOperation("uncordonWorker", "worker-1", null, 200);
    callOperation("cancelDrain", "worker-1", null, 200);
    callOperation("removeWorker", "worker-1", null, 409);
    callOperation("revokeWorker", "worker-1", null, 200);
    callOperation(
        "createToken",
        "",
        "{\"name\": \"ci\", \"role\": \"deploy\", \"expires_at\": \"2099-01-01T00:00:00Z\"}",
        200);
    callOperation("revokeToken", "ci", null, 200);
    callIdentityOperations();
    callOperation(
        "addServer",
        "",
        "{\"id\": 1, \"host\": \"127.0.0.1\", \"raft_port\": 1, \"peer_port\": 2, \"worker_port\": 3, \"http_port\": 4, \"voter\": true}",
        409);
    callOperation("removeServer", "7", null, 200);
    callOperation("putSecret", "password", "{\"value\": \"text\"}", 200);
    callOperation("listSecrets", "", null, 200);
    callOperation("deleteSecret", "password", null, 200);
    callOperation("listVolumes", "", null, 200);
    callOperation("deleteVolume", "web", null, 400);
    callOperation("deleteVolumeById", "999", null, 404);
    callOperation("adoptVolume", "999", null, 404);
    callOperation("releaseHold", "", null, 200);
    callOperation("transferLeader", "", "{\"server_id\": 1}", 200);
    callOperation("stopJobs", "", "{\"names\": [\"nightly\"], \"purge\": true}", 200);
    callOperation("stopJob", "web", null, 200);
    callReleaseOperations();

    assertThat(calledIds).containsExactlyInAnyOrderElementsOf(operations.keySet());
  }

  private void callIdentityOperations() {
    callOperation(
        "putProvider",
        "sso",
        """
        {"issuer": "%s/absent", "client_id": "tiller",
         "rules": [{"claims": {"groups": "a"}, "role": "read", "permissions": ["scale"]}]}
        """
            .formatted(api.getUrl(1)),
        200);
    callOperation("listProviders", "", null, 200);
    callOperation("getLoginOptions", "", null, 200);
    callOperation("startLogin", "", "{\"provider\": \"sso\"}", 502);
    callOperation("finishLogin", "", "{\"provider\": \"other\", \"jwt\": \"a\"}", 404);
    callOperation("logOut", "", null, 409);
    callOperation("deleteProvider", "sso", null, 200);
    callOperation("rotateSigningKey", "", "{\"issuer\": \"https://example.com\"}", 200);
    callOperation("getIssuer", "", null, 200);
    callOperation(
        "advanceCa",
        "",
        "{\"server_id\": 1, \"stage\": \"trust\", \"certificate\": \"a\", \"private_key\": \"b\"}",
        400);
    callOperation("listCurrentWorkers", "", null, 200);
    callOperation(
        "putSecretsKey",
        "",
        "{\"server_id\": 1, \"key\": \"%s\"}"
            .formatted(SecretsKey.generateKey().formatKey().strip()),
        200);
    callOperation("reencryptSecrets", "", null, 400);
    callOperation("getSigningKeys", "", null, 200);
  }

  private void callReleaseOperations() {
    callOperation(
        "uploadChanges",
        "shop",
        """
        {"upload_id": "1", "list_changes": true, "jobs": [{"fingerprint": "f", "definition":
          {"name": "web", "command": ["run"], "count": 0}}]}
        """,
        200);
    String request = "{\"upload_id\": \"1\", \"change_count\": 1, \"expected_generation\": 0}";
    callOperation("planApply", "shop", request, 200);
    callOperation("applyRelease", "shop", request, 200);
    ApiFixture.awaitValue(
        () -> parseBody(api.sendRequest("GET", "/v1/releases/shop", null)).get("status").asString(),
        "succeeded"::equals);
    for (String id :
        List.of(
            "listReleases", "getRelease", "listReleaseChanges", "listReleaseJobs", "planRevert")) {
      callOperation(id, "shop", null, 200);
    }
    callOperation("promoteRelease", "shop", null, 409);
    callOperation("discardUpload", "shop", null, 400);
    callOperation("revertRelease", "shop", "{\"max_parallel_jobs\": 2}", 200);
    callOperation("haltRelease", "shop", null, 200);
    callOperation("deleteRelease", "shop", null, 200);
  }

  @Test
  void generatedJavaClientSubmitsAndReadsAJob(@TempDir Path directory) throws Exception {
    Path tools = Path.of("target/openapi-generator").toAbsolutePath();
    Files.writeString(directory.resolve("openapi.json"), document.toString());
    runJava(
        directory,
        "-jar",
        tools.resolve("openapi-generator-cli.jar").toString(),
        "generate",
        "--input-spec=openapi.json",
        "--generator-name=java",
        "--library=native",
        "--additional-properties=useJakartaEe=true,openApiNullable=false,sourceFolder=.",
        "--global-property=apis,models,supportingFiles,apiTests=false,modelTests=false");
    Files.writeString(
        directory.resolve("Main.java"),
        """
        import org.openapitools.client.ApiClient;
        import org.openapitools.client.api.DefaultApi;
        import org.openapitools.client.model.JobDefinition;

        void main(String[] arguments) throws Exception {
          var client = new ApiClient().setRequestInterceptor(request -> request.header("Authorization", "Bearer " + arguments[1]));
          client.updateBaseUri(arguments[0]);
          var api = new DefaultApi(client);
          var change = api.putJob("generated", new JobDefinition().command(List.of("run")).count(0), 0L, null, null, "key", null);
          var job = api.listJobs("generated", null, null, null, null, 10L, null, null).getItems().getFirst();
          IO.println(change.getOutcome() + " " + job.getName() + " " + api.getJob("generated", null).getDefinition().getLease());
        }
        """);

    String output =
        runJava(
            directory,
            "-cp",
            tools + File.separator + "*",
            "Main.java",
            api.getUrl(1),
            api.adminToken);

    assertThat(output).contains("created generated 20s");
  }

  private void callOperation(
      String operationId, String pathVariable, String body, int expectedStatus) {
    Operation operation = operations.get(operationId);
    calledIds.add(operationId);
    assertThat(operation.description().has("requestBody")).as(operationId).isEqualTo(body != null);
    if (body != null) {
      validateJson(
          operation.description().at("/requestBody/content/application~1json/schema"), body);
    }

    HttpResponse<String> response =
        api.sendRequest(
            operation.method(), operation.path().replaceAll("\\{\\w+}", pathVariable), body);

    assertThat(response.statusCode())
        .as("%s: %s", operationId, response.body())
        .isEqualTo(expectedStatus);
    JsonNode content =
        operation
            .description()
            .get("responses")
            .get(expectedStatus == 200 ? "200" : "default")
            .get("content");
    String mediaType = content.propertyNames().iterator().next();
    assertThat(response.headers().firstValue("content-type").orElseThrow())
        .startsWith(mediaType.replaceFirst(";.*", ""));
    if (mediaType.endsWith("json")) {
      validateJson(content.get(mediaType).get("schema"), response.body());
    }
  }

  /** Closes every record's schema, so that a field that the document lacks is an error too. */
  private static void validateJson(JsonNode schema, String json) {
    ObjectNode components = (ObjectNode) document.get("components").deepCopy();
    components
        .get("schemas")
        .forEach(record -> ((ObjectNode) record).put("additionalProperties", false));
    ObjectNode root = ApiJson.MAPPER.createObjectNode().set("components", components);
    root.putArray("allOf").add(schema);

    assertThat(
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(root)
                .validate(ApiJson.MAPPER.readTree(json)))
        .as(json)
        .isEmpty();
  }

  private static String runJava(Path directory, String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC"));
    command.addAll(List.of(arguments));
    Path outputFile = directory.resolve("output.txt");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(3, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(outputFile)).isZero();
      return Files.readString(outputFile);
    } finally {
      process.destroyForcibly();
    }
  }
}
