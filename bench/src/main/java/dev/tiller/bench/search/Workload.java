package dev.tiller.bench.search;

import dev.tiller.core.state.ClusterState;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A seeded sequence of actions on the reference cluster. Equal seeds take equal steps. */
final class Workload {
  /** After a short time the next action overlaps this one. The longest lets large jobs finish. */
  private static final List<Integer> EFFORTS_MS =
      List.of(10, 30, 100, 200, 200, 200, 300, 300, 300, 500, 1_000, 4_000);

  /** Only until no work is ready, beyond a restart delay, or beyond the default lease. */
  private static final List<Integer> WAITS_MS = List.of(0, 0, 0, 3_000, 3_000, 25_000);

  private final Draws draws;
  private final StepRecorder recorder;
  private final InProcessCluster cluster;
  private final JobActions jobs;
  private final WorkerActions workers;
  private final NamespaceActions namespaces;

  Workload(InProcessCluster.Checkpoint checkpoint, double scale, long seed, StepRecorder recorder) {
    this.recorder = recorder;
    draws = new Draws(seed, scale);
    Map<String, JobGroup> groupsByPrefix = new LinkedHashMap<>();
    cluster =
        new InProcessCluster(
            checkpoint, seed, recorder, name -> JobActions.findBehavior(groupsByPrefix, name));
    jobs = new JobActions(cluster, draws, recorder, groupsByPrefix);
    workers = new WorkerActions(cluster, draws);
    namespaces = new NamespaceActions(cluster, draws);
  }

  void runActions() {
    List<Supplier<String>> actions =
        List.of(
            this::submitGroup,
            this::submitGroup,
            jobs::updateGroup,
            jobs::updateGroup,
            jobs::commandJobs,
            jobs::commandJobs,
            jobs::scaleRepeatedly,
            () -> draws.drawOneIn(3) ? namespaces.setLimits() : jobs.readJobs(),
            () -> draws.drawOneIn(2) ? namespaces.changeSecrets() : namespaces.changeTokens(),
            () ->
                draws.drawOneIn(3)
                    ? workers.resolveUnclaimedVolumes()
                    : namespaces.recreateNamespace(),
            workers::changeWorkers,
            workers::changeWorkers,
            workers::changeWorkers,
            workers::changeWorkers,
            workers::addWorkers,
            this::disturbServers,
            this::disturbServers,
            this::skipTime);

    if (!draws.drawOneIn(8)) {
      // Otherwise the first actions meet the new leader's pass over all jobs.
      cluster.runRounds(0, Collections.max(EFFORTS_MS));
    }
    int actionCount = 4 + draws.drawIndex(8);
    for (int index = 0; index < actionCount; index++) {
      recorder.recordAction(index == 0 ? submitGroup() : draws.drawElement(actions).get());
      cluster.runRounds(draws.drawElement(WAITS_MS), draws.drawElement(EFFORTS_MS));
    }
  }

  ClusterState getState() {
    return cluster.getState();
  }

  private String submitGroup() {
    return jobs.submitGroup(namespaces.drawNamespaces());
  }

  private String disturbServers() {
    return switch (draws.drawIndex(5)) {
      case 0 -> {
        cluster.planners = draws.drawElement(List.of(InProcessCluster.Planners.values()));
        yield "planners become " + cluster.planners;
      }
      case 1 -> {
        int entryCount = draws.drawMagnitude(16);
        cluster.dropEntries(entryCount);
        yield "drop %d entries".formatted(entryCount);
      }
      case 2 -> {
        long budgetBytes = (long) draws.drawElement(List.of(64, 256, 4_096)) << 20;
        cluster.setStateBudget(budgetBytes);
        yield "set a state budget of %d bytes".formatted(budgetBytes);
      }
      default -> {
        cluster.changeLeader();
        yield "change the leader";
      }
    };
  }

  /** Makes schedules, deadlines and the collection of finished jobs due. */
  private String skipTime() {
    Duration duration =
        draws.drawElement(
            List.of(Duration.ofSeconds(61), Duration.ofMinutes(11), Duration.ofHours(25)));
    cluster.skipTime(duration.toMillis());
    return "skip " + duration;
  }
}
