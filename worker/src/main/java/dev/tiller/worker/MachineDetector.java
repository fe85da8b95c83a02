package dev.tiller.worker;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.HostVolumes;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.registry.RegistryCredentials;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.exec.ExecDriver;
import dev.tiller.worker.supervisor.SupervisorProcess;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.sandbox.UserIds;
import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.HostPath;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Completes a {@link WorkerConfig} with what this machine offers. */
final class MachineDetector {
  private static final String DEFAULT_TASK_USER = "nobody";
  private static final String DEFAULT_SEARCH_PATH = "/usr/local/bin:/usr/bin:/bin";
  private static final long LOG_SEGMENT_BYTES = 10 << 20;
  private static final int LOG_SEGMENT_COUNT = 5;
  private static final long MAX_RESERVED_MEMORY_MIB = 1024;

  private MachineDetector() {}

  static ExecSettings detectSettings(
      WorkerConfig config, List<GatewayAddress> storedServers, DetectionCache cache)
      throws IOException {
    boolean root = Linux.isRoot();
    String ownUser = root ? DEFAULT_TASK_USER : System.getProperty("user.name");
    String user = requireNonNullElse(config.isolation().taskUser(), ownUser);
    UserIds ids = lookUpUser(root ? user : "", cache);
    List<String> allowedUsers = new ArrayList<>(config.isolation().allowedUsers());
    allowedUsers.add(user);
    for (String name : allowedUsers) {
      if (!root && !name.equals(ownUser) && lookUpUser(name, cache).userId() != ids.userId()) {
        throw new IOException("only a root worker can run tasks as user " + name);
      }
    }
    String address = config.capacity().address();

    ExecSettings.Builder settings =
        ExecSettings.newBuilder()
            .setWorkerName(config.name())
            .setDatacenter(config.datacenter())
            .setWorkerAddress(
                address != null
                    ? address
                    : AddressDetector.detectAddress(config.servers(), storedServers))
            .setJavaHome(System.getProperty("java.home"))
            .setSearchPath(requireNonNullElse(System.getenv("PATH"), DEFAULT_SEARCH_PATH))
            .setUserId(ids.userId())
            .setGroupId(ids.groupId())
            .addAllAllowedUsers(allowedUsers)
            .addAllAllowedCapabilities(config.isolation().allowedCapabilities())
            .setRootless(!root)
            .setRegistryNamespaces(
                System.getenv().getOrDefault(RegistryCredentials.NAMESPACES_VARIABLE, ""))
            .setLogSegmentBytes(LOG_SEGMENT_BYTES)
            .setLogSegmentCount(LOG_SEGMENT_COUNT);
    for (Path path : config.isolation().hiddenPaths()) {
      settings.addHiddenPaths(path.toAbsolutePath().toString());
    }
    for (WorkerConfig.HostPath exposed : config.isolation().exposedPaths()) {
      settings.addExposedPaths(convertHostPath(exposed, cache));
    }
    for (var volume : config.isolation().hostVolumes().entrySet()) {
      HostPath path = convertHostPath(volume.getValue().path(), cache);
      if (!root && config.dataDirectory().toRealPath().startsWith(path.getPath())) {
        throw new IOException(
            "host volume %s contains the data directory, whose keys tasks could then read"
                .formatted(volume.getKey()));
      }
      settings.putHostVolumes(
          volume.getKey(),
          path.toBuilder().addAllNamespaces(volume.getValue().namespaces()).build());
    }
    System.getenv()
        .forEach((name, value) -> {
          // A credential helper may need any variable, but not Tiller's tokens.
          if (!name.startsWith("TILLER_")) {
            settings.addDownloadEnv(Variable.newBuilder().setName(name).setValue(value));
          }
        });
    DeviceDetector.addDevices(config.capacity().devices(), settings, cache);
    String authFile = System.getenv("REGISTRY_AUTH_FILE");
    if (authFile != null) {
      settings.addHiddenPaths(Path.of(authFile).toAbsolutePath().toString());
    }
    if (!root) {
      for (Path path : findOwnPaths(settings.getUserId())) {
        if (settings.getExposedPathsList().stream().noneMatch(e -> path.startsWith(e.getPath()))
            && !settings.getHiddenPathsList().contains(path.toString())) {
          settings.addHiddenPaths(path.toString()).addOwnedPaths(path.toString());
        }
      }
    }
    return settings.build();
  }

  static UserIds lookUpUser(String name, DetectionCache cache) throws IOException {
    // The lookup of two numbers needs no directory service.
    return UserIds.lookUpUser(
        cache.detectValue(
            "the user " + name,
            () -> {
              UserIds ids = UserIds.lookUpUser(name);
              return ids.userId() + ":" + ids.groupId();
            }));
  }

  private static HostPath convertHostPath(WorkerConfig.HostPath hostPath, DetectionCache cache)
      throws IOException {
    return HostPath.newBuilder()
        .setPath(cache.resolveLinks(hostPath.path()).toString())
        .setReadOnly(hostPath.readOnly())
        .build();
  }

  /** Returns what the user owns in the system directories that its tasks see. */
  private static List<Path> findOwnPaths(long userId) throws IOException {
    String paths =
        Programs.runProgram(
            List.of(
                "/bin/sh",
                "-c",
                "find /etc /opt /usr -maxdepth 4 -uid \"$0\" ! -type l -prune -print0 2>/dev/null; :",
                Long.toString(userId)));
    return Splitter.on('\0').omitEmptyStrings().splitToStream(paths).map(Path::of).toList();
  }

  static WorkerInfo describeWorker(
      WorkerConfig config, ExecDriver driver, boolean diskPressure, DetectionCache cache) {
    ExecSettings settings = driver.getSettings();
    Map<String, String> attributes = new TreeMap<>();
    config.meta().forEach((key, value) -> attributes.put("meta." + key, value));
    int cgroupVersion = settings.getCgroups().getVersion();
    attributes.put("cgroups", cgroupVersion == 0 ? "none" : "v" + cgroupVersion);
    attributes.put("driver", "exec");
    if (diskPressure) {
      attributes.put(Capabilities.DISK_PRESSURE_ATTRIBUTE, Capabilities.ATTRIBUTE_VALUE);
    }
    attributes.put("os", System.getProperty("os.name").toLowerCase(Locale.ROOT));
    attributes.put("arch", System.getProperty("os.arch"));
    attributes.put("kernel", System.getProperty("os.version"));
    attributes.put("version", SupervisorProcess.VERSION);
    if (!driver.getSupervisorVersion().isEmpty()) {
      attributes.put("supervisor_version", driver.getSupervisorVersion());
    }
    for (String capability : CapabilityDetector.listCapabilities(driver, cache)) {
      attributes.put(Capabilities.ATTRIBUTE_PREFIX + capability, Capabilities.ATTRIBUTE_VALUE);
    }
    settings
        .getHostVolumesMap()
        .forEach((name, volume) ->
            attributes.put(
                HostVolumes.getAttributeName(name),
                HostVolumes.formatAttributeValue(volume.getNamespacesList())));
    WorkerConfig.Capacity capacity = config.capacity();
    WorkerInfo.Builder info =
        WorkerInfo.newBuilder()
            .setName(config.name())
            .setDatacenter(config.datacenter())
            .setAddress(settings.getWorkerAddress())
            .setCpuMillis(
                requireNonNullElse(
                    capacity.cpuMillis(), Runtime.getRuntime().availableProcessors() * 1000))
            .setMemoryMib(requireNonNullElse(capacity.memoryMib(), detectMemoryMib()))
            .setFirstPort(capacity.firstPort())
            .setPortCount(capacity.portCount());
    // An earlier supervisor would give every task every device.
    if (driver.getSupervisorFeatures().contains(Capabilities.DEVICES)) {
      info.addAllDevices(settings.getDevicesList());
      attributes.putAll(DeviceDetector.listAttributes(settings));
    }
    attributes.forEach(
        (name, value) -> info.addAttributes(Variable.newBuilder().setName(name).setValue(value)));
    return info.build();
  }

  /** Leaves a tenth, up to a limit, to the system and the worker's own processes. */
  private static int detectMemoryMib() {
    long totalMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return Math.toIntExact(totalMib - Math.min(totalMib / 10, MAX_RESERVED_MEMORY_MIB));
  }
}
