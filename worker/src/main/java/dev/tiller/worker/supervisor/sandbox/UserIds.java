package dev.tiller.worker.supervisor.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.tiller.core.model.Capabilities;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.process.TaskCommand;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A user id and a group id. */
public record UserIds(long userId, long groupId) {
  /**
   * Looks up "USER[:GROUP]" on this machine. With a group, a number need not be listed. An empty
   * name stands for the user of this process.
   */
  public static UserIds lookUpUser(String name) throws IOException {
    List<String> parts = Splitter.on(':').limit(2).splitToList(name);
    if (parts.size() == 1) {
      return new UserIds(readId("-u", name), readId("-g", name));
    }
    Long userId = Longs.tryParse(parts.get(0));
    Long groupId = Longs.tryParse(parts.get(1));
    return new UserIds(
        userId != null ? userId : readId("-u", parts.get(0)),
        groupId != null ? groupId : readGroupId(parts.get(1)));
  }

  /** Returns the ids of a command that runs outside a container. */
  public static UserIds forHostCommand(ExecSettings settings, TaskCommand command)
      throws IOException {
    if (command.user().isEmpty()) {
      return new UserIds(settings.getUserId(), settings.getGroupId());
    }
    requireAllowed(settings, command.user());
    return lookUpUser(command.user());
  }

  static void requireAllowedInContainer(ExecSettings settings, String user) throws IOException {
    String name = Capabilities.removeGroup(user);
    if (settings.getAllowedUsersList().stream()
        .map(Capabilities::removeGroup)
        .noneMatch(name::equals)) {
      requireAllowed(settings, name);
    }
  }

  private static void requireAllowed(ExecSettings settings, String user) throws IOException {
    if (!settings.getAllowedUsersList().contains(user)) {
      throw new IOException("the worker has no --allow-user=" + user);
    }
  }

  /** Does nothing on a worker that is not root, which has only one user. */
  public void changeOwner(ExecSettings settings, Path path) throws IOException {
    if (!settings.getRootless()) {
      Files.setAttribute(path, "unix:uid", (int) userId, NOFOLLOW_LINKS);
      Files.setAttribute(path, "unix:gid", (int) groupId, NOFOLLOW_LINKS);
    }
  }

  private static long readGroupId(String name) throws IOException {
    String entry = Programs.runProgram(List.of("getent", "group", "--", name));
    return Long.parseLong(Splitter.on(':').splitToList(entry).get(2));
  }

  private static long readId(String option, String name) throws IOException {
    return Long.parseLong(
        Programs.runProgram(
            name.isEmpty() ? List.of("id", option) : List.of("id", option, "--", name)));
  }
}
