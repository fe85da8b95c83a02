package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.state.JobState;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/**
 * The base of tests that script one scenario. Every checker of the random runs is active, and each
 * test ends only once the cluster has settled.
 */
abstract class DirectedTest {
  Cluster cluster;
  Faults faults;

  void startCluster(int serverCount, int workerCount) {
    cluster = new Cluster(Cluster.Options.createDefault(1, serverCount, workerCount));
    configureCluster();
    cluster.start();
    faults = new Faults(cluster);
    // Workers open their standby connections, and servers pass their grace period for attestation.
    cluster.runFor(6 * SECOND);
  }

  /** Runs before the servers start. */
  void configureCluster() {}

  @AfterEach
  void waitUntilSettled() {
    cluster.runUntilSettled();
  }

  /** From here on, the run fails if a task stops because of its lease. */
  void requireAllLeases() {
    cluster.tasks.mustKeepLease = _ -> true;
  }

  CommandResult execute(Command.Builder command) {
    return awaitResult(cluster.clients.submitCommand(command));
  }

  CommandResult executeOn(Server server, Command.Builder command) {
    Clients.Write write = cluster.clients.createWrite(command);
    cluster.clients.sendWrite(write, server);
    return awaitResult(write);
  }

  CommandResult awaitResult(Clients.Write write) {
    cluster.runUntil("the write is answered", 20 * SECOND, () -> write.result != null);
    return write.result;
  }

  /** Submits the job and waits until the cluster has settled. */
  void runJob(JobSpec.Builder spec) {
    execute(Jobs.putJob(spec));
    cluster.runUntilSettled();
  }

  /** Returns the time that passed. */
  long awaitRunning(String jobName, int taskCount, long timeoutNanos) {
    return cluster.runUntil(
        "job=%s runs taskCount=%d".formatted(jobName, taskCount),
        timeoutNanos,
        () -> getRunning(jobName).size() == taskCount);
  }

  /** Submits a new one-task job to {@code server}, and returns the time until its task starts. */
  long measureStartNanos(Server server, String jobName) {
    JobSpec.Builder spec = Jobs.createService(jobName, 1);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(1).setMemoryMib(1);
    cluster.clients.sendWrite(cluster.clients.createWrite(Jobs.putJob(spec)), server);
    return awaitRunning(jobName, 1, 30 * SECOND);
  }

  /** Crashes the leader, waits for another to serve, and restarts the old one. */
  void changeLeader() {
    Server leader = cluster.findLeader();
    leader.crashProcess(true);
    awaitOtherLeader(leader, 5 * SECOND);
    leader.start();
  }

  void awaitOtherLeader(Server leader, long timeoutNanos) {
    cluster.runUntil(
        "another server leads",
        timeoutNanos,
        () ->
            cluster.getState().getHead().getTerm() == cluster.committedLog.getLastTerm()
                && cluster.findLeader() != null
                && cluster.findLeader().id != leader.id);
  }

  /** Runs for {@code durationNanos}, and pauses the replica thread of each term's leader once. */
  void pauseEachLeader(long pauseNanos, long durationNanos) {
    long endNanos = cluster.events.getNowNanos() + durationNanos;
    long pausedTerm = 0;
    while (cluster.events.getNowNanos() < endNanos) {
      Server leader = cluster.findLeader();
      if (leader != null && leader.getLog().getStatus().term() != pausedTerm) {
        pausedTerm = leader.getLog().getStatus().term();
        cluster.events.scheduleAction(
            pauseNanos, leader.getThread(Component.REPLICA).pauseThread());
      }
      cluster.runFor(SECOND / 100);
    }
  }

  JobState getJob(String name) {
    return cluster.getState().findJob(name);
  }

  List<Run> getRuns(String jobName) {
    return cluster.tasks.getRuns(jobName);
  }

  List<Run> getRunning(String jobName) {
    return cluster.tasks.getRunning(jobName);
  }

  Server getFollower() {
    return cluster.getFollowers().getFirst();
  }

  static JobSpec.Builder setLease(JobSpec.Builder spec, int leaseMillis) {
    spec.getTaskBuilder().setLeaseMs(leaseMillis);
    return spec;
  }

  static JobSpec.Builder setCpu(JobSpec.Builder spec, int cpuMillis) {
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(cpuMillis);
    return spec;
  }

  static JobSpec.Builder setCommand(JobSpec.Builder spec, String command) {
    spec.getTaskBuilder().setCommand(0, command);
    return spec;
  }
}
