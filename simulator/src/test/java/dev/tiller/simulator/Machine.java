package dev.tiller.simulator;

import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.agent.Agent;
import dev.tiller.worker.agent.AgentConfig;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.agent.HistoryStore;
import dev.tiller.worker.agent.LogReader;
import dev.tiller.worker.agent.VolumeStore;
import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.TaskSupervisor;
import dev.tiller.worker.simulated.SimulatedRuntime;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A worker machine, which runs the production agent and supervisor with simulated tasks. */
final class Machine {
  final int hostId;
  final WorkerInfo info;
  final Clock clock;

  /** Selects the messages that a faulty gateway withholds from this machine. */
  Predicate<GatewayMessage> dropsMessage = _ -> false;

  /** Gets each message that the agent sends. */
  Consumer<WorkerMessage> messageListener = _ -> {};

  /** Selects the reports that a gateway loses. */
  Predicate<TaskReport> dropsReport = _ -> false;

  /** The rate at which this machine receives, which its busy connections share equally. */
  long bytesPerSecond = Long.MAX_VALUE;

  /** Outlasts agents and supervisors, as the worker's data directory does. */
  HistoryStore historyStore = new HistoryStore.InMemory();

  /** Every connection that an agent has attempted, the oldest first. */
  final List<WorkerSocket> sockets = new ArrayList<>();

  private final Cluster cluster;
  private final EventQueue events;
  private TaskSupervisor supervisor;
  private SimulatedThread supervisorThread;
  private long incarnation;
  private Agent agent;
  private SimulatedThread agentThread;

  Machine(Cluster cluster, int hostId, WorkerInfo info) {
    this.cluster = cluster;
    this.events = cluster.events;
    this.hostId = hostId;
    this.info = info;
    this.clock = new Clock(events, cluster.options.wallOriginMillis());
  }

  /** Starts the supervisor and the agent, unless they run. */
  void start() {
    if (supervisor == null) {
      incarnation = events.random.nextLong(1, 1_000_000_000);
      supervisorThread = new SimulatedThread(events, this + "/supervisor");
      EventLoop loop = new Loop(supervisorThread);
      var runtime = new SimulatedRuntime(info.getName(), loop, cluster.tasks.createObserver(this));
      supervisor = new TaskSupervisor(loop, runtime, report -> agentThread.execute(report));
    }
    if (agent == null) {
      events.traceLine(() -> this + " starts an agent of incarnation " + incarnation);
      var thread = new SimulatedThread(events, this + "/agent");
      List<GatewayAddress> seeds =
          cluster.listMembers().stream()
              .map(member -> new GatewayAddress(member.getHost(), member.getWorkerPort()))
              .toList();
      agentThread = thread;
      agent =
          new Agent(
              new AgentConfig(info, incarnation, seeds, true),
              new Loop(thread),
              events.random.split(),
              (address, listener) -> {
                var socket =
                    new WorkerSocket(
                        cluster, this, cluster.getServerOnHost(address.port()), thread, listener);
                sockets.add(socket);
                return socket;
              },
              supervisor,
              VolumeStore.NONE,
              LogReader.EMPTY,
              historyStore);
      agent.start();
    }
  }

  void crashAgent() {
    if (agent != null) {
      events.traceLine(() -> this + " loses its agent");
      agentThread.killThread();
      agent.close();
      agent = null;
    }
  }

  void crashMachine() {
    crashAgent();
    if (supervisor != null) {
      events.traceLine(() -> this + " loses its supervisor");
      supervisorThread.killThread();
      supervisor.simulateCrash();
      supervisor = null;
    }
  }

  /** Stops the tasks, reports them and exits, as SIGTERM does. */
  void shutDown() {
    Agent stopping = agent;
    SimulatedThread thread = agentThread;
    thread.execute(() -> stopping.shutDown(() -> thread.execute(this::crashMachine)));
  }

  boolean hasAgent() {
    return agent != null;
  }

  Agent getAgent() {
    return agent;
  }

  long getIncarnation() {
    return incarnation;
  }

  /** The supervisor keeps running, since it stands for the kernel's timer. */
  Runnable pauseAgent() {
    return agentThread.pauseThread();
  }

  @Override
  public String toString() {
    return info.getName() + "@" + info.getAddress();
  }

  private final class Loop implements EventLoop {
    private final SimulatedThread thread;

    Loop(SimulatedThread thread) {
      this.thread = thread;
    }

    @Override
    public long readNanos() {
      return clock.readNanos();
    }

    @Override
    public long readRawNanos() {
      return clock.readRawNanos();
    }

    @Override
    public Timer scheduleAction(long delayNanos, Runnable action) {
      var cancelled = new AtomicBoolean();
      Runnable guarded =
          () -> {
            if (!cancelled.get()) {
              action.run();
            }
          };
      events.scheduleAction(clock.toTrueNanos(delayNanos), () -> thread.deliverTask(guarded));
      return () -> cancelled.set(true);
    }
  }
}
