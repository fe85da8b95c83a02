package dev.tiller.bench.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.core.model.Leases;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** Derives from the faults when the cluster had no quorum. */
public final class Outages {
  private static final long MAX_EXTENSION_US =
      (Leases.DEFAULT_MAX_LEASE_MILLIS - Leases.DEFAULT_LEASE_MILLIS) * 1_000L;

  private Outages() {}

  /** Returns when half or more of the voters were certainly dead, paused or cut off. */
  public static RangeSet<Long> findCertain(History history) {
    return findOutages(
        history,
        history.faults.stream().filter(fault -> fault.event.kind().disablesNode()).toList(),
        fault -> fault.effectiveUs,
        fault -> fault.endUs);
  }

  /** Returns when half or more of the voters had a fault or had not yet recovered from one. */
  public static RangeSet<Long> findPossible(History history) {
    RangeSet<Long> outages = findPossibleFromSingleFaults(history);
    history.faults.stream()
        .filter(FaultRecord::affectsAllServers)
        .forEach(fault -> outages.add(Range.closedOpen(fault.startUs, fault.recoveredUs)));
    return outages;
  }

  /**
   * Returns when the servers may have been unable to extend leases. While only their disks are
   * faulty their processes answer, which must suffice for almost {@code max_lease}.
   */
  static RangeSet<Long> findLeaseOutages(History history) {
    RangeSet<Long> outages = findPossibleFromSingleFaults(history);
    for (FaultRecord fault : history.faults) {
      long limitUs = fault.startUs + MAX_EXTENSION_US;
      if (fault.affectsAllServers() && fault.recoveredUs > limitUs) {
        outages.add(Range.closedOpen(limitUs, fault.recoveredUs));
      }
    }
    return outages;
  }

  private static RangeSet<Long> findPossibleFromSingleFaults(History history) {
    return findOutages(
        history,
        history.faults.stream().filter(fault -> fault.event.kind().impairsServer()).toList(),
        fault -> fault.startUs,
        fault -> fault.recoveredUs);
  }

  /** Returns how much of the time from {@code startUs} to {@code endUs} is in {@code outages}. */
  static long measureUs(RangeSet<Long> outages, long startUs, long endUs) {
    return outages.subRangeSet(Range.closedOpen(startUs, endUs)).asRanges().stream()
        .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
        .sum();
  }

  private static RangeSet<Long> findOutages(
      History history,
      List<FaultRecord> faults,
      ToLongFunction<FaultRecord> getStart,
      ToLongFunction<FaultRecord> getEnd) {
    long[] boundaries =
        LongStream.concat(faults.stream().mapToLong(getStart), faults.stream().mapToLong(getEnd))
            .sorted()
            .toArray();
    RangeSet<Long> outages = TreeRangeSet.create();
    for (int i = 0; i + 1 < boundaries.length; i++) {
      long timeUs = boundaries[i];
      long faultedCount =
          faults.stream()
              .filter(f -> getStart.applyAsLong(f) <= timeUs && timeUs < getEnd.applyAsLong(f))
              .mapToInt(fault -> fault.serverId)
              .filter(serverId -> serverId >= 1 && serverId <= history.voterCount)
              .distinct()
              .count();
      if (2 * faultedCount >= history.voterCount) {
        outages.add(Range.closedOpen(timeUs, boundaries[i + 1]));
      }
    }
    return outages;
  }
}
