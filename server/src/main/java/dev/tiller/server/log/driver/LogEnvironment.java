package dev.tiller.server.log.driver;

import dev.tiller.raft.model.Peer;
import dev.tiller.server.log.model.PeerFrame;
import java.util.concurrent.Executor;

/** The clocks, threads and network on which a {@link RaftLog} runs. Thread-safe. */
public interface LogEnvironment {
  /** Each is a serial, first-in first-out executor. */
  enum LogThread {
    /** Runs the consensus core, and never blocks. It is also the thread that receives frames. */
    CONSENSUS,
    /** Appends to the log, and stores the term and vote. */
    WRITER,
    /** Reads old entries, and deletes segments. */
    SEGMENTS,
    /** Creates the next segment, whose writes and syncs would otherwise stall a replay. */
    ALLOCATOR,
    /** Writes, sends, receives and loads snapshots. A task may take seconds. */
    SNAPSHOTS,
    /** Calls the listener. */
    APPLY
  }

  /** Reads a monotonic clock. */
  long readNanos();

  long readWallMillis();

  /** An exception that escapes a task is a local failure: the server must exit. */
  Executor getExecutor(LogThread thread);

  /** Sends to the id and address of {@code receiver}. Never blocks, and may drop the frame. */
  void sendFrame(Peer receiver, PeerFrame frame);

  /** Ends the server, which cannot continue. */
  void failServer(String reason);
}
