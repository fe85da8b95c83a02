package dev.tiller.cli.admin;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.Formats;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Table;
import dev.tiller.client.Api;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.ResourceInfo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller resource}. */
@Command(
    name = "resource",
    description = "Manage the cluster's counted resources, such as licence seats.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class ResourceCommands {
  @Command(name = "put", description = "Create a resource, or change its limit. No task stops.")
  void putResource(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "LIMIT", description = "The units that live tasks may hold.")
          int limit,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Acknowledgement result = client.execute(Api.putResource(name, limit));
    output.printMessage(result, name + ": " + Formats.formatValue(result.outcome()));
  }

  @Command(name = "list", description = "List resources, with the units that live tasks hold.")
  void listResources(@Mixin ClientOptions client, @Mixin Output output) {
    output.printRows(
        client.listAll(Api.listResources()),
        new Table<ResourceInfo>()
            .addColumn("Name", ResourceInfo::name)
            .addColumn("Used", ResourceInfo::used)
            .addColumn("Limit", ResourceInfo::limit));
  }

  @Command(
      name = "delete",
      description = "Delete a resource. Its tasks keep running, and new ones wait.")
  void deleteResource(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--force", description = "Delete it although a job uses it.") boolean force,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Acknowledgement result =
        client.execute(force ? Api.forceDeleteResource(name) : Api.deleteResource(name));
    output.printMessage(
        result,
        name + (result.outcome() == ChangeOutcome.UNCHANGED ? ": does not exist" : ": deleted"));
  }
}
