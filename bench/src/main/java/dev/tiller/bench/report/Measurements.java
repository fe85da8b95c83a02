package dev.tiller.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** What was measured beside the history, during the measure phase. */
public final class Measurements {
  /** The totals of each local process, at the start of each second and at the end. */
  public final List<SortedMap<String, ProcessSample>> processSamples = new ArrayList<>();

  /** The size of the largest data directory, at even intervals. */
  public final List<Long> diskBytes = new ArrayList<>();

  public final Map<Integer, Long> plansByServer = new TreeMap<>();
  public final Queue<ReasonSample> reasonSamples = new ConcurrentLinkedQueue<>();
  public final Queue<ReaderSample> readerSamples = new ConcurrentLinkedQueue<>();
  public ClientCounts clientCounts = new ClientCounts(0, 0, 0, 0, 0);

  /** Null unless the servers recorded their hops. */
  public @Nullable HopTimes hopTimes;

  public long setupUs;

  /** From the start to the last event of the trace, and to when the cluster had settled. */
  public long traceUs;

  public long elapsedUs;

  /** The increase of the term. */
  public long electionCount;

  public int snapshottedServerCount;
  public long snapshotMillis;

  /** Of the largest server, at the end, and halfway through a long run; 0 if not measured. */
  public long liveHeapBytes;

  public long halfwayLiveHeapBytes;
}
