package dev.tiller.server.replica;

import com.google.protobuf.ByteString;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.core.state.snapshot.SnapshotReader;
import dev.tiller.server.log.driver.ReplicatedLog.SnapshotParser;
import java.io.IOException;

/** Parses one snapshot for a {@link Replica}. */
public final class SnapshotDecoder implements SnapshotParser {
  private final Replica replica;
  private final SnapshotReader reader;

  public SnapshotDecoder(Replica replica, ListMapper mapper) {
    this.replica = replica;
    reader = new SnapshotReader(mapper);
  }

  @Override
  public void addBytes(ByteString bytes) throws IOException {
    reader.addBytes(bytes);
  }

  @Override
  public Runnable finishSnapshot() throws IOException {
    Snapshot snapshot = reader.finishSnapshot();
    return () -> replica.installSnapshot(snapshot);
  }
}
