package dev.tiller.bench.search;

import dev.tiller.core.state.ClusterState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A seeded sequence of actions on the reference cluster. Equal seeds take equal steps. */
final class Workload {
  private static final int MAX_ROUND_COUNT = 2_500;
  private static final int MAX_ROUNDS_PER_ACTION = 700;

  /** Only until no work is ready, beyond a restart delay, or beyond the default lease. */
  private static final List<Integer> WAITS_MS = List.of(0, 0, 0, 3_000, 3_000, 25_000);

  private final Draws draws;
  private final StepRecorder recorder;
  private final InProcessCluster cluster;
  private final JobActions jobs;
  private final WorkerActions workers;

  Workload(InProcessCluster.Checkpoint checkpoint, double scale, long seed, StepRecorder recorder) {
    this.recorder = recorder;
    draws = new Draws(seed, scale);
    Map<String, JobGroup> groupsByPrefix = new LinkedHashMap<>();
    cluster = new InProcessCluster(checkpoint, seed, recorder, name -> JobActions.findBehavior(groupsByPrefix, name));
    jobs = new JobActions(cluster, draws, recorder, groupsByPrefix);
    workers = new WorkerActions(cluster, draws);
  }

  void runActions() {
    List<Supplier<String>> actions =
        List.of(
            jobs::submitGroup, jobs::submitGroup, jobs::updateGroup, jobs::updateGroup, jobs::commandJobs, jobs::commandJobs, jobs::scaleRepeatedly, jobs::readJobs,
            workers::changeWorkers, workers::changeWorkers, workers::changeWorkers, workers::changeWorkers, workers::addWorkers,
            this::disturbServers, this::disturbServers, this::skipTime);
    int roundCount = 0;
    int actionCount = 4 + draws.drawIndex(8);
    for (int index = 0; index < actionCount && roundCount < MAX_ROUND_COUNT; index++) {
      recorder.recordAction(index == 0 ? jobs.submitGroup() : draws.drawElement(actions).get());
      boolean overlaps = index + 1 < actionCount && draws.drawOneIn(4);
      roundCount += cluster.runRounds(draws.drawElement(WAITS_MS), overlaps ? draws.drawMagnitude(50) : MAX_ROUNDS_PER_ACTION);
    }
  }

  ClusterState getState() {
    return cluster.getState();
  }

  private String disturbServers() {
    switch (draws.drawIndex(4)) {
      case 0 -> {
        cluster.planners = draws.drawElement(List.of(InProcessCluster.Planners.values()));
        return "planners become " + cluster.planners;
      }
      case 1 -> {
        int entryCount = draws.drawMagnitude(16);
        cluster.dropEntries(entryCount);
        return "drop %d entries".formatted(entryCount);
      }
      default -> {
        cluster.changeLeader();
        return "change the leader";
      }
    }
  }

  /** Makes schedules, deadlines and the collection of finished jobs due. */
  private String skipTime() {
    Duration duration = draws.drawElement(List.of(Duration.ofSeconds(61), Duration.ofMinutes(11), Duration.ofHours(25)));
    cluster.skipTime(duration.toMillis());
    return "skip " + duration;
  }
}
