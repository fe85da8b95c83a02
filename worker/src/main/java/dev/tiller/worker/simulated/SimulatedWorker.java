package dev.tiller.worker.simulated;

import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.worker.agent.Agent;
import dev.tiller.worker.agent.AgentConfig;
import dev.tiller.worker.agent.HistoryStore;
import dev.tiller.worker.agent.LogReader;
import dev.tiller.worker.agent.VolumeStore;
import dev.tiller.worker.driver.TaskSupervisor;
import dev.tiller.worker.network.ExecutorEventLoop;
import dev.tiller.worker.network.TlsConnector;
import io.netty.util.concurrent.EventExecutor;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One worker of a {@link SimulatedFleet}. Methods are thread-safe and take effect in order. */
public final class SimulatedWorker {
  /** {@code connected} is true if the worker has as many connections as it keeps. */
  public record Status(boolean joined, boolean connected) {}

  private record Machine(AgentConfig config, TaskSupervisor supervisor) {}

  private final WorkerInfo info;
  private final SimulatedFleet.Options options;
  private final SimulatedCredentials credentials;
  private final Transport transport;
  private final Set<String> cutOffNames;
  private final EventExecutor executor;
  private final ExecutorEventLoop agentLoop;
  private final HistoryStore historyStore = new HistoryStore.InMemory();
  private @Nullable Machine machine;
  private @Nullable Agent agent;

  SimulatedWorker(
      WorkerInfo info,
      SimulatedFleet.Options options,
      SimulatedCredentials credentials,
      Transport transport,
      Set<String> cutOffNames) {
    this.info = info;
    this.options = options;
    this.credentials = credentials;
    this.transport = transport;
    this.cutOffNames = cutOffNames;
    this.executor = (EventExecutor) transport.selectEventLoop();
    this.agentLoop = new ExecutorEventLoop(executor, System::nanoTime);
  }

  public WorkerInfo getInfo() {
    return info;
  }

  /** Withholds all of its traffic, in both directions, without closing a connection. */
  public void cutOff() {
    cutOffNames.add(info.getName());
  }

  public void reconnectAgent() {
    cutOffNames.remove(info.getName());
  }

  /** Suspends the agent. As on a real worker, the tasks run on until their leases end. */
  public void pauseWorker() {
    executor.execute(agentLoop::pauseActions);
  }

  public void resumeWorker() {
    executor.execute(agentLoop::resumeActions);
  }

  /** Ends the agent and every task at once, with no report. */
  public void killWorker() {
    executor.execute(this::destroyMachine);
  }

  /** Kills the worker if it runs, and starts a new incarnation. */
  public void restartWorker() {
    executor.execute(() -> {
      destroyMachine();
      long incarnation = ThreadLocalRandom.current().nextLong() | 1;
      var loop = new ExecutorEventLoop(executor, System::nanoTime);
      machine =
          new Machine(
              new AgentConfig(info, incarnation, options.seeds(), options.useStandby()),
              new TaskSupervisor(
                  loop,
                  new SimulatedRuntime(info.getName(), loop, options.observer()),
                  agentLoop::dispatchAction));
      replaceAgent();
    });
  }

  /** Replaces the agent, and keeps the incarnation and its tasks. No effect on a killed worker. */
  public void restartAgent() {
    executor.execute(this::replaceAgent);
  }

  /** Returns 0 without a primary connection. Only a {@link TaskObserver} may call it. */
  public int getPrimaryServerId() {
    return agent == null ? 0 : agent.getPrimaryServerId();
  }

  public CompletableFuture<Status> readStatus() {
    return CompletableFuture.supplyAsync(
        () ->
            agent == null
                ? new Status(false, false)
                : new Status(agent.hasJoined(), agent.hasAllConnections()),
        executor);
  }

  private void destroyMachine() {
    if (machine != null) {
      machine.supervisor().simulateCrash();
      machine = null;
    }
    replaceAgent();
  }

  private void replaceAgent() {
    if (agent != null) {
      agent.close();
      agent = null;
    }
    agentLoop.resumeActions();
    if (machine != null) {
      agent =
          new Agent(
              machine.config(),
              agentLoop,
              new SplittableRandom(),
              options
                  .observer()
                  .wrapConnector(
                      info.getName(), new TlsConnector(transport, credentials, agentLoop)),
              machine.supervisor(),
              VolumeStore.NONE,
              LogReader.EMPTY,
              historyStore);
      agent.start();
    }
  }
}
