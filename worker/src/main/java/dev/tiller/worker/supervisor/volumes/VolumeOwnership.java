package dev.tiller.worker.supervisor.volumes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.process.TaskCommand;
import dev.tiller.worker.supervisor.sandbox.ContainerSandbox;
import dev.tiller.worker.supervisor.sandbox.Sandbox;
import dev.tiller.worker.supervisor.sandbox.UserIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a named volume to the main command's user when that user changes. A file beside the volume
 * records the user, so that an owner that a task has set itself is kept otherwise.
 */
final class VolumeOwnership {
  private static final Logger logger = LoggerFactory.getLogger(VolumeOwnership.class);
  private static final String CONTAINER_ROOT_SUFFIX = " container-root";

  /** The record during a change: the old and the new owner, each as user id and group id. */
  private static final Pattern PENDING_CHANGE =
      Pattern.compile("(\\d{1,10}):(\\d{1,10}) (\\d{1,10}):(\\d{1,10})");

  private VolumeOwnership() {}

  static void updateOwner(TaskContext task, Sandbox main, Path volume) throws IOException {
    UserIds user = main.getHostIds();
    Path record = volume.resolveSibling(".user-" + volume.getFileName());
    // A container's root has the task user's id, but leaves the volume to the previous owner.
    boolean isContainerRoot =
        main instanceof ContainerSandbox container && container.canOverrideOwner(user);
    String userText = user.userId() + (isContainerRoot ? CONTAINER_ROOT_SUFFIX : "");
    boolean hasRecord = Files.exists(record);
    String recordText = hasRecord ? Files.readString(record, ISO_8859_1) : "";
    if (task.settings().getRootless() || recordText.equals(userText)) {
      return;
    }
    Matcher pending = PENDING_CHANGE.matcher(recordText);
    if (pending.matches()) {
      tryChangeOwners(volume, parseIds(pending, 1), parseIds(pending, 3));
    }
    var owner = new UserIds(readId(volume, "unix:uid"), readId(volume, "unix:gid"));
    var containerRoot = new UserIds(task.settings().getUserId(), task.settings().getGroupId());
    if (recordText.endsWith(CONTAINER_ROOT_SUFFIX) && owner.userId() != containerRoot.userId()) {
      tryChangeOwners(volume, containerRoot, owner);
    }
    if (owner.userId() != user.userId()
        && !(main instanceof ContainerSandbox container && container.canOverrideOwner(owner))
        && (hasRecord || !mayHaveIntendedOwner(task, volume, owner))) {
      recordPendingChange(record, owner, user);
      changeOwners(volume, owner, user);
    }
    try {
      Files.writeString(record, userText);
    } catch (IOException e) {
      logger.warn("cannot write {}: {}", record, e.toString());
    }
  }

  /** The next task completes an interrupted change first, since it may have any user. */
  private static void recordPendingChange(Path record, UserIds oldOwner, UserIds newOwner) {
    try {
      PrivateFiles.writeString(
          record,
          "%s:%s %s:%s"
              .formatted(
                  oldOwner.userId(), oldOwner.groupId(), newOwner.userId(), newOwner.groupId()));
    } catch (IOException e) {
      logger.warn("cannot write {}: {}", record, e.toString());
    }
  }

  private static UserIds parseIds(Matcher matcher, int firstGroup) {
    return new UserIds(
        Long.parseLong(matcher.group(firstGroup)), Long.parseLong(matcher.group(firstGroup + 1)));
  }

  /** A file whose owner cannot be changed must not fail every later start. */
  private static void tryChangeOwners(Path volume, UserIds oldOwner, UserIds newOwner) {
    try {
      changeOwners(volume, oldOwner, newOwner);
    } catch (IOException e) {
      logger.warn("cannot change the owner of all files in {}: {}", volume, e.toString());
    }
  }

  private static void changeOwners(Path volume, UserIds oldOwner, UserIds newOwner)
      throws IOException {
    changeOwners(volume, ":" + oldOwner.groupId(), ":" + newOwner.groupId());
    changeOwners(volume, "" + oldOwner.userId(), "" + newOwner.userId());
  }

  /** Follows no link inside the volume. */
  private static void changeOwners(Path volume, String oldOwner, String newOwner)
      throws IOException {
    Programs.runProgram(
        List.of("chown", "-RPh", "--from=" + oldOwner, newOwner, "" + volume.toRealPath()));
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

  private static long readId(Path path, String attribute) throws IOException {
    return Integer.toUnsignedLong((int) Files.getAttribute(path, attribute));
  }
}
