package dev.tiller.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.client.TokenBucket;
import dev.tiller.core.model.ProbeResult;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Probe;
import dev.tiller.server.config.Timeouts;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Probes the workers that may have fallen silent, and tells the leader whether they answer. A
 * task's first report confirms its assignment, so a prompt start costs no message. See
 * journal/bug-N704-silent-worker-gets-tasks.md.
 */
final class WorkerProbes {
  /** How long a launch may stay unconfirmed, and an answer may take beyond its round trips. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(100);

  private static final int ROUND_TRIPS_PER_TIMEOUT = 3;
  private static final long MAX_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(600);

  /** An agent renews at least every 2.2 s. */
  private static final long OVERDUE_RENEWAL_NANOS = MILLISECONDS.toNanos(2_500);

  /** An overloaded cluster confirms every launch late, and must not get a probe for each. */
  private static final int LAUNCH_PROBES_PER_SECOND = 100;

  /**
   * Probes of racks and datacenters end for the period at this many for each session. Workers that
   * are only overloaded are marked again and again, and more probes would add to their load.
   */
  private static final int DOMAIN_PROBES_PER_SESSION = 2;

  private static final int MIN_DOMAIN_PROBES_PER_PERIOD = 256;
  private static final long DOMAIN_PERIOD_NANOS = SECONDS.toNanos(15);

  /** A longer round trip may have been measured under load, so it is measured again. */
  private static final long SHORT_ROUND_TRIP_NANOS = GRACE_NANOS / 4;

  private static final int SCANS_PER_MEASUREMENT = 10;

  /** The mean delay follows about this many answers, and halves in each scan. */
  private static final int DELAY_SAMPLE_COUNT = 16;

  private record SentLaunch(Session session, long taskId, long sequence, long sentNanos) {}

  /** {@code sequence} is that of the state that caused the probe. */
  private record SentProbe(long sequence, long sentNanos) {}

  private final int minDomainProbeCount;
  private final GatewayHost host;
  private final BatchSender batches;
  private final TokenBucket launchProbePacer;
  private final FailureDomains domains = new FailureDomains();
  private final Queue<SentLaunch> launches = new ArrayDeque<>();
  private final Map<Session, SentProbe> unansweredProbes = new LinkedHashMap<>();

  /** By how much recent answers exceeded their round trips. It is high on a busy machine. */
  private long meanDelayNanos;

  private long checkedNanos;
  private long domainPeriodStartNanos;
  private int domainProbeCount;

  WorkerProbes(int shardCount, GatewayHost host, BatchSender batches) {
    this.minDomainProbeCount = MIN_DOMAIN_PROBES_PER_PERIOD / shardCount;
    this.host = host;
    this.batches = batches;
    this.checkedNanos = host.readNanos();
    this.launchProbePacer =
        new TokenBucket(Math.ceilDiv(LAUNCH_PROBES_PER_SECOND, shardCount), checkedNanos);
  }

  /** Call it for each changed worker, after {@code session} has sent its assignment. */
  void recordChange(ClusterState state, WorkerChange change, @Nullable Session session) {
    if (change.changesResponsiveness()) {
      WorkerState worker = change.current();
      boolean isUnresponsive = worker != null && worker.isUnresponsive();
      domains.setUnresponsiveWorker(change.workerId(), isUnresponsive ? worker : null);
      if (isUnresponsive && session != null) {
        // The fault may be that of another gateway's connection.
        startProbe(session, state.getSequence());
      }
    }
    if (session != null) {
      watchLaunches(state, session);
    }
  }

  /** Call it after {@code session} may have sent an assignment. */
  void watchLaunches(ClusterState state, Session session) {
    if (session.assignments.getLastLaunchId() > session.probe.watchedTaskId) {
      session.probe.watchedTaskId = session.assignments.getLastLaunchId();
      launches.add(
          new SentLaunch(
              session, session.probe.watchedTaskId, state.getSequence(), host.readNanos()));
    }
  }

  /** A renewal may be the only message of a worker that has replaced its connections. */
  void recordRenewal(ClusterState state, Session session) {
    WorkerState worker = session.findWorker(state);
    if (worker != null && worker.isUnresponsive()) {
      reportResult(session, true, state.getSequence());
    }
  }

  void recordAnswer(ClusterState state, Session session, Probe probe) {
    ProbeState probeState = session.probe;
    long roundTripNanos =
        Math.clamp(host.readNanos() - probe.getSentNanos(), 0, MAX_ROUND_TRIP_NANOS);
    probeState.minRoundTripNanos = Math.min(probeState.minRoundTripNanos, roundTripNanos);
    meanDelayNanos +=
        (roundTripNanos - probeState.minRoundTripNanos - meanDelayNanos) / DELAY_SAMPLE_COUNT;
    if (probeState.isAnswerAwaited) {
      probeState.isAnswerAwaited = false;
      unansweredProbes.remove(session);
      reportResult(session, true, state.getSequence());
    }
  }

  /** Sends the probes that are due. */
  void handleTick(ClusterState state, Collection<Session> sessions, long nowNanos) {
    while (!launches.isEmpty() && nowNanos - launches.element().sentNanos() >= GRACE_NANOS) {
      SentLaunch launch = launches.remove();
      if (!unansweredProbes.containsKey(launch.session())
          && isUnconfirmed(state, launch)
          && launchProbePacer.tryAcquire(nowNanos)) {
        startProbe(launch.session(), launch.sequence());
      }
    }
    probeDomains(state, sessions, nowNanos);
  }

  private void probeDomains(ClusterState state, Collection<Session> sessions, long nowNanos) {
    if (domainProbeCount == 0 || nowNanos - domainPeriodStartNanos >= DOMAIN_PERIOD_NANOS) {
      domainPeriodStartNanos = nowNanos;
      domainProbeCount = 0;
    }
    if (domainProbeCount
        >= Math.max(minDomainProbeCount, DOMAIN_PROBES_PER_SESSION * sessions.size())) {
      return;
    }
    Predicate<WorkerState> isSuspect = domains.pollSuspects(state, nowNanos);
    if (isSuspect == null) {
      return;
    }
    for (Session session : sessions) {
      WorkerState worker = session.findWorker(state);
      if (worker != null
          && worker.status() == Worker.Status.READY
          && !worker.isUnresponsive()
          && !unansweredProbes.containsKey(session)
          && isSuspect.test(worker)) {
        domainProbeCount++;
        startProbe(session, state.getSequence());
      }
    }
  }

  /** Call it once every message that arrived before {@code nowNanos} has been handled. */
  void reportTimeouts(boolean isServing, long nowNanos) {
    if (nowNanos - checkedNanos > Timeouts.PAUSE_NANOS) {
      // The answers may have arrived while this server was paused.
      unansweredProbes.replaceAll((_, probe) -> new SentProbe(probe.sequence(), nowNanos));
    }
    checkedNanos = nowNanos;
    unansweredProbes
        .entrySet()
        .removeIf(entry -> {
          Session session = entry.getKey();
          long timeoutNanos =
              GRACE_NANOS
                  + ROUND_TRIPS_PER_TIMEOUT * (session.probe.minRoundTripNanos + meanDelayNanos);
          boolean isLate = nowNanos - entry.getValue().sentNanos() >= timeoutNanos;
          if (isLate && isServing && !session.closed) {
            reportResult(session, false, entry.getValue().sequence());
          }
          return isLate;
        });
  }

  /** Measures round trips, and probes for overdue renewals. Call it once a second. */
  void scanSessions(ClusterState state, Collection<Session> sessions, long nowNanos) {
    meanDelayNanos /= 2;
    for (Session session : sessions) {
      ProbeState probe = session.probe;
      if (session.indexedWorkerId < 0) {
        continue;
      }
      if (session.primary
          && nowNanos - session.heardNanos > OVERDUE_RENEWAL_NANOS
          && probe.overdueRequestId != session.lastRequestId) {
        probe.overdueRequestId = session.lastRequestId;
        startProbe(session, state.getSequence());
      } else if (probe.minRoundTripNanos > SHORT_ROUND_TRIP_NANOS && --probe.skippedScanCount < 0) {
        probe.skippedScanCount = SCANS_PER_MEASUREMENT - 1;
        sendProbe(session, nowNanos);
      }
    }
  }

  private static boolean isUnconfirmed(ClusterState state, SentLaunch launch) {
    WorkerState worker = state.findWorker(launch.session().indexedWorkerId);
    return worker != null && isUnreported(worker, launch.taskId());
  }

  /** Returns whether the task is live, and has no recorded report. */
  static boolean isUnreported(WorkerState worker, long taskId) {
    AssignedSlot assigned = worker.findSlotOfTask(taskId);
    Task task = assigned == null ? null : Slots.findTask(assigned.slot(), taskId);
    return task != null && !Slots.isStarted(task) && task.getReportNumber() == 0;
  }

  /** Does nothing for a session that has never answered, since its timeout is unknown. */
  private void startProbe(Session session, long sequence) {
    long nowNanos = host.readNanos();
    if (!session.closed
        && session.probe.minRoundTripNanos != ProbeState.UNMEASURED
        && unansweredProbes.putIfAbsent(session, new SentProbe(sequence, nowNanos)) == null) {
      session.probe.isAnswerAwaited = true;
      sendProbe(session, nowNanos);
    }
  }

  private static void sendProbe(Session session, long nowNanos) {
    session.sendMessage(
        GatewayMessage.newBuilder().setProbe(Probe.newBuilder().setSentNanos(nowNanos)));
  }

  private void reportResult(Session session, boolean answered, long sequence) {
    batches.queueProbeResult(
        session,
        ProbeResult.newBuilder()
            .setSession(WorkerSession.newBuilder().setObservedSequence(sequence))
            .setAnswered(answered)
            .build());
  }
}
