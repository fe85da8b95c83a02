package dev.tiller.server.log.driver;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.Member;
import dev.tiller.core.state.RandomAccessBytes;
import dev.tiller.server.log.driver.ReplicatedLog.SnapshotParser;
import dev.tiller.server.log.storage.SnapshotContent;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A state machine whose state is the list of values, which are the first 8 bytes of entries. */
final class RecordingListener implements ReplicatedLog.Listener {
  final List<String> contractViolations = new CopyOnWriteArrayList<>();
  final AtomicInteger loadCount = new AtomicInteger();
  final AtomicInteger captureCount = new AtomicInteger();
  volatile List<Member> members = List.of();
  volatile long leaderTerm;
  volatile Runnable beforeApply = () -> {};
  volatile Runnable beforeLoad = () -> {};
  volatile boolean refusesSnapshots;
  volatile int snapshotPaddingBytes;

  private final List<Long> values = new ArrayList<>();
  private final Set<Long> valueSet = new HashSet<>();
  private long lastIndex;
  private long lastLedTerm;

  static byte[] encodeSnapshot(List<Long> values) {
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + values.size() * Long.BYTES);
    bytes.putInt(values.size());
    values.forEach(bytes::putLong);
    return bytes.array();
  }

  synchronized List<Long> getValues() {
    return List.copyOf(values);
  }

  synchronized boolean containsValue(long value) {
    return valueSet.contains(value);
  }

  synchronized long getLastIndex() {
    return lastIndex;
  }

  @Override
  public void onCommitted(List<CommittedEntry> entries) {
    entries.forEach(entry -> recordEntry(entry.index(), entry.bytes()));
  }

  private void recordEntry(long index, byte[] entry) {
    beforeApply.run();
    synchronized (this) {
      if (index <= lastIndex) {
        contractViolations.add("index %d follows index %d".formatted(index, lastIndex));
      }
      lastIndex = index;
      values.add(ByteBuffer.wrap(entry).getLong());
      valueSet.add(values.getLast());
    }
  }

  @Override
  public void onLeadershipAcquired(long term, long epoch) {
    if (term <= lastLedTerm || leaderTerm != 0) {
      contractViolations.add("acquired term %d after term %d".formatted(term, lastLedTerm));
    }
    lastLedTerm = term;
    leaderTerm = term;
  }

  @Override
  public void onLeadershipLost(long term) {
    if (term != leaderTerm) {
      contractViolations.add("lost term %d while leading term %d".formatted(term, leaderTerm));
    }
    leaderTerm = 0;
  }

  @Override
  public void onMembersChanged(List<Member> newMembers) {
    members = newMembers;
  }

  @Override
  public CompletableFuture<SnapshotContent> captureSnapshot(long index) {
    captureCount.incrementAndGet();
    List<Long> captured = getValues();
    return CompletableFuture.completedFuture(output -> {
      var data = new DataOutputStream(output);
      data.write(encodeSnapshot(captured));
      data.write(new byte[snapshotPaddingBytes]);
    });
  }

  @Override
  public SnapshotParser createSnapshotParser() {
    beforeLoad.run();
    return stored -> {
      ByteString body = ByteString.EMPTY;
      for (RandomAccessBytes file : stored.files()) {
        byte[] bytes = new byte[(int) file.getSize()];
        file.copyTo(0, bytes, bytes.length);
        file.close();
        body = body.concat(ByteString.copyFrom(bytes));
      }
      return readSnapshot(body.newInput());
    };
  }

  private Runnable readSnapshot(InputStream input) throws IOException {
    if (refusesSnapshots) {
      refusesSnapshots = false;
      throw new IOException("the test refuses this snapshot");
    }
    var data = new DataInputStream(input);
    var loaded = new ArrayList<Long>();
    for (int count = data.readInt(); count > 0; count--) {
      loaded.add(data.readLong());
    }
    return () -> replaceValues(loaded);
  }

  private synchronized void replaceValues(List<Long> loaded) {
    values.clear();
    values.addAll(loaded);
    valueSet.clear();
    valueSet.addAll(loaded);
    // The snapshot with which the cluster is founded is empty, and does not count.
    loadCount.addAndGet(loaded.isEmpty() ? 0 : 1);
  }
}
