package dev.tiller.bench.replay;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tiller.cli.dev.LocalCluster.LOOPBACK_ADDRESS;
import static dev.tiller.cli.support.ServerPorts.PORTS_PER_SERVER;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.sun.management.OperatingSystemMXBean;
import dev.tiller.bench.control.ControlClient;
import dev.tiller.bench.fleet.FleetService;
import dev.tiller.bench.history.History;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.cli.dev.JavaCommand;
import dev.tiller.cli.dev.JvmProfile;
import dev.tiller.cli.dev.ServerCache;
import dev.tiller.cli.support.ServerPorts;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.protocol.transport.ServerAddresses;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.config.ServerConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A serving cluster without jobs, and fleets without workers.
 *
 * @param clientConfig has the servers' own addresses
 * @param clientLinks by server id; empty unless the trace delays or blocks clients
 * @param servers null if the cluster was already running
 */
record Testbed(
    History history,
    ClientConfig clientConfig,
    Map<Integer, ClientLink> clientLinks,
    ClusterObserver observer,
    Tenants tenants,
    Fleets fleets,
    @Nullable LocalServers servers) {
  private static final int VOTER_COUNT = 5;

  /** `tiller train` is a step of every installation, but would take longer than a small run. */
  private static final int MIN_WORKER_COUNT_FOR_TRAINING = 1_000;

  private static final int MIN_PRETOUCHED_HEAP_MIB = 2048;
  private static final String FLEET_MAIN_CLASS = "dev.tiller.bench.BenchMain";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** Starts what {@code options} do not name as running, and registers it with {@code closer}. */
  static Testbed start(
      Trace trace,
      ReplayOptions options,
      Path directory,
      ChildProcesses processes,
      RunClock clock,
      Closer closer)
      throws IOException, InterruptedException {
    boolean external = options.clusterDirectory != null;
    long linkDelayNanos = trace.getConfiguration().computeOneWayDelayNanos();
    checkArgument(
        !external || linkDelayNanos == 0,
        "round_trip_ms needs local servers, and so does not work with --cluster");
    checkArgument(external || options.fleetAddresses.isEmpty(), "--fleet requires --cluster");
    ClusterFiles files =
        options.clusterDirectory != null
            ? new ClusterFiles(options.clusterDirectory)
            : ClusterInitializer.initializeCluster(
                directory.resolve("cluster"),
                listLocalMembers(
                    VOTER_COUNT + trace.getConfiguration().nonVoters(), options.basePort),
                trace
                    .selectEvents(TraceEvent.Submit.class)
                    .mapToInt(submit -> submit.job().leaseMs())
                    .reduce(Leases.DEFAULT_MAX_LEASE_MILLIS, Math::max));
    List<Member> members = ServerConfig.loadConfig(files.getConfigFile(1)).members();
    var control = new ControlClient(files.readCertificateAuthority());
    closer.register(control::close);
    List<String> serverJvmFlags = new ArrayList<>(options.serverJvmFlags);
    if (trace.getConfiguration().serverHeapMb() > 0) {
      serverJvmFlags.addFirst("-Xmx%dm".formatted(trace.getConfiguration().serverHeapMb()));
    }
    if (options.recordsHops) {
      checkArgument(!external, "--hops needs local servers, and so does not work with --cluster");
      serverJvmFlags.add(HopRecordings.createJvmFlag(directory));
    }
    LocalServers servers =
        external
            ? null
            : new LocalServers(
                files, processes, control, serverJvmFlags, linkDelayNanos, trace::qualifyJobName);
    int workerCount =
        trace
            .selectEvents(TraceEvent.AddWorkers.class)
            .mapToInt(TraceEvent.AddWorkers::count)
            .sum();
    if (servers != null) {
      if (workerCount >= MIN_WORKER_COUNT_FOR_TRAINING) {
        ServerCache.createIfMissing();
      }
      Concurrently.forEach(members, member -> servers.startServer(member.getId()));
    }
    List<HostAndPort> fleetAddresses =
        options.fleetAddresses.isEmpty()
            ? startLocalFleets(workerCount, files, processes, options.fleetJvmFlags)
            : options.fleetAddresses;
    if (servers != null) {
      Concurrently.forEach(members, member -> servers.awaitListening(member.getId()));
    }

    var clientConfig =
        new ClientConfig(
            members.stream().map(ServerAddresses::formatHttpUrl).map(URI::create).toList(),
            files.readAdminToken(),
            files.getCaCertificateFile(),
            ClientConfig.DEFAULT_TIMEOUT);
    var observer = new ClusterObserver(clientConfig, members, clock);
    closer.register(observer::close);
    // A running cluster may rightly keep a slow server out of service.
    awaitEmptyCluster(observer, external ? members.size() / 2 + 1 : members.size(), clock);
    var tenants = new Tenants(trace, observer.getClient());
    var history = new History((int) members.stream().filter(Member::getVoter).count());
    boolean remote = !options.fleetAddresses.isEmpty();
    var fleets =
        new Fleets(
            fleetAddresses.stream()
                .map(address -> new FleetLink(control, address, remote))
                .toList(),
            history,
            clock);
    closer.register(fleets::close);
    fleets.start(members, workerCount, trace.computeEventsPerSecond(), !options.withoutStandby);
    Map<Integer, ClientLink> clientLinks = new TreeMap<>();
    if (linkDelayNanos > 0
        || trace
            .selectEvents(TraceEvent.Fault.class)
            .anyMatch(fault -> ClientLink.isAffectedBy(fault.kind()))) {
      for (Member member : members) {
        clientLinks.put(
            member.getId(),
            closer.register(
                new ClientLink(URI.create(ServerAddresses.formatHttpUrl(member)), linkDelayNanos)));
      }
    }
    return new Testbed(history, clientConfig, clientLinks, observer, tenants, fleets, servers);
  }

  /** Returns the configuration of the clients that send the requests of {@code condition}. */
  ClientConfig createSenderConfig(String condition) {
    return tenants.configureCondition(
        clientLinks.isEmpty()
            ? clientConfig
            : new ClientConfig(
                clientLinks.values().stream().map(ClientLink::getAddress).toList(),
                clientConfig.token(),
                clientConfig.caFile(),
                clientConfig.timeout()),
        condition);
  }

  private static List<Member> listLocalMembers(int serverCount, int requestedPort)
      throws IOException {
    int basePort =
        requestedPort != 0 ? requestedPort : FreePorts.findBasePort(serverCount * PORTS_PER_SERVER);
    return IntStream.range(0, serverCount)
        .mapToObj(index ->
            ServerPorts.createVoter(
                    index + 1, LOOPBACK_ADDRESS, basePort + index * PORTS_PER_SERVER)
                .toBuilder()
                .setVoter(index < VOTER_COUNT)
                .build())
        .toList();
  }

  /**
   * A worker with large specs keeps 0.6 MiB, and more after many changes. In a smaller heap the
   * collector takes cores from the servers, and in an untouched one the workers' threads wait for
   * page faults.
   */
  private static List<String> createHeapFlags(int workerCount, int fleetCount) {
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long heapMib = Math.min(workerCount * 3L, memoryMib / 4) / fleetCount;
    return heapMib < MIN_PRETOUCHED_HEAP_MIB
        ? List.of()
        : List.of(
            "-Xms%dm".formatted(heapMib),
            "-XX:SoftMaxHeapSize=%dm".formatted(heapMib),
            "-XX:+AlwaysPreTouch");
  }

  private static List<HostAndPort> startLocalFleets(
      int workerCount, ClusterFiles files, ChildProcesses processes, List<String> jvmFlags)
      throws IOException, InterruptedException {
    int fleetCount = Math.max(1, Math.ceilDiv(workerCount, FleetService.MAX_WORKER_COUNT));
    JavaCommand command =
        JavaCommand.of(
            JvmProfile.FLEET,
            FLEET_MAIN_CLASS,
            "fleet",
            "--cluster=" + files.directory(),
            "--port=0",
            "--port-file");
    List<String> flags = new ArrayList<>(createHeapFlags(workerCount, fleetCount));
    flags.addAll(jvmFlags);
    for (int number = 1; number <= fleetCount; number++) {
      processes.startProcess("fleet-" + number, command, flags);
    }
    List<HostAndPort> addresses = new ArrayList<>();
    for (int number = 1; number <= fleetCount; number++) {
      addresses.add(processes.awaitControlAddress("fleet-" + number));
    }
    return addresses;
  }

  private static void awaitEmptyCluster(ClusterObserver observer, int servingCount, RunClock clock)
      throws IOException, InterruptedException {
    if (!clock.waitUntil(
        () -> observer.listServerIds().stream().filter(observer::isServing).count() >= servingCount,
        Duration.ofMillis(100),
        START_TIMEOUT)) {
      throw new IOException(
          "fewer than %d servers are serving after %s".formatted(servingCount, START_TIMEOUT));
    }
    int jobCount = observer.readStatus().map(ClusterStatus::jobCount).orElse(0);
    checkArgument(jobCount == 0, "the cluster must have no jobs, but has %s", jobCount);
  }
}
