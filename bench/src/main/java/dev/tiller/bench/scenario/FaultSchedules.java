package dev.tiller.bench.scenario;

import static dev.tiller.bench.trace.FaultTarget.FOLLOWER;
import static dev.tiller.bench.trace.FaultTarget.LEADER;
import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;

import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.FaultTarget;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;

/** The schedules that have more than one or two faults. */
final class FaultSchedules {
  private static final String LOST_DATACENTER = "dc1";

  private FaultSchedules() {}

  /** A snapshot after a shortened wave would extend the run, and so lower its rates. */
  static void addSnapshots(TraceBuilder trace) {
    int endMs = trace.findEndMs();
    for (int serverId = 1; serverId <= 5 && serverId * 10_000 < endMs; serverId++) {
      trace.addFault(serverId * 10_000, FaultKind.SNAPSHOT, targetServer(serverId), 0);
    }
  }

  static void addRollingRestart(TraceBuilder trace) {
    for (int serverId = 1; serverId <= 5; serverId++) {
      trace.addFault(serverId * 10_000 - 5_000, FaultKind.TERMINATE, targetServer(serverId), 0);
    }
  }

  static void addSlowness(TraceBuilder trace, FaultTarget target) {
    trace.addFault(5_000, FaultKind.SLOW_NETWORK, target, 15_000);
    trace.addFault(30_000, FaultKind.SLOW_DISK, target, 15_000);
    trace.addFault(55_000, FaultKind.SLOW_CPU, target, 15_000);
    trace.addFault(80_000, FaultKind.PACKET_LOSS, target, 15_000);
  }

  /**
   * The next snapshot is due 35 s after the previous one, so each server replays the longest log.
   */
  static void addFullRestart(TraceBuilder trace) {
    for (int serverId = 1; serverId <= 5; serverId++) {
      trace.addFault(1_000, FaultKind.SNAPSHOT, targetServer(serverId), 0);
      trace.addFault(35_000, FaultKind.POWER_LOSS, targetServer(serverId), 0);
    }
  }

  /**
   * All servers are down for two minutes. Then one rack is cut off for a while, and one is lost.
   */
  static void addOutageAndWorkerLoss(TraceBuilder trace) {
    for (int serverId = 1; serverId <= 5; serverId++) {
      trace.addFault(1_000, FaultKind.POWER_LOSS, targetServer(serverId), 120_000);
    }
    List<FaultTarget> racks =
        trace.listRacks().stream().map(rack -> new FaultTarget("workers:" + rack)).toList();
    trace.addFault(145_000, FaultKind.ISOLATE, racks.get(0), 35_000);
    trace.addEvent(new TraceEvent.Fault(145_000, MEASURE, FaultKind.KILL, racks.get(1), null, 0));
  }

  /** The leader, a follower and the workers of one of the three datacenters are cut off. */
  static void addSiteLoss(TraceBuilder trace, int atMs, long durationMs) {
    trace.addFault(atMs, FaultKind.CUT_OFF, LEADER, durationMs);
    trace.addFault(atMs, FaultKind.CUT_OFF, FOLLOWER, durationMs);
    trace.addFault(atMs, FaultKind.ISOLATE, trace.targetDatacenter(LOST_DATACENTER), durationMs);
  }

  /** Lets a job that could run only in the site of {@link #addSiteLoss} run in every site. */
  static TraceJob permitOtherSites(TraceJob job) {
    return job.datacenters().equals(List.of(LOST_DATACENTER))
        ? job.toBuilder().datacenters(JobFactory.ALL_DATACENTERS).build()
        : job;
  }

  /**
   * The leader is killed when the slowness has lasted longer than a lease. A second client then
   * submits jobs, because the wave's new changes wait behind its own backlog.
   */
  static void addSlowDisks(TraceBuilder trace) {
    int killAtMs = 35_000;
    trace.addFault(10_000, FaultKind.SLOW_SYNC, FaultTarget.SERVERS, 50_000);
    trace.addFault(killAtMs, FaultKind.KILL, LEADER, 20_000);
    for (int index = 0; index < 100; index++) {
      TraceJob job =
          TraceJob.builder("writer-" + index, 10, 16).count(1).condition("writer").build();
      trace.addEvent(new TraceEvent.Submit(killAtMs + 200 * index, MEASURE, job));
    }
  }

  static void addQuorumLoss(TraceBuilder trace, int atMs, long durationMs) {
    for (FaultTarget target : List.of(LEADER, FOLLOWER, FOLLOWER)) {
      trace.addFault(atMs, FaultKind.KILL, target, durationMs);
    }
  }

  static void addFalseReports(TraceBuilder trace) {
    // Each fault lasts longer than a lease.
    trace.addFault(2_000, FaultKind.FALSE_REPORTS, FOLLOWER, 25_000);
    trace.addFault(30_000, FaultKind.FALSE_REPORTS, LEADER, 25_000);
    trace.addFault(58_000, FaultKind.FAST_CLOCK, FOLLOWER, 25_000);
    trace.addFault(86_000, FaultKind.FAST_CLOCK, LEADER, 25_000);
  }

  /** Each damaged job is changed afterwards, to show that it still schedules. */
  static void addStateDamage(TraceBuilder trace) {
    List<FaultKind> kinds =
        List.of(FaultKind.CORRUPT, FaultKind.BAD_RECORD, FaultKind.CORRUPT, FaultKind.BAD_RECORD);
    for (int i = 0; i < kinds.size(); i++) {
      TraceJob job = trace.addFixedJob("damaged" + i);
      int atMs = 5_000 + i * 8_000;
      trace.addFault(atMs, kinds.get(i), new FaultTarget("job:" + job.id()), 0);
      // The first two are changed at once; the others only after the scrubber's deadline.
      int changeAtMs = atMs + (i < 2 ? 100 : 6_000);
      trace.addEvent(new TraceEvent.Scale(changeAtMs, MEASURE, job.id(), job.count() + 2));
    }
    trace.addFault(37_000, FaultKind.CORRUPT, LEADER, 0);
    trace.addFault(43_000, FaultKind.CORRUPT, FOLLOWER, 0);
    trace.addFault(54_000, FaultKind.DIVERGE, FOLLOWER, 0);
    trace.addFault(49_000, FaultKind.CORRUPT, TraceBuilder.targetZone(0), 0);
    TraceJob deleted = trace.addFixedJob("deleted");
    for (int i = 0; i < 20; i++) {
      trace.addEvent(new TraceEvent.Stop(10_000 + i * 2_000, MEASURE, deleted.id(), true));
    }
  }

  /**
   * Adds every type of fault of one server, zone or job that needs no root in random order,
   * repeatedly, with uniformly distributed gaps and durations. Faults overlap if {@code
   * maxDurationMs} exceeds the gaps.
   */
  static void addRandomFaults(TraceBuilder trace, int untilMs, int meanGapMs, int maxDurationMs) {
    Random random = trace.getRandom();
    var jobTarget = new FaultTarget("job:" + trace.addFixedJob("damaged").id());
    List<IntConsumer> faults = new ArrayList<>();
    for (FaultKind kind : EnumSet.complementOf(EnumSet.of(FaultKind.PACKET_LOSS))) {
      for (FaultTarget.Scope scope : kind.getScopes()) {
        if (scope == FaultTarget.Scope.SERVERS) {
          continue;
        }
        faults.add(atMs -> {
          FaultTarget target =
              switch (scope) {
                case SERVER, SERVERS -> random.nextBoolean() ? LEADER : FOLLOWER;
                case WORKERS -> TraceBuilder.targetZone(random.nextInt(TraceBuilder.ZONE_COUNT));
                case JOB -> jobTarget;
              };
          trace.addFault(atMs, kind, target, random.nextInt(500, maxDurationMs));
        });
      }
    }
    int atMs = meanGapMs;
    for (int i = 0; atMs < untilMs; i++) {
      if (i % faults.size() == 0) {
        Collections.shuffle(faults, random);
      }
      faults.get(i % faults.size()).accept(atMs);
      atMs += random.nextInt(meanGapMs / 2, meanGapMs * 3 / 2);
    }
  }

  /** Adds a site's loss, and a stall and a slowdown of all disks, once each and at random times. */
  static void addRandomClusterFaults(TraceBuilder trace, int untilMs, int maxDurationMs) {
    Random random = trace.getRandom();
    addSiteLoss(trace, random.nextInt(untilMs), random.nextInt(500, maxDurationMs));
    for (FaultKind kind : List.of(FaultKind.STALL_DISK, FaultKind.SLOW_SYNC)) {
      trace.addFault(
          random.nextInt(untilMs), kind, FaultTarget.SERVERS, random.nextInt(500, maxDurationMs));
    }
  }

  private static FaultTarget targetServer(int serverId) {
    return new FaultTarget("server:" + serverId);
  }
}
