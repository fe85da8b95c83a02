package dev.tiller.bench.report;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Table;
import dev.tiller.server.tracing.Hop;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** When each server passed each {@link Hop}. Times are on the replayer's clock. */
public final class HopTimes {
  /** {@code secondNumber} is as {@link Hop} describes it. */
  record Passage(int serverId, long timeUs, long secondNumber) {}

  private final ListMultimap<Map.Entry<Hop, String>, Passage> passagesByJob =
      ArrayListMultimap.create();
  private final Table<Hop, Integer, NavigableMap<Long, Passage>> passagesByNumber =
      HashBasedTable.create();
  private final Map<Integer, Long> firstTimesUsByServer = new TreeMap<>();

  public void addPassage(
      Hop hop, int serverId, long timeUs, String jobName, long number, long secondNumber) {
    var passage = new Passage(serverId, timeUs, secondNumber);
    firstTimesUsByServer.merge(serverId, timeUs, Math::min);
    if (!jobName.isEmpty()) {
      passagesByJob.put(Map.entry(hop, jobName), passage);
    } else {
      passagesByNumber
          .row(hop)
          .computeIfAbsent(serverId, _ -> new TreeMap<>())
          .merge(number, passage, BinaryOperator.minBy(Comparator.comparingLong(Passage::timeUs)));
    }
  }

  /** A server that is killed loses what it has recorded until then. */
  long countServersRecordingAt(long timeUs) {
    return firstTimesUsByServer.values().stream().filter(firstUs -> firstUs <= timeUs).count();
  }

  /** Returns the job's first passage in the interval, on any server. */
  Optional<Passage> findByJob(Hop hop, String jobName, long fromUs, long toUs) {
    return passagesByJob.get(Map.entry(hop, jobName)).stream()
        .filter(passage -> passage.timeUs() >= fromUs && passage.timeUs() <= toUs)
        .min(Comparator.comparingLong(Passage::timeUs));
  }

  /**
   * Returns the server's passage that covers {@code number}: the first with at least that number.
   */
  Optional<Passage> findByNumber(Hop hop, int serverId, long number) {
    return Optional.ofNullable(passagesByNumber.get(hop, serverId))
        .map(passages -> passages.ceilingEntry(number))
        .map(Map.Entry::getValue);
  }

  /** Returns each server's passage that covers {@code number}, earliest first. */
  List<Passage> listByNumber(Hop hop, long number) {
    return passagesByNumber.row(hop).keySet().stream()
        .flatMap(serverId -> findByNumber(hop, serverId, number).stream())
        .sorted(Comparator.comparingLong(Passage::timeUs))
        .toList();
  }

  Optional<Passage> findAssignment(long taskId) {
    return passagesByNumber.row(Hop.ASSIGNED).values().stream()
        .map(passages -> passages.get(taskId))
        .filter(Objects::nonNull)
        .min(Comparator.comparingLong(Passage::timeUs));
  }
}
