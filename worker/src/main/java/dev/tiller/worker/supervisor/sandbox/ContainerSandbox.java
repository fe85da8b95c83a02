package dev.tiller.worker.supervisor.sandbox;

import com.google.common.collect.Iterables;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.protocol.wire.TerminalSize;
import dev.tiller.worker.supervisor.Directories;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.artifacts.ImageConfiguration;
import dev.tiller.worker.supervisor.artifacts.TaskDownloads;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.process.TaskCgroup;
import dev.tiller.worker.supervisor.process.TaskCommand;
import dev.tiller.worker.supervisor.process.TaskEnvironment;
import dev.tiller.worker.supervisor.sandbox.ContainerUsers.IdMapping;
import dev.tiller.worker.supervisor.volumes.TaskVolumes;
import dev.tiller.worker.supervisor.volumes.TaskVolumes.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs a command in a container. runc runs in the foreground below task-init.sh, so the container
 * dies like any other command, and its mounts and runc's state end with the mount namespace.
 */
public final class ContainerSandbox implements Sandbox {
  /** runc stays in the task's cgroup with up to this many threads. */
  public static final int RUNTIME_THREAD_COUNT = 16;

  /** These mount options also identify a container's root file system. */
  public static final String OVERLAY_DIRECTORIES = "upperdir=upper,workdir=overlay";

  private static final Path TASK_DIRECTORY = Path.of(TaskPaths.CONTAINER_TASK_DIRECTORY);

  private static final Path CGROUP_DIRECTORY = Path.of("/sys/fs/cgroup");

  /** Bounds the directories that an image makes each of its starts create. */
  private static final int MAX_VOLUME_DIRECTORY_COUNT = 1000;

  /** Where runc sees the bundle. The container's root could not search the data directory. */
  private static final String BUNDLE = "/tmp";

  private static final String STATE_OPTION = "--root=" + BUNDLE + "/state";
  private static final String CONTAINER_ID = "task";
  private static final String DEFAULT_SEARCH_PATH =
      "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

  private final TaskContext task;
  private final TaskCommand command;
  private final TaskDownloads downloads;
  private final Path imageDirectory;
  private final String runtime;
  private final ImageConfiguration image;
  private final ImageUser imageUser;
  private final ContainerUsers users;
  private final UserIds containerIds;
  private final UserIds hostIds;
  private final TaskEnvironment environment;
  private final Path directory;
  private final Path bundle;
  private final ContainerDevices devices;
  private final ContainerLayout layout;
  private final MountTable table = new MountTable();
  private final ObjectNode config = JsonMapper.shared().createObjectNode();

  public ContainerSandbox(TaskContext task, TaskCommand command, TaskDownloads downloads)
      throws IOException {
    this.task = task;
    this.command = command;
    this.downloads = downloads;
    this.imageDirectory = downloads.getImageDirectory(command.image());
    this.layout = new ContainerLayout(imageDirectory.resolve("rootfs"));
    this.directory = task.getSandboxDirectory(command);
    this.bundle = directory.resolve("bundle");
    this.runtime = Programs.requireProgram(task.settings(), "runc");
    this.image = new ImageConfiguration(imageDirectory);
    image.checkRunnable(command);
    this.imageUser = lookUpUser();
    this.users = ContainerUsers.forWorker(task.settings());
    this.containerIds = task.settings().getRootless() ? new UserIds(0, 0) : imageUser.ids();
    this.hostIds =
        task.settings().getRootless()
            ? UserIds.forHostCommand(task.settings(), command)
            : users.mapToHost(containerIds);
    this.devices = new ContainerDevices(task);
    this.environment = new TaskEnvironment(task, command, readImageVariables(), TASK_DIRECTORY);
  }

  @Override
  public UserIds getHostIds() {
    return hostIds;
  }

  /** Returns whether the command is a root whose capabilities cover the files of {@code owner}. */
  public boolean canOverrideOwner(UserIds owner) {
    return containerIds.userId() == 0 && users.isMapped(owner);
  }

  @Override
  public Launch prepareLaunch() throws IOException {
    Directories.createPublic(bundle);
    config.put("ociVersion", "1.0.2").putObject("root").put("path", "rootfs");
    describeProcess(config.putObject("process"));
    describeNamespaces(config.putObject("linux"));
    ContainerRestrictions.addRestrictions(config.withObjectProperty("linux"));
    addRootFileSystem();
    addMounts();
    devices.addHooks(config);
    addStartHook();
    // runc then creates no cgroup, and the container stays in that of its task.
    table.addBind(bundle.resolve("mounts/0/fs/cgroup"), CGROUP_DIRECTORY, false);
    table.addBind(bundle, Path.of(BUNDLE), false);
    table.writeFile(directory);
    JsonMapper.shared().writeValue(bundle.resolve("config.json"), config);
    var start =
        new ContainerStart(
            bundle.resolve("pid"), Path.of(BUNDLE, "state", CONTAINER_ID, "exec.fifo"));
    // The sandbox lives as long as its task, and no budget covers the expanded command.
    config.removeAll();
    Files.createFile(directory.resolve("input"));
    Files.createFile(directory.resolve("check"));

    // runc creates the missing parents of mount points with its own umask.
    List<String> run =
        new ArrayList<>(List.of("/bin/sh", "-c", "umask 022; exec \"$@\"", "tiller-runc"));
    Collections.addAll(run, "env", "--default-signal");
    Collections.addAll(run, runtime, "--rootless=true", STATE_OPTION, "run", "--no-new-keyring");
    Collections.addAll(run, "--pid-file=" + BUNDLE + "/pid", "--bundle=" + BUNDLE, CONTAINER_ID);
    return new Launch(directory, run, start);
  }

  @Override
  public void verifyMounts(long pid) throws IOException {
    table.verifySubPaths(pid, bundle, Path.of(BUNDLE));
  }

  @Override
  public List<String> createCheckCommand(long execId) {
    return createExecCommand(
        environment.expandCommand(task.getTemplate().getHealthCheck().getCommandList()), execId);
  }

  @Override
  public List<String> prepareExec(List<String> arguments, Path input, long execId) {
    List<String> exec =
        new ArrayList<>(List.of("/bin/sh", "-c", "exec \"$@\" <&3 3<&-", "tiller-exec"));
    exec.addAll(createExecCommand(arguments, execId));
    return exec;
  }

  /** Only a process file gives the terminal its size before the program starts. */
  @Override
  public List<String> prepareTerminalExec(List<String> arguments, Path input, TerminalSize size)
      throws IOException {
    ObjectNode process =
        JsonMapper.shared().readTree(bundle.resolve("config.json")).withObjectProperty("process");
    arguments.forEach(process.putArray("args")::add);
    process.put("terminal", true);
    process.putObject("consoleSize").put("height", size.getRows()).put("width", size.getColumns());
    if (!environment.getVariables().containsKey("TERM")) {
      process.withArrayProperty("env").add("TERM=" + TERMINAL_TYPE);
    }
    JsonMapper.shared().writeValue(input, process);
    List<String> exec =
        new ArrayList<>(List.of("/bin/sh", "-c", "exec \"$@\" 4<&0 <&3 3<&-", "tiller-exec"));
    Collections.addAll(exec, "env", "--default-signal", runtime, "--rootless=true", STATE_OPTION);
    Collections.addAll(exec, "exec", "--process=/proc/self/fd/4", CONTAINER_ID);
    return exec;
  }

  /** Returns the log of one "runc exec", which is on a tmpfs, as runc sees it. */
  public static String getExecLog(long execId) {
    return BUNDLE + "/state/exec-" + execId + ".log";
  }

  private List<String> createExecCommand(List<String> arguments, long execId) {
    List<String> exec =
        new ArrayList<>(List.of("env", "--default-signal", runtime, "--rootless=true"));
    Collections.addAll(exec, "--debug", "--log-format=json", "--log=" + getExecLog(execId));
    Collections.addAll(exec, STATE_OPTION, "exec", CONTAINER_ID);
    exec.addAll(arguments);
    return exec;
  }

  /** runc waits for the end of the input of task-init.sh, so that its start can be observed. */
  private void addStartHook() {
    ObjectNode hook =
        config.withObjectProperty("hooks").withArrayProperty("createRuntime").addObject();
    hook.put("path", "/bin/sh");
    hook.putArray("args").add("sh").add("-c").add("read -r _ </proc/1/fd/4; :");
  }

  private ImageUser lookUpUser() throws IOException {
    Path rootfs = imageDirectory.resolve("rootfs");
    if (command.user().isEmpty()) {
      return ImageUser.lookUpConfiguredUser(rootfs, image.getUser());
    }
    UserIds.requireAllowedInContainer(task.settings(), command.user());
    return ImageUser.lookUpJobUser(rootfs, command.user());
  }

  private Map<String, String> readImageVariables() {
    Map<String, String> variables = new LinkedHashMap<>(Map.of("PATH", DEFAULT_SEARCH_PATH));
    if (!imageUser.homeDirectory().isEmpty()) {
      variables.put("HOME", imageUser.homeDirectory());
    }
    for (JsonNode entry : Iterables.concat(image.getVariables(), devices.listVariables())) {
      String[] nameAndValue = entry.asString().split("=", 2);
      variables.put(nameAndValue[0], nameAndValue[nameAndValue.length - 1]);
    }
    return variables;
  }

  private void describeProcess(ObjectNode process) throws IOException {
    if (command.arguments().isEmpty()) {
      image.getCommand().forEach(process.putArray("args")::add);
    } else {
      List<String> entrypoint = command.usesEntrypoint() ? image.getEntrypoint() : List.of();
      environment
          .expandArguments(entrypoint, command.arguments())
          .forEach(process.putArray("args")::add);
    }
    ArrayNode env = process.putArray("env");
    environment.getVariables().forEach((name, value) -> env.add(name + "=" + value));
    process.put(
        "cwd", Objects.requireNonNullElse(image.findWorkingDirectory(), "" + TASK_DIRECTORY));
    ObjectNode user = process.putObject("user");
    user.put("uid", containerIds.userId()).put("gid", containerIds.groupId()).put("umask", 0022);
    if (!task.settings().getRootless()) {
      imageUser.supplementaryGroupIds().forEach(user.putArray("additionalGids")::add);
    }
    process.put("noNewPrivileges", true);
    ContainerRestrictions.addCapabilities(process, task, command, containerIds.userId() == 0);
    if (task.needsProcessRlimit()) {
      long limit = task.getProcessRlimit();
      ObjectNode rlimit = process.withArrayProperty("rlimits").addObject();
      rlimit.put("type", "RLIMIT_NPROC").put("soft", limit).put("hard", limit);
    }
  }

  private void describeNamespaces(ObjectNode linux) {
    List.of("user", "pid", "mount", "ipc").forEach(this::addNamespace);
    if (task.hasOwnNetwork()) {
      addNamespace("uts");
      config.put("hostname", ContainerNameFiles.getOwnHostName(task));
    }
    describeMappings(linux.putArray("uidMappings"), users.userMappings());
    describeMappings(linux.putArray("gidMappings"), users.groupMappings());
    // The worker's volumes may contain mounts that the machine adds later.
    linux.put("rootfsPropagation", "rslave");
  }

  private void addNamespace(String type) {
    config.withArray("/linux/namespaces").addObject().put("type", type);
  }

  private static void describeMappings(ArrayNode array, List<IdMapping> mappings) {
    for (IdMapping mapping : mappings) {
      array
          .addObject()
          .put("containerID", mapping.containerId())
          .put("hostID", mapping.hostId())
          .put("size", mapping.size());
    }
  }

  private void addRootFileSystem() throws IOException {
    // The options of an overlay cannot hold every path, so its directories are relative.
    Files.createSymbolicLink(directory.resolve("lower"), imageDirectory.resolve("rootfs"));
    Path upper = Directories.createPublic(directory.resolve("upper"));
    users.mapToHost(new UserIds(0, 0)).changeOwner(task.settings(), upper);
    createVolumeLayer(Files.createDirectory(directory.resolve("volumes")));
    Files.createDirectory(directory.resolve("overlay"));
    // Without "volatile", the end of the task would wait for a sync of the whole file system.
    table.addFileSystem(
        "overlay",
        Directories.createPublic(bundle.resolve("rootfs")),
        "lowerdir=lower:volumes,"
            + OVERLAY_DIRECTORIES
            + ",volatile,nodev"
            + (task.settings().getRootless() ? ",userxattr" : ""));
    table.addFileSystem("tmpfs", Files.createDirectory(bundle.resolve("state")), "mode=711");
    table.addFileSystem("proc", Path.of("/proc"), "nosuid,nodev,noexec");
  }

  /** This layer lies below the image, so it adds only the directories that the image lacks. */
  private void createVolumeLayer(Path layer) throws IOException {
    UserIds owner = users.mapToHost(new UserIds(0, 0));
    int directoryCount = 0;
    for (String volumePath : image.getVolumePaths()) {
      Path current = layer;
      for (Path name : Path.of("/", volumePath).normalize()) {
        if (++directoryCount > MAX_VOLUME_DIRECTORY_COUNT) {
          throw new IOException(
              "the paths of the image's volumes have more than %d components"
                  .formatted(MAX_VOLUME_DIRECTORY_COUNT));
        }
        current = current.resolve(name);
        owner.changeOwner(task.settings(), Directories.createPublic(current));
      }
    }
  }

  private void addMounts() throws IOException {
    // This becomes mounts/0.
    addBind(Path.of("/sys"), Path.of("/sys"), true);
    addFileSystem("proc", "proc", "/proc", "nosuid", "nodev", "noexec");
    addFileSystem("tmpfs", "tmpfs", "/dev", "nosuid", "mode=755", "size=64m");
    addFileSystem(
        "devpts", "devpts", "/dev/pts", "nosuid", "newinstance", "ptmxmode=666", "mode=620");
    addFileSystem("tmpfs", "shm", "/dev/shm", "nosuid", "nodev", "mode=1777");
    addFileSystem("mqueue", "mqueue", "/dev/mqueue", "nosuid", "nodev", "noexec");
    Path cgroup = new TaskCgroup(task.settings().getCgroups(), task.getId()).findUnifiedDirectory();
    if (cgroup != null) {
      // Programs find their limits at the root of the hierarchy, or by /proc/self/cgroup.
      addNamespace("cgroup");
      addBind(cgroup, CGROUP_DIRECTORY, true);
    }
    for (var file : ContainerNameFiles.prepareFiles(task, directory).entrySet()) {
      if (Files.exists(file.getValue())) {
        addBind(file.getValue().toRealPath(), file.getKey(), true);
      }
    }
    addBind(task.getWorkDirectory(), TASK_DIRECTORY, false);
    addVolumes();
    for (var node : devices.listNodes().entrySet()) {
      DeviceNodes.Source source =
          DeviceNodes.prepareNode(task, node.getValue(), directory, hostIds);
      table.addDevice(source, stageMount(source.path(), node.getKey()));
    }
  }

  private void addVolumes() throws IOException {
    List<Volume> jobVolumes = new ArrayList<>();
    for (Volume volume : TaskVolumes.listVolumes(task, command)) {
      Path path = TASK_DIRECTORY.resolve(volume.path());
      if (path.startsWith(TASK_DIRECTORY) && !path.equals(TASK_DIRECTORY)) {
        Path mountPoint = task.getWorkDirectory().resolve(TASK_DIRECTORY.relativize(path));
        Directories.createMountPoint(
            task.getWorkDirectory(), mountPoint, !Files.isDirectory(volume.source()));
      }
      jobVolumes.add(volume.withPath(path));
    }
    List<Volume> volumes = new ArrayList<>(jobVolumes);
    volumes.addAll(ContainerMounts.listMounts(task, downloads));
    volumes.addAll(devices.listMounts());
    for (Volume volume : layout.addVolumes(volumes, jobVolumes)) {
      table.addVolume(volume, stageMount(volume.source(), volume.path()));
    }
  }

  private void addFileSystem(String type, String source, String target, String... options)
      throws IOException {
    layout.addMount(null, Path.of(target));
    addMount(type, source, target, options);
  }

  private void addBind(Path source, Path target, boolean readOnly) throws IOException {
    layout.addMount(source, target);
    table.addBind(source, stageMount(source, target), readOnly);
  }

  /**
   * Returns a mount point in the bundle that runc binds to {@code target}. By itself, runc does not
   * make the mounts below a bind read-only.
   */
  private Path stageMount(Path source, Path target) throws IOException {
    String name = "mounts/" + config.path("mounts").size();
    Directories.createPublic(bundle.resolve("mounts"));
    addMount("bind", BUNDLE + "/" + name, target.toString(), "rbind");
    Path staged = bundle.resolve(name);
    return Files.isDirectory(source) ? Files.createDirectory(staged) : Files.createFile(staged);
  }

  private void addMount(String type, String source, String target, String... options) {
    ObjectNode mount = config.withArrayProperty("mounts").addObject();
    mount.put("type", type).put("source", source).put("destination", target);
    List.of(options).forEach(mount.putArray("options")::add);
  }
}
