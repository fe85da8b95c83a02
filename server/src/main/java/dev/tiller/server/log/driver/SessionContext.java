package dev.tiller.server.log.driver;

import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import dev.tiller.server.log.storage.DataDirectory;
import java.io.IOException;
import java.util.function.Consumer;

/** What the parts of one {@link RaftSession} share. Its tasks do nothing once the session ends. */
final class SessionContext {
  /** A task that uses the disk. */
  interface DiskTask {
    void run() throws IOException;
  }

  final LogEnvironment environment;
  final DataDirectory storage;
  final PeerDirectory directory;
  final ListenerFeed feed;
  private final Runnable afterInput;
  private final Consumer<IOException> onFailure;
  private volatile boolean isEnded;

  /** Both callbacks run on the consensus thread. */
  SessionContext(
      LogEnvironment environment,
      DataDirectory storage,
      PeerDirectory directory,
      ListenerFeed feed,
      Runnable afterInput,
      Consumer<IOException> onFailure) {
    this.environment = environment;
    this.storage = storage;
    this.directory = directory;
    this.feed = feed;
    this.afterInput = afterInput;
    this.onFailure = onFailure;
  }

  long readNanos() {
    return environment.readNanos();
  }

  void endSession() {
    isEnded = true;
  }

  void runOnConsensus(Runnable task) {
    environment
        .getExecutor(LogThread.CONSENSUS)
        .execute(() -> {
          if (!isEnded) {
            task.run();
            afterInput.run();
          }
        });
  }

  /** An exception of {@code task} ends the session. */
  void runOnDisk(LogThread thread, DiskTask task) {
    environment
        .getExecutor(thread)
        .execute(() -> {
          try {
            if (!isEnded) {
              task.run();
            }
          } catch (IOException e) {
            runOnConsensus(() -> onFailure.accept(e));
          }
        });
  }
}
