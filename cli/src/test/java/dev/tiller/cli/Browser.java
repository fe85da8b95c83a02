package dev.tiller.cli;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium from PATH. */
final class Browser implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  final ChromeDriver driver;

  Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findBrowser().orElseThrow())
            .addArguments(
                "--headless",
                "--window-size=1400,1000",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (new UnixSystem().getUid() == 0) {
      // Chromium refuses to start as root with its sandbox.
      options.addArguments("--no-sandbox");
    }
    // No browser trusts the CA of a test's cluster.
    options.setAcceptInsecureCerts(true);
    options.setCapability(ChromeOptions.LOGGING_PREFS, Map.of(LogType.BROWSER, "SEVERE"));
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findExecutable("chromedriver").orElseThrow())
                .build(),
            options);
    driver.manage().timeouts().implicitlyWait(TIMEOUT);
  }

  static boolean isInstalled() {
    return findBrowser().isPresent() && findExecutable("chromedriver").isPresent();
  }

  private static Optional<File> findBrowser() {
    return Stream.of("chromium", "chromium-browser", "google-chrome")
        .flatMap(name -> findExecutable(name).stream())
        .findFirst();
  }

  private static Optional<File> findExecutable(String name) {
    return Splitter.on(File.pathSeparatorChar)
        .splitToStream(System.getenv("PATH"))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .map(Path::toFile)
        .findFirst();
  }

  WebElement findElement(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  void clickLink(String text) {
    // A refresh can replace the link between the search and the click.
    Awaitility.await()
        .pollDelay(Duration.ZERO)
        .atMost(TIMEOUT)
        .ignoreException(StaleElementReferenceException.class)
        .untilAsserted(() -> driver.findElement(By.linkText(text)).click());
  }

  void clickButton(String label) {
    By selector = By.xpath("//button[.='%s' and not(@disabled) and not(@hidden)]".formatted(label));
    waitForAssertion(() -> Assertions.assertThat(readTexts("button:enabled")).contains(label));
    driver.findElement(selector).click();
  }

  /** Fails the requests that match one of {@code patterns}, until the next call. */
  void blockUrls(String... patterns) {
    driver.executeCdpCommand("Network.enable", Map.of());
    driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of(patterns)));
  }

  /** Marks each response's ETag as weak, as a compressing proxy does, until the next page load. */
  void weakenEntityTags() {
    driver.executeScript(
        """
        const getHeader = Headers.prototype.get;
        Headers.prototype.get = function (name) {
          const value = getHeader.call(this, name);
          return name === "etag" && value ? `W/${value}` : value;
        };
        """);
  }

  /**
   * Applies {@code script} to the JSON {@code body} of each response for {@code path}, until the
   * next page load.
   */
  void rewriteResponses(String path, String script) {
    driver.executeScript(
        """
        const [path, realFetch] = [arguments[0], window.fetch];
        window.fetch = async (url, options) => {
          const response = await realFetch(url, options);
          if (url.split("?")[0] !== path) {
            return response;
          }
          const body = await response.json();
          %s
          return Response.json(body, response);
        };
        """
            .formatted(script),
        path);
  }

  /** Delays each request with {@code method} until {@link #resumeRequests}, with no timeout. */
  void suspendRequests(String method) {
    driver.executeScript(
        """
        const [method, realFetch] = [arguments[0], window.fetch];
        const { promise, resolve } = Promise.withResolvers();
        window.resumeRequests = resolve;
        window.fetch = async (url, options) => {
          if (options.method === method) {
            await promise;
          }
          return realFetch(url, options);
        };
        """,
        method);
  }

  void resumeRequests() {
    driver.executeScript("window.resumeRequests()");
  }

  void signIn(String token) {
    findElement("#token").clear();
    findElement("#token").sendKeys(token, Keys.ENTER);
    waitForText("nav", "Sign out");
  }

  /** Returns the visible text of each match, read at one instant, with whitespace collapsed. */
  @SuppressWarnings("unchecked")
  List<String> readTexts(String selector) {
    return (List<String>)
        driver.executeScript(
            """
            return [...document.querySelectorAll(arguments[0])]
                .filter(element => element.checkVisibility())
                .map(element => element.innerText.replace(/\\s+/g, " ").trim())
            """,
            selector);
  }

  void waitForText(String selector, String... expected) {
    waitForAssertion(
        () -> Assertions.assertThat(String.join(" ", readTexts(selector))).contains(expected));
  }

  static void waitForAssertion(ThrowingRunnable assertion) {
    Awaitility.await().atMost(TIMEOUT).untilAsserted(assertion);
  }

  /** Returns the errors since the previous call: exceptions, failed requests, policy violations. */
  List<String> readConsoleErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }
}
