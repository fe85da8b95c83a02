package dev.tiller.core.state.apply;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Member;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica on the chain of entries that the cluster has acknowledged. One replica's verdict
 * on an entry is provisional: this class follows the entries that it rejects or skips as a {@link
 * Branch}, and switches to that once it is confirmed. See journal/confirmed-entries.md.
 */
public final class ChainTracker {
  private static final int MAX_UNCONFIRMED_RUN_COUNT = 64;
  private static final int MAX_BRANCH_POINT_COUNT = 8;

  private static final int MAX_BRANCH_COUNT = 64;

  /** With fewer, a damaged leader exits instead of being replaced, and leaves a wrong digest. */
  private static final int MIN_TAIL_VOTER_COUNT = 3;

  /** The state to continue from, and what to report about the entry at {@code index}. */
  public record Repair(ClusterState state, long index, Incident.Kind kind, String detail) {}

  private record Run(ClusterState base, List<Entry> entries) {}

  // A later leader may continue from any state within these.
  private final ArrayDeque<Run> unconfirmedRuns = new ArrayDeque<>();
  // The states before entries with an ambiguous digest, and those that a switch has left.
  private final ArrayDeque<ClusterState> branchPoints = new ArrayDeque<>();
  // Those since the last applied entry that start from a known state, the latest extended last.
  private final ArrayDeque<Branch> branches = new ArrayDeque<>();
  // The latest that does not, such as the successors of a dropped proposal.
  private @Nullable Branch detachedBranch;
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
    discardBranches();
    confirmedSequence = 0;
    needsEpoch = false;
  }

  private void discardBranches() {
    branches.clear();
    detachedBranch = null;
    missingEntryReason = null;
  }

  /** Frees the earlier states, once a majority has confirmed a later one. */
  public void releaseBranchPoints() {
    branchPoints.clear();
  }

  /** Returns whether a later entry may still confirm one that has not applied. */
  public boolean hasOpenBranch() {
    return !branches.isEmpty() || detachedBranch != null;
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
    discardBranches();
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
    // An ambiguous rewrite is in no batch with others. The end of the audit offset begins a batch,
    // and is rejected by the servers whose digest has that error.
    boolean isAmbiguous =
        (entries.size() == 1 && LegacyAuditDigests.isAmbiguous(before.auditLog, last))
            || before.digestOffset.audit() != after.digestOffset.audit();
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
    if (isOutdated(entry, state.head)) {
      return null;
    }
    Branch previous = findBranch(branch -> branch.getHead().equals(entry.getPredecessor()));
    if (previous != null) {
      long confirmed = getConfirmedSequence(previous, entry);
      Branch branch = previous.addEntry(index, entry);
      addBranch(branch);
      return switchIfConfirmed(state, branch, confirmed);
    }
    ClusterState startState = findState(state, entry.getPredecessor());
    if (startState == null) {
      return recordDetached(state, index, entry);
    }
    var branch = new Branch(index, entry, startState);
    addBranch(branch);
    // A leader of 0.3.0 has continued from another state, and its entries will confirm nothing.
    return lacksConfirmations(entry) && !branch.start.equals(state.head)
        ? switchToBranch(state, branch)
        : null;
  }

  private @Nullable Repair recordDetached(ClusterState state, long index, Entry entry) {
    long confirmed = entry.getConfirmedSequence();
    Branch detached = detachedBranch;
    if (detached != null && detached.getHead().equals(entry.getPredecessor())) {
      confirmed = getConfirmedSequence(detached, entry);
      var _ = detached.addEntry(index, entry);
    } else {
      detached = new Branch(index, entry, null);
      detachedBranch = detached;
    }
    Branch ofLeader = findBranch(branch -> branch.getHead().getTerm() == entry.getTerm());
    if (ofLeader != null && ofLeader.getHead().getSequence() >= confirmed) {
      return switchIfConfirmed(state, ofLeader, confirmed);
    }
    return confirmed > state.getSequence() || confirmed >= detached.firstSequence
        ? switchToBranch(state, detached)
        : null;
  }

  /** {@code next} follows the head of {@code branch}. */
  private static long getConfirmedSequence(Branch branch, Entry next) {
    return branch.isContinuedBy(next)
        ? branch.getHead().getSequence()
        : next.getConfirmedSequence();
  }

  private @Nullable Branch findBranch(Predicate<Branch> isMatch) {
    return branches.reversed().stream().filter(isMatch).findFirst().orElse(null);
  }

  /** Confirmations follow their entries closely, so beyond the limit the newest is dropped. */
  private void addBranch(Branch branch) {
    branches.remove(branch);
    if (branches.size() < MAX_BRANCH_COUNT) {
      branches.add(branch);
    }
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
    if (branches.isEmpty()) {
      return null;
    }
    Branch applied =
        findBranch(branch ->
            branch.getRoot().start.equals(state.head) && branch.isAppliedBy(peerId, head));
    return applied == null ? null : switchToBranch(state, applied);
  }

  /**
   * Decides, for a new leader, on the last entries of the log if its replay has not applied them.
   * Nothing confirms them, but they may have been acknowledged before the restart. It returns any
   * repair, and {@link #needsEpoch} then tells whether it drops such entries.
   */
  public @Nullable Repair resolveTail(ClusterState state) {
    Branch last = branches.peekLast();
    if (last == null || last.getRoot().firstTerm >= firstLiveTerm) {
      return null;
    }
    boolean mayApply =
        last.getRoot().start.equals(state.head)
            && state.clusterInfo.getMembersList().stream().filter(Member::getVoter).count()
                >= MIN_TAIL_VOTER_COUNT;
    Branch firstDropped = null;
    for (Branch branch = last; branch != null; branch = branch.parent) {
      firstDropped = mayApply && branch.failsOnlyDigest() ? firstDropped : branch;
    }
    needsEpoch |= firstDropped != null && firstDropped.mayHaveApplied();
    Branch kept = firstDropped == null ? last : firstDropped.parent;
    return kept == null ? null : switchToBranch(state, kept);
  }

  private boolean dropsConfirmed(ClusterState state, Branch root) {
    return !root.start.equals(state.head) && root.start.getSequence() < confirmedSequence;
  }

  /** Switches to the latest of {@code last} and its ancestors that {@code confirmed} covers. */
  private @Nullable Repair switchIfConfirmed(ClusterState state, Branch last, long confirmed) {
    Branch target = last;
    while (target != null && target.firstSequence > confirmed) {
      target = target.parent;
    }
    return target == null ? null : switchToBranch(state, target);
  }

  private @Nullable Repair switchToBranch(ClusterState state, Branch target) {
    ClusterState repaired = target.getState();
    if (repaired == null) {
      if (missingEntryReason == null) {
        missingEntryReason =
            "it cannot apply the entry at index=%d, which other servers have applied: %s"
                .formatted(target.firstIndex, target.describeDisagreement());
      }
      return null;
    }
    Branch root = target.getRoot();
    boolean dropsConfirmed = dropsConfirmed(state, root);
    if (dropsConfirmed && root.firstTerm >= firstLiveTerm) {
      // Both chains are confirmed, and the comparison of digests finds that of the majority.
      return null;
    }
    keepSuccessors(target);
    unconfirmedRuns.clear();
    addBranchPoint(state);
    missingEntryReason = null;
    confirmedSequence = repaired.getSequence();
    needsEpoch |= dropsConfirmed;
    return dropsConfirmed
        ? new Repair(
            repaired,
            root.firstIndex,
            Incident.Kind.HISTORY_FORKED,
            "an earlier version has continued from sequence=%d, without the entries up to sequence=%d"
                .formatted(root.start.getSequence(), state.getSequence()))
        : new Repair(
            repaired,
            root.firstIndex,
            Incident.Kind.PRIMARY_REPAIRED,
            "applied the entry, which may have been acknowledged, although "
                + root.describeDisagreement());
  }

  /** Discards every branch but the descendants of the head of {@code target}. */
  private void keepSuccessors(Branch target) {
    for (Branch branch : branches) {
      if (branch.start.equals(target.getHead())) {
        branch.parent = null;
      }
    }
    branches.removeIf(branch -> !branch.getRoot().start.equals(target.getHead()));
    detachedBranch = null;
  }
}
