package dev.tiller.core.state.apply;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica on the chain of entries that the cluster has acknowledged. One replica's verdict
 * on an entry is provisional: this class follows the entries that it rejects or skips as a {@link
 * Branch}, and switches to that once it is confirmed. See journal/confirmed-entries.md.
 */
public final class ChainTracker {
  private static final int MAX_UNCONFIRMED_RUN_COUNT = 64;
  private static final int MAX_BRANCH_POINT_COUNT = 8;

  /** A leader that has had no confirmation for this long was not about to get one. */
  private static final long MAX_TAIL_MILLIS = 1000;

  /** The state to continue from, and what to report about the entry at {@code index}. */
  public record Repair(ClusterState state, long index, Incident.Kind kind, String detail) {}

  private record Run(ClusterState base, List<Entry> entries) {}

  // A later leader may continue from any state within these.
  private final ArrayDeque<Run> unconfirmedRuns = new ArrayDeque<>();
  // The states before entries with an ambiguous digest, and those that a switch has left.
  private final ArrayDeque<ClusterState> branchPoints = new ArrayDeque<>();
  private @Nullable Branch branch;
  private @Nullable String missingEntryReason;
  private long confirmedSequence;
  // An earlier process may have applied and acknowledged the entries of the terms before this one.
  private long firstLiveTerm = Long.MAX_VALUE;
  private boolean needsEpoch;

  /** Records that this process has heard the leader of {@code term}. */
  public void recordLiveTerm(long term) {
    firstLiveTerm = Math.min(firstLiveTerm, term);
  }

  /** Forgets all entries, because a snapshot has replaced the state. */
  public void clear() {
    unconfirmedRuns.clear();
    branchPoints.clear();
    branch = null;
    missingEntryReason = null;
    confirmedSequence = 0;
    needsEpoch = false;
  }

  /** Frees the earlier states, once a majority has confirmed a later one. */
  public void releaseBranchPoints() {
    branchPoints.clear();
  }

  /** Returns whether a later entry may still confirm one that has not applied. */
  public boolean hasOpenBranch() {
    return branch != null;
  }

  /** Returns why the state lacks a confirmed entry whose effects cannot be applied, or null. */
  public @Nullable String getMissingEntryReason() {
    return missingEntryReason;
  }

  /** Returns whether the state may lack entries on which workers have acted. */
  public boolean needsEpoch() {
    return needsEpoch;
  }

  /**
   * Records that {@code entries} have led from {@code before} to {@code after}. Returns whether
   * servers of an earlier version may have rejected them.
   */
  public boolean recordApplied(ClusterState before, List<Entry> entries, ClusterState after) {
    Entry last = entries.getLast();
    branch = null;
    missingEntryReason = null;
    needsEpoch &=
        last.getTerm() < firstLiveTerm
            && before.clusterInfo.getEpochSequence() == after.clusterInfo.getEpochSequence();
    confirmedSequence = lacksConfirmations(last) ? last.getSequence() : last.getConfirmedSequence();
    if (unconfirmedRuns.size() < MAX_UNCONFIRMED_RUN_COUNT) {
      unconfirmedRuns.add(new Run(before, entries));
    }
    while (!unconfirmedRuns.isEmpty()
        && unconfirmedRuns.element().entries().getLast().getSequence() <= confirmedSequence) {
      unconfirmedRuns.remove();
    }
    // Such an entry is in no batch with others.
    boolean isAmbiguous =
        entries.size() == 1 && LegacyAuditDigests.isAmbiguous(before.auditLog, last);
    if (isAmbiguous) {
      addBranchPoint(before);
    }
    return isAmbiguous;
  }

  /** Servers of 0.3.0 do not set {@code confirmed_sequence}. */
  private static boolean lacksConfirmations(Entry entry) {
    return entry.getConfirmedSequence() == 0
        && entry.getFeatureLevel() <= FeatureLevels.MIN_WRITTEN;
  }

  private void addBranchPoint(ClusterState state) {
    branchPoints.add(state);
    if (branchPoints.size() > MAX_BRANCH_POINT_COUNT) {
      branchPoints.remove();
    }
  }

  /** Records that {@code state} has rejected or skipped {@code entry}. Returns any repair. */
  public @Nullable Repair recordUnapplied(ClusterState state, long index, Entry entry) {
    boolean isConfirmed = entry.getConfirmedSequence() > state.getSequence();
    if (branch != null && entry.getPredecessor().equals(branch.getHead())) {
      isConfirmed |= branch.isConfirmedBy(entry);
      branch.addEntry(entry);
    } else if (isOutdated(entry, state.head)
        || (branch != null && isOutdated(entry, branch.getHead()))) {
      return null;
    } else {
      branch = new Branch(index, entry, findState(state, entry.getPredecessor()));
      // A leader of 0.3.0 has continued from a state before an entry that it has rejected.
      isConfirmed |=
          lacksConfirmations(entry) && branch.getState() != null && dropsConfirmed(state, branch);
    }
    return isConfirmed ? switchToBranch(state, branch) : null;
  }

  /** Returns whether {@code entry} is a copy of one that was committed before {@code head}. */
  private static boolean isOutdated(Entry entry, ChainHead head) {
    return !entry.getPredecessor().equals(head)
        && (entry.getTerm() < head.getTerm()
            || (entry.getTerm() == head.getTerm() && entry.getSequence() <= head.getSequence()));
  }

  private @Nullable ClusterState findState(ClusterState current, ChainHead head) {
    if (current.head.equals(head)) {
      return current;
    }
    for (Run run : unconfirmedRuns) {
      ClusterState state = run.base();
      for (Entry entry : run.entries()) {
        if (state.head.equals(head)) {
          return state;
        }
        if (state.getSequence() < head.getSequence()) {
          state = EntryApplier.applyEntry(state, entry).state();
        }
      }
    }
    return branchPoints.stream().filter(state -> state.head.equals(head)).findAny().orElse(null);
  }

  /** Records that {@code peerId} has applied the entries up to {@code head}. Returns any repair. */
  public @Nullable Repair recordPeerHead(ClusterState state, int peerId, ChainHead head) {
    return branch != null && branch.start.equals(state.head) && branch.isConfirmedBy(peerId, head)
        ? switchToBranch(state, branch)
        : null;
  }

  /**
   * Decides, for a new leader, on the last entries of the log if its replay has not applied them.
   * Nothing confirms them, but they may have been acknowledged before the restart. Either it
   * returns a repair, or {@link #needsEpoch} tells whether they are dropped in an epoch.
   *
   * @param isSoleVoter such a server leaves an entry with a wrong digest when it finds damage
   */
  public @Nullable Repair resolveTail(ClusterState state, boolean isSoleVoter) {
    if (branch == null || branch.firstTerm >= firstLiveTerm || !branch.mayHaveApplied()) {
      return null;
    }
    if (!isSoleVoter
        && branch.start.equals(state.head)
        && branch.failsOnlyDigests()
        && branch.getDurationMillis() < MAX_TAIL_MILLIS) {
      return switchToBranch(state, branch);
    }
    needsEpoch = true;
    return null;
  }

  private boolean dropsConfirmed(ClusterState state, Branch target) {
    return !target.start.equals(state.head) && target.start.getSequence() < confirmedSequence;
  }

  private @Nullable Repair switchToBranch(ClusterState state, Branch target) {
    ClusterState repaired = target.getState();
    if (repaired == null) {
      missingEntryReason =
          "it cannot apply the entry at index=%d, which other servers have applied: %s"
              .formatted(target.firstIndex, target.describeDisagreement());
      return null;
    }
    boolean dropsConfirmed = dropsConfirmed(state, target);
    if (dropsConfirmed && target.firstTerm >= firstLiveTerm) {
      // Both chains are confirmed, and the comparison of digests finds that of the majority.
      return null;
    }
    unconfirmedRuns.clear();
    addBranchPoint(state);
    branch = null;
    missingEntryReason = null;
    confirmedSequence = repaired.getSequence();
    needsEpoch |= dropsConfirmed;
    return dropsConfirmed
        ? new Repair(
            repaired,
            target.firstIndex,
            Incident.Kind.HISTORY_FORKED,
            "an earlier version has continued from sequence=%d, without the entries up to sequence=%d"
                .formatted(target.start.getSequence(), state.getSequence()))
        : new Repair(
            repaired,
            target.firstIndex,
            Incident.Kind.PRIMARY_REPAIRED,
            "applied the entry, which may have been acknowledged, although "
                + target.describeDisagreement());
  }
}
