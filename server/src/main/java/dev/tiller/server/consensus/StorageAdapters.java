package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.tiller.server.consensus.storage.DataDirectory;
import dev.tiller.server.consensus.storage.SegmentedLog;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Presents a {@link DataDirectory} as JRaft's storage. An I/O error completes {@code failure}, and
 * no write follows a failed one.
 */
final class StorageAdapters implements JRaftServiceFactory {
  private interface Write {
    void run() throws IOException;
  }

  private final DataDirectory storage;
  private final SnapshotStorage snapshotStorage;
  private final PeerId self;
  private final CompletableFuture<Throwable> failure;
  private volatile boolean hasWriteFailed;

  StorageAdapters(
      DataDirectory storage,
      SnapshotStorage snapshotStorage,
      PeerId self,
      CompletableFuture<Throwable> failure) {
    this.storage = storage;
    this.snapshotStorage = snapshotStorage;
    this.self = self;
    this.failure = failure;
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return new LogAdapter(storage.getLog());
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return snapshotStorage;
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return new MetadataAdapter();
  }

  /** Required by JRaft, and unused: the segments have their own format. */
  @Override
  public LogEntryCodecFactory createLogEntryCodecFactory() {
    return LogEntryV2CodecFactory.getInstance();
  }

  private boolean runWrite(Write write) {
    if (hasWriteFailed) {
      return false;
    }
    try {
      write.run();
      return true;
    } catch (IOException | RuntimeException e) {
      hasWriteFailed = true;
      failure.complete(e);
      return false;
    }
  }

  private final class LogAdapter implements LogStorage {
    private final SegmentedLog log;

    LogAdapter(SegmentedLog log) {
      this.log = log;
    }

    @Override
    public boolean init(LogStorageOptions options) {
      log.listConfigurations().forEach(options.getConfigurationManager()::add);
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public long getFirstLogIndex() {
      return log.getFirstIndex();
    }

    @Override
    public long getLastLogIndex() {
      return log.getLastPosition().getIndex();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
      try {
        return log.readEntry(index);
      } catch (IOException e) {
        failure.complete(e);
        return null;
      }
    }

    @Override
    @Deprecated
    public long getTerm(long index) {
      LogEntry entry = getEntry(index);
      return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
      return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
      return runWrite(() -> log.appendEntries(entries)) ? entries.size() : 0;
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
      return runWrite(() -> log.truncatePrefix(firstIndexKept));
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
      return runWrite(() -> log.truncateSuffix(lastIndexKept));
    }

    @Override
    public boolean reset(long nextLogIndex) {
      return runWrite(() -> log.resetToIndex(nextLogIndex));
    }
  }

  private final class MetadataAdapter implements RaftMetaStorage {
    @Override
    public boolean init(RaftMetaStorageOptions options) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public long getTerm() {
      return storage.getMetadata().get().getTerm();
    }

    @Override
    public PeerId getVotedFor() {
      String votedFor = storage.getMetadata().get().getVotedFor();
      return votedFor.isEmpty() ? PeerId.emptyPeer() : PeerId.parsePeer(votedFor);
    }

    @Override
    public boolean setTerm(long term) {
      return runWrite(() -> storage.getMetadata().advanceTerm(term));
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
      return setTermAndVotedFor(getTerm(), candidate);
    }

    /**
     * Every candidacy passes through here, including those that skip the pre-vote, and JRaft
     * abandons it on false. A log below the floor must not campaign.
     */
    @Override
    public boolean setTermAndVotedFor(long term, PeerId candidate) {
      String votedFor = candidate.isEmpty() ? "" : candidate.toString();
      return runWrite(() ->
          storage
              .getMetadata()
              .updateMetadata(stored -> stored.setTerm(term).setVotedFor(votedFor)))
          && !(candidate.equals(self) && storage.isBelowFloor());
    }
  }
}
