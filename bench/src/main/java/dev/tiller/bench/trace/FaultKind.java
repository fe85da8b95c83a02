package dev.tiller.bench.trace;

import static dev.tiller.bench.trace.FaultTarget.Scope.JOB;
import static dev.tiller.bench.trace.FaultTarget.Scope.SERVER;
import static dev.tiller.bench.trace.FaultTarget.Scope.SERVERS;
import static dev.tiller.bench.trace.FaultTarget.Scope.WORKERS;

import com.google.common.collect.ImmutableSet;
import java.util.Locale;

/** What a fault does, and to which targets it applies. */
public enum FaultKind {
  /** SIGKILL, then a restart. */
  KILL(SERVER, WORKERS),
  /** SIGTERM once every other server is serving, then a restart. */
  TERMINATE(SERVER),
  /** SIGSTOP, then SIGCONT. */
  PAUSE(SERVER, WORKERS),
  /** Silently drops all traffic. */
  ISOLATE(SERVER, WORKERS),
  /** Like {@link #ISOLATE}, but from clients too. */
  CUT_OFF(SERVER),
  /** SIGKILL, then a restart without the high-water mark, as after a reboot. */
  POWER_LOSS(SERVER),
  /** Everything that the server sends takes {@link #SLOW_NETWORK_MILLIS} longer. */
  SLOW_NETWORK(SERVER),
  /** Each synchronous write takes 50 ms. */
  SLOW_DISK(SERVER),
  /** The thread that applies entries and decides commands runs at a fifth of its speed. */
  SLOW_CPU(SERVER),
  /** The kernel drops 15% of the packets that the server sends. */
  PACKET_LOSS(SERVER),
  /** SIGKILL, then a restart with an empty disk. */
  WIPE(SERVER, WORKERS),
  /** SIGKILL, then a restart with an older copy of the disk. */
  ROLL_BACK_DISK(SERVER),
  /** SIGKILL, then a restart with overwritten bytes in the log. */
  CORRUPT_DISK(SERVER),
  /** Log writes block. */
  STALL_DISK(SERVER, SERVERS),
  /** Each sync of a file or directory takes {@link #SLOW_SYNC_MILLIS} longer. */
  SLOW_SYNC(SERVERS),
  /** Log writes fail. */
  FILL_DISK(SERVER),
  /** The thread that applies entries and decides commands blocks. */
  STALL_CONTROLLER(SERVER),
  /** Apply is throttled below the log's rate. */
  LAG(SERVER),
  /** The server reports every worker as disconnected and every lease as expired. */
  FALSE_REPORTS(SERVER),
  /** The server's monotonic clock runs 10 times too fast. */
  FAST_CLOCK(SERVER),
  /** Not a failure: the server takes a snapshot. */
  SNAPSHOT(SERVER),
  /** Not a failure: the server becomes the leader or, if it leads, names a successor. */
  TRANSFER_LEADER(SERVER),
  /** Closes every connection at once. */
  DISCONNECT(WORKERS),
  /** Moves the workers' tasks away, then makes the workers eligible again. */
  DRAIN(WORKERS),
  /** Damages a derived record: of a job or workers on every server, or of any job on one server. */
  CORRUPT(JOB, WORKERS, SERVER),
  /** Changes a primary record on one server, outside the log. */
  DIVERGE(SERVER),
  /** Commits an undecodable entry, and an entry that breaks an invariant of the job. */
  BAD_RECORD(JOB);

  public static final int SLOW_NETWORK_MILLIS = 100;
  public static final int SLOW_SYNC_MILLIS = 800;

  private final ImmutableSet<FaultTarget.Scope> scopes;

  FaultKind(FaultTarget.Scope... scopes) {
    this.scopes = ImmutableSet.copyOf(scopes);
  }

  public ImmutableSet<FaultTarget.Scope> getScopes() {
    return scopes;
  }

  public boolean damagesDisk() {
    return this == WIPE || this == ROLL_BACK_DISK || this == CORRUPT_DISK;
  }

  public boolean endsProcess() {
    return this == KILL || this == TERMINATE || this == POWER_LOSS || damagesDisk();
  }

  /** Whether a server or worker with this fault certainly cannot communicate. */
  public boolean disablesNode() {
    return endsProcess() || this == PAUSE || this == ISOLATE || this == CUT_OFF;
  }

  public boolean slowsServer() {
    return this == SLOW_NETWORK || this == SLOW_DISK || this == SLOW_CPU || this == PACKET_LOSS;
  }

  /** Whether a server with this fault may be unable to be part of a quorum. */
  public boolean impairsServer() {
    return this != SNAPSHOT && this != TRANSFER_LEADER && !damagesState();
  }

  public boolean damagesState() {
    return this == CORRUPT || this == DIVERGE || this == BAD_RECORD;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
