package dev.tiller.bench.server;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.LinkFilter;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.ServerHooks;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.log.driver.CommittedEntry;
import dev.tiller.server.log.driver.ReplicatedLog;
import dev.tiller.server.log.driver.ReplicatedLog.SnapshotParser;
import dev.tiller.server.log.storage.Disk;
import dev.tiller.server.log.storage.DiskHook;
import dev.tiller.server.log.storage.SnapshotContent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The faults that last until they are disabled. Without one, a hook only reads two flags. */
final class FaultHooks implements ServerHooks {
  /** A piece of the clock's piecewise linear course. */
  private record ClockSegment(long realNanos, long reportedNanos, int rate) {
    long convertNanos(long nowNanos) {
      return reportedNanos + rate * (nowNanos - realNanos);
    }
  }

  private static final int FAST_CLOCK_RATE = 10;
  private static final Duration SLOW_WRITE_TIME = Duration.ofMillis(50);
  private static final double LAG_RATE_FRACTION = 0.5;
  private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int selfId;
  private final Path markDirectory;
  private final ClusterFaults clusterFaults;
  private final long linkDelayNanos;
  private final List<Integer> peerIds;
  private final AtomicInteger snapshotCount = new AtomicInteger();
  private final AtomicInteger unpacedEntryCount = new AtomicInteger();
  private volatile long lastSnapshotMillis;
  private volatile Set<FaultKind> enabledKinds = EnumSet.noneOf(FaultKind.class);
  private volatile ClockSegment clockSegment = new ClockSegment(0, 0, 1);
  private volatile @Nullable RateLimiter applyLimiter;
  private volatile double entriesPerSecond = 1;

  private volatile long leaderTerm;
  private volatile byte[] lastEntry = new byte[0];

  FaultHooks(ServerConfig config, Path markDirectory, long linkDelayNanos) throws IOException {
    clusterFaults = new ClusterFaults(markDirectory.resolve(".."));
    this.linkDelayNanos = linkDelayNanos;
    this.markDirectory = markDirectory;
    selfId = config.serverId();
    peerIds = config.members().stream().map(Member::getId).filter(id -> id != selfId).toList();
  }

  synchronized void setEnabled(FaultKind kind, boolean enabled) {
    Set<FaultKind> kinds = EnumSet.copyOf(enabledKinds);
    if (enabled) {
      kinds.add(kind);
    } else {
      kinds.remove(kind);
    }
    enabledKinds = kinds;
    if (kind == FaultKind.FAST_CLOCK) {
      changeClockRate(enabled ? FAST_CLOCK_RATE : 1);
    } else if (kind == FaultKind.LAG) {
      applyLimiter = enabled ? RateLimiter.create(entriesPerSecond * LAG_RATE_FRACTION) : null;
    }
  }

  boolean isEnabled(FaultKind kind) {
    return enabledKinds.contains(kind) || clusterFaults.isEnabled(kind);
  }

  void blockWhileEnabled(FaultKind kind) {
    while (isEnabled(kind)) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
  }

  /** Returns this server's false claim that it applied {@code sequence} a day ago. */
  Attestation attestExpiry(long sequence) {
    return Attestation.newBuilder()
        .setServerId(selfId)
        .setSequence(sequence)
        .setElapsedMs(TimeUnit.DAYS.toMillis(1))
        .build();
  }

  long getLastSnapshotMillis() {
    return lastSnapshotMillis;
  }

  int getSnapshotCount() {
    return snapshotCount.get();
  }

  /** Returns the term that this server leads, or 0. */
  long getLeaderTerm() {
    return leaderTerm;
  }

  byte[] getLastEntry() {
    return lastEntry;
  }

  @Override
  public Path getMarkDirectory() {
    return markDirectory;
  }

  @Override
  public long readNanos() {
    return clockSegment.convertNanos(System.nanoTime());
  }

  /** A fast clock is a fault of the hardware, so it affects attestations too. */
  @Override
  public long readRawNanos() {
    long nowNanos = System.nanoTime();
    return ServerHooks.super.readRawNanos() + clockSegment.convertNanos(nowNanos) - nowNanos;
  }

  @Override
  public LinkFilter getLinkFilter() {
    return new LinkFilter() {
      @Override
      public boolean isBlocked(Identity sender, Identity receiver) {
        return isEnabled(FaultKind.ISOLATE) || isEnabled(FaultKind.CUT_OFF);
      }

      // A peer delays its own sends, but a worker does not.
      @Override
      public long getDelayNanos(Identity sender, Identity receiver) {
        if (!(sender instanceof Identity.Server server)) {
          return linkDelayNanos;
        }
        if (server.id() != selfId) {
          return 0;
        }
        return linkDelayNanos
            + (isEnabled(FaultKind.SLOW_NETWORK)
                ? TimeUnit.MILLISECONDS.toNanos(FaultKind.SLOW_NETWORK_MILLIS)
                : 0);
      }
    };
  }

  @Override
  public DiskHook getDiskHook() {
    return target -> {
      blockWhileEnabled(FaultKind.STALL_DISK);
      // A snapshot has many writes for each of its syncs.
      if (target != DiskHook.Target.SNAPSHOT && isEnabled(FaultKind.SLOW_DISK)) {
        Uninterruptibles.sleepUninterruptibly(SLOW_WRITE_TIME);
      }
      // This file is not one of the wrapped disk's.
      if (target == DiskHook.Target.UNREVOKED_TOKENS) {
        delaySync();
      }
      if (isEnabled(FaultKind.FILL_DISK)) {
        throw new IOException("No space left on device");
      }
    };
  }

  @Override
  public Disk wrapDisk(Disk disk) {
    return SyncInterceptor.wrapDisk(disk, this::delaySync);
  }

  private void delaySync() {
    if (isEnabled(FaultKind.SLOW_SYNC)) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(FaultKind.SLOW_SYNC_MILLIS));
    }
  }

  /** Claims that every lease has run out long ago, and that every peer is unresponsive. */
  @Override
  public PeerMessage filterPeerMessage(int serverId, PeerMessage message) {
    if (message.hasHealth() && isEnabled(FaultKind.FALSE_REPORTS)) {
      return PeerMessage.newBuilder()
          .setHealth(message.getHealth().toBuilder().addAllSilentServerIds(peerIds))
          .build();
    }
    if (!message.hasStatus() || !isEnabled(FaultKind.FALSE_REPORTS)) {
      return message;
    }
    PeerStatus status = message.getStatus();
    return PeerMessage.newBuilder()
        .setStatus(
            status.toBuilder()
                .clearAttestations()
                .addAttestations(attestExpiry(status.getHead().getSequence())))
        .build();
  }

  /** Delays the log's calls, but not the replica's other tasks. */
  @Override
  public Executor wrapApplyExecutor(Executor replica) {
    return task -> {
      RateLimiter limiter = applyLimiter;
      if (limiter == null) {
        replica.execute(task);
      } else {
        Thread.startVirtualThread(() -> {
          limiter.acquire(Math.max(1, unpacedEntryCount.getAndSet(0)));
          replica.execute(task);
        });
      }
    };
  }

  @Override
  public ReplicatedLog.Listener wrapListener(ReplicatedLog.Listener listener) {
    return new ObservingListener(listener);
  }

  /**
   * A reader may apply the old rate just after a change. Starting the new segment a millisecond
   * ahead keeps the clock monotonic.
   */
  private void changeClockRate(int rate) {
    long nowNanos = System.nanoTime();
    clockSegment =
        new ClockSegment(nowNanos, clockSegment.convertNanos(nowNanos + 1_000_000), rate);
  }

  private final class ObservingListener implements ReplicatedLog.Listener {
    private final ReplicatedLog.Listener delegate;
    private long windowStartNanos = System.nanoTime();
    private int windowEntryCount;

    ObservingListener(ReplicatedLog.Listener delegate) {
      this.delegate = delegate;
    }

    @Override
    public void onCommitted(List<CommittedEntry> entries) {
      if (applyLimiter != null) {
        unpacedEntryCount.addAndGet(entries.size());
      }
      windowEntryCount += entries.size();
      long elapsedNanos = System.nanoTime() - windowStartNanos;
      if (elapsedNanos >= RATE_WINDOW_NANOS) {
        entriesPerSecond = Math.max(1, windowEntryCount * 1e9 / elapsedNanos);
        windowStartNanos += elapsedNanos;
        windowEntryCount = 0;
      }
      lastEntry = entries.getLast().bytes();
      delegate.onCommitted(entries);
    }

    @Override
    public void onBacklogged(long index, ByteString entry) {
      delegate.onBacklogged(index, entry);
    }

    @Override
    public void onLeadershipAcquired(long term, long epoch) {
      leaderTerm = term;
      delegate.onLeadershipAcquired(term, epoch);
    }

    @Override
    public void onLeadershipLost(long term) {
      leaderTerm = 0;
      delegate.onLeadershipLost(term);
    }

    @Override
    public void onMembersChanged(List<Member> members) {
      delegate.onMembersChanged(members);
    }

    @Override
    public CompletableFuture<SnapshotContent> captureSnapshot(long index) {
      return delegate
          .captureSnapshot(index)
          .thenApply(writer ->
              output -> {
                var stopwatch = Stopwatch.createStarted();
                writer.writeTo(output);
                lastSnapshotMillis = stopwatch.elapsed().toMillis();
                snapshotCount.incrementAndGet();
              });
    }

    @Override
    public SnapshotParser createSnapshotParser() {
      return delegate.createSnapshotParser();
    }
  }
}
