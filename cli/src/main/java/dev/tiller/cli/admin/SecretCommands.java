package dev.tiller.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Table;
import dev.tiller.client.Api;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.SecretInfo;
import dev.tiller.server.secrets.SecretsKey;
import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller secret}. */
@Command(
    name = "secret",
    description = "Manage the secrets that jobs receive.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class SecretCommands {
  /** Above the server's limit, so that its error names the cause. */
  private static final int MAX_INPUT_BYTES = 1 << 20;

  /** The result of {@code create-key}. */
  record KeyFile(String file) {}

  @Command(
      name = "put",
      description = {
        "Store a secret, whose value is read from standard input or typed at a prompt.",
        "A single line is stored without its line ending or byte-order mark."
      })
  void putSecret(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(
              paramLabel = "VALUE",
              arity = "0..1",
              description = "The value itself. Other users of this machine can see an argument.")
          @Nullable String argument,
      @Option(
              names = "--file",
              paramLabel = "FILE",
              description = "Store this UTF-8 file as it is.")
          @Nullable Path file,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws IOException {
    if (argument != null && file != null) {
      throw new CommandException("give either VALUE or --file");
    }
    String value = argument != null ? argument : file != null ? readFile(file) : readInput(name);
    Acknowledgement result = client.execute(Api.putSecret(name, value));
    output.printMessage(result, name + ": " + ApiJson.formatEnum(result.outcome()));
  }

  @Command(name = "list", description = "List secrets, without their values.")
  void listSecrets(@Mixin ClientOptions client, @Mixin Output output) {
    output.printRows(
        client.listAll(Api.listSecrets()),
        new Table<SecretInfo>()
            .addColumnIf(client.hasAllNamespaces(), "Namespace", SecretInfo::namespace)
            .addColumn("Name", SecretInfo::name)
            .addColumn("Version", SecretInfo::version)
            .addColumn("Updated", SecretInfo::updatedAt));
  }

  @Command(name = "delete", description = "Delete a secret. Running tasks keep its value.")
  void deleteSecret(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--force", description = "Delete it although a job uses it.") boolean force,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Acknowledgement result =
        client.execute(force ? Api.forceDeleteSecret(name) : Api.deleteSecret(name));
    output.printMessage(
        result,
        name + (result.outcome() == ChangeOutcome.UNCHANGED ? ": does not exist" : ": deleted"));
  }

  @Command(
      name = "create-key",
      description = "Write a new secrets key, for a cluster that was created without one.")
  void createKey(@Parameters(paramLabel = "FILE") Path file, @Mixin Output output)
      throws IOException {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    SecretsKey.generateKey().writeTo(file);
    output.printMessage(
        new KeyFile(file.toString()),
        "Wrote %s. Copy it to tls/%s of every server. A restore needs it too."
            .formatted(file, SecretsKey.FILE_NAME));
  }

  private static String readFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return readText(input);
    }
  }

  @SuppressWarnings("SystemConsoleNull")
  private static String readInput(String name) throws IOException {
    Console console = System.console();
    char[] typed =
        console != null && console.isTerminal()
            ? console.readPassword("Value of %s: ", name)
            : null;
    String text = typed != null ? new String(typed) : readText(System.in);
    String value =
        text.lines().count() == 1
            ? CharMatcher.is('\uFEFF').trimLeadingFrom(text.lines().findFirst().orElseThrow())
            : text;
    if (value.isEmpty()) {
      throw new CommandException(
          "standard input is empty; to store an empty value, pass '' as VALUE");
    }
    return value;
  }

  private static String readText(InputStream input) throws IOException {
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(input.readNBytes(MAX_INPUT_BYTES)))
          .toString();
    } catch (CharacterCodingException _) {
      throw new CommandException("the value is not UTF-8 text; encode it, for example with base64");
    }
  }
}
