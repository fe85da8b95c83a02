package dev.tiller.server;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.LinkFilter;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.log.driver.ReplicatedLog.Listener;
import dev.tiller.server.log.storage.DiskHook;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;

/** The partitions, lost messages and reboots of a {@link TestCluster}. */
final class TestFaults {
  /** Gets the receiver's id and a message of the replica, and returns whether to drop it. */
  volatile BiPredicate<Integer, PeerMessage> dropsMessage = (_, _) -> false;

  volatile boolean failsApply;
  volatile boolean blocksWorkers;

  /** The kinds of files whose writes fail on every server. */
  final Set<DiskHook.Target> fullTargets = ConcurrentHashMap.newKeySet();

  /** The kinds of files of which a write has failed. */
  final Set<DiskHook.Target> failedTargets = ConcurrentHashMap.newKeySet();

  /** Runs on the writing thread, before each write of any server's list of unrevoked tokens. */
  volatile Runnable beforeTokensWrite = () -> {};

  /** Is added to the monotonic clock of every server's node. */
  volatile long clockOffsetNanos;

  private final Path markRoot;
  private final Set<List<Integer>> cutLinks = ConcurrentHashMap.newKeySet();
  private final Set<Integer> stalledIds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> stallEnd = new CompletableFuture<>();
  private volatile long wallOffsetMillis;

  TestFaults(Path markRoot) {
    this.markRoot = markRoot;
  }

  Path getMarkDirectory(int serverId) {
    return markRoot.resolve(Integer.toString(serverId));
  }

  /** Removes the high-water mark of a stopped server, as a reboot of its machine does. */
  void loseMark(int serverId) throws IOException {
    MoreFiles.deleteDirectoryContents(getMarkDirectory(serverId));
  }

  void cutLinks(List<Integer> firstIds, List<Integer> secondIds) {
    firstIds.forEach(serverId -> cutLinksAt(serverId, secondIds));
    secondIds.forEach(serverId -> cutLinksAt(serverId, firstIds));
  }

  /** Drops both directions at the server {@code localId}, like a firewall on its machine. */
  void cutLinksAt(int localId, List<Integer> remoteIds) {
    remoteIds.forEach(remoteId -> cutLinks.add(List.of(localId, remoteId)));
  }

  void restoreLinksOf(int serverId) {
    cutLinks.removeIf(link -> link.contains(serverId));
  }

  void healNetwork() {
    cutLinks.clear();
  }

  /** Blocks the appends of the servers, but not their other writes. */
  void stallLogWrites(List<Integer> serverIds) {
    stalledIds.addAll(serverIds);
  }

  /** Fails the blocked appends, so that no disk gets their entries. */
  void discardStalledLogWrites() {
    stalledIds.clear();
    stallEnd.complete(null);
  }

  /** Sets the wall clock of every server, which keeps running. */
  void setWallTime(Instant time) {
    wallOffsetMillis = time.toEpochMilli() - System.currentTimeMillis();
  }

  ServerHooks createHooks(int serverId) {
    return new ServerHooks() {
      @Override
      public long readNanos() {
        return ServerHooks.super.readNanos() + clockOffsetNanos;
      }

      @Override
      public long readWallMillis() {
        return System.currentTimeMillis() + wallOffsetMillis;
      }

      @Override
      public Path getMarkDirectory() {
        return TestFaults.this.getMarkDirectory(serverId);
      }

      @Override
      public LinkFilter getLinkFilter() {
        return (sender, receiver) ->
            (blocksWorkers && sender instanceof Identity.Worker)
                || (sender instanceof Identity.Server(int senderId)
                    && receiver instanceof Identity.Server(int receiverId)
                    && cutLinks.contains(
                        List.of(serverId, senderId == serverId ? receiverId : senderId)));
      }

      @Override
      public Listener wrapListener(Listener listener) {
        return Reflection.newProxy(
            Listener.class,
            (_, method, arguments) -> {
              if (failsApply && method.getName().equals("onCommitted")) {
                throw new IllegalStateException("injected");
              }
              return method.invoke(listener, arguments);
            });
      }

      @Override
      public DiskHook getDiskHook() {
        return target -> {
          if (target == DiskHook.Target.UNREVOKED_TOKENS) {
            beforeTokensWrite.run();
          }
          if (fullTargets.contains(target)) {
            failedTargets.add(target);
            throw new IOException("No space left on device");
          }
          if (target == DiskHook.Target.LOG && stalledIds.contains(serverId)) {
            stallEnd.join();
            throw new IOException("Input/output error");
          }
        };
      }

      @Override
      public PeerMessage filterPeerMessage(int receiverId, PeerMessage message) {
        return dropsMessage.test(receiverId, message) ? null : message;
      }
    };
  }
}
