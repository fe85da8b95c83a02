package dev.tiller.server;

import dev.tiller.protocol.clock.KernelClocks;
import dev.tiller.protocol.transport.LinkFilter;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.log.driver.ReplicatedLog;
import dev.tiller.server.log.storage.Disk;
import dev.tiller.server.log.storage.DiskHook;
import dev.tiller.server.log.storage.LocalDisk;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Seams for fault tests. No configuration or endpoint reaches them; the defaults do nothing. */
public interface ServerHooks {
  ServerHooks NONE = new ServerHooks() {};

  /** The replica's monotonic clock. */
  default long readNanos() {
    return System.nanoTime();
  }

  /** The clock by which the replica attests that leases have ended. */
  default long readRawNanos() {
    return KernelClocks.readRawNanos();
  }

  /** The replica's wall clock. */
  default long readWallMillis() {
    return System.currentTimeMillis();
  }

  /** Applies to the peer and worker ports, but not to HTTP. */
  default LinkFilter getLinkFilter() {
    return LinkFilter.NONE;
  }

  default DiskHook getDiskHook() {
    return DiskHook.NONE;
  }

  /** Returns the disk that the log uses. */
  default Disk wrapDisk(Disk disk) {
    return disk;
  }

  /** Returns the volatile directory whose loss tells the log that the machine has rebooted. */
  default Path getMarkDirectory() {
    return LocalDisk.DEFAULT_MARK_DIRECTORY;
  }

  /** Returns the executor on which the log calls its listener. It must use {@code replica}. */
  default Executor wrapApplyExecutor(Executor replica) {
    return replica;
  }

  /** Returns the listener that the log calls. */
  default ReplicatedLog.Listener wrapListener(ReplicatedLog.Listener listener) {
    return listener;
  }

  /** Returns what is sent to {@code serverId} instead of {@code message}, or null to drop it. */
  default @Nullable PeerMessage filterPeerMessage(int serverId, PeerMessage message) {
    return message;
  }
}
