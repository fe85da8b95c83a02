package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.transport.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The CLI and the web UI log in through a real Keycloak, in a real browser. */
@EnabledIf(
    value = "dev.tiller.cli.Keycloak#isInstalled",
    disabledReason = "needs Keycloak's archive and Chromium")
class SingleSignOnTest {
  private static Keycloak keycloak;
  private static DevCluster cluster;
  private static Cli person;
  private static String address;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    keycloak = new Keycloak(directory);
    cluster =
        new DevCluster(
            directory, "--servers=3", "--workers=1", "--base-port=" + FreePorts.findBasePort(200));
    Cli admin = cluster.cli;
    admin.runSuccessfully("namespace", "put", "routing");
    admin.runSuccessfully(
        "secret", "put", "client", "--file", admin.writeFile("secret", "client-secret\n"));
    String provider =
        """
        name: company
        issuer: %s
        client_id: tiller
        client_secret: default/client
        rules: [{claims: {groups: routing}, role: deploy, namespaces: [routing]}]
        """
            .formatted(keycloak.issuer);
    admin.runSuccessfully("provider", "put", admin.writeFile("company.yaml", provider));
    String environment = Files.readString(cluster.dataDirectory.resolve("env"));
    address = findText(environment, "(http://[0-9.:]+)");
    String personal =
        "unset TILLER_TOKEN\nexport BROWSER=true XDG_CONFIG_HOME='%s'\n".formatted(directory);
    person = new Cli(directory, admin.writeFile("person.env", environment + personal));
  }

  @AfterAll
  static void stopServers() throws Exception {
    try (Keycloak _ = keycloak;
        DevCluster _ = cluster) {
      // Both are closed, even if one has not started.
    }
  }

  private static String findText(String text, String regex) {
    Matcher matcher = Pattern.compile(regex).matcher(text);
    return matcher.find() ? matcher.group(1) : null;
  }

  private static String awaitProgress(Cli.Invocation login, String regex) throws Exception {
    DevCluster.waitUntil(() ->
        findText(Files.readString(login.stderr()), regex) != null || !login.process().isAlive());
    String progress = Files.readString(login.stderr());
    assertThat(progress).containsPattern(regex);
    return findText(progress, regex);
  }

  private static void enterPassword(Browser browser) {
    browser.findElement("#username").sendKeys("operator");
    browser.findElement("#password").sendKeys("password", Keys.ENTER);
  }

  @Test
  void personDeploysUnderTheirNameAndLogsOut() throws Exception {
    try (var browser = new Browser();
        var login = person.startCommand("login", "--port=0")) {
      browser.driver.get(awaitProgress(login, "Log in at (\\S+)\n"));
      enterPassword(browser);
      assertThat(login.waitForResult().stdout())
          .contains("operator@example.com", "deploy in routing");
    }
    Path job = person.writeFile("job.yaml", "{name: a, count: 0, command: [x]}");

    person.runSuccessfully("job", "run", "-n=routing", job);
    assertThat(person.runCommand("job", "run", job).stderr())
        .contains("no access to namespace=default");
    assertThat(cluster.cli.runSuccessfully("audit", "--job=a", "-n=routing"))
        .contains("company:operator@example.com:");
    int tokenCount = cluster.cli.readJson("token", "list").size();
    person.runSuccessfully("logout");
    assertThat(cluster.cli.readJson("token", "list")).hasSize(tokenCount - 1);
    assertThat(person.runCommand("job", "list", "-n=routing").stderr()).contains("tiller login");
  }

  @Test
  void deviceFlowWaitsForTheBrowser() throws Exception {
    try (var browser = new Browser();
        var login = person.startCommand("login", "--device")) {
      browser.driver.get(awaitProgress(login, " at (\\S+)\n"));
      browser
          .findElement("[name=device_user_code]")
          .sendKeys(awaitProgress(login, "code (\\S+)"), Keys.ENTER);
      enterPassword(browser);
      browser.findElement("[name=accept]").click();

      assertThat(login.waitForResult().stdout()).contains("operator@example.com");
    }
    person.runSuccessfully("logout");
  }

  @Test
  void webUiReturnsToItsPageAndRevokesItsToken() throws Exception {
    int tokenCount = cluster.cli.readJson("token", "list").size();
    try (var browser = new Browser()) {
      browser.driver.get(address + "/#/workers");
      browser.clickButton("Sign in with company");
      enterPassword(browser);

      browser.waitForText("#identity", "company:operator@example.com", "(deploy)");
      browser.waitForText("#page", "worker-1");
      assertThat(browser.driver.getCurrentUrl()).isEqualTo(address + "/ui/#/workers");
      browser.findElement("#sign-out").click();
      DevCluster.waitUntil(() -> cluster.cli.readJson("token", "list").size() == tokenCount);
    }
  }
}
