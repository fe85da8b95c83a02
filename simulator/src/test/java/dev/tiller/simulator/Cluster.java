package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MICROSECOND;
import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

import dev.tiller.core.decision.HistoryBounds;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Device;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.raft.RaftOptions;
import dev.tiller.raft.model.Membership;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.ServerEnvironment;
import dev.tiller.server.log.driver.CompactionPolicy;
import dev.tiller.server.log.driver.Peers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A simulated cluster. Its checkers throw {@link Violation} at the step that breaks a guarantee.
 */
final class Cluster {
  static final int CLIENT_HOST_ID = 99;

  private static final int FIRST_MACHINE_HOST_ID = 100;

  /**
   * The fixed parameters of a run.
   *
   * @param tickMillis at least the tick of {@link Timeouts}; a loaded server coalesces ticks
   */
  record Options(
      long seed,
      int serverCount,
      int workerCount,
      int tickMillis,
      long latencyNanos,
      long wallOriginMillis,
      int minFetchLagEntryCount) {
    /** Other seeds keep the workloads that tests rely on. */
    static final long FIRST_DEVICE_SEED = 1_000_000;

    static final long FIRST_SMALL_BOUNDS_SEED = 2_000_000;

    /** Whether the bounds of the history are small, and a {@link HistoryLoad} passes them. */
    boolean hasSmallBounds() {
      return seed >= FIRST_SMALL_BOUNDS_SEED && seed < FIRST_SMALL_BOUNDS_SEED + 1_000_000;
    }

    /** Whether jobs also ask for the cluster's seats. */
    boolean hasSeats() {
      return hasDevices() && seed % 3 == 0;
    }

    /** Whether workers have devices, and jobs ask for them. */
    boolean hasDevices() {
      return seed >= FIRST_DEVICE_SEED && seed < 2 * FIRST_DEVICE_SEED;
    }

    /**
     * Workers of a run with a negative seed download before a stop, and its jobs have artifacts.
     */
    boolean hasDownloads() {
      return seed < 0;
    }

    static Options createDefault(long seed, int serverCount, int workerCount) {
      return new Options(
          seed,
          serverCount,
          workerCount,
          (int) Timeouts.RAFT.getTickMillis(),
          200 * MICROSECOND,
          Instant.parse("2027-01-07T12:00:00Z").toEpochMilli(),
          ServerEnvironment.MIN_FETCH_LAG_ENTRY_COUNT);
    }
  }

  final Options options;
  final EventQueue events;
  final Network network;
  final CommittedLog committedLog;
  final TaskChecker tasks;
  final Clients clients;
  final JobModel jobs;
  final LogChecker logChecker;
  final Operator operator;

  /** The servers that are members, or are being added. */
  final List<Server> servers = new ArrayList<>();

  /** The servers that were removed or replaced. They may still run. */
  final List<Server> formerServers = new ArrayList<>();

  final List<Machine> machines = new ArrayList<>();

  WorkCosts costs = WorkCosts.NONE;

  // These take effect when a server starts.
  int maxLeaseMillis = Leases.DEFAULT_MAX_LEASE_MILLIS;
  int maxWorkerConnectionCount = Integer.MAX_VALUE;
  HistoryBounds bounds = HistoryBounds.DEFAULT;
  long syncNanos;
  int segmentBytes = 64 << 10;
  CompactionPolicy compaction = CompactionPolicy.DEFAULT;
  RaftOptions.Limits raftLimits = RaftOptions.Limits.DEFAULT;

  Cluster(Options options) {
    this.options = options;
    events = new EventQueue(options.seed());
    network = new Network(events, options.latencyNanos());
    committedLog = new CommittedLog(events);
    tasks = new TaskChecker(events, committedLog);
    clients = new Clients(this);
    operator = new Operator(this);
    jobs = new JobModel(clients);
    logChecker = new LogChecker(committedLog, tasks);
    committedLog.addObserver((entry, _, _) -> clients.recordEntry(entry));
    committedLog.addObserver(jobs::checkEntry);
    committedLog.addObserver(logChecker::checkEntry);
    for (int id = 1; id <= options.serverCount(); id++) {
      servers.add(new Server(this, id, id, true));
    }
    seedServers(ClusterState.EMPTY);
    for (int index = 0; index < options.workerCount(); index++) {
      WorkerInfo info = createWorkerInfo(index);
      info = options.hasDevices() ? addDevices(info, index) : info;
      addMachine(options.hasDownloads() ? enablePrefetch(info) : info);
    }
  }

  /** Starts every process, and waits until all servers serve and all workers have joined. */
  Cluster start() {
    servers.forEach(Server::start);
    machines.forEach(Machine::start);
    runUntil(
        "the cluster starts",
        10 * SECOND,
        () ->
            servers.stream().allMatch(Server::isServing)
                && machines.stream().allMatch(machine -> machine.getAgent().hasJoined()));
    return this;
  }

  /** Adds a machine that has not started. With the info of another machine, it is a clone. */
  Machine addMachine(WorkerInfo info) {
    int hostId = FIRST_MACHINE_HOST_ID + machines.size();
    machines.add(new Machine(this, hostId, info.toBuilder().setAddress("host" + hostId).build()));
    return machines.getLast();
  }

  static WorkerInfo createWorkerInfo(int index) {
    return WorkerInfo.newBuilder()
        .setName("w" + index)
        .setDatacenter("dc" + index % 2)
        .setCpuMillis(4000)
        .setMemoryMib(4096)
        .setFirstPort(20_000)
        .setPortCount(4)
        .addAttributes(Variable.newBuilder().setName("meta.rack").setValue("r" + index % 3))
        .addAttributes(Capabilities.createAttribute(Capabilities.PROMISES))
        .build();
  }

  /** Adds up to three devices, or none. */
  static WorkerInfo addDevices(WorkerInfo info, int index) {
    WorkerInfo.Builder builder = info.toBuilder();
    for (int number = 0; number < (index + 2) % 4; number++) {
      builder.addDevices(Device.newBuilder().setKind("gpu").setPath("/dev/gpu" + number));
    }
    return builder.build();
  }

  static WorkerInfo enablePrefetch(WorkerInfo info) {
    return info.toBuilder()
        .addAttributes(Capabilities.createAttribute(Capabilities.PREFETCH))
        .build();
  }

  /** Makes all servers the founders of a cluster that starts from {@code state}. */
  void seedServers(ClusterState state) {
    Membership founders =
        Peers.toMembership(listMembers(), id -> getServer(id).peer.getIncarnation());
    servers.forEach(server -> server.seedDirectory(founders, state));
  }

  List<Member> listMembers() {
    return servers.stream()
        .map(Server::getMember)
        .sorted(Comparator.comparingInt(Member::getId))
        .toList();
  }

  List<Server> listAllServers() {
    return Stream.concat(servers.stream(), formerServers.reversed().stream()).toList();
  }

  Server getServer(int id) {
    return servers.stream().filter(server -> server.id == id).findFirst().orElseThrow();
  }

  /** Returns the newest directory on the machine. */
  Server getServerOnHost(int hostId) {
    return listAllServers().stream()
        .filter(server -> server.hostId == hostId)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the newest directory with {@code address}, or null. */
  Server findServerAt(String address) {
    for (List<Server> group : List.of(servers, formerServers.reversed())) {
      for (Server server : group) {
        if (server.peer.getAddress().equals(address)) {
          return server;
        }
      }
    }
    return null;
  }

  /** Returns the running server that leads the highest term, or null. */
  Server findLeader() {
    return servers.stream()
        .filter(server -> server.isUp() && server.getLog().isLeading())
        .max(Comparator.comparingLong(server -> server.getLog().getStatus().term()))
        .orElse(null);
  }

  List<Server> getFollowers() {
    return servers.stream()
        .filter(server -> server.isUp() && !server.getLog().isLeading())
        .toList();
  }

  ClusterState getState() {
    return committedLog.getState();
  }

  long getWallMillis() {
    return options.wallOriginMillis() + events.getNowNanos() / MILLISECOND;
  }

  void runFor(long durationNanos) {
    events.runFor(durationNanos);
  }

  /** Returns the time that passed until {@code condition} held. */
  long runUntil(String description, long timeoutNanos, BooleanSupplier condition) {
    long startNanos = events.getNowNanos();
    while (!condition.getAsBoolean()) {
      if (events.getNowNanos() - startNanos >= timeoutNanos) {
        throw new Violation(
            "timeoutMillis=%d passed before %s", timeoutNanos / MILLISECOND, description);
      }
      runFor(5 * MILLISECOND);
    }
    return events.getNowNanos() - startNanos;
  }

  /** Runs until {@link ProgressChecker} finds nothing left to do. */
  void runUntilSettled() {
    long deadlineNanos = events.getNowNanos() + 120 * SECOND;
    long initialDeadlineNanos = deadlineNanos;
    long maxDeadlineNanos = deadlineNanos + 120 * SECOND;
    // Attempts in turn extend the deadline of their own jobs only.
    String otherProblem = "";
    var checker = new ProgressChecker(this);
    for (String problem = checker.findProblem(); problem != null; problem = checker.findProblem()) {
      // A schedule keeps launching children, which hide the problem that persists.
      long overdueNanos = events.getNowNanos() - deadlineNanos;
      if (overdueNanos >= (problem.contains("@2") ? 30 * SECOND : 0)) {
        // Overlapping children can keep the capacity busy for ever, and each has its own 120 s.
        String overdueProblem = checker.findProblem(getWallMillis() - 120_000);
        if (overdueProblem == null && problem.contains("@2")) {
          return;
        }
        throw new Violation(
            "no progress within 120 s: %s", overdueProblem == null ? problem : overdueProblem);
      }
      if (checker.runsAttemptsInTurn()) {
        deadlineNanos = Math.min(maxDeadlineNanos, deadlineNanos + 200 * MILLISECOND);
      }
      if (otherProblem != null && deadlineNanos != initialDeadlineNanos) {
        otherProblem = checker.findProblemBesideAttempts();
        if (otherProblem != null && events.getNowNanos() >= initialDeadlineNanos) {
          throw new Violation("no progress within 120 s: %s", otherProblem);
        }
      }
      runFor(200 * MILLISECOND);
    }
  }
}
