package dev.tiller.core.leases;

import static dev.tiller.core.decision.TaskIdFloors.MIN_EPOCH_STEP;

import com.google.common.primitives.Ints;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.TermMark;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.ForgottenVolumes;
import dev.tiller.core.state.Histories;
import dev.tiller.core.state.WorkerState;
import java.util.List;

/**
 * Records which history the state belongs to. A history that was cut continues in a new epoch,
 * which begins with a hold: tasks that only the lost entries knew may run until their leases end.
 */
public final class Epochs {

  /** In microseconds, less than a recovery takes, so that epochs do not get ahead of the clock. */
  private static final long MIN_TIMED_EPOCH_STEP = 1L << 21;

  private Epochs() {}

  /** Brings the epoch, the length of its hold and the mark of this term up to date. */
  public static void recordHistory(
      ProposedState proposed, long epoch, long termMarkId, int maxLeaseMillis) {
    ClusterInfo old = proposed.getState().getClusterInfo();
    boolean marked =
        old.getTermMarksCount() > 0 && old.getTermMarksList().getLast().getId() == termMarkId;
    if (marked && old.getEpoch() == epoch) {
      return;
    }
    ClusterInfo.Builder info = old.toBuilder();
    if (old.getEpoch() != epoch) {
      info =
          createEpochInfo(proposed.getState(), proposed.getWallMillis(), maxLeaseMillis)
              .setEpoch(epoch);
      proposed.skipToSequence(info.getEpochSequence());
    } else if (old.getHoldMs() > 0) {
      info.setHoldMs(Math.max(old.getHoldMs(), maxLeaseMillis));
    }
    info.setMaxLeaseMs(maxLeaseMillis);
    if (info.getTermMarksCount() == Histories.MAX_TERM_MARK_COUNT) {
      info.removeTermMarks(0);
    }
    info.addTermMarks(
        TermMark.newBuilder().setId(termMarkId).setFirstSequence(proposed.getSequence()));
    commitInfo(proposed, info);
  }

  /**
   * Begins an epoch without a forced recovery, because entries after {@code lastKeptSequence} are
   * dropped. Does nothing if one has begun since, or if {@link #recordHistory} will begin one.
   */
  public static void beginEpochAfter(
      ProposedState proposed, long lastKeptSequence, long epoch, int maxLeaseMillis) {
    ClusterState state = proposed.getState();
    if (state.getClusterInfo().getEpoch() != epoch || state.getSequence() > lastKeptSequence) {
      return;
    }
    ClusterInfo.Builder info = createEpochInfo(state, proposed.getWallMillis(), maxLeaseMillis);
    proposed.skipToSequence(info.getEpochSequence());
    commitInfo(proposed, info);
    proposed.recordIncident(
        Incident.Kind.HISTORY_FORKED,
        "log",
        "entries that may have been acknowledged did not apply in the replay up to sequence=%d, so"
                .formatted(lastKeptSequence)
            + " the cluster has begun an epoch with a hold");
  }

  /**
   * Returns the cluster's info at the start of a new epoch. Its first sequence is at least the wall
   * time in microseconds, and so above those of an earlier epoch that began from the same state.
   */
  static ClusterInfo.Builder createEpochInfo(
      ClusterState state, long wallMillis, int maxLeaseMillis) {
    long lastId = Math.max(state.getSequence(), state.getLastTaskId());
    long wallMicros = wallMillis * 1000;
    boolean isClockPlausible = lastId >= MIN_EPOCH_STEP && wallMicros > lastId;
    long sequence =
        Math.max(lastId + (isClockPlausible ? MIN_TIMED_EPOCH_STEP : MIN_EPOCH_STEP), wallMicros);
    // max_lease may have been lowered since a job was submitted, or since an unfinished hold began.
    int holdMillis =
        Ints.max(
            maxLeaseMillis,
            state.getClusterInfo().getHoldMs(),
            Promises.findLongestLimitMillis(state.getClusterInfo()),
            Restore.findLongestLeaseMillis(state));
    ClusterInfo.Builder info =
        ForgottenVolumes.addIds(
                state.getClusterInfo().toBuilder(), state.getLastTaskId() + 1, sequence)
            .clearDeferredDeletions()
            .clearEpochVoters()
            .setEpochSequence(sequence)
            .setGeneration(sequence)
            .setHoldSequence(sequence)
            .setHoldMs(holdMillis);
    if (info.hasPromiseTerms()) {
      PromiseTermChanges.addLostTerms(info, maxLeaseMillis);
    }
    return info;
  }

  /** Records the voters once in each epoch. Call it after the members have been recorded. */
  static void recordEpochVoters(ProposedState proposed) {
    ClusterInfo info = proposed.getState().getClusterInfo();
    if (info.getHoldMs() > 0
        && info.getEpochVotersCount() == 0
        && FeatureLevels.hasLevel5(proposed.getState())) {
      commitInfo(
          proposed,
          info.toBuilder()
              .setEpochVotersSequence(proposed.getSequence())
              .addAllEpochVoters(info.getMembersList().stream().filter(Member::getVoter).toList()));
    }
  }

  /** Starts an unfinished hold anew, because another history may just have granted leases. */
  public static void restartHold(ProposedState proposed) {
    ClusterInfo info = proposed.getState().getClusterInfo();
    if (info.getHoldMs() > 0) {
      commitInfo(proposed, info.toBuilder().setHoldSequence(proposed.getSequence()));
    }
  }

  /** Decides an operator's statement that every worker has reconnected or is off. */
  public static CommandResult confirmRelease(ProposedState proposed) {
    ClusterState state = proposed.getState();
    if (state.getClusterInfo().getHoldMs() == 0) {
      return Results.UNCHANGED;
    }
    List<String> unknownNames = UnknownWorkers.listNames(state, proposed.getWallMillis());
    if (!unknownNames.isEmpty()) {
      return Results.createError(
          CommandResult.Code.CONFLICT,
          "worker=%s has connected but is not a member, so it may run tasks that the cluster does not know;"
              + " restart it with a join token, or power its machine off and run `tiller worker remove --force` for it."
              + " If another machine has enrolled with that name, first stop its agent, and run `tiller worker revoke`"
              + " before the restart, or `tiller worker remove` before the forced removal",
          unknownNames.getLast());
    }
    for (WorkerState worker : state.getWorkers().toList()) {
      if (worker.status() == Worker.Status.READY
          && state.getRenewalSequence(worker.id()) < state.getClusterInfo().getEpochSequence()) {
        return Results.createError(
            CommandResult.Code.CONFLICT,
            "worker=%s is listed as ready, but has not reconnected since the recovery; check it again"
                + " in a few seconds",
            worker.info().getName());
      }
      long enrolmentSequence = worker.worker().getKeyReplacement().getSequence();
      if (worker.worker().hasKeyReplacement()
          && state.getRenewalSequence(worker.id()) <= enrolmentSequence) {
        return Results.createError(
            CommandResult.Code.CONFLICT,
            "worker=%s has enrolled, but has not connected, so it may still be stopping its earlier"
                + " tasks; wait until it is ready, or power its machine off and run `tiller worker"
                + " remove --force` for it",
            worker.info().getName());
      }
    }
    releaseHold(proposed);
    return Results.APPLIED;
  }

  static void releaseHold(ProposedState proposed) {
    ClusterInfo info = proposed.getState().getClusterInfo();
    commitInfo(proposed, info.toBuilder().clearHoldMs().clearHoldSequence());
  }

  private static void commitInfo(ProposedState proposed, ClusterInfo.Builder info) {
    proposed.commitTransaction(Transaction.newBuilder().setClusterInfo(info).build());
  }
}
