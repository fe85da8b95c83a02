package dev.tiller.cli.admin;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.Formats;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Table;
import dev.tiller.client.Api;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.NamespaceDefinition;
import dev.tiller.client.model.NamespaceDefinition.Amounts;
import dev.tiller.client.model.NamespaceInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller namespace}. */
@Command(
    name = "namespace",
    description = "Manage namespaces and their limits.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class NamespaceCommands {

  @Command(
      name = "put",
      description = "Create a namespace, or change the given limits. The others stay.")
  void putNamespace(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--cpu",
              paramLabel = "CORES",
              description = "The CPU quota, such as 64, or unlimited.")
          @Nullable String cpu,
      @Option(
              names = "--memory",
              paramLabel = "SIZE",
              description = "The memory quota, such as 256GiB, or unlimited.")
          @Nullable String memory,
      @Option(
              names = "--device",
              paramLabel = "KIND=N",
              description =
                  "The quota of a kind of device, such as gpu=8 or gpu=unlimited. Repeatable.")
          @Nullable Map<String, String> devices,
      @Option(
              names = "--max-priority",
              paramLabel = "N",
              description = "The highest priority of a job, up to 1000 (default).")
          @Nullable Integer maxPriority,
      @Option(
              names = "--weight",
              paramLabel = "N",
              description = "Its share of the servers' work under load, from 1 (default) to 1000.")
          @Nullable Integer weight,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Acknowledgement result =
        client.execute(
            Api.updateNamespace(
                name,
                new NamespaceDefinition(new Amounts(cpu, memory, devices), maxPriority, weight)));
    output.printMessage(result, name + ": " + Formats.formatValue(result.outcome()));
  }

  @Command(name = "list", description = "List namespaces, with their usage and limits.")
  void listNamespaces(@Mixin ClientOptions client, @Mixin Output output) {
    List<NamespaceInfo> rows = client.listAll(Api.listNamespaces());
    boolean hasDevices =
        rows.stream()
            .anyMatch(row -> row.usage().devices() != null || findDeviceQuota(row) != null);
    output.printRows(
        rows,
        new Table<NamespaceInfo>()
            .addColumn("Name", NamespaceInfo::name)
            .addColumn("Jobs", NamespaceInfo::jobCount)
            .addColumn("CPU", row -> row.usage().cpu())
            .addColumn("CPU quota", row -> row.quota() == null ? null : row.quota().cpu())
            .addColumn("Memory", row -> row.usage().memory())
            .addColumn("Memory quota", row -> row.quota() == null ? null : row.quota().memory())
            .addColumnIf(hasDevices, "Devices", row -> row.usage().devices())
            .addColumnIf(hasDevices, "Device quota", NamespaceCommands::findDeviceQuota)
            .addColumn("Max priority", NamespaceInfo::maxPriority)
            .addColumn("Weight", NamespaceInfo::weight));
  }

  private static @Nullable Map<String, String> findDeviceQuota(NamespaceInfo namespace) {
    return namespace.quota() == null ? null : namespace.quota().devices();
  }

  @Command(name = "delete", description = "Delete a namespace that has no job.")
  void deleteNamespace(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Acknowledgement result = client.execute(Api.deleteNamespace(name));
    output.printMessage(
        result,
        name + (result.outcome() == ChangeOutcome.UNCHANGED ? ": does not exist" : ": deleted"));
  }
}
