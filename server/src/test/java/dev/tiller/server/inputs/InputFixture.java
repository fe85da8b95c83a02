package dev.tiller.server.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.controller.Controller;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.placement.search.PlannerPool;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Planner;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.server.admission.ShareContext;
import dev.tiller.server.jobspec.JobSpecParser;
import dev.tiller.server.secrets.SecretsKey;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A controller and one server's subscriptions, on one thread and a manual clock. */
final class InputFixture {
  /** Records what it is sent. Unless it is {@code reading}, its messages stay unwritten. */
  static final class Connection implements InputConnection {
    final List<TaskInputs> messages = new ArrayList<>();
    final List<Runnable> unwritten = new ArrayList<>();
    private final String workerName;
    boolean reading = true;
    boolean standby;
    String closeReason;

    Connection(String workerName) {
      this.workerName = workerName;
    }

    @Override
    public boolean isStandby() {
      return standby;
    }

    /** Its key was not enrolled. */
    @Override
    public boolean isAuthorizedIn(ClusterState state) {
      WorkerState worker = state.findWorker(workerName);
      return !worker.isRevoked() && worker.worker().getKeyHash().isEmpty();
    }

    @Override
    public String getWorkerName() {
      return workerName;
    }

    @Override
    public void sendInputs(GatewayMessage message, Runnable onWritten) {
      messages.add(message.getTaskInputs());
      if (reading) {
        onWritten.run();
      } else {
        unwritten.add(onWritten);
      }
    }

    @Override
    public void closeOnLimit(String reason) {
      closeReason = reason;
    }

    /** Returns the first file of each message. */
    List<String> getContents() {
      return messages.stream().map(inputs -> inputs.getFiles(0).getContent()).toList();
    }
  }

  final Path keyPath;
  final SecretsKey key = SecretsKey.generateKey();
  final Map<String, Integer> weightsByNamespace = new HashMap<>();
  InputSubscriptions subscriptions;
  boolean areTasksLeased = true;
  Executor signingExecutor = Runnable::run;
  private final ProposedState proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
  private final Controller controller;
  private final List<Evaluation> evaluations = new ArrayList<>();
  private final Planner planner = new Planner(new Random(1), Effort.UNLIMITED);
  private List<Attestation> attestations = List.of();
  private long nowMillis = 1_800_000_000_000L;
  private int reportNumber;

  InputFixture(Path directory) throws IOException {
    keyPath = directory.resolve(SecretsKey.FILE_NAME);
    key.writeTo(keyPath);
    proposed.setTime(getNowNanos(), nowMillis);
    var pool =
        new PlannerPool() {
          @Override
          public List<Integer> getCaughtUpServerIds() {
            return List.of(1);
          }

          @Override
          public void sendEvaluations(int serverId, List<Evaluation> sent) {
            evaluations.addAll(sent);
          }

          @Override
          public <T> void runLocally(Supplier<T> task, Consumer<T> onDone) {
            onDone.accept(task.get());
          }
        };
    controller = new Controller(proposed, pool, new Random(1), new ControllerCounters(_ -> {}));
    controller.recordClusterInfo(List.of(Member.newBuilder().setId(1).setVoter(true).build()), 2);
    replaceServer();
  }

  void raiseFeatureLevel() {
    raiseFeatureLevel(4);
  }

  void raiseFeatureLevel(int level) {
    controller.recordClusterInfo(getState().getClusterInfo().getMembersList(), level);
  }

  /** Starts again without anything that the previous server has seen. */
  void replaceServer() {
    subscriptions =
        new InputSubscriptions(
            Runnable::run,
            task -> signingExecutor.execute(task),
            new ShareContext(
                name -> weightsByNamespace.getOrDefault(name, 1),
                new ShareMeters(),
                this::getNowNanos),
            new SecretsKeyFile(1, keyPath),
            new IdentityScheduler.Environment() {
              @Override
              public long readWallMillis() {
                return nowMillis;
              }

              @Override
              public boolean isLeased(ClusterState state, Task task) {
                return areTasksLeased;
              }
            },
            getNowNanos());
  }

  ClusterState getState() {
    return proposed.getState();
  }

  void registerWorker(String name) {
    WorkerInfo.Builder info =
        WorkerInfo.newBuilder()
            .setName(name)
            .setAddress(name)
            .setDatacenter("dc1")
            .setCpuMillis(10_000_000)
            .setMemoryMib(10_000_000)
            .addAttributes(Capabilities.createAttribute(Capabilities.INPUTS))
            .addAttributes(Capabilities.createAttribute(Capabilities.TASK_CONFIGURATION))
            .setFirstPort(20_000)
            .setPortCount(10_000);
    decideBatch(
        WorkerBatch.newBuilder()
            .addRegistrations(Registration.newBuilder().setInfo(info).setIncarnation(1)));
  }

  /** {@code fields} are JSON, with single quotes. */
  void putJob(String qualifiedName, String fields) {
    String json = ("{'command':['run']," + fields + "}").replace('\'', '"');
    JobSpec spec =
        JobSpecParser.parseJob(
            Namespaces.getLocalName(qualifiedName),
            ApiJson.MAPPER.readValue(json, JobDefinition.class));
    decideCommand(
        Command.newBuilder()
            .setPutJob(PutJob.newBuilder().setSpec(spec.toBuilder().setName(qualifiedName))));
  }

  void putSecret(String qualifiedName, String value) {
    decideCommand(Command.newBuilder().setPutSecret(key.encryptSecret(qualifiedName, value)));
  }

  void restartJob(String name) {
    decideCommand(Command.newBuilder().setRestartJob(RestartJob.newBuilder().setName(name)));
  }

  List<Task> getTasks(String jobName) {
    return getState().findJob(jobName).slots().toList().stream()
        .flatMap(slot -> Slots.getLiveTasks(slot).stream())
        .toList();
  }

  /** Subscribes a new connection to the inputs of the job's first task, without sending them. */
  Connection subscribeToJob(String jobName) {
    Task task = getTasks(jobName).getFirst();
    var connection = new Connection(getState().findWorker(task.getWorkerId()).info().getName());
    subscriptions.addTasks(getState(), connection, List.of(task.getId()), Map.of(), Map.of());
    return connection;
  }

  void reportTask(Task task, boolean healthy, StopReason reason) {
    reportTask(task, TaskReport.newBuilder().setHealthy(healthy).setStopReason(reason));
  }

  void reportCheckFailure(Task task, CheckFailure failure) {
    reportTask(task, TaskReport.newBuilder().setCheckFailure(failure));
  }

  private void reportTask(Task task, TaskReport.Builder report) {
    decideBatch(
        WorkerBatch.newBuilder()
            .addReports(
                WorkerReports.newBuilder()
                    .setSession(
                        WorkerSession.newBuilder()
                            .setWorkerId(task.getWorkerId())
                            .setIncarnation(task.getIncarnation()))
                    .addReports(report.setTaskId(task.getId()).setReportNumber(++reportNumber))));
  }

  /** Reports one exit or healthy start every 100 ms, until the job has none left. */
  void finishRollout(String jobName) {
    while (true) {
      advanceBy(100);
      Task task =
          getTasks(jobName).stream()
              .filter(live -> Slots.isStopping(live) || !live.getHealthy())
              .findFirst()
              .orElse(null);
      if (task == null) {
        return;
      }
      reportTask(task, true, Slots.isStopping(task) ? StopReason.JOB_STOPPED : StopReason.NONE);
    }
  }

  /** Lets {@code millis} pass, in which only {@code renewingNames} renew their leases. */
  void silenceWorkers(long millis, String... renewingNames) {
    long sequence = getState().getSequence();
    for (String name : renewingNames) {
      registerWorker(name);
    }
    attestations =
        List.of(
            Attestation.newBuilder()
                .setServerId(1)
                .setSequence(sequence)
                .setElapsedMs(millis)
                .build());
    advanceBy(millis);
    advanceBy(1_000);
  }

  void advanceBy(long millis) {
    advanceClock(millis);
    sendAllInputs();
  }

  /** Runs the timers, which queue changed inputs. */
  void advanceClock(long millis) {
    nowMillis += millis;
    proposed.setTime(getNowNanos(), nowMillis);
    controller.handleTimers(() -> attestations);
    settleController();
    subscriptions.queueChanges(getState(), getNowNanos());
  }

  void sendAllInputs() {
    boolean moreWork = true;
    while (moreWork) {
      moreWork = subscriptions.sendInputs();
    }
  }

  void decideCommand(Command.Builder command) {
    CommandResult result = controller.decideCommand(command.build(), 1, getState().getSequence());
    assertThat(result.getMessage()).isEmpty();
    settleController();
  }

  private void decideBatch(WorkerBatch.Builder batch) {
    decideCommand(Command.newBuilder().setWorkerBatch(batch));
  }

  private void settleController() {
    boolean moreWork = true;
    while (moreWork) {
      moreWork = controller.scheduleJobs() || proposed.hasTransactions() || !evaluations.isEmpty();
      proposed.sealEntry();
      List<Evaluation> sent = List.copyOf(evaluations);
      evaluations.clear();
      sent.forEach(evaluation ->
          controller.addPlan(planner.createPlan(getState(), evaluation, getNowNanos())));
    }
  }

  private long getNowNanos() {
    return nowMillis * 1_000_000;
  }
}
