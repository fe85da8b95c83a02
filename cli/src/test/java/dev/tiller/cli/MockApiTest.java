package dev.tiller.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.support.ExitCodes;
import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the CLI and the client against a mock server, which fixes the order of events. */
class MockApiTest {
  private static final String CHANGE =
      "{'name':'web','version':2,'outcome':'updated','namespace':'default'}";

  @TempDir Path directory;

  private final Vertx vertx = Vertx.vertx();
  private final AtomicInteger requestCount = new AtomicInteger();

  @AfterEach
  void stopServer() {
    vertx.close().await();
  }

  @ParameterizedTest
  @CsvSource({"count, 0", "'', 0", "command, 1"})
  void rolloutIsSupersededOnlyByAnotherDefinition(String changedField, int expectedExitCode)
      throws Exception {
    String history =
        """
        {'total':2,'items':[
          {'version':3,'stable':true,'deleted_version_count':0,'restart':%s,'changes':[%s]},
          {'version':2,'stable':false,'deleted_version_count':0,'restart':false,'changes':[]}]}
        """
            .formatted(
                changedField.isEmpty(),
                changedField.isEmpty() ? "" : "{'field':'%s'}".formatted(changedField));
    Cli cli =
        createCli(request ->
            sendJson(
                request,
                switch (request.path()) {
                  case "/v1/jobs/web" -> formatJob("running", 3, "");
                  case "/v1/jobs/web/versions" -> history;
                  case "/v1/jobs/web/tasks" -> "{'total':0,'items':[]}";
                  default -> CHANGE;
                }));

    Cli.Result result = cli.runCommand("job", "revert", "web", 1);

    assertThat(result.stderr()).contains(expectedExitCode == 0 ? "[done]" : "superseded");
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }

  @ParameterizedTest
  @CsvSource({"7, 0", "9, 1"})
  void watcherDoesNotFollowAnotherRunWithTheSameVersion(long runId, int expectedExitCode)
      throws Exception {
    Cli cli =
        createCli(request ->
            sendJson(
                request,
                switch (request.path()) {
                  case "/v1/jobs/web" -> addRunId(formatJob("running", 2, ""), runId);
                  case "/v1/jobs/web/tasks" -> "{'total':0,'items':[]}";
                  default -> addRunId(CHANGE, 7);
                }));

    Cli.Result result = cli.runCommand("job", "revert", "web", 1);

    assertThat(result.stderr()).contains(expectedExitCode == 0 ? "[done]" : "superseded");
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }

  private static String addRunId(String json, long runId) {
    return "{'run_id':" + runId + "," + json.substring(1);
  }

  /** N880. Server 1 answers, and server 3 is unreachable. */
  @ParameterizedTest
  @CsvSource({
    "follower, true, true, unconfirmed; server 1 is not up to date; servers that are serving: 2",
    "follower, true, false, unconfirmed; server 1 is not up to date; servers that are serving: none",
    "non_voter, true, true, unconfirmed; server 1 is not up to date; servers that are serving: 2",
    "non_voter, true, false, NO; this is server 1's view",
    "follower, false, true, NO; this is server 1's view"
  })
  void quorumOfAServerThatIsCatchingUpDependsOnItsPeers(
      String peerRole, boolean isPeerReachable, boolean isPeerServing, String expectedQuorum)
      throws Exception {
    String server =
        "{'id':%d,'host':'127.0.0.1','http_port':1,'role':'%s','reachable':%s,'serving':%s,"
            + "'unavailable_reason':'catching up with the log','applied_index':1,'lag':0,"
            + "'plan_count':0,'worker_count':0}";
    String cluster =
        "{'server_id':1,'linearizable':false,'term':2,'feature_level':4,'placements_held':false,"
            + "'servers':[%s,%s,%s]}"
                .formatted(
                    server.formatted(1, "follower", true, false),
                    server.formatted(2, peerRole, isPeerReachable, isPeerServing),
                    server.formatted(3, "follower", false, false));

    Cli.Result result =
        createCli(request -> sendJson(request, cluster)).runCommand("cluster", "status");

    assertThat(result.stdout()).containsPattern("Quorum:? +" + expectedQuorum);
    assertThat(result.exitCode()).isEqualTo(ExitCodes.FAILURE);
  }

  /** N1500. */
  @ParameterizedTest
  @ValueSource(strings = {"rotate-ca", "rotate-secrets-key"})
  void rotationNamesTheVersionThatItRequires(String command) throws Exception {
    String cluster =
        "{'server_id':1,'linearizable':true,'term':2,'feature_level':3,'placements_held':false,"
            + "'servers':[]}";
    Cli cli = createCli(request -> sendJson(request, cluster));
    Path clusterDirectory = directory.resolve("prod");
    cli.runSuccessfully("cluster", "init", "--dir", clusterDirectory, "127.0.0.1");
    String[] expectedFileNames = clusterDirectory.toFile().list();

    Cli.Result result = cli.runCommand("cluster", command, "--cluster-dir", clusterDirectory);

    assertThat(result.stderr()).contains("requires version 0.4.0 on every server");
    assertThat(result.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(clusterDirectory.toFile().list()).containsExactlyInAnyOrder(expectedFileNames);
  }

  /** N1543. */
  @Test
  void jobStatusListsOnceATaskThatFailsBetweenItsReads() throws Exception {
    String job =
        formatJob("running", 1, "")
            .replace("'failed':0", "'failed':1")
            .replace("{'summary'", "{'definition':{'name':'web'},'summary'");
    String tasks =
        """
        {'total':1,'items':[{'id':4711,'namespace':'default','job':'web','slot':0,'job_version':1,
          'healthy':false,'failure_count':0,'ports':{},'state':'starting'}]}
        """;
    Cli cli =
        createCli(request ->
            sendJson(
                request,
                request.path().equals("/v1/jobs/web")
                    ? job
                    : request.params().contains("failed")
                        ? tasks.replace("starting", "stopped")
                        : tasks));

    assertThat(cli.runSuccessfully("job", "status", "web"))
        .containsOnlyOnce("4711")
        .containsPattern("4711 .* stopped");
  }

  /** N1544. */
  @Test
  void jobStopNamesTheNamespace() throws Exception {
    Cli cli = createCli(request -> sendJson(request, CHANGE.replace("default", "maps")));

    assertThat(cli.runSuccessfully("job", "stop", "--detach", "--namespace=maps", "web"))
        .isEqualToIgnoringNewLines("maps/web: stopping");
  }

  /** N730. */
  @ParameterizedTest
  @CsvSource({"hibernating, succeeded", "running, hibernating"})
  void waitContinuesThroughAStatusOfANewerServer(String jobStatus, String rolloutStatus)
      throws Exception {
    String newerJob =
        formatJob(jobStatus, 2, "")
            .replace(
                "'count':1,",
                "'count':1,'rollout':{'status':'%s','version':2,'desired_count':1,"
                        .formatted(rolloutStatus)
                    + "'updated_count':1,'healthy_count':1},");
    Cli cli =
        createCli(request -> {
          if (request.path().equals("/v1/jobs/web")) {
            boolean isEarly = requestCount.incrementAndGet() <= 3;
            sendJson(request, isEarly ? newerJob : formatJob("running", 2, ""));
          } else {
            sendJson(request, CHANGE);
          }
        });

    Cli.Result result = cli.runCommand("job", "revert", "web", 1);

    assertThat(result.stderr()).containsSubsequence("needs a newer CLI", "[done]");
    assertThat(result.exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hibernating", "unrecognized"})
  void statusOptionAcceptsOnlyKnownValues(String status) throws Exception {
    Cli.Result result =
        createCli(request -> sendProblem(request, 400))
            .runCommand("job", "list", "--status", status);

    assertThat(result.stderr()).contains("stopped, quarantined, found");
    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
  }

  /** N525. The command saves version 2, which continues the rollout of version 1. */
  @Test
  void revertOfARolloutThatAnEarlierVersionBeganIsReported() throws Exception {
    String job =
        formatJob("running", 3, "")
            .replace(
                "'count':1,",
                "'count':1,'rollout':{'status':'running','version':3,'desired_count':1,"
                    + "'updated_count':0,'healthy_count':0,'failed_version':1,'detail':'cause'},");
    Cli cli =
        createCli(request ->
            sendJson(
                request,
                switch (request.path()) {
                  case "/v1/jobs/web" -> job;
                  case "/v1/jobs/web/versions", "/v1/jobs/web/tasks" -> "{'total':0,'items':[]}";
                  default -> CHANGE;
                }));

    Cli.Result result = cli.runCommand("job", "revert", "web", 1);

    assertThat(result.stderr()).contains("rollout of version 1 failed and is reverted: cause");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  /** The command saves version 2. Version 3, if it exists, is a scaling to 0. */
  @ParameterizedTest
  @CsvSource({"3, 0, 1, 1", "3, 0, 3, 0", "2, 0, 1, 0", "2, 1, 1, 1"})
  void rolloutThatLosesAllSlotsSucceedsOnlyIfItsVersionIsStable(
      int version, int firstCount, int stableVersion, int expectedExitCode) throws Exception {
    String history =
        """
        {'total':2,'items':[
          {'version':3,'stable':false,'deleted_version_count':0,'restart':false,'changes':[{'field':'count'}]},
          {'version':2,'stable':false,'deleted_version_count':0,'restart':false,'changes':[]}]}
        """;
    IntFunction<String> formatDetail =
        count ->
            """
            {'stable_version':%d,'summary':{'name':'web','type':'service','status':'running',
              'version':%d,'priority':50,'count':%d,
              'rollout':{'status':'%s','version':2,'desired_count':%3$d,'updated_count':0,'healthy_count':0},
              'tasks':{'starting':0,'running':0,'healthy':0,'stopping':0,'completed':0,'failed':0}}}
            """
                .formatted(stableVersion, version, count, count == 0 ? "succeeded" : "running");
    Cli cli =
        createCli(request ->
            sendJson(
                request,
                switch (request.path()) {
                  case "/v1/jobs/web" ->
                      formatDetail.apply(requestCount.incrementAndGet() <= 2 ? firstCount : 0);
                  case "/v1/jobs/web/versions" -> history;
                  case "/v1/jobs/web/tasks" -> "{'total':0,'items':[]}";
                  default -> CHANGE;
                }));

    Cli.Result result = cli.runCommand("job", "revert", "web", 1);

    assertThat(result.stderr()).contains(expectedExitCode == 0 ? "[done]" : "no slots");
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }

  /** N210. The outage ends once the command has reported it, so it outlasts the retries. */
  @ParameterizedTest
  @CsvSource({"503, 0", "403, 1"})
  void changeIsFollowedThroughAnOutageButNotARefusal(int status, int expectedExitCode)
      throws Exception {
    var isUnavailable = new AtomicBoolean(true);
    Cli cli =
        createCli(request -> {
          if (request.path().endsWith("/scale")) {
            sendJson(request, CHANGE);
          } else if (isUnavailable.get()) {
            sendProblem(request, status);
          } else {
            sendJson(request, formatJob("completed", 2, ""));
          }
        });

    try (var command = cli.startCommand("job", "scale", "web", 2)) {
      await()
          .atMost(Cli.TIMEOUT)
          .until(() -> Files.readString(command.stderr()).contains("progress cannot be read"));
      isUnavailable.set(false);

      assertThat(command.waitForResult().exitCode()).isEqualTo(expectedExitCode);
    }
  }

  /** N527. The client does not retry the status 502, which keeps the test short. */
  @ParameterizedTest
  @CsvSource({"worker, drain", "task, stop"})
  void stopOfTasksIsFollowedThroughAnOutage(String group, String action) throws Exception {
    var isUnavailable = new AtomicBoolean(true);
    Cli cli =
        createCli(request -> {
          if (!request.method().name().equals("GET")) {
            sendJson(request, "{'outcome':'updated'}");
          } else if (isUnavailable.get()) {
            sendProblem(request, 502);
          } else if (group.equals("task")) {
            sendProblem(request, 404);
          } else {
            sendJson(
                request,
                "{'summary':{'name':'7','status':'ready','drain':'drained','faulty':false,'cpu_millis':1,'memory_mib':1,'used_cpu_millis':0,'used_memory_mib':0,'task_count':0}}");
          }
        });

    try (var command = cli.startCommand(group, action, 7)) {
      await()
          .atMost(Cli.TIMEOUT)
          .until(() -> Files.readString(command.stderr()).contains("progress cannot be read"));
      isUnavailable.set(false);

      assertThat(command.waitForResult().exitCode()).isZero();
    }
  }

  @Test
  void changingReasonDoesNotExtendTheWaitForABlockedJob() throws Exception {
    Cli cli =
        createCli(request -> {
          int count = requestCount.incrementAndGet();
          // The poll intervals before request 60 add up to 20 s.
          String job = formatJob(count < 60 ? "blocked" : "running", 2, "reason " + count);
          sendJson(request, request.path().endsWith("/scale") ? CHANGE : job);
        });

    assertThat(cli.runCommand("job", "scale", "web", 2).exitCode()).isEqualTo(ExitCodes.BLOCKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopWaitsForTheTasksOfAPurgedJob(boolean purge) throws Exception {
    Cli cli =
        createCli(request -> {
          if (request.method().name().equals("DELETE")) {
            sendJson(request, CHANGE);
          } else if (request.path().equals("/v1/tasks")) {
            sendJson(
                request,
                """
                {'total':1,'items':[
                  {'id':1,'slot':0,'job_version':1,'healthy':false,'failure_count':0,'state':'%s'}]}
                """
                    .formatted(requestCount.incrementAndGet() < 3 ? "stopping" : "stopped"));
          } else {
            sendProblem(request, 404);
          }
        });

    cli.runSuccessfully("job", "stop", "--purge=" + purge, "web");

    assertThat(requestCount).hasValueGreaterThanOrEqualTo(3);
  }

  @Test
  void signalBeforeTheFirstResponseKillsTheExecCommand() throws Exception {
    var start = new CompletableFuture<HttpServerRequest>();
    String response = "{'session':'one','stdout':'','stderr':'','stdin_offset':0}";
    Cli cli =
        createCli(request ->
            request.bodyHandler(body -> {
              if (body.toJsonObject().containsKey("command")) {
                start.complete(request);
              } else if (body.toJsonObject().getBoolean("kill", false)) {
                requestCount.incrementAndGet();
                sendJson(request, response);
              }
            }));
    try (Cli.Invocation exec = cli.startCommand("task", "exec", 1, "sleep", 60)) {
      HttpServerRequest request = start.get(Cli.TIMEOUT.toSeconds(), SECONDS);

      exec.process().destroy();
      exec.process().waitFor(1, SECONDS);
      sendJson(request, response);

      assertThat(exec.waitForResult().stderr()).isEmpty();
      assertThat(requestCount).hasValue(1);
    }
  }

  /** N1501. The exit of the CLI fails a request with input in the same way. */
  @Test
  void inputOfUnknownOutcomePrintsNoIdempotencyKey() throws Exception {
    Cli cli =
        createCli(request ->
            request.bodyHandler(body -> {
              JsonObject fields = body.toJsonObject();
              if (fields.containsKey("command") || fields.getBoolean("kill", false)) {
                sendJson(request, "{'session':'one','stdout':'','stderr':'','stdin_offset':0}");
              } else if (fields.getLong("stdin_offset") != null) {
                request.response().setStatusCode(400);
                sendJson(request, "{'status':400,'detail':'lost input','outcome':'unknown'}");
              }
            }));

    try (Cli.Invocation exec = cli.startCommand("task", "exec", "-i", 1, "true")) {
      exec.process().getOutputStream().close();

      assertThat(exec.waitForResult().stderr().lines().findFirst().orElseThrow())
          .contains("lost input");
    }
  }

  @Test
  void signalEndsTheWaitOfExecForItsWorker() throws Exception {
    var start = new CompletableFuture<Boolean>();
    Cli cli =
        createCli(request -> {
          sendProblem(request, 502, "the task's worker is not connected");
          start.complete(true);
        });
    try (Cli.Invocation exec =
        cli.startCommand("task", "exec", "--request-timeout=5m", 1, "true")) {
      start.get(Cli.TIMEOUT.toSeconds(), SECONDS);

      exec.process().destroy();

      assertThat(exec.waitForResult().stderr()).doesNotContain("the command may run");
    }
  }

  @Test
  void execKeepsItsSessionAliveWhileItsOutputIsNotRead() throws Exception {
    var keepAlive = new CompletableFuture<Boolean>();
    String response =
        "{'session':'one','stdout':'%s','stderr':'','stdin_offset':0}"
            .formatted("AAAA".repeat(20_000));
    Cli cli =
        createCli(request ->
            request.bodyHandler(body -> {
              if (body.toJsonObject().getString("session") != null
                  && body.toJsonObject().getLong("stdin_offset") != null) {
                keepAlive.complete(true);
              }
              sendJson(request, response);
            }));

    try (Cli.Invocation _ = cli.startWithUnreadOutput("task", "exec", 1, "yes")) {
      assertThat(keepAlive).succeedsWithin(Cli.TIMEOUT);
    }
  }

  @Test
  void logsWithoutFollowEndAlthoughTheTaskKeepsWriting() throws Exception {
    Cli cli = createCli(request -> sendLog(request, requestCount.incrementAndGet(), 100));

    assertThat(cli.runSuccessfully("task", "logs", 1)).hasSizeBetween(1, 5);
  }

  @ParameterizedTest
  @CsvSource({
    "stopping, updated, 1",
    "stopped, lost, 1",
    "stopped, start_failed, 2",
    "stopped, failed, 2",
    "stopped, completed, 2",
    "stopped, out_of_memory, 2",
    "stopped, timed_out, 2"
  })
  void logsOfAJobSkipATaskThatWasStoppedBeforeItsStart(
      String state, String stopReason, long expectedTaskId) throws Exception {
    String tasks =
        """
        {'total':2,'items':[
          {'id':2,'slot':1,'job_version':1,'healthy':false,'failure_count':0,'state':'%s','stop_reason':'%s'},
          {'id':1,'slot':0,'job_version':1,'healthy':true,'failure_count':0,'state':'running','started_at':'2020-01-01T00:00:00Z'}]}
        """
            .formatted(state, stopReason);
    Cli cli =
        createCli(request -> {
          if (request.path().equals("/v1/jobs/web/tasks")) {
            sendJson(request, tasks);
          } else {
            sendLog(request, 1, 1);
          }
        });

    assertThat(cli.readJson("task", "logs", "web").get("task_id").asLong())
        .isEqualTo(expectedTaskId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\r\n", "\uFEFF\r\n"})
  void emptyLineOnStandardInputStoresNoSecret(String input) throws Exception {
    Cli cli = createCli(request -> sendJson(request, "{'outcome':'updated'}"));

    Cli.Invocation invocation = cli.startCommand("secret", "put", "password");
    try (var stdin = invocation.process().outputWriter(UTF_8)) {
      stdin.write(input);
    }
    Cli.Result result = invocation.waitForResult();

    assertThat(result.stderr()).contains("standard input is empty");
    assertThat(result.exitCode()).isEqualTo(ExitCodes.FAILURE);
  }

  @Test
  void followedLogContinuesAfterItsWorkerReconnects() throws Exception {
    Cli cli =
        createCli(request -> {
          if (requestCount.incrementAndGet() == 2) {
            sendProblem(request, 502);
          } else {
            sendLog(request, requestCount.get(), 4);
          }
        });

    assertThat(cli.runSuccessfully("task", "logs", "-f", 1)).isEqualTo("xxxx");
  }

  @ParameterizedTest
  @ValueSource(strings = {"logs 1", "logs -f 1", "exec 1 true"})
  void firstRequestWaitsForAWorkerThatIsNotConnected(String arguments) throws Exception {
    Cli cli =
        createCli(request -> {
          if (requestCount.incrementAndGet() <= 2) {
            sendProblem(request, 502, "the task's worker is not connected");
          } else if (request.path().endsWith("/logs")) {
            sendLog(request, 1, 1);
          } else {
            sendJson(
                request,
                "{'session':'one','stdout':'','stderr':'eA==','stdin_offset':0,'exit_code':0}");
          }
        });

    Cli.Result result = cli.runCommand((Object[]) ("task " + arguments).split(" ", -1));

    assertThat(result.exitCode()).isZero();
    assertThat(result.stdout() + result.stderr()).isEqualTo("x");
  }

  /** N534. The job 17 has task 40. An empty {@code owner} says that task 17 does not exist. */
  @ParameterizedTest
  @CsvSource({
    "17, '', '\"task_id\":40'",
    "17, default/17, 'ambiguous'",
    "17, default/web, 'ambiguous'",
    "17, billing/17, 'ambiguous'",
    "017, default/web, '\"task_id\":17'"
  })
  void numericJobNameSelectsNoTaskOfAnotherJob(String argument, String owner, String expectedOutput)
      throws Exception {
    String task =
        """
        {'id':%d,'namespace':'%s','job':'%s','slot':0,'job_version':1,'healthy':true,'failure_count':0,
          'state':'running','started_at':'2020-01-01T00:00:00Z'}
        """;
    Cli cli =
        createCli(request -> {
          if (request.path().endsWith("/logs")) {
            sendLog(request, 1, 1);
          } else if (request.path().equals("/v1/jobs/17")) {
            sendJson(
                request,
                formatJob("running", 1, "").replace("'web'", "'17','namespace':'default'"));
          } else if (request.path().equals("/v1/jobs/17/tasks")) {
            sendJson(request, "{'total':1,'items':[" + task.formatted(40, "default", "17") + "]}");
          } else if (request.path().equals("/v1/tasks/17") && !owner.isEmpty()) {
            String[] names = owner.split("/", -1);
            sendJson(request, task.formatted(17, names[0], names[1]));
          } else {
            sendProblem(request, 404);
          }
        });

    Cli.Result result = cli.runCommand("task", "logs", "--json", argument);

    assertThat(result.stdout() + result.stderr()).contains(expectedOutput);
  }

  @Test
  void firstRequestThatTheWorkerFailsIsNotRepeated() throws Exception {
    Cli cli =
        createCli(request -> {
          requestCount.incrementAndGet();
          sendProblem(request, 502);
        });

    assertThat(cli.runCommand("task", "logs", 1).exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(requestCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({"503, 3", "400, 1"})
  void transientRefusalOfAnotherServerBehindAProxyLeavesTheOutcomeUnknown(
      int status, int expectedExitCode) throws Exception {
    Cli cli =
        createCli(request -> {
          // Server a can apply a write with its reading, before the proxy repeats it on server b.
          boolean reachesServerB = request.getHeader("Tiller-Clock") != null;
          request.response().putHeader("Tiller-Clock", reachesServerB ? "b:1" : "a:1");
          sendProblem(request, reachesServerB ? status : 428);
        });

    assertThat(cli.runCommand("job", "scale", "web", 2, "--request-timeout=8s").exitCode())
        .isEqualTo(expectedExitCode);
  }

  @Test
  void repeatedDeletionOfAllVolumesUsesOnlyRoutesOfVersion020() throws Exception {
    Cli cli =
        createCli(request -> {
          if (request.path().equals("/v1/volumes")) {
            sendJson(request, "{'total':1,'items':[{'id':9,'job':'db','slot':0,'in_use':false}]}");
          } else if (!request.path().equals("/v1/jobs/db/volumes")) {
            sendProblem(request, 404);
          } else if (request.getParam("slot").equals("0")) {
            sendJson(request, "{'outcome':'updated'}");
          } else {
            sendProblem(request, 400, "Idempotency-Key was used for another request");
          }
        });

    assertThat(cli.runCommand("volume", "delete", "db", "--all", "--idempotency-key=key").stderr())
        .contains("nothing was deleted");
  }

  @Test
  void eventsWithoutFollowEndAlthoughNewOnesKeepArriving() throws Exception {
    String event = "{'time':'2020-01-01T00:00:00Z','type':'job.updated','message':'text'}";
    Cli cli =
        createCli(request ->
            sendJson(
                request,
                "{'cursor':'2','events':[%s]}"
                    .formatted(requestCount.incrementAndGet() < 100 ? event : "")));

    assertThat(cli.runSuccessfully("events", "--after=1")).hasLineCount(1);
  }

  @ParameterizedTest
  @CsvSource({"updated, was removed", "unchanged, is not a member"})
  void removalOfAServerPrintsItsOutcome(String outcome, String expectedText) throws Exception {
    Cli cli = createCli(request -> sendJson(request, "{'outcome':'%s'}".formatted(outcome)));

    assertThat(cli.runSuccessfully("cluster", "remove-server", 4)).contains(expectedText);
  }

  @Test
  void requestsBeyondThePeersStreamLimitWaitForAStream() {
    String address = startServer(request -> request.bodyHandler(_ -> sendJson(request, CHANGE)));
    try (var client =
        new TillerClient(ClientConfig.of(address, "token", null).withTimeout(Cli.TIMEOUT))) {
      IntStream.range(0, 100)
          .mapToObj(index -> client.executeAsync(Api.scaleJob("job-" + index, 1)))
          .toList()
          .forEach(CompletableFuture::join);

      assertThat(client.getStatistics().retryCount()).isZero();
    }
  }

  private Cli createCli(Handler<HttpServerRequest> handler) throws IOException {
    String variables = "export TILLER_TOKEN=token TILLER_ADDR=" + startServer(handler);
    return new Cli(directory, Files.writeString(directory.resolve("env"), variables));
  }

  /** Returns the server's URL. */
  private String startServer(Handler<HttpServerRequest> handler) {
    var settings = new Http2Settings().setMaxConcurrentStreams(4);
    return "http://127.0.0.1:"
        + vertx
            .createHttpServer(new HttpServerOptions().setInitialSettings(settings))
            .requestHandler(request -> {
              if (request.path().equals("/health/ready")) {
                sendJson(request, "{}");
              } else if (request.path().equals("/v1/jobs/1")) {
                // The argument 1 is only a task's id.
                sendProblem(request, 404);
              } else {
                handler.handle(request);
              }
            })
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
  }

  private static String formatJob(String status, int version, String blockedReason) {
    return """
    {'summary':{'name':'web','type':'service','status':'%s','version':%d,'blocked_reason':'%s',
      'priority':50,'count':1,
      'tasks':{'starting':0,'running':1,'healthy':1,'stopping':0,'completed':0,'failed':0}}}
    """
        .formatted(status, version, blockedReason);
  }

  private static void sendLog(HttpServerRequest request, int byteCount, int finalByteCount) {
    int offset = Integer.parseInt(request.getParam("offset"));
    request
        .response()
        .putHeader("Tiller-Next-Offset", Integer.toString(byteCount))
        .putHeader("Tiller-Complete", Boolean.toString(byteCount >= finalByteCount))
        .end("x".repeat(offset < 0 ? -offset : byteCount - offset));
  }

  private static void sendProblem(HttpServerRequest request, int status) {
    sendProblem(request, status, "text");
  }

  private static void sendProblem(HttpServerRequest request, int status, String detail) {
    request
        .response()
        .setStatusCode(status)
        .end(JsonObject.of("status", status, "detail", detail, "outcome", "refused").encode());
  }

  private static void sendJson(HttpServerRequest request, String singleQuotedJson) {
    request.response().end(singleQuotedJson.replace('\'', '"'));
  }
}
