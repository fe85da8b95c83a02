package dev.tiller.bench.check;

import static dev.tiller.bench.check.Violation.Kind.DIGESTS_DIFFER;
import static dev.tiller.bench.check.Violation.Kind.NOT_RECOVERED;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.trace.FaultKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Runs every check on a complete history. */
public final class HistoryChecker {
  private static final long MAX_REPAIR_US = 30_000_000;
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  /** The number of violations of each kind, and the first few of each. */
  public record Result(
      Multiset<Violation.Kind> counts,
      List<Violation> examples,
      long preemptedCount,
      BlockedSlots blockedSlots) {}

  private final Multiset<Violation.Kind> counts = EnumMultiset.create(Violation.Kind.class);
  private final List<Violation> examples = new ArrayList<>();

  private HistoryChecker() {}

  public static Result checkHistory(History history, List<MatchedJob> jobs) {
    var checker = new HistoryChecker();
    var stopCauses = new StopCauses(history);
    var slotCheck = new SlotCheck(history, stopCauses, checker::addViolation);
    var workerCheck = new WorkerCheck(history, stopCauses, checker::addViolation);
    jobs.forEach(slotCheck::checkJob);
    jobs.forEach(workerCheck::addJob);
    workerCheck.checkAll();
    jobs.forEach(
        new BudgetCheck(history, stopCauses, workerCheck::wasPreempted, checker::addViolation)
            ::checkJob);
    jobs.forEach(
        new ExtraSlotCheck(history, stopCauses, workerCheck::wasPreempted, checker::addViolation)
            ::checkJob);
    jobs.forEach(new GangCheck(history, stopCauses, checker::addViolation)::checkJob);
    new LimitCheck(history, checker::addViolation).checkJobs(jobs);
    new RequestCheck(history, checker::addViolation).checkAll();
    checker.checkServers(history);
    return new Result(
        checker.counts,
        checker.examples,
        workerCheck.getPreemptedCount(),
        workerCheck.blockedSlots);
  }

  private void checkServers(History history) {
    history
        .fingerprints
        .rowMap()
        .forEach((index, byServer) -> {
          if (Set.copyOf(byServer.values()).size() > 1) {
            addViolation(
                new Violation(
                    DIGESTS_DIFFER, "index=%d fingerprints=%s".formatted(index, byServer)));
          }
        });
    for (FaultRecord fault : history.faults) {
      if (fault.endUs != History.NEVER
          && (fault.recoveredUs == History.NEVER || isRepairLate(history, fault))) {
        addViolation(
            new Violation(
                NOT_RECOVERED,
                "serverId=%d kind=%s line=%d"
                    .formatted(fault.serverId, fault.event.kind(), fault.line)));
      }
    }
    history.serverFailures.forEach(detail -> addViolation(new Violation(NOT_RECOVERED, detail)));
  }

  /** A diverged server reloads the state of a majority, so time without a quorum does not count. */
  private static boolean isRepairLate(History history, FaultRecord fault) {
    if (!fault.event.kind().damagesState()) {
      return false;
    }
    long excusedUs =
        fault.event.kind() == FaultKind.DIVERGE
            ? Outages.measureUs(Outages.findPossible(history), fault.endUs, fault.recoveredUs)
            : 0;
    return fault.recoveredUs - fault.endUs - excusedUs > MAX_REPAIR_US;
  }

  private void addViolation(Violation violation) {
    if (counts.add(violation.kind(), 1) < MAX_EXAMPLES_PER_KIND) {
      examples.add(violation);
    }
  }
}
