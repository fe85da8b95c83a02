package dev.tiller.core.planner;

import static dev.tiller.core.planner.WorkerCapacities.AT_SLOT_LIMIT;
import static dev.tiller.core.planner.WorkerCapacities.CONFLICTING;
import static dev.tiller.core.planner.WorkerCapacities.DISCONNECTED;
import static dev.tiller.core.planner.WorkerCapacities.FAILED;
import static dev.tiller.core.planner.WorkerCapacities.FAULTY;
import static dev.tiller.core.planner.WorkerCapacities.HELD;
import static dev.tiller.core.planner.WorkerCapacities.OCCUPIED;
import static dev.tiller.core.planner.WorkerCapacities.PORT_IN_USE;
import static dev.tiller.core.planner.WorkerCapacities.UNPLACEABLE;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.StringJoiner;

/** One pass over the workers, for a task that fits on none. */
final class WorkerSurvey {
  /** A worker is counted under the first test that it fails. The constraints come before these. */
  private enum Failure {
    STATUS,
    FAULT,
    EARLIER_FAILURES,
    STATIC_PORT,
    DISTINCT_HOSTS,
    DEVICES,
    CPU,
    MEMORY,
    PORTS,
    SLOT_LIMIT,
    HOLD
  }

  private static final int UNITS_PER_WORKER = 2;

  private final Candidates candidates;
  private final int[] filterFailureCounts;
  private final Multiset<Failure> failures = EnumMultiset.create(Failure.class);
  private final BitSet matchingWorkers = new BitSet();
  private final IntArrayList hostIds = new IntArrayList();
  private final IntArrayList contendedIds = new IntArrayList();
  private boolean hasLargeEnoughWorker;
  private boolean hasFailedHost;
  private boolean hasOccupiedFailedHost;
  private boolean fitsFailedWorker;
  private boolean hasFaultyHost;
  private long disconnectedFitCount;

  WorkerSurvey(Candidates candidates) {
    this.candidates = candidates;
    filterFailureCounts = new int[candidates.filters.length];
    IntArrayList workerIds = excludeBySelectiveFilter();
    candidates.meter.addUnits((long) UNITS_PER_WORKER * workerIds.size());
    for (int i = 0; i < workerIds.size(); i++) {
      int workerId = workerIds.getInt(i);
      int filterIndex = candidates.findFailedFilter(workerId);
      if (filterIndex >= 0) {
        filterFailureCounts[filterIndex]++;
      } else {
        addMatchingWorker(workerId);
      }
    }
  }

  /** Returns the workers that remain to be visited. Most are counted under a selective filter. */
  private IntArrayList excludeBySelectiveFilter() {
    IntArrayList workerIds = candidates.attributes.getWorkerIds();
    int maxCount = workerIds.size() / Candidates.SELECTIVITY;
    for (int index = 0; index < filterFailureCounts.length; index++) {
      IntArrayList acceptedIds = candidates.filters[index].findAcceptedWorkerIds(maxCount);
      if (acceptedIds != null && acceptedIds.size() <= maxCount) {
        filterFailureCounts[index] = workerIds.size() - acceptedIds.size();
        return acceptedIds;
      }
    }
    return workerIds;
  }

  private void addMatchingWorker(int workerId) {
    matchingWorkers.set(workerId);
    int obstacles = candidates.getObstacles(workerId);
    WorkerUsage free = candidates.capacities.getFreeResources(workerId);
    failures.add(findFailure(obstacles, free));
    if (!candidates.capacities.isLargeEnough(workerId, candidates.demand)) {
      return;
    }
    hasLargeEnoughWorker = true;
    if (obstacles == 0) {
      hostIds.add(workerId);
    } else if ((obstacles & ~(HELD | CONFLICTING)) == 0) {
      contendedIds.add(workerId);
    } else if ((obstacles & ~(HELD | CONFLICTING | FAULTY | FAILED)) == 0) {
      hasFaultyHost |= (obstacles & FAULTY) != 0;
      hasFailedHost |= (obstacles & FAULTY) == 0;
      fitsFailedWorker |= obstacles == FAILED && Fit.coversDemand(free, candidates.demand);
    } else if ((obstacles & ~(HELD | CONFLICTING | OCCUPIED | PORT_IN_USE)) == FAILED) {
      hasOccupiedFailedHost = true;
    } else if (obstacles == (UNPLACEABLE | DISCONNECTED)) {
      int fitCount = Fit.countFits(free, candidates.demand);
      disconnectedFitCount += candidates.isOnePerWorker ? Math.min(1, fitCount) : fitCount;
    }
  }

  private Failure findFailure(int obstacles, WorkerUsage free) {
    WorkerUsage demand = candidates.demand;
    if ((obstacles & UNPLACEABLE) != 0) {
      return Failure.STATUS;
    } else if ((obstacles & FAULTY) != 0) {
      return Failure.FAULT;
    } else if ((obstacles & FAILED) != 0) {
      return Failure.EARLIER_FAILURES;
    } else if ((obstacles & PORT_IN_USE) != 0) {
      return Failure.STATIC_PORT;
    } else if ((obstacles & OCCUPIED) != 0) {
      return Failure.DISTINCT_HOSTS;
    } else if (!free.devices().coversDemand(demand.devices())) {
      return Failure.DEVICES;
    } else if (free.cpuMillis() < demand.cpuMillis()) {
      return Failure.CPU;
    } else if (free.memoryMib() < demand.memoryMib()) {
      return Failure.MEMORY;
    } else if (free.portCount() < demand.portCount()) {
      return Failure.PORTS;
    }
    return (obstacles & AT_SLOT_LIMIT) != 0 ? Failure.SLOT_LIMIT : Failure.HOLD;
  }

  BitSet getMatchingWorkers() {
    return matchingWorkers;
  }

  /** Returns the workers that lack only free capacity. The caller may reorder the list. */
  IntArrayList getHostIds() {
    return hostIds;
  }

  /** Returns the workers that would be hosts but for a hold or a conflict. */
  IntArrayList getContendedIds() {
    return contendedIds;
  }

  boolean isUnsatisfiable() {
    return !hasLargeEnoughWorker;
  }

  /** Returns whether only faulty workers could run the task. */
  boolean needsFaultyWorkers() {
    return hasFaultyHost && !hasFailedHost && hostIds.isEmpty() && contendedIds.isEmpty();
  }

  /**
   * Returns whether a worker would be a host but for earlier failures, now or once a task has left
   * it, and no other is in sight.
   */
  boolean needsFailedWorkers() {
    return (hasFailedHost || hasOccupiedFailedHost)
        && !ReservationSearch.expectsCapacity(candidates, contendedIds)
        && !ReservationSearch.expectsCapacity(candidates, hostIds);
  }

  /** Returns whether only earlier failures keep the task off a worker that has the capacity. */
  boolean fitsFailedWorker() {
    return fitsFailedWorker;
  }

  int getDisconnectedFitCount() {
    return Math.clamp(disconnectedFitCount, 0, candidates.evaluation.getTaskCount());
  }

  String formatReason() {
    int workerCount = candidates.attributes.getWorkerIds().size();
    if (workerCount == 0) {
      return "the cluster has no workers";
    }
    var text = new StringJoiner("; ", "no fit among " + workerCount + " workers: ", "");
    for (int i = 0; i < filterFailureCounts.length; i++) {
      if (filterFailureCounts[i] > 0) {
        text.add(
            filterFailureCounts[i]
                + " excluded by "
                + candidates.filters[i].getRule().formatRule());
      }
    }
    failures.forEachEntry((failure, count) -> text.add(count + " " + formatFailure(failure)));
    return text.toString();
  }

  private String formatFailure(Failure failure) {
    return switch (failure) {
      case STATUS -> "down, disconnected, cordoned, draining or low on disk";
      case FAULT -> "avoided as faulty";
      case EARLIER_FAILURES -> "where the task has already failed";
      case STATIC_PORT -> "where a static port is in use";
      case DISTINCT_HOSTS -> "excluded by distinct_hosts";
      case DEVICES -> "without free devices " + candidates.demand.devices();
      case CPU -> "without " + candidates.demand.cpuMillis() + "m of free cpu";
      case MEMORY -> "without " + candidates.demand.memoryMib() + "MiB of free memory";
      case PORTS -> "without enough free ports";
      case SLOT_LIMIT -> "at the limit of " + Fit.MAX_SLOT_COUNT + " tasks";
      case HOLD -> "held for jobs that have a higher priority or have waited longer";
    };
  }
}
