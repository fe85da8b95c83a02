package dev.tiller.core.placement.reservation;

import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * A large job's claim on the worker of a new task.
 *
 * @param free the worker's free capacity, less what the system jobs before this one claim
 * @param lostCount how many of {@code fitCount} the new task would cost
 */
record ClaimShare(Claim claim, WorkerUsage free, int fitCount, int lostCount) {
  private static final double ROUNDING_TOLERANCE = 1e-9;
  private static final List<ToIntFunction<WorkerUsage>> RESOURCES =
      List.of(WorkerUsage::cpuMillis, WorkerUsage::memoryMib, WorkerUsage::portCount);

  /** Returns whether the new task costs fits that this claim cannot spare. */
  boolean lacksFits() {
    return lostCount > 0 && getUtilization() > 1;
  }

  /** Returns the fraction of its remaining fits that the claim needs; above 1 if they lack. */
  private double getUtilization() {
    return (double) claim.taskCount / Math.max(0, claim.fits.getTotalCount() - lostCount);
  }

  /**
   * Assumes that each claim takes the same fraction of its fits on every worker. Then each needs
   * enough fits, and together they must not need more of a resource than this worker has.
   */
  static boolean areSatisfiable(List<ClaimShare> shares) {
    for (ClaimShare share : shares) {
      if (share.lacksFits()) {
        return false;
      }
    }
    for (ToIntFunction<WorkerUsage> resource : listSharedResources(shares)) {
      double neededAmount = 0;
      double usableAmount = 0;
      for (ClaimShare share : shares) {
        WorkerUsage demand = share.claim().job.demand;
        double amount = resource.applyAsInt(demand);
        neededAmount += Math.min(1, share.getUtilization()) * share.fitCount() * amount;
        usableAmount = Math.max(usableAmount, Fit.countFits(share.free(), demand) * amount);
      }
      if (neededAmount > usableAmount * (1 + ROUNDING_TOLERANCE)) {
        return false;
      }
    }
    return true;
  }

  private static List<ToIntFunction<WorkerUsage>> listSharedResources(List<ClaimShare> shares) {
    if (shares.size() < 2) {
      return List.of();
    }
    NamedCounts devices = NamedCounts.NONE;
    for (ClaimShare share : shares) {
      devices = devices.plus(share.claim().job.demand.devices());
    }
    if (devices.isEmpty()) {
      return RESOURCES;
    }
    List<ToIntFunction<WorkerUsage>> resources = new ArrayList<>(RESOURCES);
    devices
        .getNames()
        .forEach(kind -> resources.add(usage -> (int) usage.devices().getCount(kind)));
    return resources;
  }
}
