package dev.tiller.core.placement.preemption;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Plan;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.reservation.PendingOffers;
import dev.tiller.core.placement.search.NextSearch;
import dev.tiller.core.placement.search.SearchState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Defers a job's preemptions while free capacity is undecided: earlier jobs have yet to take or
 * leave it, or its worker has yet to be matched. See journal/deferred-preemptions.md.
 */
public final class PreemptionDeferrals {
  /**
   * Workers may be freed and taken by earlier jobs for ever. After this time, a job waits only for
   * the capacity that is undecided by then.
   */
  private static final long CUTOFF_DELAY_NANOS = 1_000_000_000;

  /** The consecutive plans of one job that have found undecided capacity. */
  public static final class Deferral {
    private final long sinceNanos;
    private @Nullable Cutoff cutoff;

    private Deferral(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  /** The open entry and the pending offers at {@code atNanos}. */
  private record Cutoff(long atNanos, long sequence, long serialNumber) {}

  /**
   * A plan whose shortage is handled once more when the offers up to {@code serialNumber} are
   * decided, unless the job's search has left the state {@code search}.
   */
  public record Recheck(
      WaitingJob job,
      Plan plan,
      IntList conflictingWorkerIds,
      SearchState search,
      long serialNumber) {}

  private final ProposedState proposed;
  private final PendingOffers offers;
  // In the order of their serial numbers.
  private final SequencedMap<WaitingJob, Recheck> rechecksByJob = new LinkedHashMap<>();

  public PreemptionDeferrals(ProposedState proposed, PendingOffers offers) {
    this.proposed = proposed;
    this.offers = offers;
  }

  /** Returns {@code previous}, or a deferral that starts now if that is null. */
  public Deferral continueDeferral(@Nullable Deferral previous) {
    return previous == null ? new Deferral(proposed.getNowNanos()) : previous;
  }

  /** Returns false once all capacity that was free at the cutoff is known to be of no use. */
  public boolean mustWait(Deferral deferral, Plan plan) {
    Cutoff cutoff = deferral.cutoff;
    if (cutoff == null) {
      if (proposed.getNowNanos() - deferral.sinceNanos >= CUTOFF_DELAY_NANOS) {
        deferral.cutoff =
            new Cutoff(proposed.getNowNanos(), proposed.getSequence(), offers.createCutoff());
      }
      return true;
    }
    if (plan.getSequence() < cutoff.sequence() || !offers.areDecided(cutoff.serialNumber())) {
      return true;
    }
    // Further victims need a further cutoff.
    deferral.cutoff = null;
    return false;
  }

  /** The delay grows with the wait, and starts anew at the cutoff. */
  public NextSearch getNextSearch(Deferral deferral) {
    Cutoff cutoff = deferral.cutoff;
    return NextSearch.createRetry(
        proposed.getNowNanos() - (cutoff == null ? deferral.sinceNanos : cutoff.atNanos()));
  }

  /** Call it after the job's next search has been scheduled. */
  public void addRecheck(WaitingJob job, Plan plan, IntList conflictingWorkerIds) {
    if (job.search instanceof SearchState.Scheduled) {
      rechecksByJob.putLast(
          job,
          new Recheck(job, plan, conflictingWorkerIds, job.search, offers.getLastSerialNumber()));
    }
  }

  /** Returns a recheck whose offers are decided. It may be obsolete. */
  public @Nullable Recheck pollRecheck() {
    return rechecksByJob.isEmpty()
            || !offers.areDecided(rechecksByJob.firstEntry().getValue().serialNumber())
        ? null
        : rechecksByJob.pollFirstEntry().getValue();
  }
}
