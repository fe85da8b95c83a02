package dev.tiller.server.network;

import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.LinkFilter;
import dev.tiller.protocol.transport.LinkStatistics;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.jvm.ComponentThread;
import dev.tiller.server.log.driver.LogEnvironment;
import dev.tiller.server.log.driver.RaftLog;
import dev.tiller.server.log.driver.RaftLogOptions;
import dev.tiller.server.log.driver.ReplicatedLog;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.storage.FrameCounter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link RaftLog} on real threads and sockets. The consensus core runs on the event loop of
 * the peer connections, so a message reaches it, and its answer leaves, without a thread hand-off.
 */
public final class LogRunner implements LogEnvironment, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(LogRunner.class);

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  /** Receives what peers send beside the log's own traffic, on the event loop. */
  public interface MessageReceiver {
    void onMessage(int serverId, PeerMessage message);

    /** Messages in either direction may have been lost. */
    void onDisconnected(int serverId);

    /** See {@link PeerMesh.Receiver#onConnected}. */
    default void onConnected(int serverId) {}

    /** See {@link PeerMesh.Receiver#onConnectionChanged}. */
    default void onConnectionChanged(int serverId) {}

    /** Called after each tick of the log. */
    default void onTick() {}
  }

  private final PeerMesh mesh;
  private final FrameCounter frameCounter;
  private final Executor applyExecutor;
  private final Executor consensusExecutor;
  private final Consumer<String> onFailure;
  private final Map<LogThread, ComponentThread> threads = new EnumMap<>(LogThread.class);
  private final ComponentThread decoderThread =
      new ComponentThread("peer-decoder", (_, error) -> reportFailure("peer-decoder", error));
  private final RaftLog log;

  /** {@code onFailure} gets the reason why the server must exit. */
  public LogRunner(
      RaftLogOptions options,
      FrameCounter frameCounter,
      TlsContext tls,
      LinkFilter linkFilter,
      ReplicatedLog.Listener listener,
      Executor applyExecutor,
      Consumer<String> onFailure) {
    this.applyExecutor = applyExecutor;
    this.onFailure = onFailure;
    this.frameCounter = frameCounter;
    mesh = new PeerMesh(options.self(), tls, linkFilter, frameCounter, decoderThread);
    Executor eventLoop = mesh.getExecutor();
    consensusExecutor = task -> eventLoop.execute(() -> runGuarded(task));
    for (LogThread thread :
        List.of(LogThread.WRITER, LogThread.SEGMENTS, LogThread.ALLOCATOR, LogThread.SNAPSHOTS)) {
      String name = "log-" + thread.name().toLowerCase(Locale.ROOT);
      threads.put(thread, new ComponentThread(name, (_, error) -> reportFailure(name, error)));
    }
    log = new RaftLog(options, this, listener);
  }

  public RaftLog getLog() {
    return log;
  }

  /** Opens the files and binds {@code address}. Recovery and replay continue in the background. */
  public void start(InetSocketAddress address, MessageReceiver receiver) throws IOException {
    threads.values().forEach(ComponentThread::start);
    decoderThread.start();
    log.start();
    mesh.start(
        address,
        new PeerMesh.Receiver() {
          @Override
          public void onFrame(Peer sender, PeerFrame frame) {
            runGuarded(() -> {
              PeerMessage message = log.receiveFrame(sender, frame);
              if (message != null) {
                receiver.onMessage(sender.getId(), message);
              }
            });
          }

          @Override
          public void onDisconnected(Peer peer) {
            runGuarded(() -> {
              if (log.handleDisconnection(peer)) {
                receiver.onDisconnected(peer.getId());
              }
            });
          }

          @Override
          public void onConnected(Peer peer) {
            runGuarded(() -> receiver.onConnected(peer.getId()));
          }

          @Override
          public void onConnectionChanged(Peer peer) {
            runGuarded(() -> receiver.onConnectionChanged(peer.getId()));
          }

          @Override
          public void onMemoryRestored(Peer witness) {
            runGuarded(() -> log.reportRestoredMemory(witness.getId(), frameCounter::replaceKey));
          }
        },
        () ->
            runGuarded(() -> {
              log.handleTick();
              receiver.onTick();
            }));
  }

  /** Call it on the event loop. */
  public LinkStatistics readLinkStatistics(int serverId) {
    Peer peer = log.findPeer(serverId);
    return peer == null ? LinkStatistics.NONE : mesh.readStatistics(peer);
  }

  /** Closes the connections at once, and gives up on the files if the disk has stalled. */
  @Override
  public void close() {
    var stopped = log.stop();
    mesh.close();
    stopped.completeOnTimeout(null, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    threads.values().forEach(ComponentThread::stop);
    decoderThread.stop();
  }

  @Override
  public long readNanos() {
    return System.nanoTime();
  }

  @Override
  public long readWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Executor getExecutor(LogThread thread) {
    return switch (thread) {
      case CONSENSUS -> consensusExecutor;
      case APPLY -> applyExecutor;
      case WRITER, SEGMENTS, ALLOCATOR, SNAPSHOTS -> Objects.requireNonNull(threads.get(thread));
    };
  }

  @Override
  public void sendFrame(Peer receiver, PeerFrame frame) {
    mesh.sendFrame(receiver, frame);
  }

  @Override
  public void failServer(String reason) {
    onFailure.accept(reason);
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      // The core may be inconsistent, so it must send nothing further.
      log.abort();
      reportFailure("consensus", e);
    }
  }

  private void reportFailure(String threadName, Throwable error) {
    logger.error("the {} thread failed", threadName, error);
    failServer("the %s thread failed: %s".formatted(threadName, error));
  }
}
