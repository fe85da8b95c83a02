package dev.tiller.worker.supervisor;

import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.HostPath;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Runs a command from the worker's own file system, without privileges. */
final class HostSandbox implements Sandbox {
  private static final Path ROOT = Path.of("/");

  /** All that the tasks of a worker that is not root see, since they have its user id. */
  private static final String SYSTEM_DIRECTORIES = "{bin,sbin,lib*,usr,etc,opt,sys,nix,gnu,snap}";

  private final TaskContext task;
  private final TaskCommand command;
  private final ExecSettings settings;

  HostSandbox(TaskContext task, TaskCommand command) {
    this.task = task;
    this.command = command;
    this.settings = task.settings();
  }

  @Override
  public Launch prepareLaunch() throws IOException {
    Path directory = Files.createDirectories(task.getSandboxDirectory(command));
    var environment = TaskEnvironment.forHost(task, command);
    Files.writeString(directory.resolve("input"), environment.createScript(command.arguments()));
    if (!command.checkArguments().isEmpty()) {
      Files.writeString(
          directory.resolve("check"), environment.createScript(command.checkArguments()));
    }
    var root = new RootFileSystem(directory);
    addHostDirectories(root);
    addPrivateDirectories(root);
    for (HostPath exposed : settings.getExposedPathsList()) {
      Path path = Path.of(exposed.getPath());
      hideUnsearchableAncestor(root, path);
      root.addHostPath(path, path, exposed.getReadOnly());
    }
    for (String hidden : settings.getHiddenPathsList()) {
      root.hidePath(resolveLinks(Path.of(hidden)));
    }
    hideUnsearchableAncestor(root, task.directory().root());
    root.hidePath(task.directory().root());
    root.addPrivateDirectory(task.getWorkDirectory(), task.getWorkDirectory());
    root.writeMountTable();
    return new Launch(directory, createUnprivilegedShell());
  }

  @Override
  public List<String> createCheckCommand() {
    return createUnprivilegedShell();
  }

  private void addHostDirectories(RootFileSystem root) throws IOException {
    if (!settings.getRootless()) {
      root.addHostPath(ROOT, ROOT, false);
      return;
    }
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(ROOT, SYSTEM_DIRECTORIES)) {
      for (Path entry : entries) {
        root.addTopLevelEntry(entry, true);
      }
    }
    root.addTopLevelEntry(Path.of("/dev"), false);
    Path resolverFile = resolveLinks(Path.of("/etc/resolv.conf"));
    if (!resolverFile.startsWith("/etc")) {
      // A resolver daemon replaces the file in a directory of its own.
      Path path = resolverFile.getNameCount() > 2 ? resolverFile.getParent() : resolverFile;
      root.addHostPath(Objects.requireNonNull(path), path, true);
    }
  }

  /** Replaces the directories that every user can write, and the devices that users own. */
  private void addPrivateDirectories(RootFileSystem root) throws IOException {
    root.addFileSystem("proc", Path.of("/proc"), "nosuid,nodev,noexec");
    for (Path path : TaskContext.TEMPORARY_DIRECTORIES) {
      if (Files.isDirectory(path)) {
        root.addPrivateDirectory(task.createTemporaryDirectory(path), path.toRealPath());
      }
    }
    addFileSystem(root, "tmpfs", "/dev/shm", "nosuid,nodev,mode=1777");
    addFileSystem(root, "mqueue", "/dev/mqueue", "nosuid,nodev,noexec");
    addFileSystem(root, "devpts", "/dev/pts", "nosuid,noexec,newinstance,ptmxmode=666,mode=620");
  }

  private static void addFileSystem(RootFileSystem root, String type, String path, String options)
      throws IOException {
    if (Files.isDirectory(Path.of(path))) {
      root.addFileSystem(type, Path.of(path).toRealPath(), options);
    }
  }

  /** Makes {@code path} reachable, if the task user may be unable to search an ancestor of it. */
  private void hideUnsearchableAncestor(RootFileSystem root, Path path) throws IOException {
    for (int count = 1; count < path.getNameCount() && !settings.getRootless(); count++) {
      Path ancestor = ROOT.resolve(path.subpath(0, count));
      if (!Files.getAttribute(ancestor, "unix:uid").equals((int) settings.getUserId())
          && !Files.getPosixFilePermissions(ancestor)
              .contains(PosixFilePermission.OTHERS_EXECUTE)) {
        root.hidePath(ancestor);
        return;
      }
    }
  }

  private static Path resolveLinks(Path path) throws IOException {
    return Files.exists(path) ? path.toRealPath() : path;
  }

  private List<String> createUnprivilegedShell() {
    long userId = settings.getUserId();
    long groupId = settings.getGroupId();
    List<String> shell = new ArrayList<>(List.of("setpriv", "--no-new-privs"));
    if (settings.getRootless()) {
      // A nested user namespace restores the worker's ids, and locks the mounts of the outer one.
      Collections.addAll(shell, "unshare", "--map-user=" + userId, "--map-group=" + groupId);
      if (task.needsProcessRlimit()) {
        Collections.addAll(shell, "prlimit", "--nproc=" + task.getProcessRlimit());
      }
    } else {
      Collections.addAll(shell, "--reuid=" + userId, "--regid=" + groupId, "--clear-groups");
      Collections.addAll(shell, "--inh-caps=-all", "--bounding-set=-all");
    }
    Collections.addAll(shell, "env", "--ignore-environment", "--default-signal", "/bin/sh", "-s");
    return shell;
  }
}
