package dev.tiller.worker;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Joiner;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.FileSync;
import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.agent.HistoryStore;
import dev.tiller.worker.supervisor.WorkerDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the followed history in the worker's data directory, on a thread of its own. The file
 * names the cluster's CA, so a worker that joins another cluster follows that one's history.
 */
final class HistoryFile implements HistoryStore, Closeable {
  private static final Logger logger = LoggerFactory.getLogger(HistoryFile.class);
  private static final Pattern GATEWAY = Pattern.compile("([^,]+):(\\d+)");
  private static final Pattern CONTENT =
      Pattern.compile(
          "version=[12] ca=(\\p{XDigit}+) generation=(\\d+) term_mark=(-?\\d+) sequence=(\\d+)"
              + "(?: task_id_floor=(\\d+) former_id_base=(\\d+))? servers=(.*)\n");
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final Path file;
  private final String caHash;
  private final Thread writerThread =
      Thread.ofPlatform().name("history-writer").daemon().unstarted(this::writeChanges);

  // Guarded by this.
  private HistoryPosition position = HistoryPosition.getDefaultInstance();
  private List<GatewayAddress> gateways = List.of();
  private long formerIdBase;
  private boolean isDirty;
  private boolean isClosed;

  private HistoryFile(WorkerDirectory directory) throws IOException {
    file = getFile(directory);
    Path caFile = directory.getTlsDirectory().resolve(Credentials.CA_CERTIFICATE_FILE);
    caHash = Hashing.sha256().hashBytes(Files.readAllBytes(caFile)).toString();
    loadFile();
  }

  /** The worker must have enrolled. */
  static HistoryFile open(WorkerDirectory directory) throws IOException {
    var opened = new HistoryFile(directory);
    opened.writerThread.start();
    return opened;
  }

  /** Returns no servers unless the worker has enrolled. */
  static List<GatewayAddress> readGateways(WorkerDirectory directory) throws IOException {
    return Credentials.existIn(directory.getTlsDirectory())
        ? new HistoryFile(directory).getGateways()
        : List.of();
  }

  /** Forgets the followed history and its servers. The worker must have enrolled. */
  static void resetFile(WorkerDirectory directory) throws IOException {
    var stored = new HistoryFile(directory);
    stored.leaveHistory();
    PrivateFiles.writeString(stored.file, stored.formatContent());
  }

  private synchronized void leaveHistory() {
    formerIdBase = Longs.max(formerIdBase, position.getGeneration(), position.getTaskIdFloor());
    position = HistoryPosition.getDefaultInstance();
    gateways = List.of();
  }

  @Override
  public synchronized long getFormerIdBase() {
    return formerIdBase;
  }

  @Override
  public synchronized HistoryPosition getPosition() {
    return position;
  }

  @Override
  public synchronized void storePosition(HistoryPosition newPosition) {
    isDirty |= !newPosition.equals(position);
    position = newPosition;
    notifyAll();
  }

  @Override
  public synchronized List<GatewayAddress> getGateways() {
    return gateways;
  }

  @Override
  public synchronized void storeGateways(List<GatewayAddress> newGateways) {
    isDirty |= !newGateways.equals(gateways);
    gateways = newGateways;
    notifyAll();
  }

  /** Waits for the last write, unless the disk has stalled. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    Uninterruptibles.joinUninterruptibly(writerThread, CLOSE_TIMEOUT);
    writerThread.interrupt();
  }

  private static Path getFile(WorkerDirectory directory) {
    return directory.root().resolve("history");
  }

  private void loadFile() {
    try {
      if (Files.exists(file)) {
        FileSync.syncWithAncestors(file);
        Matcher fields = CONTENT.matcher(Files.readString(file));
        if (!fields.matches()) {
          throw new IOException("the content is not in format version 1 or 2");
        }
        position =
            HistoryPosition.newBuilder()
                .setGeneration(Long.parseLong(fields.group(2)))
                .setTermMarkId(Long.parseLong(fields.group(3)))
                .setSequence(Long.parseLong(fields.group(4)))
                .setTaskIdFloor(Long.parseLong(requireNonNullElse(fields.group(5), "0")))
                .build();
        formerIdBase = Long.parseLong(requireNonNullElse(fields.group(6), "0"));
        gateways =
            GATEWAY
                .matcher(fields.group(7))
                .results()
                .map(match -> new GatewayAddress(match.group(1), Integer.parseInt(match.group(2))))
                .toList();
        if (!fields.group(1).equals(caHash)) {
          leaveHistory();
        }
      }
    } catch (IOException | NumberFormatException e) {
      logger.warn(
          "cannot read {}, so the first server decides the history: {}", file, e.toString());
      leaveHistory();
    }
  }

  private synchronized String formatContent() {
    return "version=2 ca=%s generation=%s term_mark=%s sequence=%s task_id_floor=%s former_id_base=%s servers=%s\n"
        .formatted(
            caHash,
            position.getGeneration(),
            position.getTermMarkId(),
            position.getSequence(),
            position.getTaskIdFloor(),
            formerIdBase,
            Joiner.on(',').join(gateways));
  }

  private void writeChanges() {
    boolean isFailing = false;
    try {
      while (awaitChange()) {
        try {
          PrivateFiles.writeString(file, formatContent());
          isFailing = false;
        } catch (IOException e) {
          if (!isFailing) {
            logger.warn("cannot write {}; retrying: {}", file, e.toString());
          }
          isFailing = true;
          markDirty();
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException e) {
      logger.debug("closed before the last position was written to {}", file, e);
    }
  }

  private synchronized void markDirty() {
    isDirty = true;
  }

  /** Returns false once this is closed and has nothing to write. */
  private synchronized boolean awaitChange() throws InterruptedException {
    while (!isDirty && !isClosed) {
      wait();
    }
    boolean wasDirty = isDirty;
    isDirty = false;
    return wasDirty;
  }
}
