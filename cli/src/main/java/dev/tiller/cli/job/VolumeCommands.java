package dev.tiller.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Table;
import dev.tiller.client.Api;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.VolumeInfo;
import dev.tiller.client.model.VolumeStatus;
import dev.tiller.client.model.WorkerRemoval;
import dev.tiller.core.model.Namespaces;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller volume}. */
@Command(
    name = "volume",
    description = "List, adopt and delete the volumes of jobs' slots.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class VolumeCommands {
  private static final int IMPOSSIBLE_SLOT_INDEX = 1 << 30;
  private static final String WORKER_DESCRIPTION = "Selects one of several workers that hold ID.";

  @Command(
      name = "list",
      description = "List the volumes, also unclaimed ones and those of purged jobs.")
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
            .addColumn("Slot", volume -> volume.slot() < 0 ? null : volume.slot())
            .addColumn("Worker", VolumeInfo::worker)
            .addColumn("Status", VolumeInfo::status)
            .addColumn("In use", volume -> volume.inUse() ? "yes" : "no"));
  }

  @Command(name = "delete", description = "Delete the data of volumes that no task uses.")
  void deleteVolumes(
      @Parameters(paramLabel = "JOB", arity = "0..1") @Nullable String job,
      @Option(names = "--slot", paramLabel = "INDEX", description = "Delete this slot's volumes.")
          @Nullable Integer slot,
      @Option(names = "--all", description = "Delete those of every slot.") boolean all,
      @Option(names = "--id", paramLabel = "ID", description = "Delete this volume, without JOB.")
          @Nullable Long id,
      @Option(names = "--worker", paramLabel = "WORKER", description = WORKER_DESCRIPTION)
          @Nullable String worker,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    if (id != null && job == null && slot == null && !all) {
      output.printMessage(
          client.execute(Api.deleteVolumeById(id, worker)), "volume %d: deleted".formatted(id));
      return;
    } else if (job == null || id != null || worker != null || all == (slot != null)) {
      throw new CommandException("give JOB with either --slot or --all, or else --id");
    }
    List<Integer> slots = slot != null ? List.of(slot) : listIdleSlots(client, job);
    slots.forEach(index -> client.execute(Api.deleteVolume(job, index)));
    output.printMessage(
        slots,
        slots.isEmpty()
            ? job + ": an earlier attempt has deleted its volumes"
            : "%s: deleted the volumes of slots %s".formatted(job, slots));
  }

  @Command(
      name = "adopt",
      description =
          "Give an unclaimed volume to a slot of its job that has no live task. The slot's own"
              + " volume becomes unclaimed.")
  void adoptVolume(
      @Parameters(paramLabel = "ID") long id,
      @Option(
              names = "--slot",
              paramLabel = "INDEX",
              description = "The slot; by default the one that the volume came from.")
          @Nullable Integer slot,
      @Option(names = "--worker", paramLabel = "WORKER", description = WORKER_DESCRIPTION)
          @Nullable String worker,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Acknowledgement result = client.execute(Api.adoptVolume(id, worker, slot));
    String outcome =
        result.outcome() == ChangeOutcome.UNCHANGED
            ? "unchanged, because its slot already has it"
            : "adopted";
    output.printMessage(result, "volume %d: %s".formatted(id, outcome));
  }

  /** Returns the lines that follow the removal of a worker, or an empty string. */
  public static String describeRemovedVolumes(WorkerRemoval removal) {
    if (removal.volumes().isEmpty()) {
      return "";
    }
    var text = new StringBuilder("It held these volumes:");
    for (VolumeInfo volume : removal.volumes()) {
      text.append(
          "\n  volume %d: job %s, %s"
              .formatted(
                  volume.id(),
                  Namespaces.qualifyName(volume.namespace(), volume.job()),
                  volume.status() == VolumeStatus.UNCLAIMED
                      ? "unclaimed"
                      : "slot " + volume.slot()));
    }
    return text
        + "\nTheir slots start no task until a worker of this name returns with the data, or"
        + " `tiller volume delete --id ID` gives it up.\n";
  }

  /**
   * Records {@code volumeId} under the command's key, by a write that names no possible slot, and
   * so is always refused. The newest volume is deleted last, so an unfinished command finds it
   * again.
   *
   * @return false if an earlier attempt recorded another volume
   */
  private static boolean bindKeyToNewestVolume(ClientOptions client, String job, long volumeId) {
    String keyText =
        "%s\n%s/%s".formatted(client.idempotency.getKey(), client.findNamespace(), job);
    try {
      client.execute(
          Api.deleteVolume(job, IMPOSSIBLE_SLOT_INDEX + (int) (volumeId % IMPOSSIBLE_SLOT_INDEX))
              .withIdempotencyKey(UUID.nameUUIDFromBytes(keyText.getBytes(UTF_8)).toString()));
    } catch (TillerException refusal) {
      int status = refusal.getStatus();
      if (refusal.isOutcomeUnknown() || status < 400 || status >= 429) {
        throw refusal;
      }
      return status != 400;
    }
    return true;
  }

  /** Throws if any is in use, so that the command deletes all or none. */
  private static List<Integer> listIdleSlots(ClientOptions client, String job) {
    List<VolumeInfo> volumes =
        client.listAll(Api.listVolumes(job)).stream()
            .filter(volume -> volume.status() != VolumeStatus.UNCLAIMED)
            .toList();
    if (!bindKeyToNewestVolume(client, job, volumes.isEmpty() ? 0 : volumes.getLast().id())) {
      if (volumes.isEmpty()) {
        return List.of();
      }
      throw new CommandException(
          "job %s had other volumes when --idempotency-key was first used; nothing was deleted"
              .formatted(job));
    }
    if (volumes.isEmpty()) {
      throw new CommandException("job %s has no volumes in its slots".formatted(job));
    }
    if (volumes.stream().anyMatch(VolumeInfo::inUse)) {
      throw new CommandException(
          "job %s has live tasks with volumes; stop it first".formatted(job));
    }
    return volumes.stream().map(VolumeInfo::slot).toList();
  }
}
