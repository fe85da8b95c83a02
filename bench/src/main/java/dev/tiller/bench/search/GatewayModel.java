package dev.tiller.bench.search;

import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.server.admission.Acceptance;
import dev.tiller.server.gateway.Gateway;
import dev.tiller.server.gateway.GatewayHost;
import dev.tiller.server.gateway.WorkerConnection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Measures a follower's real gateway, with one shard that serves a sample of the workers. Its
 * batches are discarded, because {@link WorkerModel} makes those of all workers.
 */
final class GatewayModel implements GatewayHost {
  /** Gives about as many workers as a shard of the reference cluster has. */
  private static final int WORKER_ID_STRIDE = 16;

  private static final long RENEWAL_INTERVAL_MS = 2_000;

  private final StepRecorder recorder;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> answers = new ArrayDeque<>();
  private final Map<Integer, Agent> agentsById = new TreeMap<>();
  private final Gateway gateway;
  private ClusterState state = ClusterState.EMPTY;
  private long nowMs;

  GatewayModel(StepRecorder recorder, long nowMs) {
    this.recorder = recorder;
    this.nowMs = nowMs;
    gateway = new Gateway(2, tasks::add, List.of(tasks::add), this);
    gateway.setView(new Gateway.View(true, List.of(), List.of()));
  }

  /** The gateway handles the workers' answers in the next call. */
  void observeState(ClusterState newState, long newNowMs) {
    ClusterState previous = state;
    state = newState;
    nowMs = newNowMs;
    gateway.setState(state);
    for (int count = answers.size(); count > 0; count--) {
      answers.remove().run();
    }
    state.getWorkers().forEachChangedKey(previous.getWorkers(), this::updateConnection);
    agentsById.values().forEach(Agent::renewIfDue);
    gateway.handleTimers();
    while (!tasks.isEmpty()) {
      recorder.measureGatewayTask(tasks.remove());
    }
  }

  @Override
  public long readNanos() {
    return nowMs * 1_000_000;
  }

  /** Every worker that has ever renewed has done so since the first entry, and gets a grant. */
  @Override
  public void submitBatch(WorkerBatch batch, Acceptance acceptance, BatchListener listener) {
    answers.add(() -> listener.onApplied(1, false));
  }

  @Override
  public void reportIncident(Incident.Kind kind, String subject, String detail) {
    throw new IllegalStateException(
        "incident kind=%s subject=%s: %s".formatted(kind, subject, detail));
  }

  @Override
  public void reportMissingEntries(String workerName) {
    throw new IllegalStateException("worker=%s is ahead of the state".formatted(workerName));
  }

  @Override
  public void recordAssignmentLatency(long nanos) {}

  private void updateConnection(int workerId) {
    if (workerId % WORKER_ID_STRIDE != 0) {
      return;
    }
    WorkerState worker = state.findWorker(workerId);
    Agent agent = agentsById.get(workerId);
    if (agent != null && (worker == null || worker.incarnation() != agent.incarnation)) {
      gateway.onClosed(agent);
      agentsById.remove(workerId);
    }
    if (worker != null && worker.incarnation() != 0) {
      agentsById.computeIfAbsent(workerId, _ -> connectAgent(worker));
    }
  }

  private Agent connectAgent(WorkerState worker) {
    var agent = new Agent(worker.info().getName(), worker.incarnation());
    agent.sendMessage(
        WorkerMessage.newBuilder()
            .setRegistration(
                Registration.newBuilder()
                    .setInfo(worker.info())
                    .setIncarnation(worker.incarnation())
                    .setProtocolLevel(1)));
    return agent;
  }

  /** Confirms assignments, and requests the launches that they withhold. */
  private final class Agent implements WorkerConnection {
    private final String name;
    private final long incarnation;
    private HistoryPosition position = HistoryPosition.getDefaultInstance();
    private long version;
    private long requestId;
    private long nextRenewalMs;

    Agent(String name, long incarnation) {
      this.name = name;
      this.incarnation = incarnation;
    }

    @Override
    public String getWorkerName() {
      return name;
    }

    @Override
    public boolean checkAuthorization() {
      return true;
    }

    @Override
    public void sendToWorker(GatewayMessage message) {
      // The shard's thread also serializes what it sends.
      var _ = message.toByteArray();
      if (message.hasAssignment()) {
        answers.add(() -> readAssignment(message.getAssignment()));
      }
    }

    void renewIfDue() {
      if (nowMs >= nextRenewalMs) {
        nextRenewalMs = nowMs + RENEWAL_INTERVAL_MS;
        WorkerMessage.Builder message = WorkerMessage.newBuilder();
        message
            .getRenewBuilder()
            .setRequestId(++requestId)
            .setAssignmentVersion(version)
            .setPosition(position)
            .setRequestsLaunches(true);
        sendMessage(message);
      }
    }

    void sendMessage(WorkerMessage.Builder message) {
      gateway.onMessage(this, message.build());
    }

    private void readAssignment(Assignment assignment) {
      version = assignment.getVersion();
      position = assignment.getPosition();
      if (assignment.getNeedsConfirmation()) {
        nextRenewalMs = nowMs;
      }
      if (assignment.getWithheldTaskIdsCount() > 0) {
        WorkerMessage.Builder message = WorkerMessage.newBuilder();
        message
            .getLaunchRequestBuilder()
            .setPosition(position)
            .addAllTaskIds(assignment.getWithheldTaskIdsList());
        sendMessage(message);
      }
    }
  }
}
