package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tiller.server.consensus.model.RaftFrame;
import dev.tiller.server.consensus.model.ReadSnapshotRequest;
import dev.tiller.server.consensus.storage.FileContent;
import dev.tiller.server.consensus.storage.Memberships;
import dev.tiller.server.consensus.storage.SnapshotStore;
import dev.tiller.server.consensus.storage.SnapshotStore.Snapshot;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Presents a {@link SnapshotStore} as JRaft's snapshot storage. A snapshot is one file, so JRaft's
 * methods for lists of files are unused.
 */
final class SnapshotAdapter implements SnapshotStorage {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotAdapter.class);

  private static final long CHUNK_TIMEOUT_MILLIS = 30_000;

  private final SnapshotStore store;
  private final RaftNetwork network;
  private final Executor blockingExecutor;
  private final PeerId self;

  SnapshotAdapter(
      SnapshotStore store, RaftNetwork network, Executor blockingExecutor, PeerId self) {
    this.store = store;
    this.network = network;
    this.blockingExecutor = blockingExecutor;
    this.self = self;
  }

  @Override
  public SnapshotWriter create() {
    return new Writer();
  }

  @Override
  public @Nullable SnapshotReader open() {
    Snapshot latest = store.getLatest();
    return latest == null ? null : new Reader(latest);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    int separator = uri.indexOf('@');
    var download =
        new Download(
            PeerId.parsePeer(uri.substring(separator + 1)).getEndpoint(),
            Long.parseLong(uri.substring(0, separator)));
    download.start();
    return download;
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException("JRaft uses startToCopyFrom");
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    return false;
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {}

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {}

  /** Publishes its file on close, unless JRaft has set an error. */
  final class Writer extends SnapshotWriter {
    private volatile @Nullable Snapshot pending;

    void writeFile(FileContent body) throws IOException {
      pending = store.writeSnapshot(Memberships.fromSnapshotMeta(getCurrentMeta()), body);
    }

    @Override
    public void close() throws IOException {
      Snapshot written = pending;
      if (written != null && isOk()) {
        store.publishSnapshot(written);
      } else if (written != null) {
        store.abandonSnapshot(written);
      }
    }

    @Override
    public void close(boolean keepDataOnError) throws IOException {
      close();
    }

    @Override
    public boolean saveMeta(SnapshotMeta meta) {
      return true;
    }

    @Override
    public boolean addFile(String fileName, Message fileMeta) {
      return false;
    }

    @Override
    public boolean removeFile(String fileName) {
      return false;
    }

    @Override
    public String getPath() {
      return "";
    }

    @Override
    public Set<String> listFiles() {
      return Set.of();
    }

    @Override
    public @Nullable Message getFileMeta(String fileName) {
      return null;
    }

    @Override
    public boolean init(Void options) {
      return true;
    }

    @Override
    public void shutdown() {}
  }

  final class Reader extends SnapshotReader {
    private final Snapshot snapshot;

    private Reader(Snapshot snapshot) {
      this.snapshot = snapshot;
    }

    InputStream openBody() throws IOException {
      return store.openBody(snapshot);
    }

    @Override
    public SnapshotMeta load() {
      return Memberships.toSnapshotMeta(snapshot.descriptor());
    }

    @Override
    public String generateURIForCopy() {
      return snapshot.getIndex() + "@" + self;
    }

    @Override
    public String getPath() {
      return snapshot.file().toString();
    }

    @Override
    public Set<String> listFiles() {
      return Set.of();
    }

    @Override
    public @Nullable Message getFileMeta(String fileName) {
      return null;
    }

    @Override
    public boolean init(Void options) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public void close() {}
  }

  /** Pulls the leader's file on this server's own connection, where it delays no heartbeat. */
  private final class Download extends SnapshotCopier {
    private final Endpoint source;
    private final long index;
    private final CompletableFuture<ByteString> cancellation = new CompletableFuture<>();
    private final CountDownLatch finished = new CountDownLatch(1);

    Download(Endpoint source, long index) {
      this.source = source;
      this.index = index;
    }

    @Override
    public void start() {
      blockingExecutor.execute(this::downloadFile);
    }

    @Override
    public void cancel() {
      cancellation.cancel(false);
    }

    @Override
    public void join() throws InterruptedException {
      finished.await();
    }

    @Override
    public @Nullable SnapshotReader getReader() {
      return isOk() ? new Reader(Objects.requireNonNull(store.getLatest())) : null;
    }

    @Override
    public void close() {}

    /** The leader repeats a failed installation, so an error is no failure of this server. */
    private void downloadFile() {
      try {
        store.publishSnapshot(store.downloadSnapshot(this::copyChunks));
      } catch (IOException | CompletionException | CancellationException e) {
        logger.warn(
            "cannot download snapshot: index={} source={}: {}", index, source, e.toString());
        setError(RaftError.EAGAIN, "cannot download the snapshot");
      } finally {
        finished.countDown();
      }
    }

    private void copyChunks(OutputStream output) throws IOException {
      long offset = 0;
      CompletableFuture<ByteString> nextChunk = requestChunk(offset);
      while (true) {
        ByteString chunk = cancellation.applyToEither(nextChunk, bytes -> bytes).join();
        if (chunk.isEmpty()) {
          return;
        }
        offset += chunk.size();
        nextChunk = requestChunk(offset);
        chunk.writeTo(output);
      }
    }

    private CompletableFuture<ByteString> requestChunk(long offset) {
      return network.sendRequest(
          source,
          RaftFrame.Type.READ_SNAPSHOT,
          ReadSnapshotRequest.newBuilder().setIndex(index).setOffset(offset).build(),
          CHUNK_TIMEOUT_MILLIS);
    }
  }
}
