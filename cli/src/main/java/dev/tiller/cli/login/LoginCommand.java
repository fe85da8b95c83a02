package dev.tiller.cli.login;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.SavedLogins;
import dev.tiller.client.LoginApi;
import dev.tiller.client.TillerClient;
import dev.tiller.client.jobfile.TextFiles;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.LoginChallenge;
import dev.tiller.client.model.LoginRequest;
import dev.tiller.client.model.LoginResult;
import dev.tiller.client.model.LoginStart;
import dev.tiller.client.model.TokenInfo;
import dev.tiller.client.model.TokenRole;
import dev.tiller.protocol.tls.PrivateFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tiller login}. */
@Command(
    name = "login",
    description = "Get a token through single sign-on, and keep it for later commands.")
public final class LoginCommand implements Callable<Integer> {
  private static final Duration BROWSER_TIMEOUT = Duration.ofMinutes(10);

  @Option(
      names = "--provider",
      paramLabel = "NAME",
      description = "Default: the only one for people.")
  @Nullable String provider;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "Default: the highest that a rule gives you.")
  @Nullable TokenRole role;

  @Option(names = "--device", description = "Finish the login in a browser on another machine.")
  boolean usesDeviceFlow;

  @Option(
      names = "--jwt-file",
      paramLabel = "FILE",
      description = "Exchange this JWT, as of a CI system; - is standard input.")
  @Nullable Path jwtFile;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The local port for the browser's redirect. Default: 7450.")
  int port = 7450;

  @Mixin final ClientOptions options = new ClientOptions();
  @Mixin final Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoginResult result;
    try (var client = new TillerClient(options.createConfig(LoginApi.NO_TOKEN))) {
      if (jwtFile != null) {
        result = exchangeJwt(client, jwtFile);
      } else {
        result = usesDeviceFlow ? runDeviceFlow(client) : runCodeFlow(client);
      }
    }
    Path file = SavedLogins.getTokenFile(options.getAddresses());
    PrivateFiles.createDirectories(requireNonNull(file.getParent()));
    PrivateFiles.writeString(file, requireNonNull(result.secret()));
    TokenInfo token = requireNonNull(result.token());
    output.printMessage(
        result,
        "Logged in as %s, with the role %s in %s, until %s"
            .formatted(
                token.name(),
                ApiJson.formatEnum(token.role()),
                String.join(",", token.namespaces()),
                requireNonNull(token.expiresAt()).truncatedTo(ChronoUnit.SECONDS)));
    if (!Strings.isNullOrEmpty(System.getenv("TILLER_TOKEN"))) {
      Output.printProgress("warning: commands use TILLER_TOKEN instead, until you unset it");
    }
    return ExitCodes.SUCCESS;
  }

  private LoginResult exchangeJwt(TillerClient client, Path file) throws IOException {
    if (provider == null || usesDeviceFlow) {
      throw new CommandException("--jwt-file needs --provider, and excludes --device");
    }
    String jwt =
        file.toString().equals("-")
            ? new String(System.in.readAllBytes(), UTF_8)
            : TextFiles.readText(file);
    return finishLogin(client, LoginRequest.ofJwt(provider, jwt.strip()));
  }

  private LoginResult runCodeFlow(TillerClient client) throws IOException, InterruptedException {
    try (var listener = new RedirectListener(port)) {
      LoginChallenge challenge =
          client.execute(
              LoginApi.startLogin(new LoginStart(selectProvider(client), listener.getUri())));
      Output.printProgress("Log in at " + challenge.url());
      openBrowser(challenge.url());
      String code = listener.awaitCode(requireNonNull(challenge.state()), BROWSER_TIMEOUT);
      return finishLogin(client, challenge.request().withCode(code));
    }
  }

  /** The provider ends the wait when the code expires. */
  private LoginResult runDeviceFlow(TillerClient client) throws InterruptedException {
    LoginChallenge challenge =
        client.execute(LoginApi.startLogin(new LoginStart(selectProvider(client), null)));
    Output.printProgress(
        "Enter the code %s at %s".formatted(challenge.userCode(), challenge.url()));
    LoginResult result;
    long intervalSeconds = Math.max(1, requireNonNull(challenge.intervalSeconds()));
    do {
      Thread.sleep(Duration.ofSeconds(intervalSeconds));
      result = finishLogin(client, challenge.request());
      // RFC 8628, section 3.5.
      intervalSeconds += Boolean.TRUE.equals(result.slowDown()) ? 5 : 0;
    } while (result.secret() == null);
    return result;
  }

  private LoginResult finishLogin(TillerClient client, LoginRequest request) {
    return client.execute(LoginApi.finishLogin(request.withRole(role)));
  }

  private String selectProvider(TillerClient client) {
    List<String> names =
        provider != null
            ? List.of(provider)
            : client.execute(LoginApi.getLoginOptions()).providers();
    if (names.size() != 1) {
      throw new CommandException(
          names.isEmpty()
              ? "the cluster has no provider for people; an admin adds one with `tiller provider put`"
              : "pass --provider with one of " + String.join(", ", names));
    }
    return names.getFirst();
  }

  private static void openBrowser(String url) {
    try {
      var _ =
          new ProcessBuilder(System.getenv().getOrDefault("BROWSER", "xdg-open"), url)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
    } catch (IOException _) {
      Output.printProgress(
          "No browser could be started. Open that URL on this machine, or use --device.");
    }
  }
}
