package dev.tiller.worker;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of {@code tiller worker}.
 *
 * @param servers worker ports of any servers; the others are learned from them
 * @param joinToken needed until the data directory holds a certificate
 * @param meta each entry becomes the attribute {@code meta.KEY}
 * @param useStandby whether to keep connections to several servers
 * @param stopTasksOnExit false leaves the tasks running for the next agent, until their leases end
 */
public record WorkerConfig(
    String name,
    String datacenter,
    List<GatewayAddress> servers,
    @Nullable JoinToken joinToken,
    Path dataDirectory,
    Map<String, String> meta,
    Capacity capacity,
    Isolation isolation,
    boolean useStandby,
    boolean stopTasksOnExit) {

  /**
   * What the worker offers to tasks. A null component is detected.
   *
   * @param address at which tasks are reached; by default the one that routes to the first server
   * @param devices the device nodes of each kind; without the kind "gpu", NVIDIA GPUs are detected
   */
  public record Capacity(
      @Nullable Integer cpuMillis,
      @Nullable Integer memoryMib,
      @Nullable String address,
      int firstPort,
      int portCount,
      Map<String, List<Path>> devices) {
    /** Its ports lie below Linux's ephemeral range. */
    public static final Capacity DEFAULT = new Capacity(null, null, null, 20_000, 10_000);

    public Capacity(
        @Nullable Integer cpuMillis,
        @Nullable Integer memoryMib,
        @Nullable String address,
        int firstPort,
        int portCount) {
      this(cpuMillis, memoryMib, address, firstPort, portCount, Map.of());
    }

    public Capacity {
      checkArgument(cpuMillis == null || cpuMillis > 0, "cpu must be positive, not %s", cpuMillis);
      checkArgument(
          memoryMib == null || memoryMib > 0, "memory must be positive, not %s", memoryMib);
      checkArgument(
          firstPort > 0 && portCount >= 0 && (long) firstPort + portCount <= 65_536,
          "%s ports from %s are not within 1-65535",
          portCount,
          firstPort);
    }
  }

  /**
   * What tasks may do.
   *
   * @param taskUser by default "nobody" on a root worker, and otherwise the worker's own user
   * @param hiddenPaths files and directories that tasks must not see, besides the data directory,
   *     such as the file that holds the join token
   * @param exposedPaths files and directories that tasks see although they are hidden by default
   * @param hostVolumes what jobs may mount, by name
   * @param allowedUsers the users that jobs may ask for, besides {@code taskUser}
   * @param allowedCapabilities the Linux capabilities that containers may add to the defaults
   */
  public record Isolation(
      @Nullable String taskUser,
      List<Path> hiddenPaths,
      List<HostPath> exposedPaths,
      Map<String, HostVolume> hostVolumes,
      List<String> allowedUsers,
      List<String> allowedCapabilities) {}

  /** A file or directory of the worker's machine that tasks may use. */
  public record HostPath(Path path, boolean readOnly) {
    /** Parses "PATH" or "PATH:ro". */
    public static HostPath parse(String text) {
      return new HostPath(Path.of(text.replaceFirst(":ro$", "")), text.endsWith(":ro"));
    }
  }

  /** A host path that the jobs of {@code namespaces} may mount; "*" stands for all. */
  public record HostVolume(HostPath path, List<String> namespaces) {}

  public WorkerConfig {
    checkArgument(!datacenter.isEmpty(), "datacenter must not be empty");
    checkArgument(!servers.isEmpty(), "servers must name at least one server");
    checkArgument(!meta.containsKey(""), "a meta key must not be empty");
  }
}
