package dev.tiller.server.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tiller.core.model.ChainHead;
import dev.tiller.protocol.wire.FailoverPhases;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures how long each phase of a change of leader took, as this server's clients saw it. */
public final class FailoverTimer {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverTimer.class);

  /**
   * The leader of {@code term} was faulty from {@code startNanos}, and rejected at {@code
   * endNanos}.
   */
  public record Detection(long term, String cause, long startNanos, long endNanos) {}

  private FailoverPhases.@Nullable Builder current;
  private @Nullable FailoverPhases latest;
  private int leaderId;
  private long term;
  private long appliedSequence;
  // The last tick at which an entry had applied or no command waited.
  private long progressNanos;
  private long electedNanos;
  private boolean hasFirstDecision;

  /** Returns the latest change of leader whose backlog has been answered, or null. */
  public @Nullable FailoverPhases findLatestFailover() {
    return latest;
  }

  /** The first leader that this server follows is not a change. */
  public void recordLeader(
      int newLeaderId,
      long newTerm,
      @Nullable Detection detection,
      long wallMillis,
      long nowNanos) {
    if (term != 0) {
      if (detection == null || detection.term() < term) {
        detection = new Detection(term, "transfer_or_timeout", progressNanos, progressNanos);
      }
      current =
          FailoverPhases.newBuilder()
              .setTerm(newTerm)
              .setLeaderId(newLeaderId)
              .setFormerLeaderId(leaderId)
              .setCause(detection.cause())
              .setElectedAtMs(wallMillis)
              .setDetectionMs(NANOSECONDS.toMillis(detection.endNanos() - detection.startNanos()))
              .setElectionMs(NANOSECONDS.toMillis(nowNanos - detection.endNanos()));
    }
    leaderId = newLeaderId;
    term = newTerm;
    electedNanos = nowNanos;
    progressNanos = nowNanos;
    hasFirstDecision = false;
  }

  /**
   * Call it at each tick.
   *
   * @param head that of the applied state
   * @param waitNanos the age of this server's oldest unanswered command, or 0
   */
  public void recordProgress(ChainHead head, long waitNanos, long nowNanos) {
    if (waitNanos == 0 || head.getSequence() != appliedSequence) {
      appliedSequence = head.getSequence();
      progressNanos = nowNanos;
    }
    FailoverPhases.Builder phases = current;
    if (phases == null || head.getTerm() < term) {
      return;
    }
    long elapsedMillis = NANOSECONDS.toMillis(nowNanos - electedNanos);
    if (!hasFirstDecision) {
      hasFirstDecision = true;
      phases.setFirstDecisionMs(elapsedMillis);
    }
    if (waitNanos <= nowNanos - electedNanos) {
      latest = phases.setBacklogMs(elapsedMillis - phases.getFirstDecisionMs()).build();
      current = null;
      LOG.info(
          "term={} has taken over: cause={} detectionMillis={} electionMillis={}"
              + " firstDecisionMillis={} backlogMillis={}",
          term,
          phases.getCause(),
          phases.getDetectionMs(),
          phases.getElectionMs(),
          phases.getFirstDecisionMs(),
          phases.getBacklogMs());
    }
  }
}
