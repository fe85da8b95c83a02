package dev.tiller.worker.supervisor.sandbox;

import com.google.common.collect.ImmutableMap;
import dev.tiller.core.model.VolumeMounts;
import dev.tiller.protocol.wire.TerminalSize;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.artifacts.TaskArtifacts;
import dev.tiller.worker.supervisor.artifacts.UnpackerRuntime;
import dev.tiller.worker.supervisor.process.LaunchShell;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.process.TaskCommand;
import dev.tiller.worker.supervisor.process.TaskEnvironment;
import dev.tiller.worker.supervisor.volumes.TaskVolumes;
import dev.tiller.worker.supervisor.volumes.TaskVolumes.Volume;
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
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a command from the worker's own file system, without privileges. */
public final class HostSandbox implements Sandbox {
  private static final Logger logger = LoggerFactory.getLogger(HostSandbox.class);
  private static final String CONTAINER_ROOT_SCRIPT = Programs.readScript("task-container-root.sh");
  private static final Path ROOT = Path.of("/");

  /** All that the tasks of a worker that is not root see, since they have its user id. */
  private static final String SYSTEM_DIRECTORIES = "{bin,sbin,lib*,usr,etc,opt,sys,nix,gnu,snap}";

  private final TaskContext task;
  private final TaskCommand command;
  private final ExecSettings settings;
  private final UserIds ids;
  private final List<Path> inputFiles;
  private @Nullable RootFileSystem rootFileSystem;

  /** The command can read {@code inputFiles}, even in a hidden directory. */
  public HostSandbox(TaskContext task, TaskCommand command, UserIds ids, List<Path> inputFiles) {
    this.task = task;
    this.command = command;
    this.settings = task.settings();
    this.ids = ids;
    this.inputFiles = inputFiles;
  }

  @Override
  public UserIds getHostIds() {
    return ids;
  }

  @Override
  public Launch prepareLaunch() throws IOException {
    Path directory = Files.createDirectories(task.getSandboxDirectory(command));
    TaskEnvironment environment = createEnvironment();
    Files.writeString(
        directory.resolve("input"), environment.createLaunchScript(command.arguments()));
    List<String> check = task.getTemplate().getHealthCheck().getCommandList();
    if (command.role() == TaskCommand.Role.MAIN && !check.isEmpty()) {
      Files.writeString(directory.resolve("check"), environment.createScript(check));
    }
    List<Volume> volumes = listVolumes();
    var root = new RootFileSystem(directory);
    addHostDirectories(root, volumes);
    var resolver = new HiddenPathResolver();
    ForeignVolumes.listHiddenPaths(task, resolver).forEach(path -> hidePath(root, path));
    addPrivateDirectories(root);
    for (HostPath exposed : settings.getExposedPathsList()) {
      Path path = Path.of(exposed.getPath());
      HiddenPathResolver.HiddenPath resolved = resolver.resolvePath(path);
      if (resolved.isUnresponsive()) {
        hidePath(root, resolved);
        continue;
      } else if (!resolved.path().equals(path) || !Files.exists(path)) {
        logger.warn(
            "task {} does not get the exposed path {}, which is absent or has gained a symbolic link",
            task.getId(),
            path);
        continue;
      }
      hideUnsearchableAncestor(root, path);
      root.addHostPath(path, path, exposed.getReadOnly() || unpacksForContainer());
    }
    for (String hidden : settings.getHiddenPathsList()) {
      hidePath(root, resolver.resolvePath(Path.of(hidden)));
    }
    hideUnsearchableAncestor(root, task.directory().root());
    root.hidePath(task.directory().root());
    root.addPrivateDirectory(task.getWorkDirectory(), task.getWorkDirectory());
    for (Path file : inputFiles) {
      hideUnsearchableAncestor(root, file);
      root.addHostPath(file, file, true);
    }
    for (Volume volume : volumes) {
      root.addVolume(volume, task.getWorkDirectory().resolve(volume.path()));
    }
    DeviceNodes.listForeignNodes(task).forEach(root::denyDevice);
    for (Path node : DeviceNodes.listOwnNodes(task)) {
      hideUnsearchableAncestor(root, node);
      root.addDevice(DeviceNodes.prepareNode(task, node, directory, ids), node);
    }
    root.writeMountTable();
    rootFileSystem = root;
    return new Launch(directory, createUnprivilegedShell(), null);
  }

  @Override
  public void verifyMounts(long pid) throws IOException {
    Objects.requireNonNull(rootFileSystem).verifySubPaths(pid);
    // The sandbox lives as long as its task.
    rootFileSystem = null;
  }

  @Override
  public List<String> createCheckCommand(long execId) {
    return createUnprivilegedShell();
  }

  @Override
  public List<String> prepareExec(List<String> arguments, Path input, long execId)
      throws IOException {
    Files.writeString(input, createEnvironment().createExecScript(arguments));
    return createUnprivilegedShell();
  }

  @Override
  public List<String> prepareTerminalExec(List<String> arguments, Path input, TerminalSize size)
      throws IOException {
    String script = createEnvironment().createExecScript(arguments);
    Files.writeString(input, "export TERM=%s\n%s".formatted(TERMINAL_TYPE, script));
    return createUnprivilegedShell();
  }

  private void hidePath(RootFileSystem root, HiddenPathResolver.HiddenPath hidden) {
    if (hidden.isUnresponsive()) {
      logger.warn(
          "task {} gets no access to {}, which holds a path to hide or expose, and does not respond",
          task.getId(),
          hidden.path());
      root.denyDirectory(hidden.path());
    } else {
      root.hidePath(hidden.path());
    }
  }

  private TaskEnvironment createEnvironment() {
    Map<String, String> defaults =
        ImmutableMap.of(
            "PATH",
            settings.getSearchPath(),
            "HOME",
            "" + task.getWorkDirectory(),
            "LANG",
            "C.UTF-8");
    return new TaskEnvironment(task, command, defaults, task.getWorkDirectory());
  }

  private List<Volume> listVolumes() throws IOException {
    if (command.role() == TaskCommand.Role.ARTIFACT) {
      return TaskArtifacts.listVolumes(task);
    }
    if (task.getTemplate().getVolumesList().stream().anyMatch(VolumeMounts::isInSystemDirectory)) {
      throw new IOException("only a container can have a volume in a system directory");
    }
    return TaskVolumes.listVolumes(task, command);
  }

  /** A link in an archive must then lead to nothing of the machine that is writable. */
  private boolean unpacksForContainer() {
    return command.role() == TaskCommand.Role.ARTIFACT && !task.getTemplate().getImage().isEmpty();
  }

  /** A volume replaces its top-level directory, so that no mount point is made on the machine. */
  private void addHostDirectories(RootFileSystem root, List<Volume> volumes) throws IOException {
    boolean restricted = settings.getRootless() || unpacksForContainer();
    if (!restricted && volumes.stream().noneMatch(volume -> volume.path().isAbsolute())) {
      root.addHostPath(ROOT, ROOT, false);
      return;
    }
    try (DirectoryStream<Path> entries =
        Files.newDirectoryStream(ROOT, restricted ? SYSTEM_DIRECTORIES : "*")) {
      for (Path entry : entries) {
        if (volumes.stream().noneMatch(volume -> volume.path().startsWith(entry))) {
          root.addTopLevelEntry(entry, restricted);
        }
      }
    }
    root.addTopLevelEntry(Path.of("/dev"), false);
    Path resolverFile = HostPaths.resolveLinks(Path.of("/etc/resolv.conf"));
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
      if (!Files.getAttribute(ancestor, "unix:uid").equals((int) ids.userId())
          && !Files.getPosixFilePermissions(ancestor)
              .contains(PosixFilePermission.OTHERS_EXECUTE)) {
        root.hidePath(ancestor);
        return;
      }
    }
  }

  private List<String> createUnprivilegedShell() {
    long userId = ids.userId();
    long groupId = ids.groupId();
    List<String> shell = new ArrayList<>();
    if (settings.getRootless()) {
      Collections.addAll(shell, "setpriv", "--no-new-privs");
      // A nested user namespace restores the worker's ids, and locks the mounts of the outer one.
      Collections.addAll(shell, "unshare", "--map-user=" + userId, "--map-group=" + groupId);
      if (task.needsProcessRlimit()) {
        int runtimeThreadCount =
            command.role() == TaskCommand.Role.ARTIFACT ? UnpackerRuntime.THREAD_COUNT : 0;
        Collections.addAll(
            shell, "prlimit", "--nproc=" + (task.getProcessRlimit() + runtimeThreadCount));
      }
    } else if (unpacksForContainer() && userId == settings.getUserId()) {
      // The container's root may have given the volume to another of its users.
      ContainerUsers users = ContainerUsers.forWorker(settings);
      Collections.addAll(shell, "/bin/sh", "-c", CONTAINER_ROOT_SCRIPT, "tiller-container-root");
      shell.add(ContainerUsers.formatKernelMap(users.userMappings()));
      shell.add(ContainerUsers.formatKernelMap(users.groupMappings()));
    } else {
      Collections.addAll(shell, "setpriv", "--no-new-privs");
      Collections.addAll(shell, "--reuid=" + userId, "--regid=" + groupId, "--clear-groups");
      Collections.addAll(shell, "--inh-caps=-all", "--bounding-set=-all");
    }
    Collections.addAll(shell, "env", "--ignore-environment", "--default-signal");
    shell.addAll(LaunchShell.COMMAND);
    return shell;
  }
}
