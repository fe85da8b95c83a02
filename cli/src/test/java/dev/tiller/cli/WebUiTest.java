package dev.tiller.cli;

import static dev.tiller.cli.Browser.waitForAssertion;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

/** Uses the web UI of a real server in a real browser. */
@EnabledIf(
    value = "dev.tiller.cli.Browser#isInstalled",
    disabledReason = "chromium and chromedriver are not on PATH")
class WebUiTest {
  private static final String MARKUP = "<img src=x><b>bold</b>";

  @TempDir static Path directory;
  private static DevCluster cluster;
  private static Browser browser;
  private static String address;
  private static String token;

  @BeforeAll
  static void startClusterAndBrowser() throws Exception {
    cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--workers=1",
            "--worker-option=--device=fpga=/dev/full",
            "--base-port=" + FreePorts.findBasePort(200));
    String environment = Files.readString(cluster.dataDirectory.resolve("env"));
    address = findVariable(environment, "TILLER_ADDR");
    token = findVariable(environment, "TILLER_TOKEN");
    browser = new Browser();
  }

  private static String findVariable(String environment, String name) {
    return Pattern.compile(name + "=['\"]?([^'\"\n]+)")
        .matcher(environment)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  @AfterAll
  static void stopClusterAndBrowser() throws Exception {
    try {
      browser.close();
    } finally {
      cluster.close();
    }
  }

  @BeforeEach
  void signIn() {
    browser.driver.get(address + "/ui/");
    browser.driver.executeScript("sessionStorage.clear()");
    browser.driver.navigate().refresh();
    browser.readConsoleErrors();
    browser.signIn(" " + token + " ");
    browser.waitForText("main[aria-busy=false]", "Servers serving 1/1");
  }

  @Test
  void wrongTokenIsRefusedAndSignOutForgetsTheToken() {
    browser.findElement("#sign-out").click();
    browser.driver.navigate().refresh();

    browser.findElement("#token").sendKeys("wrong", Keys.ENTER);

    browser.waitForText(".login", "The token was refused");
    assertThat(browser.driver.executeScript("return sessionStorage.length")).isEqualTo(0L);
    assertThat(browser.readTexts("nav")).isEmpty();
  }

  @Test
  void overviewShowsServersLatencyAndWorkersFromItsOwnHost() throws Exception {
    submitJobs(
        "{name: charted, type: batch, command: ['true'], resources: {cpu: 10m, memory: 16MiB}}");

    browser.waitForText("tbody", "leader", "serving");
    waitForAssertion(() ->
        assertThat(browser.findElement("[aria-label='Start latency'] path").getDomAttribute("d"))
            .startsWith("M"));
    WebElement map = browser.findElement("canvas");
    new Actions(browser.driver)
        .moveToElement(map, 10 - map.getSize().width / 2, 32 - map.getSize().height / 2)
        .perform();
    browser.waitForText(".tooltip", "worker-1", "ready");
    new Actions(browser.driver).click().perform();
    browser.waitForText("main", "worker-1 ready", "driver exec");
    browser.clickLink("Events");
    browser.waitForText("tbody", "task.running charted");
    browser.clickLink("Repairs");
    browser.waitForText("main", "No record has been repaired");

    assertThat(
            (List<?>)
                browser.driver.executeScript(
                    "return performance.getEntriesByType('resource').map(entry => entry.name)"))
        .isNotEmpty()
        .allSatisfy(url -> assertThat(url.toString()).startsWith(address + "/"));
    assertThat(browser.readConsoleErrors()).isEmpty();
  }

  @Test
  void blockedReasonIsShownAsText() throws Exception {
    submitJobs(
        "{name: nowhere, command: ['true'], constraints: [{attribute: meta.rack, operator: '=', value: '%s'}]}"
            .formatted(MARKUP));

    browser.driver.get(address + "/ui/#/jobs?status=blocked&search=owhe");
    browser.waitForText("tbody", "nowhere blocked", "1 excluded by meta.rack = " + MARKUP);
    browser.clickLink("nowhere");

    browser.waitForText("main .notice", MARKUP);
    browser.waitForText("pre", MARKUP);
    assertThat(browser.readTexts("main img, main b")).isEmpty();
    assertThat(browser.readConsoleErrors()).isEmpty();
  }

  @Test
  void jobListIsFilteredAndPaged() throws Exception {
    submitJobs(
        IntStream.range(0, 60)
            .mapToObj("{name: paged-%02d, count: 0, command: ['true']}"::formatted)
            .collect(joining("\n---\n")));

    browser.clickLink("Jobs");
    browser.findElement("[name=search]").sendKeys("AGED-");
    browser.waitForText(".card header", "1–50 of 60");
    browser.clickButton("Next");
    browser.waitForText(".card header", "51–60 of 60");
    assertThat(browser.readTexts("tbody a")).hasSize(10).startsWith("paged-50");
    browser.clickLink("paged-55");
    browser.waitForText("h1", "paged-55");
    browser.driver.navigate().back();
    browser.waitForText(".card header", "51–60 of 60");

    browser.findElement("[name=search]").sendKeys("07");
    waitForAssertion(() -> assertThat(browser.readTexts("tbody a")).containsExactly("paged-07"));
    assertThat(browser.driver.getCurrentUrl()).endsWith("#/jobs?search=AGED-07");
  }

  @Test
  void rolloutProgressIsUpdatedLive() throws Exception {
    String job =
        "{name: canary, count: 2, command: [sleep, '%d'], resources: {cpu: 10m, memory: 16MiB}, update: {canary: 1, min_healthy: 0s}}";
    submitJobs(job.formatted(1000));
    browser.driver.get(address + "/ui/#/jobs/canary");
    browser.waitForText(".properties", "2/2 running", "succeeded");

    submitJobs(job.formatted(2000));
    browser.waitForText(".properties", "awaiting promotion", "1/2 updated");
    waitForAssertion(() -> assertThat(browser.readTexts("tbody td:nth-child(4)")).startsWith("2"));
    confirmAction("Promote");

    browser.waitForText(".properties", "succeeded", "2/2 updated, 2 healthy");
    assertThat(browser.readConsoleErrors()).isEmpty();
  }

  @Test
  void logsAreFollowedAndShownAsText() throws Exception {
    submitJobs(
        """
        name: logger
        command: [sh, -c, 'trap "echo last; exit" TERM; echo "%s Zürich"; echo warning >&2; sleep 1000 & wait']
        resources: {cpu: 10m, memory: 16MiB}
        """
            .formatted(MARKUP));
    browser.driver.get(address + "/ui/#/jobs/logger");
    browser.findElement("a[href^='#/tasks/']").click();
    browser.waitForText("#stdout", MARKUP + " Zürich");

    cluster.cli.runSuccessfully("job", "stop", "logger");

    browser.waitForText("main", "job stopped", "stdout end of output", "stderr end of output");
    assertThat(browser.readTexts(".log")).containsExactly(MARKUP + " Zürich last", "warning");
  }

  @Test
  void logThatGrowsFasterThanItIsReadSkipsToItsEnd() throws Exception {
    submitJobs(
        """
        name: verbose
        command: [sh, -c, 'trap "seq 300000; exit" TERM; echo first; sleep 1000 & wait']
        resources: {cpu: 100m, memory: 128MiB}
        """);
    browser.driver.get(address + "/ui/#/jobs/verbose");
    browser.findElement("a[href^='#/tasks/']").click();
    browser.waitForText("#stdout", "first");

    browser.blockUrls("*/logs*");
    try {
      browser.waitForText("main", "stdout not following Cannot read the output:");
      cluster.cli.runSuccessfully("job", "stop", "verbose");
      browser.waitForText(".heading", "stopped");
    } finally {
      browser.blockUrls();
    }

    browser.waitForText(".card header", "stdout end of output");
    assertThat(browser.readTexts("#stdout").getFirst())
        .contains(" bytes not shown] ")
        .endsWith(" 299999 300000");
  }

  @Test
  void logHasNoColorCodesAndStaysStillWhileItIsScrolledUp() throws Exception {
    submitJobs(
        """
        name: colored
        command: [sh, -c, 'trap "seq 300000; exit" TERM; seq 500; printf "\\033[1;31mred\\033[0m\\n"; sleep 1000 & wait']
        resources: {cpu: 100m, memory: 128MiB}
        """);
    browser.driver.get(address + "/ui/#/jobs/colored");
    browser.findElement("a[href^='#/tasks/']").click();
    browser.waitForText("#stdout", "red");
    String text = browser.readTexts("#stdout").getFirst();
    assertThat(text).endsWith(" 500 red");

    browser.driver.executeScript("document.getElementById('stdout').scrollTop = 100");
    browser.waitForText(".card header", "stdout paused");
    cluster.cli.runSuccessfully("job", "stop", "colored");
    browser.waitForText(".card header", "stderr empty, end of output");

    assertThat(browser.readTexts("#stdout")).containsExactly(text);
    assertThat(browser.findElement("#stdout").getDomProperty("scrollTop")).isEqualTo("100");
    browser.driver.executeScript("document.getElementById('stdout').scrollTop = 1e6");
    browser.waitForText(".card header", "stdout end of output");
    assertThat(browser.readTexts("#stdout").getFirst()).endsWith(" 299999 300000");
  }

  @Test
  void taskPageChartsWhatTheTaskUses() throws Exception {
    submitJobs("{name: measured, command: [sleep, '1000'], resources: {cpu: 70m, memory: 48MiB}}");
    browser.driver.get(address + "/ui/#/jobs/measured");
    browser.findElement("a[href^='#/tasks/']").click();

    browser.waitForText("main", "reserved 70m", "reserved 48 MiB", "Peak");
    waitForAssertion(() ->
        assertThat(browser.findElement("[aria-label='Memory'] path").getDomAttribute("d"))
            .contains("L"));
    assertThat(browser.readConsoleErrors()).isEmpty();
    cluster.cli.runSuccessfully("job", "stop", "measured");
  }

  @Test
  void colorCodeThatSpansTwoChunksIsRemoved() {
    Object text =
        browser.driver.executeScript(
            """
            const { createLogView } = await import("/ui/log-view.js");
            const [chunks, realFetch] = [["a\\x1b[1;", "31mb\\x1b", "[0mc"], window.fetch];
            let offset = 0;
            window.fetch = async (url, options) =>
              url.includes("/logs")
                ? new Response(chunks[0], {
                    headers: { "tiller-next-offset": (offset += chunks.shift().length) },
                  })
                : realFetch(url, options);
            const view = createLogView(1, "stdout");
            while (chunks.length > 0) {
              await view.poller.refresh();
            }
            return view.element.querySelector("pre").textContent;
            """);

    assertThat(text).isEqualTo("abc");
  }

  @Test
  void detailOfAStartingTaskIsNoStopReason() throws Exception {
    submitJobs(
        "{name: fetching, type: batch, command: ['true'], resources: {cpu: 10m, memory: 16MiB}}");
    browser.driver.get(address + "/ui/#/jobs/fetching");
    browser.waitForText(".heading", "completed");
    String taskId = browser.findElement("a[href^='#/tasks/']").getText();
    browser.rewriteResponses(
        "/v1/tasks/" + taskId,
        "Object.assign(body, { state: 'starting', stop_reason: null, detail: 'downloading' });");

    browser.clickLink(taskId);

    browser.waitForText(".properties", "Detail downloading");
    assertThat(browser.readTexts("dt")).doesNotContain("Stop reason");
  }

  @Test
  void finishedBatchJobIsRestartedAndItsStopIsInTheHistory() throws Exception {
    submitJobs(
        "{name: rerun, type: batch, command: ['true'], resources: {cpu: 10m, memory: 16MiB}}");
    browser.driver.get(address + "/ui/#/jobs/rerun");
    browser.waitForText(".heading", "rerun completed");

    browser.clickButton("Restart");
    browser.waitForText("dialog", "again, including those that have completed");
    confirmDialog();

    browser.waitForText("main", "Version 2", "rerun completed");
    waitForAssertion(() -> assertThat(browser.readTexts("tbody a[href^='#/tasks/']")).hasSize(2));
    confirmAction("Stop");
    browser.waitForText("tbody", "Stops the job");
  }

  @ParameterizedTest
  @ValueSource(ints = {390, 1400})
  void longNameIsShownWholeBesideItsSubmissionTime(int width) throws Exception {
    String name = "nightly-import-of-customer-orders-from-the-warehouse-" + width;
    submitJobs("{name: %s, count: 0, command: ['true']}".formatted(name));
    browser.driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    try {
      browser.driver.get(address + "/ui/#/jobs?search=" + name);
      browser.waitForText("tbody", name);

      assertThat(
              browser.driver.executeScript(
                  """
                  const link = document.querySelector("tbody a");
                  const { right, width } = link.getBoundingClientRect();
                  return link.scrollWidth <= link.clientWidth && width > 150 && right < innerWidth;
                  """))
          .isEqualTo(true);
      assertThat(browser.readTexts("th")).contains("Submitted");
    } finally {
      browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  @Test
  void pageBeyondTheLastReturnsToTheLast() throws Exception {
    submitJobs(
        IntStream.range(0, 51)
            .mapToObj("{name: shrinking-%02d, count: 0, command: ['true']}"::formatted)
            .collect(joining("\n---\n")));
    browser.driver.get(address + "/ui/#/jobs?search=shrinking-");
    browser.clickButton("Next");
    browser.waitForText(".card header", "51–51 of 51");

    cluster.cli.runSuccessfully("job", "delete", "shrinking-50");

    browser.waitForText(".card header", "1–50 of 50");
  }

  @Test
  void pageSaysThatItWaitsForItsFirstResponse() {
    browser.suspendRequests("GET");

    browser.clickLink("Jobs");

    browser.waitForText("#request-error", "Waiting for the server.");
    assertThat(browser.readTexts("#loading")).containsExactly("Loading…");
    browser.resumeRequests();
    waitForAssertion(() -> assertThat(browser.readTexts("#request-error, #loading")).isEmpty());
  }

  @Test
  void revertedJobLinksToItsFailedTask() throws Exception {
    String job =
        "{name: reverting, command: [sh, -c, '%s'], resources: {cpu: 10m, memory: 16MiB}, restart: {delay: 100ms}, update: {min_healthy: 1s, auto_revert: true}}";
    submitJobs(job.formatted("sleep 1000"));
    browser.driver.get(address + "/ui/#/jobs/reverting");
    browser.waitForText(".properties", "succeeded");

    submitJobs(job.formatted("echo broken >&2; exit 3"));

    browser.waitForText("main", "Reverted to version 1.", "version 2 failed", "Rollout reverted");
    browser.clickButton("Revert");
    assertThat(browser.findElement("dialog select").getDomProperty("value")).isEqualTo("1");
    browser.clickButton("Close");
    browser.findElement(".notice a").click();
    browser.waitForText("main", "exit code 3", "stdout empty", "broken");
  }

  @Test
  void revertPreselectsNoVersionWhoseOutcomeIsUnknown() throws Exception {
    for (String version : List.of("1", "2", "3")) {
      submitJobs("{name: unsure, count: 0, command: [echo, '%s']}".formatted(version));
    }
    browser.driver.get(address + "/ui/#/jobs/unsure");
    browser.waitForText(".properties", "succeeded");

    browser.clickButton("Revert");

    assertThat(browser.findElement("dialog select:invalid").getDomProperty("value")).isEmpty();
  }

  @Test
  void historyShowsTheChangedLinesAndTheToken() throws Exception {
    String job = "{name: edited, count: 0, command: ['true'], env: {FILE: \"%s\"}}";
    String lines =
        IntStream.rangeClosed(1, 300).mapToObj("line %d;"::formatted).collect(joining("\\n"));
    submitJobs(job.formatted(lines));
    submitJobs(job.formatted(lines.replace("line 150;", MARKUP).replace("line 290;\\n", "")));

    browser.driver.get(address + "/ui/#/jobs/edited");

    browser.waitForText(".diff", "line 149;");
    assertThat(browser.readTexts(".diff .removed"))
        .containsExactly("150 - line 150;", "290 - line 290;");
    assertThat(browser.readTexts(".diff .added")).containsExactly("150 + " + MARKUP);
    assertThat(browser.readTexts(".diff .kept")).hasSize(8);
    browser.waitForText("tbody", browser.readTexts("#identity").getFirst().replace(" (admin)", ""));

    cluster.cli.runSuccessfully("job", "delete", "edited");
    browser.waitForText("#request-error", " s old, from ", "does not exist");
    browser.waitForText(".stale .heading, .stale.card", "edited", "History");
    assertThat(browser.readTexts(".actions")).isEmpty();
  }

  @Test
  void historyDoesNotEndALineAtALiteralBackslashN() throws Exception {
    String job =
        """
        name: escaped
        count: 0
        command:
          - sh
          - -c
          - |-
            printf 'a\\nb\\n'
            echo VALUE
        files:
          - path: run.sh
            content: |-
              printf 'a\\nb\\n'
              echo VALUE
        env: {LIST: '["a\\nVALUE"]'}
        """;
    submitJobs(job.replace("VALUE", "old"));
    submitJobs(job.replace("VALUE", "new"));

    browser.driver.get(address + "/ui/#/jobs/escaped");

    browser.waitForText(".diff", "echo new");
    assertThat(browser.readTexts(".diff .added"))
        .containsExactlyInAnyOrder("2 + echo new", "2 + echo new\"]");
    browser.waitForText("tbody", "[\"a\\nold\"] → [\"a\\nnew\"]");
  }

  @Test
  void stopOfAFormerTemplateStopsItsChildren() throws Exception {
    submitJobs(
        "{name: former, type: batch, parameters: {}, command: ['true'], datacenters: [none]}");
    cluster.cli.runSuccessfully("job", "dispatch", "-d", "former");
    cluster.cli.runSuccessfully("job", "stop", "former");
    submitJobs("{name: former, type: service, count: 0, command: ['true']}");
    browser.driver.get(address + "/ui/#/jobs/former");
    browser.clickButton("Stop");
    browser.waitForText("dialog", "and of its children");

    confirmDialog();

    browser.clickLink("List children");
    waitForAssertion(() ->
        assertThat(browser.readTexts("tbody tr"))
            .singleElement()
            .asString()
            .matches("former@\\d+ stopped .*"));
  }

  @Test
  void serverThatIsCatchingUpDoesNotReportALostQuorum() {
    browser.rewriteResponses(
        "/v1/cluster",
        """
        const [self] = body.servers;
        body.linearizable = false;
        body.leader_id = 2;
        body.servers = [
          { ...self, role: "follower", serving: false, unavailable_reason: "catching up with the log" },
          { ...self, id: 2, role: "leader", serving: true, unavailable_reason: null },
          { ...self, id: 3, role: "follower", serving: true, unavailable_reason: null },
        ];
        """);

    browser.waitForText("main", "Servers serving 2/3");

    assertThat(browser.readTexts("main .notice"))
        .singleElement()
        .asString()
        .startsWith("Server 1 is not up to date: catching up with the log.")
        .contains("Servers that are serving: 2, 3.")
        .doesNotContain("quorum");
  }

  @Test
  void workerPageSaysThatItsEndedTasksAreOnlyThoseRetained() {
    browser.rewriteResponses(
        "/v1/tasks",
        """
        body.total = 104;
        body.items = [{ id: 1, job: "moved", namespace: "default", slot: 0, job_version: 1,
            state: "stopped", stop_reason: "lost", ports: {} }];
        """);

    browser.clickLink("Workers");
    browser.clickLink("worker-1");

    browser.waitForText("main", "of 104 retained", "More tasks may have ended", "first 100");
  }

  @Test
  void revertOfAStoppedJobSaysThatItStartsTheJob() throws Exception {
    submitJobs("{name: dormant, count: 0, command: [echo, '1']}");
    submitJobs("{name: dormant, count: 0, command: [echo, '2']}");
    browser.driver.get(address + "/ui/#/jobs/dormant");
    browser.clickButton("Revert");
    assertThat(browser.readTexts("dialog")).singleElement().asString().doesNotContain("starts");
    browser.clickButton("Close");
    confirmAction("Stop");
    browser.waitForText(".heading", "dormant stopped");

    browser.clickButton("Revert");

    browser.waitForText("dialog", "The job is stopped, and a revert starts it again.");
    browser.findElement("dialog option[value='1']").click();
    confirmDialog();
    browser.waitForText(".heading", "dormant running");
  }

  @Test
  void taskTotalsIncludeAStoppingTaskBesideItsSuccessor() throws Exception {
    String job =
        """
        name: overlap
        type: batch
        command: [sh, -c, 'trap "" TERM; echo ready; exec sleep %d']
        stop_timeout: 10m
        resources: {cpu: 10m, memory: 16MiB}
        """;
    submitJobs(job.formatted(1000));
    try {
      browser.driver.get(address + "/ui/#/jobs/overlap");
      browser.findElement("a[href^='#/tasks/']").click();
      browser.waitForText("#stdout", "ready");
      submitJobs(job.formatted(2000));
      browser.driver.get(address + "/ui/#/jobs/overlap");
      browser.waitForText("tbody", "stopping", "starting");

      browser.driver.get(address + "/ui/#/workers");
      waitForAssertion(() ->
          assertThat(browser.readTexts("tbody td:last-child"))
              .containsExactly(String.valueOf(countLiveTasks())));
      browser.clickLink("Overview");
      waitForAssertion(() ->
          assertThat(browser.readTexts(".statistic"))
              .contains("Tasks %d live".formatted(countLiveTasks())));
      waitForAssertion(() ->
          assertThat(
                  browser.driver.executeScript(
                      """
                      const { sendRequest } = await import("/ui/api.js");
                      return (await sendRequest("GET", "/metrics")).text();
                      """))
              .asString()
              .contains("tiller_tasks %d.0".formatted(countLiveTasks())));
    } finally {
      cluster.cli.runSuccessfully("job", "stop", "--detach", "--force", "overlap");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failureOfASaveIsShownAfterItsDialogWasClosed(boolean leavesPage) throws Exception {
    String name = "closed-" + leavesPage;
    submitJobs("{name: %s, count: 0, command: [echo, '1']}".formatted(name));
    browser.driver.get(address + "/ui/#/jobs/" + name);
    browser.clickButton("Stop");
    submitJobs("{name: %s, count: 0, command: [echo, '2']}".formatted(name));
    browser.suspendRequests("DELETE");
    browser.findElement("dialog .primary").click();
    if (leavesPage) {
      browser.driver.navigate().back();
    } else {
      browser.clickButton("Close");
    }
    waitForAssertion(() -> assertThat(browser.readTexts("dialog")).isEmpty());

    browser.resumeRequests();

    // On a slow machine the write expires first, which is another failure.
    browser.waitForText("dialog:modal:has(.notice.bad)", "Stop every task of " + name);
    browser.clickButton("Close");
    waitForAssertion(() -> assertThat(browser.readTexts("dialog")).isEmpty());
  }

  @Test
  void deployTokenOfANamespaceChangesItsJob() throws Exception {
    cluster.cli.runSuccessfully("namespace", "put", "team");
    submitJobs(
        "{name: owned, namespace: team, count: 0, command: [sleep, '1000'], resources: {cpu: 10m, memory: 16MiB}}");
    switchToken("team-ci", "--role=deploy", "--namespace=team");
    browser.clickLink("Jobs");
    browser.waitForText("[name=namespace]", "team");
    browser.weakenEntityTags();
    browser.clickLink("team/owned");

    browser.clickButton("Scale");
    browser.findElement("[name=count]").sendKeys("1");
    cluster.cli.runSuccessfully("job", "scale", "-n", "team", "--detach", "owned", "2");
    browser.findElement("dialog .primary").click();
    browser.waitForText("dialog", "Refused:");
    browser.clickButton("Close");
    browser.waitForText(".properties", "Version 2");
    browser.clickButton("Scale");
    browser.findElement("[name=count]").clear();
    browser.findElement("[name=count]").sendKeys("1", Keys.ENTER);
    browser.waitForText("main", "Version 3", "1/1 running", "team-ci");
    confirmAction("Restart");
    browser.waitForText("main", "Version 4", "Restarts the tasks");
    browser.clickButton("Revert");
    browser.findElement("dialog option[value='1']").click();
    browser.findElement("dialog .primary").click();
    browser.waitForText("main", "Version 5", "Restores version 1");
    confirmAction("Stop");
    browser.waitForText(".heading", "team/owned stopped");

    browser.driver.get(address + "/ui/#/workers/worker-1");
    browser.waitForText("main[aria-busy=false]", "Lost and stopped tasks", "team/owned");
    assertThat(browser.readTexts(".actions")).isEmpty();
    submitJobs("{name: foreign, command: [sleep, '1000'], resources: {cpu: 10m, memory: 16MiB}}");
    browser.waitForText("main", "that this token cannot read");
    cluster.cli.runSuccessfully("job", "stop", "foreign");
  }

  @Test
  void templateListsOnlyItsOwnChildrenAndStopsThem() throws Exception {
    for (String name : List.of("report", "daily-report")) {
      submitJobs(
          "{name: %s, type: batch, parameters: {optional: [DAY]}, command: [sleep, '1000'], resources: {cpu: 10m, memory: 16MiB}}"
              .formatted(name));
      cluster.cli.runSuccessfully("job", "dispatch", name);
    }
    browser.driver.get(address + "/ui/#/jobs/report");
    confirmAction("Stop");
    browser.clickLink("List children");

    waitForAssertion(() ->
        assertThat(browser.readTexts("tbody tr"))
            .singleElement()
            .asString()
            .matches("report@\\d+ stopped .*"));
    browser.driver.get(address + "/ui/#/jobs/daily-report");
    browser.waitForText(".heading", "daily-report template");
    confirmAction("Stop");
  }

  @Test
  void stopOfATemplateCanBeRepeatedForTheRemainingChildren() throws Exception {
    submitJobs(
        "{name: export, type: batch, parameters: {}, command: ['true'], datacenters: [none]}");
    cluster.cli.runSuccessfully("job", "dispatch", "-d", "export");
    cluster.cli.runSuccessfully("job", "stop", "export");
    browser.driver.get(address + "/ui/#/jobs/export");
    browser.waitForText(".heading", "export stopped");

    confirmAction("Stop");

    browser.clickLink("List children");
    waitForAssertion(() ->
        assertThat(browser.readTexts("tbody tr"))
            .singleElement()
            .asString()
            .matches("export@\\d+ stopped .*"));
  }

  @Test
  void stopOfAStoppedTemplateIsRefusedOnceItHasANewerVersion() throws Exception {
    String job =
        "{name: import, type: batch, parameters: {}, command: ['true'], datacenters: [none]}";
    submitJobs(job);
    cluster.cli.runSuccessfully("job", "dispatch", "-d", "import");
    cluster.cli.runSuccessfully("job", "stop", "import");
    browser.driver.get(address + "/ui/#/jobs/import");
    browser.waitForText(".heading", "import stopped");
    browser.clickButton("Stop");
    submitJobs(job);

    browser.findElement("dialog .primary").click();

    browser.waitForText("dialog", "Refused: This has changed since the dialog opened.");
    assertThat(browser.readTexts("dialog").getFirst()).doesNotContain("If-Match");
    browser.clickButton("Close");
    browser.waitForText(".heading", "import template");
    confirmAction("Stop");
  }

  @Test
  void searchAcceptsTheDisplayedNameOfAJob() throws Exception {
    cluster.cli.runSuccessfully("namespace", "put", "billing");
    submitJobs("{name: invoices, namespace: billing, count: 0, command: ['true']}");

    browser.driver.get(address + "/ui/#/jobs?search=billing/inv");

    browser.waitForText("tbody", "billing/invoices");
  }

  @Test
  void crashLoopFilterIncludesAServiceWhoseFirstRolloutFailed() throws Exception {
    submitJobs(
        "{name: exiting, command: ['false'], resources: {cpu: 10m, memory: 16MiB}, restart: {delay: 100ms}}");
    try {
      browser.driver.get(address + "/ui/#/jobs/exiting");
      browser.waitForText("main", "exiting failed", "Crash-looping:");

      browser.driver.get(address + "/ui/#/jobs?status=crash_looping");

      browser.waitForText("tbody", "exiting failed");
    } finally {
      cluster.cli.runSuccessfully("job", "delete", "exiting");
    }
  }

  @Test
  void drainDialogDoesNotReplaceADrainThatBeganMeanwhile() throws Exception {
    browser.driver.get(address + "/ui/#/workers/worker-1");
    browser.clickButton("Drain");
    try {
      cluster.cli.runSuccessfully("worker", "drain", "--detach", "--deadline=9h", "worker-1");

      browser.findElement("dialog .primary").click();

      browser.waitForText("dialog", "Refused:", "has changed");
    } finally {
      cluster.cli.runSuccessfully("worker", "drain", "--cancel", "worker-1");
    }
  }

  @Test
  void writeThatAProxyDelayedIsRefused() {
    Object problem =
        browser.driver.executeScript(
            """
            const { sendRequest } = await import("/ui/api.js");
            const realFetch = window.fetch;
            let held;
            window.fetch = (url, options) => {
              held = { url, options: { ...options, signal: null } };
              return Promise.reject(new TypeError());
            };
            const write = sendRequest("DELETE", "/v1/jobs/absent").catch(() => {});
            window.fetch = realFetch;
            await write;
            return (await fetch(held.url, held.options)).text();
            """);

    assertThat(problem).asString().contains("outlasted its Tiller-Timeout-Ms");
  }

  @Test
  void workerMapNamesEveryConditionOfAWorker() {
    Object tooltip =
        browser.driver.executeScript(
            """
            const { createWorkerMap } = await import("/ui/worker-map.js");
            const map = createWorkerMap();
            document.body.prepend(map.element);
            map.showWorkers([{ name: "east-1", datacenter: "dc1", status: "ready", task_count: 0,
                drain: "drained", faulty: true, key_revoked: true }]);
            const canvas = map.element.querySelector("canvas");
            const { x, y } = canvas.getBoundingClientRect();
            canvas.dispatchEvent(new MouseEvent("mousemove", { clientX: x + 10, clientY: y + 32 }));
            return map.element.querySelector(".tooltip").textContent;
            """);

    assertThat(tooltip).asString().contains("drained", "faulty", "revoked");
  }

  @Test
  void readTokenHasNoActions() throws Exception {
    submitJobs("{name: readable, count: 0, command: ['true']}");
    switchToken("viewer", "--role=read");

    browser.driver.get(address + "/ui/#/jobs/readable");

    browser.waitForText(".properties", "Version 1");
    assertThat(browser.readTexts(".actions")).isEmpty();
  }

  @Test
  void stuckDrainNamesItsCause() throws Exception {
    submitJobs(
        "{name: pinned, count: 2, command: [sleep, '1000'], resources: {cpu: 10m, memory: 16MiB}, update: {min_healthy: 0s}}");
    browser.driver.get(address + "/ui/#/jobs/pinned");
    browser.waitForText(".properties", "2/2 running", "succeeded");
    browser.driver.get(address + "/ui/#/workers/worker-1");
    try {
      confirmAction("Drain");

      waitForAssertion(() ->
          assertThat(browser.readTexts("tbody tr"))
              .anyMatch(row -> row.matches(".* pinned .*its job is blocked: .*")));
      browser.driver.get(address + "/ui/#/workers?drain=draining&sort=cpu");
      browser.waitForText("tbody", "worker-1 ready draining");
      browser.clickLink("worker-1");
      confirmAction("End drain");
      waitForAssertion(() ->
          assertThat(browser.readTexts(".actions button")).containsExactly("Drain", "Cordon"));
    } finally {
      cluster.cli.runSuccessfully("worker", "drain", "--cancel", "worker-1");
    }
  }

  /** N1545. */
  @Test
  void drainPermissionStartsAndEndsACordon() throws Exception {
    switchToken("patcher", "--role=read", "--permission=drain");
    browser.driver.get(address + "/ui/#/workers/worker-1");
    try {
      confirmAction("Cordon");
      confirmAction("End cordon");

      waitForAssertion(() ->
          assertThat(browser.readTexts(".actions button")).containsExactly("Drain", "Cordon"));
    } finally {
      cluster.cli.runSuccessfully("worker", "uncordon", "worker-1");
    }
  }

  /** N1546. */
  @Test
  void devicesAreShownForTheJobItsTaskAndItsWorker() throws Exception {
    cluster.cli.runSuccessfully("resource", "put", "seats", 2);
    submitJobs(
        "{name: accelerated, command: [sleep, '1000'], resources: {cpu: 10m, memory: 16MiB, devices: {fpga: 1}, cluster: {seats: 2}}}");
    browser.driver.get(address + "/ui/#/jobs/accelerated");

    browser.waitForText(".properties", "1/1 running", "10m CPU, 16MiB, 1 fpga, 2 seats");
    browser.clickLink(
        cluster.cli.readJson("task", "list", "--job=accelerated").at("/0/id").asString());
    browser.waitForText(".properties", "Devices /dev/full");
    browser.clickLink("worker-1");
    browser.waitForText(".properties", "Devices 1/1 fpga in use");
    cluster.cli.runSuccessfully("job", "stop", "--purge", "accelerated");
  }

  @Test
  void workerIsFoundByItsRackAndCordoned() throws Exception {
    browser.driver.get(address + "/ui/#/workers/worker-1");
    try {
      confirmAction("Cordon");

      browser.driver.get(address + "/ui/#/workers?meta=rack%3Dr9");
      browser.waitForText("main", "No worker matches.");
      browser.driver.get(address + "/ui/#/workers?meta=rack%3Dr1");
      browser.waitForText("tbody", "worker-1 ready cordoned", "rack=r1");
    } finally {
      cluster.cli.runSuccessfully("worker", "uncordon", "worker-1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"dark", "light"})
  void badgesHaveTheContrastOfWcagAa(String scheme) {
    browser.driver.executeCdpCommand(
        "Emulation.setEmulatedMedia",
        Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", scheme))));

    Object minimumRatio =
        browser.driver.executeScript(
            """
            const graphics = new OffscreenCanvas(1, 1).getContext("2d");
            const computeLuminance = (color) => {
              graphics.fillStyle = color;
              graphics.fillRect(0, 0, 1, 1);
              const [red, green, blue] = [...graphics.getImageData(0, 0, 1, 1).data]
                  .map(byte => byte / 255)
                  .map(value => value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4);
              return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
            };
            const badge = document.querySelector(".badge");
            return Math.min(...["good", "info", "warning", "bad", "neutral"].map(tone => {
              badge.className = `badge ${tone}`;
              const {color, backgroundColor} = getComputedStyle(badge);
              const ratio = (computeLuminance(color) + 0.05) / (computeLuminance(backgroundColor) + 0.05);
              return Math.max(ratio, 1 / ratio);
            }));
            """);

    assertThat(((Number) minimumRatio).doubleValue()).isGreaterThanOrEqualTo(4.5);
  }

  @Test
  void eventsOfAJobAccumulateWithoutRepeats() throws Exception {
    submitJobs("{name: observed, count: 0, command: [sleep, '1']}");
    browser.driver.get(address + "/ui/#/events?job=observed");
    browser.waitForText("main", "job.created");

    cluster.cli.runSuccessfully("job", "delete", "observed");

    browser.waitForText("main", "job.deleted");
    assertThat(browser.readTexts("td")).containsOnlyOnce("job.created", "job.deleted");
  }

  @Test
  void releaseShowsItsProgressAndIsPromotedAndReverted() throws Exception {
    Path jobs = Files.createDirectory(directory.resolve("released"));
    Files.writeString(
        jobs.resolve("job.yaml"),
        "{name: released, count: 2, command: [sleep, $(var.time)], resources: {cpu: 10m, memory: 16MiB}, update: {canary: 1, min_healthy: 0s}}");
    cluster.cli.runSuccessfully("apply", jobs, "--release=shop", "--var=time=1001");
    cluster.cli.runSuccessfully("apply", jobs, "--release=shop", "--var=time=1002");

    browser.clickLink("Releases");
    browser.waitForText("tbody", "shop awaiting promotion apply 2 0/1", "1 to update");
    browser.clickLink("shop");
    browser.waitForText("tbody", "released update awaiting promotion 2");
    confirmAction("Promote");
    browser.waitForText(".heading", "succeeded");
    confirmAction("Revert");
    browser.waitForText("main", "revert 3", "released update succeeded 3");
    browser.clickLink("Events");
    browser.waitForText("tbody", "release.succeeded shop");
    assertThat(browser.readConsoleErrors()).isEmpty();
    cluster.cli.runSuccessfully("job", "stop", "--purge", "released");
  }

  @Test
  void absentJobShowsTheServersError() {
    browser.driver.get(address + "/ui/#/jobs/absent");
    browser.waitForText("#request-error", "absent");

    browser.driver.get(address + "/ui/#/jobs/%zz");
    browser.waitForText("main", "Page not found");
    assertThat(browser.readTexts("#request-error")).isEmpty();
  }

  private static void confirmAction(String label) {
    browser.clickButton(label);
    confirmDialog();
  }

  private static void confirmDialog() {
    browser.findElement("dialog .primary").click();
    waitForAssertion(() -> assertThat(browser.readTexts("dialog")).isEmpty());
  }

  private static long countLiveTasks() {
    return (Long)
        browser.driver.executeScript(
            """
            const { fetchJson } = await import("/ui/api.js");
            return (await fetchJson("/v1/workers/worker-1")).tasks.length;
            """);
  }

  private static void switchToken(String name, String... options) throws Exception {
    Object[] arguments =
        Stream.concat(Stream.of("token", "create", name), Stream.of(options)).toArray();
    String secret = cluster.cli.readJson(arguments).get("secret").asString();
    browser.findElement("#sign-out").click();
    browser.signIn(secret);
  }

  private static void submitJobs(String yaml) throws Exception {
    cluster.cli.runSuccessfully("job", "run", "--detach", cluster.cli.writeFile("jobs.yaml", yaml));
  }
}
