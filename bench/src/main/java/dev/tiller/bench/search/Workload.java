package dev.tiller.bench.search;

import dev.tiller.core.state.StateBudget;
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
  private final ReleaseActions releases;
  private final ClusterActions settings;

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
    releases = new ReleaseActions(cluster, draws, recorder);
    settings = new ClusterActions(cluster, draws);
  }

  void runActions() {
    runActions(Integer.MAX_VALUE);
  }

  /** {@code maxEffortMs} limits the rounds after each action. */
  void runActions(int maxEffortMs) {
    List<Supplier<String>> actions =
        List.of(
            this::submitGroup,
            this::submitGroup,
            jobs::updateGroup,
            jobs::updateGroup,
            jobs::commandJobs,
            jobs::commandJobs,
            () -> draws.drawOneIn(2) ? jobs.scaleRepeatedly() : jobs.scaleGroupDown(),
            () -> releases.commandRelease(jobs.drawGroup()),
            () -> releases.commandRelease(jobs.drawGroup()),
            () -> releases.commandRelease(jobs.drawGroup()),
            settings::changeSettings,
            workers::reportDownloads,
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
      cluster.runRounds(0, Math.min(maxEffortMs, Collections.max(EFFORTS_MS)));
    }
    int actionCount = 4 + draws.drawIndex(8);
    for (int index = 0; index < actionCount; index++) {
      recorder.recordAction(index == 0 ? submitGroup() : draws.drawElement(actions).get());
      cluster.runRounds(
          draws.drawElement(WAITS_MS), Math.min(maxEffortMs, draws.drawElement(EFFORTS_MS)));
      if (draws.drawOneIn(8)) {
        recorder.recordAction(exhaustStateBudget());
      }
    }
  }

  InProcessCluster getCluster() {
    return cluster;
  }

  private String submitGroup() {
    JobGroup group = jobs.createGroup(namespaces.drawNamespaces());
    if (draws.drawOneIn(2)) {
      recorder.recordAction(settings.setSeats());
    }
    if (!draws.drawOneIn(3)) {
      return jobs.submitGroup(group);
    }
    // The check of an upload needs its namespaces.
    cluster.decideQueuedCommands();
    return releases.applyGroup(group, 0);
  }

  private String exhaustStateBudget() {
    long freeBytes = (long) draws.drawMagnitude(32 << 10) << 10;
    cluster.setStateBudget(StateBudget.getChargeBytes(cluster.getState()) + freeBytes);
    return "leave %d bytes of the state budget".formatted(freeBytes);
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
