package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a named volume to the main command's user when that user changes. A file beside the volume
 * records the user, so that an owner that a task has set itself is kept otherwise.
 */
final class VolumeOwnership {
  private static final Logger logger = LoggerFactory.getLogger(VolumeOwnership.class);

  private VolumeOwnership() {}

  static void updateOwner(TaskContext task, Sandbox main, Path volume) throws IOException {
    UserIds user = main.getHostIds();
    Path record = volume.resolveSibling(".user-" + volume.getFileName());
    // A container's root has the task user's id, but leaves the volume to the previous owner.
    boolean isContainerRoot =
        main instanceof ContainerSandbox container && container.canOverrideOwner(user);
    String userText = user.userId() + (isContainerRoot ? " container-root" : "");
    boolean hasRecord = Files.exists(record);
    if (task.settings().getRootless()
        || (hasRecord && Files.readString(record, ISO_8859_1).equals(userText))) {
      return;
    }
    var owner = new UserIds(readId(volume, "unix:uid"), readId(volume, "unix:gid"));
    if (owner.userId() != user.userId()
        && !(main instanceof ContainerSandbox container && container.canOverrideOwner(owner))
        && (hasRecord || !mayHaveIntendedOwner(task, volume, owner))) {
      // chown changes the volume's own directory last, so an interrupted run is repeated.
      changeOwners(volume, ":" + owner.groupId(), ":" + user.groupId());
      changeOwners(volume, "" + owner.userId(), "" + user.userId());
    }
    try {
      Files.writeString(record, userText);
    } catch (IOException e) {
      logger.warn("cannot write {}: {}", record, e.toString());
    }
  }

  /** Release 0.2.0 kept no record of the user. */
  private static boolean mayHaveIntendedOwner(TaskContext task, Path volume, UserIds owner)
      throws IOException {
    if (owner.userId() == 0) {
      // A supervisor that is killed while it creates a volume leaves it empty.
      try (Stream<Path> entries = Files.list(volume)) {
        return entries.findAny().isPresent();
      }
    }
    boolean isWritableByOthers = ((int) Files.getAttribute(volume, "unix:mode") & 0022) != 0;
    return isWritableByOthers
        || TaskCommand.listCommands(task.getTemplate()).stream()
            .anyMatch(command -> !command.image().equals(task.getTemplate().getImage()));
  }

  /** Follows no link inside the volume. */
  private static void changeOwners(Path volume, String oldOwner, String newOwner)
      throws IOException {
    Programs.runProgram(
        List.of("chown", "-RPh", "--from=" + oldOwner, newOwner, "" + volume.toRealPath()));
  }

  private static long readId(Path path, String attribute) throws IOException {
    return Integer.toUnsignedLong((int) Files.getAttribute(path, attribute));
  }
}
