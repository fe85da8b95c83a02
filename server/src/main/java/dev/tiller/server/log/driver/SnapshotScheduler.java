package dev.tiller.server.log.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.core.model.Member;
import dev.tiller.raft.RaftCore;
import dev.tiller.raft.RaftStatus.FollowerStatus;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import dev.tiller.server.log.storage.SegmentedLog;
import dev.tiller.server.log.storage.SnapshotContent;
import dev.tiller.server.log.storage.StoredSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes snapshots and shortens the log, as a {@link CompactionPolicy} prescribes. */
final class SnapshotScheduler {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotScheduler.class);

  /** Small entries take long to replay before they fill {@code minLogBytes}. */
  private static final int MAX_REPLAY_ENTRY_COUNT = 10_000;

  private static final int MAX_CAUGHT_UP_BACKLOG = 500;

  // The log covers two intervals between snapshots, so a slowly growing one needs them too.
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(30_000);
  private static final long MIN_INTERVAL_LOG_BYTES = 3 << 19;

  private record EarlierSnapshot(long index, long storedNanos) {}

  private final SessionContext context;
  private final RaftCore core;
  private final SnapshotSender sender;
  private final CompactionPolicy policy;
  private final int serverId;
  private final long startNanos;
  private boolean isRequested;
  private boolean isRunning;
  private long earliestStartNanos;
  private long lastSnapshotNanos;
  private long storedIndex;

  /** The replaced snapshots up to which the log has yet to be deleted, oldest first. */
  private final Deque<EarlierSnapshot> earlierSnapshots = new ArrayDeque<>();

  SnapshotScheduler(
      SessionContext context, RaftCore core, SnapshotSender sender, RaftLogOptions options) {
    this.context = context;
    this.core = core;
    this.sender = sender;
    policy = options.compaction();
    serverId = options.self().getId();
    startNanos = context.readNanos();
    earliestStartNanos = startNanos;
    // Restarts must not postpone the next snapshot.
    lastSnapshotNanos =
        convertToNanos(context.storage.getSnapshotWallMillis(), policy.minInterval());
    storedIndex = context.storage.getSnapshots().getLatest().getIndex();
    // Nor the deletion of the log. The segments stand in for the snapshots of earlier processes.
    context
        .storage
        .getPrefixWallMillisByIndex()
        .forEach((index, wallMillis) ->
            earlierSnapshots.add(
                new EarlierSnapshot(index, convertToNanos(wallMillis, policy.getRetention()))));
  }

  /** Returns a time of the monotonic clock, at most {@code maxAge} before the start. */
  private long convertToNanos(long wallMillis, Duration maxAge) {
    long ageMillis = context.environment.readWallMillis() - wallMillis;
    return startNanos - MILLISECONDS.toNanos(Math.clamp(ageMillis, 0, maxAge.toMillis()));
  }

  void requestSnapshot() {
    isRequested = true;
  }

  /** The core and the listener must have applied the same entries. */
  void startSnapshotIfDue(long backlogEntryCount, long nowNanos) {
    compactLogIfDue(nowNanos);
    StoredSnapshot latest = context.storage.getSnapshots().getLatest();
    long index = context.feed.getDeliveredIndex();
    if (isRunning || nowNanos - earliestStartNanos < 0 || index <= latest.getIndex()) {
      return;
    }
    long logBytes = context.storage.getLog().countBytesAfter(latest.getIndex());
    // A snapshot in the middle of the replay would be old when it is written.
    boolean isReplaying =
        nowNanos - startNanos < policy.getRetention().toNanos()
            && backlogEntryCount > MAX_CAUGHT_UP_BACKLOG;
    boolean isDue =
        (logBytes >= Math.max(policy.minLogBytes(), latest.ownBytes() / 2)
                || index - latest.getIndex() >= MAX_REPLAY_ENTRY_COUNT
                || (logBytes >= MIN_INTERVAL_LOG_BYTES
                    && nowNanos - lastSnapshotNanos >= MAX_INTERVAL_NANOS))
            && nowNanos - lastSnapshotNanos >= policy.minInterval().toNanos()
            && !isReplaying
            && isOwnSlot();
    // A peer that is fetching the latest snapshot needs that file, and the log after it.
    if (logBytes >= policy.maxLogBytes()
        || ((isDue || isRequested || sender.isAwaited(index)) && !sender.deferSnapshot(nowNanos))) {
      startSnapshot(core.describeSnapshot(index));
    }
  }

  void onSnapshotStored(SnapshotInfo snapshot) {
    earlierSnapshots.add(new EarlierSnapshot(storedIndex, lastSnapshotNanos));
    lastSnapshotNanos = context.readNanos();
    storedIndex = snapshot.getPosition().getIndex();
    compactLogIfDue(lastSnapshotNanos);
    sender.onSnapshotStored();
  }

  /** Deletes the log up to each earlier snapshot that is older than the retention. */
  private void compactLogIfDue(long nowNanos) {
    while (!earlierSnapshots.isEmpty()) {
      EarlierSnapshot oldest = earlierSnapshots.getFirst();
      if ((nowNanos - oldest.storedNanos() < policy.getRetention().toNanos()
              || isNeededAfterFetch(oldest.index()))
          && context.storage.getLog().countBytesAfter(oldest.index()) < policy.maxLogBytes()) {
        return;
      }
      compactLog(earlierSnapshots.removeFirst().index());
    }
  }

  /**
   * Returns whether a follower that has fetched a snapshot here still receives the entries up to
   * {@code index}, and those are smaller than another snapshot.
   */
  private boolean isNeededAfterFetch(long index) {
    SegmentedLog log = context.storage.getLog();
    long snapshotBytes = context.storage.getSnapshots().getLatest().getTransferBytes();
    boolean isNeeded = false;
    for (FollowerStatus follower : core.getStatus().followers()) {
      long sentIndex = sender.getSentIndex(follower.peer());
      long heldIndex = Math.max(sentIndex, follower.matchIndex());
      if (follower.matchIndex() >= storedIndex) {
        sender.forgetSentIndex(follower.peer());
      }
      isNeeded |=
          sentIndex > 0
              && heldIndex < index
              && MILLISECONDS.toNanos(follower.silentMillis()) < policy.getRetention().toNanos()
              && log.countBytesAfter(heldIndex) - log.countBytesAfter(index) <= snapshotBytes;
    }
    return isNeeded;
  }

  private void compactLog(long index) {
    core.compactLog(index);
    context.runOnDisk(LogThread.SEGMENTS, () -> context.storage.getLog().truncatePrefix(index));
  }

  /** The wall clock only spreads the work; if clocks differ, snapshots may coincide. */
  private boolean isOwnSlot() {
    List<Member> voters = context.feed.getMembers().stream().filter(Member::getVoter).toList();
    long rank = voters.stream().filter(voter -> voter.getId() < serverId).count();
    int slotCount = Math.max(1, voters.size());
    long slot = context.environment.readWallMillis() / policy.staggerSlot().toMillis();
    return Math.floorMod(slot, slotCount) == rank % slotCount;
  }

  private void startSnapshot(SnapshotInfo info) {
    boolean wasRequested = isRequested;
    isRequested = false;
    isRunning = true;
    var _ =
        context
            .feed
            .captureSnapshot()
            .whenComplete((content, error) -> {
              if (error == null) {
                context.runOnDisk(
                    LogThread.SNAPSHOTS, () -> writeSnapshot(info, content, wasRequested));
              } else {
                context.runOnConsensus(() -> abandonSnapshot(error, wasRequested));
              }
            });
  }

  private void writeSnapshot(SnapshotInfo info, SnapshotContent content, boolean wasRequested) {
    try {
      context.storage.getSnapshots().writeSnapshot(info, content);
    } catch (IOException e) {
      context.runOnConsensus(() -> {
        // The entries that are kept only for followers may take the space that the snapshot needs.
        compactLog(Math.min(storedIndex, core.getStatus().durableIndex()));
        abandonSnapshot(e, wasRequested);
      });
      return;
    } catch (RuntimeException e) {
      // A record that has changed in memory can fail to encode. The scrubber then reloads it.
      logger.error("cannot encode the snapshot at index {}", info.getPosition().getIndex(), e);
      context.runOnConsensus(() -> abandonSnapshot(e, wasRequested));
      return;
    }
    context.runOnConsensus(() -> {
      isRunning = false;
      var _ = core.onSnapshotStored(info);
      onSnapshotStored(info);
    });
  }

  private void abandonSnapshot(Throwable cause, boolean wasRequested) {
    logger.info("abandoned a snapshot: {}", cause.getMessage());
    isRunning = false;
    isRequested |= wasRequested;
    earliestStartNanos = context.readNanos() + Timeouts.RETRY_NANOS;
    sender.refuseWaitingRequests("cannot take a snapshot: " + cause.getMessage());
  }
}
