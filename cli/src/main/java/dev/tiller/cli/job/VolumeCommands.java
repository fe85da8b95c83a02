package dev.tiller.cli.job;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Table;
import dev.tiller.client.Api;
import dev.tiller.client.model.VolumeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller volume}. */
@Command(
    name = "volume",
    description = "List and delete the volumes of jobs' slots.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class VolumeCommands {
  @Command(name = "list", description = "List the slots that have volumes, also of purged jobs.")
  void listVolumes(
      @Parameters(paramLabel = "JOB", arity = "0..1") @Nullable String job,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    output.printRows(
        client.listAll(Api.listVolumes(job)),
        new Table<VolumeInfo>()
            .addColumn("ID", VolumeInfo::id)
            .addColumnIf(client.hasAllNamespaces(), "Namespace", VolumeInfo::namespace)
            .addColumn("Job", VolumeInfo::job)
            .addColumn("Slot", VolumeInfo::slot)
            .addColumn("Worker", VolumeInfo::worker)
            .addColumn("In use", volume -> volume.inUse() ? "yes" : "no"));
  }

  @Command(name = "delete", description = "Delete the data of slots that have no live task.")
  void deleteVolumes(
      @Parameters(paramLabel = "JOB") String job,
      @Option(names = "--slot", paramLabel = "INDEX", description = "Delete this slot's volumes.")
          @Nullable Integer slot,
      @Option(names = "--all", description = "Delete those of every slot.") boolean all,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    if (all == (slot != null)) {
      throw new CommandException("give either --slot or --all");
    }
    List<Integer> slots = slot != null ? List.of(slot) : listIdleSlots(client, job);
    slots.forEach(index -> client.execute(Api.deleteVolume(job, index)));
    output.printMessage(slots, "%s: deleted the volumes of slots %s".formatted(job, slots));
  }

  /** Throws if any is in use, so that the command deletes all or none. */
  private static List<Integer> listIdleSlots(ClientOptions client, String job) {
    List<VolumeInfo> volumes = client.listAll(Api.listVolumes(job));
    if (volumes.isEmpty()) {
      throw new CommandException("job %s has no volumes".formatted(job));
    }
    if (volumes.stream().anyMatch(VolumeInfo::inUse)) {
      throw new CommandException(
          "job %s has live tasks with volumes; stop it first".formatted(job));
    }
    return volumes.stream().map(VolumeInfo::slot).toList();
  }
}
