package dev.tiller.cli.login;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.SavedLogins;
import dev.tiller.client.LoginApi;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tiller logout}. */
@Command(name = "logout", description = "Revoke and delete the token of `tiller login`.")
public final class LogoutCommand implements Callable<Integer> {
  @Mixin final ClientOptions options = new ClientOptions();

  @Override
  public Integer call() throws IOException {
    Path file = SavedLogins.getTokenFile(options.getAddresses());
    if (!Files.exists(file)) {
      Output.printProgress("Not logged in");
      return ExitCodes.SUCCESS;
    }
    try (var client = new TillerClient(options.createConfig(Files.readString(file)))) {
      var _ = client.execute(LoginApi.logOut());
    } catch (TillerException failure) {
      // With 401, the token has already expired or been revoked.
      if (failure.getStatus() != 401) {
        throw failure;
      }
    }
    Files.delete(file);
    Output.printProgress("Logged out");
    return ExitCodes.SUCCESS;
  }
}
