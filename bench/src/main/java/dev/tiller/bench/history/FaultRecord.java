package dev.tiller.bench.history;

import dev.tiller.bench.trace.FaultTarget;
import dev.tiller.bench.trace.TraceEvent.Fault;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One injected fault. */
public final class FaultRecord {
  /** A slot of a job. */
  public record SlotId(String jobId, int slot) {}

  public final int line;
  public final Fault event;

  /** The faulted server, or 0. */
  public final int serverId;

  /** The indexes of the faulted workers. */
  public final BitSet workers;

  /** Until when the servers may have kept each slot assigned to one of the faulted workers. */
  public final Map<SlotId, Long> assignedUntilUs = new ConcurrentHashMap<>();

  /** When the injection began. */
  public final long startUs;

  /** The fault was certainly in effect from effectiveUs to endUs, when its reversal began. */
  public volatile long effectiveUs = History.NEVER;

  public volatile long endUs = History.NEVER;

  /** When the server was serving again, or the damage was repaired or rejected. */
  public volatile long recoveredUs = History.NEVER;

  /** When the first slot that the killed workers lost ran again, or 0. The checker sets it. */
  public long firstRestartUs;

  /** How far the log had advanced when a killed server was restarted. */
  public volatile long entriesBehind;

  public volatile long droppedPacketCount;

  public FaultRecord(int line, Fault event, int serverId, BitSet workers, long startUs) {
    this.line = line;
    this.event = event;
    this.serverId = serverId;
    this.workers = workers;
    this.startUs = startUs;
  }

  public boolean affectsAllServers() {
    return event.target().getScope() == FaultTarget.Scope.SERVERS;
  }

  public String describeFault() {
    return "%s %s%s"
        .formatted(event.kind(), event.target(), serverId == 0 ? "" : " (server " + serverId + ")");
  }

  /** Whether {@code timeUs} is in the fault, or at most {@code marginUs} after its end. */
  public boolean coversTime(long timeUs, long marginUs) {
    return timeUs >= startUs && timeUs - marginUs <= endUs;
  }
}
