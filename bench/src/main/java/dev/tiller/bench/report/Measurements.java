package dev.tiller.bench.report;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.tiller.client.model.Failover;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** What was measured beside the history, during the measure phase. */
public final class Measurements {
  /** The totals of each local process, at the start of each second and at the end. */
  public final List<SortedMap<String, ProcessSample>> processSamples = new ArrayList<>();

  /** The size of the largest data directory, at even intervals. */
  public final List<Long> diskBytes = new ArrayList<>();

  public final Map<Integer, Long> plansByServer = new TreeMap<>();

  /** By term, and by the id of the server that measured. */
  public final Table<Long, Integer, Failover> failovers = TreeBasedTable.create();

  public final Queue<ReasonSample> reasonSamples = new ConcurrentLinkedQueue<>();
  public final Queue<ReaderSample> readerSamples = new ConcurrentLinkedQueue<>();
  public final List<FloodCounts> floodCounts = new ArrayList<>();
  public ClientCounts clientCounts = new ClientCounts(0, 0, 0, 0, 0);

  /** Null unless the servers recorded their hops. */
  public @Nullable HopTimes hopTimes;

  /** Between the replayer and remote fleets under load; NaN if all fleets are local. */
  public double roundTripMs = Double.NaN;

  public long setupUs;

  /** From the start to the last event of the trace, and to when the cluster had settled. */
  public long traceUs;

  public long elapsedUs;

  /** From the start to the last response. The next two fields cover this interval. */
  public long loadUs;

  public List<ThreadUsage> threadUsages = List.of();
  public long stealMillis;

  /** The last leader that was seen. */
  public int leaderId;

  /** The servers that were seen to run without serving, before any fault of theirs. */
  public final Set<Integer> excludedServerIds = new TreeSet<>();

  /** The increase of the term. */
  public long electionCount;

  /** The faults of the trace that were not injected. */
  public int skippedFaultCount;

  public int snapshottedServerCount;
  public long snapshotMillis;

  /** Of the largest server, at the end, and halfway through a long run; 0 if not measured. */
  public long liveHeapBytes;

  public long halfwayLiveHeapBytes;
}
