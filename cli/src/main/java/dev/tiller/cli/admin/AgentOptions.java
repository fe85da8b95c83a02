package dev.tiller.cli.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.ServerPorts;
import dev.tiller.client.jobfile.TextFiles;
import dev.tiller.core.model.LinuxCapabilities;
import dev.tiller.core.model.Namespaces;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.server.jobspec.CountFields;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.jobspec.Units;
import dev.tiller.worker.WorkerConfig;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.supervisor.WorkerDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code tiller worker} runs a worker. */
final class AgentOptions {
  private static final Pattern PORT_RANGE = Pattern.compile("(\\d{1,5})-(\\d{1,5})");

  @Option(
      names = "--servers",
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "Required: the worker ports (default 7401) of any servers.")
  List<String> servers = new ArrayList<>();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Required: holds the certificate, tasks and logs.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--join-token-file",
      paramLabel = "FILE",
      description = "Required for the first start, after which it may be deleted.")
  @Nullable Path joinTokenFile;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Unique in the cluster. Default: the host name.")
  @Nullable String name;

  @Option(names = "--datacenter", paramLabel = "NAME", description = "Default: dc1.")
  String datacenter = "dc1";

  @Option(
      names = "--meta",
      paramLabel = "KEY=VALUE",
      description = "Sets the attribute meta.KEY. Repeatable.")
  Map<String, String> meta = new LinkedHashMap<>();

  @Option(
      names = "--cpu",
      paramLabel = "CPU",
      description = "Offered to tasks, such as 8 or 7500m. Default: detected.")
  @Nullable String cpu;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Offered to tasks, such as 30GiB. Default: detected.")
  @Nullable String memory;

  @Option(
      names = "--address",
      paramLabel = "HOST",
      description = "Where tasks are reached. Default: detected.")
  @Nullable String address;

  @Option(
      names = "--ports",
      paramLabel = "FIRST-LAST",
      description = "Assigned to tasks. Default: 20000-29999.")
  @Nullable String portRange;

  @Option(
      names = "--device",
      paramLabel = "KIND=PATH,...",
      description =
          "Device nodes offered to tasks, such as fpga=/dev/fpga0,/dev/fpga1. Repeatable. Default: the NVIDIA GPUs, as gpu; gpu= offers none.")
  List<String> devices = new ArrayList<>();

  @Option(
      names = "--task-user",
      paramLabel = "USER",
      description = "The user of a root worker's tasks. Default: nobody.")
  @Nullable String taskUser;

  @Option(
      names = "--hide-path",
      paramLabel = "PATH",
      description = "A file or directory that tasks must not see. Repeatable.")
  List<Path> hiddenPaths = new ArrayList<>();

  @Option(
      names = "--expose-path",
      paramLabel = "PATH[:ro]",
      description = "A file or directory that tasks see although it is private. Repeatable.")
  List<String> exposedPaths = new ArrayList<>();

  @Option(
      names = "--host-volume",
      paramLabel = "NAME=PATH[:ro]",
      description =
          "A file or directory that jobs of the default namespace may mount as host_volume NAME. Repeatable.")
  Map<String, String> hostVolumes = new LinkedHashMap<>();

  @Option(
      names = "--host-volume-namespaces",
      paramLabel = "NAME=NAMESPACES",
      description =
          "Offers host volume NAME to these namespaces instead, such as logs=ops,audit or 'logs=*'. Repeatable.")
  Map<String, String> hostVolumeNamespaces = new LinkedHashMap<>();

  @Option(
      names = "--allow-user",
      split = ",",
      paramLabel = "USER",
      description = "A value that a job's user may have, besides the task user. Repeatable.")
  List<String> allowedUsers = new ArrayList<>();

  @Option(
      names = "--allow-capability",
      split = ",",
      paramLabel = "CAPABILITY",
      description =
          "A Linux capability that a job's cap_add may have besides the defaults, such as SYS_PTRACE. Repeatable.")
  List<String> allowedCapabilities = new ArrayList<>();

  @Option(names = "--no-standby", description = "Keep only one connection to the servers.")
  boolean noStandby;

  @Option(
      names = "--reset-history",
      description =
          "Forget which history this worker has followed. Use it for one start, after the servers"
              + " of a mistaken recovery have been stopped.")
  boolean resetsHistory;

  @Option(
      names = "--stop-tasks-on-exit",
      description =
          "Stop the tasks on SIGTERM. By default they keep running for the next agent, until their leases end.")
  boolean stopTasksOnExit;

  boolean hasRequiredOptions() {
    return !servers.isEmpty() && dataDirectory != null;
  }

  WorkerConfig createConfig() throws IOException {
    Map<String, WorkerConfig.HostVolume> volumes = parseHostVolumes();
    List<Path> allHiddenPaths = new ArrayList<>(hiddenPaths);
    JoinToken joinToken = null;
    if (joinTokenFile != null) {
      joinToken = readJoinToken(joinTokenFile);
      allHiddenPaths.add(joinTokenFile);
    }
    return new WorkerConfig(
        name != null ? name : Files.readString(Path.of("/proc/sys/kernel/hostname")).strip(),
        datacenter,
        servers.stream()
            .map(ServerPorts::parseEndpoint)
            .map(server ->
                new GatewayAddress(
                    server.getHost(), server.getPortOrDefault(ServerPorts.DEFAULT_WORKER_PORT)))
            .toList(),
        joinToken,
        requireNonNull(dataDirectory),
        meta,
        createCapacity(),
        new WorkerConfig.Isolation(
            taskUser,
            allHiddenPaths,
            exposedPaths.stream().map(WorkerConfig.HostPath::parse).toList(),
            volumes,
            allowedUsers,
            allowedCapabilities.stream().map(AgentOptions::parseCapability).toList()),
        !noStandby,
        stopTasksOnExit);
  }

  private static String parseCapability(String text) {
    String name = LinuxCapabilities.findName(text);
    if (name == null) {
      throw new CommandException("--allow-capability=%s names no Linux capability".formatted(text));
    }
    return name;
  }

  private Map<String, WorkerConfig.HostVolume> parseHostVolumes() {
    for (String volumeName : hostVolumeNamespaces.keySet()) {
      if (!hostVolumes.containsKey(volumeName)) {
        throw new CommandException(
            "--host-volume-namespaces names %s, but there is no --host-volume %s=PATH"
                .formatted(volumeName, volumeName));
      }
    }
    Map<String, WorkerConfig.HostVolume> volumes = new LinkedHashMap<>();
    hostVolumes.forEach((volumeName, path) -> {
      List<String> namespaces =
          Splitter.on(',')
              .trimResults()
              .splitToList(hostVolumeNamespaces.getOrDefault(volumeName, Namespaces.DEFAULT));
      namespaces.stream()
          .filter(namespace -> !namespace.equals(Namespaces.ALL))
          .forEach(namespace -> Fields.parseName("--host-volume-namespaces", namespace));
      volumes.put(
          Fields.parseName("--host-volume", volumeName),
          new WorkerConfig.HostVolume(WorkerConfig.HostPath.parse(path), namespaces));
    });
    return volumes;
  }

  /** Returns null if the worker is enrolled, and the file has since been deleted or emptied. */
  private @Nullable JoinToken readJoinToken(Path file) throws IOException {
    boolean isEnrolled =
        Credentials.existIn(new WorkerDirectory(requireNonNull(dataDirectory)).getTlsDirectory());
    if (isEnrolled && (!Files.exists(file) || TextFiles.readText(file).isBlank())) {
      return null;
    }
    return JoinToken.parse(TextFiles.readText(file));
  }

  private WorkerConfig.Capacity createCapacity() {
    int firstPort = WorkerConfig.Capacity.DEFAULT.firstPort();
    int portCount = WorkerConfig.Capacity.DEFAULT.portCount();
    if (portRange != null) {
      Matcher range = PORT_RANGE.matcher(portRange);
      if (!range.matches() || Integer.parseInt(range.group(1)) > Integer.parseInt(range.group(2))) {
        throw new CommandException(
            "--ports=%s is not a range such as 20000-29999".formatted(portRange));
      }
      firstPort = Integer.parseInt(range.group(1));
      portCount = Integer.parseInt(range.group(2)) - firstPort + 1;
    }
    return new WorkerConfig.Capacity(
        cpu == null ? null : Units.parseCpu("--cpu", cpu),
        memory == null ? null : Units.parseMemory("--memory", memory),
        address == null ? null : parseAddress(address),
        firstPort,
        portCount,
        parseDevices());
  }

  private Map<String, List<Path>> parseDevices() {
    Map<String, List<Path>> pathsByKind = new LinkedHashMap<>();
    for (String option : devices) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(option);
      if (parts.size() < 2) {
        throw new CommandException(
            "--device=%s is not of the form KIND=PATH,PATH".formatted(option));
      }
      List<Path> paths =
          pathsByKind.computeIfAbsent(
              CountFields.parseName("--device", parts.getFirst()), _ -> new ArrayList<>());
      Splitter.on(',')
          .trimResults()
          .omitEmptyStrings()
          .split(parts.getLast())
          .forEach(path -> paths.add(Path.of(path)));
    }
    return pathsByKind;
  }

  private static String parseAddress(String text) {
    return InetAddresses.isInetAddress(text) || InetAddresses.isUriInetAddress(text)
        ? text
        : Fields.requireMatch(
            "--address",
            text,
            Pattern.compile("[\\w.-]{1,253}"),
            "a host name or an IP address, without a port");
  }
}
