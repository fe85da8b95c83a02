package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.RemoveWorker;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.JobState;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Sends random commands and reads. The few job names make changes collide and names recur. */
final class RandomWorkload {
  static final List<String> JOB_NAMES = List.of("a", "b", "c", "d", "e", "f");

  private final Cluster cluster;
  private final EventQueue events;
  private final SplittableRandom random;
  private final List<Integer> leaseChoicesMillis;
  private final boolean hasGangs;
  private final Map<String, JobSpec> lastSpecs = new HashMap<>();
  private final Map<String, Clients.Write> lastWrites = new HashMap<>();

  RandomWorkload(Cluster cluster, List<Integer> leaseChoicesMillis, boolean hasGangs) {
    this.hasGangs = hasGangs;
    this.cluster = cluster;
    this.events = cluster.events;
    this.random = events.random;
    this.leaseChoicesMillis = leaseChoicesMillis;
  }

  /** Schedules the commands and reads of the next {@code durationNanos}. */
  void scheduleRequests(long durationNanos) {
    if (cluster.options.hasSeats()) {
      cluster.clients.submitCommand(
          Command.newBuilder()
              .setSetClusterResource(NamedCounts.createEntry("seats", Placements.SEAT_COUNT)));
    }
    JOB_NAMES.forEach(name -> cluster.clients.submitCommand(Jobs.putJob(drawSpec(name))));
    for (int count = random.nextInt(5, 40); count > 0; count--) {
      String name = events.drawElement(JOB_NAMES);
      long startNanos = random.nextLong(durationNanos);
      do {
        events.scheduleAction(startNanos, () -> submitChange(name));
        events.scheduleAction(startNanos + random.nextLong(20 * MILLISECOND), this::readState);
        startNanos += random.nextLong(1L << random.nextInt(18, 29));
      } while (events.drawPercent(35) && startNanos < durationNanos);
    }
  }

  /** The client orders half of the changes. Of the others, half name a predecessor themselves. */
  private void submitChange(String name) {
    if (random.nextBoolean()) {
      cluster.clients.getShippedClient().submitOrdered(name, drawCommand(name));
    } else {
      Clients.Write predecessor = random.nextBoolean() ? findPredecessor(name) : null;
      Clients.Write write = cluster.clients.submitAfter(predecessor, drawCommand(name));
      lastWrites.put(name, write);
      scheduleCopies(write);
    }
    if (events.drawPercent(30)) {
      // This client never retries, so a fault can make its only attempt late.
      cluster.clients.sendWrite(
          cluster.clients.createWrite(Jobs.rebalanceJob(name)),
          events.drawElement(cluster.servers));
    }
  }

  /** A predecessor whose key has expired has an unknown outcome, so no such write is named. */
  private Clients.Write findPredecessor(String name) {
    Clients.Write last = lastWrites.get(name);
    boolean mayExpire =
        last != null
            && cluster.options.hasSmallBounds()
            && !cluster
                .getState()
                .getCurrentGeneration()
                .containsKey(last.command.getIdempotencyKey());
    return mayExpire ? null : last;
  }

  /** Another program may repeat a write to any server, sooner than the shipped client would. */
  private void scheduleCopies(Clients.Write write) {
    events.scheduleAction(
        random.nextLong(100 * MILLISECOND),
        () -> {
          if (write.result == null) {
            cluster.clients.sendWrite(write, events.drawElement(cluster.servers));
            if (events.drawPercent(80)) {
              scheduleCopies(write);
            }
          }
        });
  }

  private void readState() {
    Server server = events.drawElement(cluster.servers);
    if (server.isUp()) {
      var _ = cluster.clients.readState(server);
    }
  }

  private Command.Builder drawCommand(String name) {
    JobState job = cluster.getState().findVisibleJob(name);
    long version = job == null ? 0 : job.record().getVersion();
    String workerName = events.drawElement(cluster.machines).info.getName();
    return switch (random.nextInt(20)) {
      case 0, 1 -> Jobs.putJob(drawSpec(name));
      case 2 -> {
        Command.Builder command = Jobs.putJob(drawUpdate(name));
        command.getPutJobBuilder().setExpectedVersion(version);
        yield command;
      }
      case 3 -> Jobs.putJob(lastSpecs.get(name).toBuilder());
      case 4, 5, 6 -> Jobs.scaleJob(name, random.nextInt(6));
      case 7 -> Jobs.stopJob(name, false);
      case 8 -> Jobs.stopJob(name, true);
      case 9 -> Jobs.revertJob(name, version - random.nextInt(3));
      case 10, 11 ->
          job != null && JobSpecs.isTemplate(job.getSpec())
              ? Jobs.dispatchJob(name)
              : (events.drawPercent(70) ? Jobs.promoteJob(name) : Jobs.rebalanceJob(name));
      case 12 -> Jobs.drainWorker(workerName, true, random.nextInt(4_000));
      case 13 -> Jobs.drainWorker(workerName, false, 0);
      case 14 ->
          Command.newBuilder().setRemoveWorker(RemoveWorker.newBuilder().setName(workerName));
      // A user whose change of type was refused stops the job, or no later update would apply.
      default ->
          job != null
                  && !job.record().getStopped()
                  && (job.getSpec().getType() != lastSpecs.get(name).getType()
                      || job.getSpec().getGang() != lastSpecs.get(name).getGang())
              ? Jobs.stopJob(name, false)
              : Jobs.putJob(drawUpdate(name));
    };
  }

  private JobSpec.Builder drawUpdate(String name) {
    JobSpec.Builder spec = lastSpecs.get(name).toBuilder();
    drawTask(spec);
    lastSpecs.put(name, spec.build());
    return spec;
  }

  private JobSpec.Builder drawSpec(String name) {
    JobSpec.Builder spec =
        switch (random.nextInt(10)) {
          case 0 -> Jobs.createSystemJob(name);
          case 1, 2, 3, 4 -> drawBatch(name);
          default -> Jobs.createService(name, random.nextInt(1, 6));
        };
    spec.setPriority(events.drawElement(List.of(10, 50, 50, 90)))
        .setMaxUnavailable(random.nextInt(1, 3));
    spec.getRestartBuilder()
        .setMaxAttempts(random.nextInt(2, 5))
        .setAttemptsPerWorker(random.nextInt(1, 3));
    spec.getUpdateBuilder()
        .setMaxParallel(random.nextInt(3))
        .setCanary(events.drawPercent(30) ? random.nextInt(1, 3) : 0)
        .setAutoPromote(random.nextBoolean())
        .setAutoRevert(random.nextBoolean())
        .setMinHealthyMs(events.drawPercent(40) ? 300 : 0)
        .setProgressDeadlineMs(random.nextInt(2_000, 5_000));
    if (hasGangs && spec.getType() == JobType.BATCH && spec.getMaxUnavailable() == 2) {
      spec.setParallelism(Math.max(1, spec.getCount() - 1));
    }
    drawAvailability(spec);
    if (hasGangs && spec.getType() != JobType.SYSTEM && events.drawPercent(50)) {
      spec.setGang(true).clearParallelism().clearSurgeAfterMs().setMaxUnavailable(1);
      spec.getUpdateBuilder().clearMaxParallel().clearCanary().clearMaxSurge();
    }
    drawPlacement(spec);
    drawTask(spec);
    lastSpecs.put(name, spec.build());
    return spec;
  }

  private void drawAvailability(JobSpec.Builder spec) {
    spec.setShutdownDelayMs(events.drawPercent(25) ? random.nextInt(1, 1_500) : 0);
    if (spec.getType() == JobType.SERVICE) {
      spec.setSurgeAfterMs(events.drawPercent(35) ? Leases.MIN_LEASE_MILLIS : 0);
      spec.getUpdateBuilder().setMaxSurge(events.drawPercent(40) ? random.nextInt(1, 3) : 0);
    }
  }

  private JobSpec.Builder drawBatch(String name) {
    JobSpec.Builder spec = Jobs.createBatch(name, random.nextInt(1, 4), 0);
    if (events.drawPercent(25)) {
      spec.getScheduleBuilder()
          .setCron("* * * * *")
          .setTimeZone("UTC")
          .setOverlapValue(random.nextInt(3));
    } else if (events.drawPercent(25)) {
      spec.getParametersBuilder().addOptional("REGION");
    }
    return events.drawPercent(25) ? spec.addDependsOn(events.drawElement(JOB_NAMES)) : spec;
  }

  private void drawPlacement(JobSpec.Builder spec) {
    switch (random.nextInt(14)) {
      case 0 -> spec.getPlacementBuilder().addDatacenters("dc" + random.nextInt(2));
      case 1 -> Jobs.addConstraint(spec, "meta.rack", Constraint.Operator.EQUAL, "r0");
      case 2 -> Jobs.addConstraint(spec, "meta.rack", Constraint.Operator.NOT_EQUAL, "r1");
      case 3 -> Jobs.addConstraint(spec, "name", Constraint.Operator.IN, "w0", "w2");
      case 4 -> Jobs.addConstraint(spec, "name", Constraint.Operator.REGEXP, "^w[1-3]$");
      case 5, 6 -> Jobs.addConstraint(spec, "", Constraint.Operator.DISTINCT_HOSTS);
      case 7 -> spec.getPlacementBuilder().setSpread("meta.rack");
      default -> {}
    }
  }

  private void drawTask(JobSpec.Builder spec) {
    TaskTemplate.Builder task =
        spec.getTaskBuilder().clearEnv().clearFiles().clearHealthCheck().clearTimeoutMs();
    task.setCommand(0, "v" + random.nextInt(3)).setLeaseMs(events.drawElement(leaseChoicesMillis));
    task.setResources(
        Resources.newBuilder()
            .setCpuMillis(events.drawElement(List.of(100, 500, 1_000, 2_500)))
            .setMemoryMib(events.drawElement(List.of(64, 64, 512, 2_048)))
            .addAllPortNames(
                List.of("http", "admin").subList(0, Math.max(0, random.nextInt(-2, 3)))));
    if (cluster.options.hasDevices() && events.drawPercent(60)) {
      task.getResourcesBuilder()
          .addDevices(NamedCounts.createEntry("gpu", events.drawElement(List.of(1, 1, 2))));
    }
    if (cluster.options.hasSeats() && spec.getType() != JobType.SYSTEM && events.drawPercent(70)) {
      task.getResourcesBuilder()
          .addClusterResources(
              NamedCounts.createEntry("seats", events.drawElement(List.of(1, 1, 2))));
    }
    if (random.nextBoolean()) {
      // Large enough to be packed, and shared among jobs and versions.
      task.addFilesBuilder()
          .setPath("data")
          .setContent("line %d".formatted(random.nextInt(3)).repeat(500));
    }
    if (events.drawPercent(40)) {
      Jobs.setVariable(spec, SimulatedRuntime.STOP_MS, events.drawElement(List.of(5, 400, 60_000)));
    }
    if (spec.getType() == JobType.BATCH) {
      Jobs.setVariable(spec, SimulatedRuntime.RUN_MS, random.nextInt(3_000));
      task.setTimeoutMs(events.drawPercent(10) ? 1_000 : 0);
    } else if (events.drawPercent(25)) {
      task.getHealthCheckBuilder().setIntervalMs(300).setTimeoutMs(100).setFailureThreshold(2);
      if (events.drawPercent(30)) {
        Jobs.setVariable(spec, SimulatedRuntime.UNHEALTHY_AFTER_MS, random.nextInt(800));
      }
    }
    if (cluster.options.hasDownloads()) {
      String failure = events.drawElement(List.of("", "", "", "", "&fail=*", "&fail=w1"));
      Jobs.setArtifact(spec, "a" + random.nextInt(4), "delay=" + random.nextInt(1_500) + failure);
    }
    if (events.drawPercent(12)) {
      Jobs.makeFailing(spec, random.nextInt(600));
    }
  }
}
