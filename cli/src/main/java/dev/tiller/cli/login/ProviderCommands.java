package dev.tiller.cli.login;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Table;
import dev.tiller.client.LoginApi;
import dev.tiller.client.jobfile.TextFiles;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.ProviderDefinition;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** {@code tiller provider}. */
@Command(
    name = "provider",
    description = "Manage the OpenID Connect providers of single sign-on.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class ProviderCommands {
  @Command(name = "put", description = "Create or replace a provider.")
  void putProvider(
      @Parameters(paramLabel = "FILE", description = "Its definition, in YAML or JSON.") Path file,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws IOException {
    ProviderDefinition provider = readDefinition(file);
    String name = provider.name();
    if (name == null) {
      throw new CommandException(file + ": name: is required");
    }
    Acknowledgement result = client.execute(LoginApi.putProvider(name, provider));
    output.printMessage(
        result, name + (result.outcome() == ChangeOutcome.UNCHANGED ? ": unchanged" : ": saved"));
  }

  private static ProviderDefinition readDefinition(Path file) throws IOException {
    var yaml = YAMLMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();
    try (JsonParser parser = yaml.createParser(TextFiles.readText(file))) {
      ProviderDefinition provider =
          ApiJson.createStrictReader(ProviderDefinition.class).readValue(parser);
      if (provider == null) {
        throw new CommandException(file + " defines no provider");
      }
      return provider;
    } catch (JacksonException invalid) {
      throw new CommandException(file + ": " + InvalidFieldException.from(invalid).getMessage());
    }
  }

  @Command(name = "list", description = "List the providers; --json shows their rules.")
  void listProviders(@Mixin ClientOptions client, @Mixin Output output) {
    output.printRows(
        client.listAll(LoginApi.listProviders()),
        new Table<ProviderDefinition>()
            .addColumn("Name", ProviderDefinition::name)
            .addColumn("Issuer", ProviderDefinition::issuer)
            .addColumn("Client", ProviderDefinition::clientId)
            .addColumn("Audience", ProviderDefinition::audience)
            .addColumn("TTL", ProviderDefinition::tokenTtl));
  }

  @Command(name = "delete", description = "Delete a provider, and revoke the tokens of its logins.")
  void deleteProvider(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Acknowledgement result = client.execute(LoginApi.deleteProvider(name));
    output.printMessage(
        result,
        name + (result.outcome() == ChangeOutcome.UNCHANGED ? ": does not exist" : ": deleted"));
  }
}
