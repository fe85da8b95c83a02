package dev.tiller.worker.supervisor.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.process.TaskCommand;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A user id and a group id. */
public record UserIds(long userId, long groupId) {
  /** Looks up a user of this machine. An empty name stands for the user of this process. */
  public static UserIds lookUpUser(String name) throws IOException {
    return new UserIds(readId("-u", name), readId("-g", name));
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

  static void requireAllowed(ExecSettings settings, String user) throws IOException {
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

  private static long readId(String option, String name) throws IOException {
    return Long.parseLong(
        Programs.runProgram(
            name.isEmpty() ? List.of("id", option) : List.of("id", option, "--", name)));
  }
}
