package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.simulator.ShippedClient.Submission;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Submits and updates jobs through the shipped client, and measures the time to their starts. */
final class StartLoad {
  private static final long INTERVAL_NANOS = 20 * MILLISECOND;
  private static final int MIN_IDLE_JOB_COUNT = 40;

  /** What a start waits for, besides its assignment. */
  enum Dependency {
    NONE,
    SECRET,
    TEMPLATE,
    LARGE_LAUNCH
  }

  /** A change whose task has started. Its latencies count from the submission. */
  record Start(
      String jobName,
      Dependency dependency,
      long submitMillis,
      long startMillis,
      long answerMillis) {}

  private record Change(int jobIndex, String command, Machine machine, Submission submission) {}

  private final Cluster cluster;
  private final Queue<Integer> idleJobIndexes = new ArrayDeque<>();
  private final List<Change> pendingChanges = new ArrayList<>();
  private int jobCount;
  private int changeCount;

  StartLoad(Cluster cluster) {
    this.cluster = cluster;
    Clients.Write write =
        cluster.clients.submitCommand(
            Command.newBuilder()
                .setPutSecret(ServerInputs.SharedKey.KEY.encryptSecret("password", "value")));
    cluster.runUntil("the secret is stored", SECOND, () -> write.result != null);
  }

  /** Submits changes for {@code durationNanos}, waits for their starts, and returns the slowest. */
  Start runLoad(long durationNanos) {
    long endNanos = cluster.events.getNowNanos() + durationNanos;
    Start slowest = null;
    while (cluster.events.getNowNanos() < endNanos || !pendingChanges.isEmpty()) {
      if (cluster.events.getNowNanos() < endNanos) {
        submitChange();
      } else if (cluster.events.getNowNanos() > endNanos + 30 * SECOND) {
        throw new Violation("no start within 30 s: %s", pendingChanges.getFirst());
      }
      cluster.runFor(INTERVAL_NANOS);
      for (Change change : List.copyOf(pendingChanges)) {
        Start start = findStart(change);
        if (start != null) {
          pendingChanges.remove(change);
          idleJobIndexes.add(change.jobIndex());
          slowest =
              slowest == null || start.startMillis() > slowest.startMillis() ? start : slowest;
        }
      }
    }
    return slowest;
  }

  /** An update that draws another worker starts only after the report of its predecessor's stop. */
  private void submitChange() {
    int jobIndex =
        idleJobIndexes.size() > MIN_IDLE_JOB_COUNT ? idleJobIndexes.remove() : jobCount++;
    Machine machine = cluster.events.drawElement(cluster.machines);
    String command = "v" + changeCount++;
    JobSpec.Builder spec =
        DirectedTest.setCommand(Jobs.createService("job-" + jobIndex, 1), command);
    Jobs.addConstraint(spec, "name", Constraint.Operator.EQUAL, machine.info.getName());
    TaskTemplate.Builder task = spec.getTaskBuilder();
    task.getResourcesBuilder().setCpuMillis(1).setMemoryMib(1);
    switch (getDependency(jobIndex)) {
      case NONE -> {}
      case SECRET -> task.addSecretsBuilder().setName("PASSWORD").setSecretName("password");
      case TEMPLATE ->
          task.addFilesBuilder()
              .setPath("config")
              .setContent("{{secrets.password}}")
              .setTemplate(true)
              .setOnChange("none");
      case LARGE_LAUNCH -> Jobs.addContent(spec, 2000, cluster.events.random);
    }
    Submission submission =
        cluster.clients.getShippedClient().submitOrdered(spec.getName(), Jobs.putJob(spec));
    pendingChanges.add(new Change(jobIndex, command, machine, submission));
  }

  private static Dependency getDependency(int jobIndex) {
    return Dependency.values()[jobIndex % Dependency.values().length];
  }

  /** Returns null until the task has started and the client has its answer. */
  private Start findStart(Change change) {
    Submission submission = change.submission();
    for (Run run : cluster.tasks.getRunning(change.machine())) {
      if (submission.endNanos >= 0
          && run.launch.getTemplate().getCommand(0).equals(change.command())) {
        return new Start(
            run.launch.getJobName(),
            getDependency(change.jobIndex()),
            submission.startNanos / MILLISECOND,
            (run.startNanos - submission.startNanos) / MILLISECOND,
            (submission.endNanos - submission.startNanos) / MILLISECOND);
      }
    }
    return null;
  }
}
