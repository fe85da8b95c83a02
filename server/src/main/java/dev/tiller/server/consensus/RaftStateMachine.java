package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.tiller.server.consensus.model.Membership;
import dev.tiller.server.consensus.storage.Memberships;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes JRaft's callbacks, which run on its apply thread, to the {@link ListenerFeed}. */
final class RaftStateMachine extends StateMachineAdapter {
  private static final Logger logger = LoggerFactory.getLogger(RaftStateMachine.class);

  /** JRaft installs no snapshot while it saves one. */
  private static final int CAPTURE_TIMEOUT_SECONDS = 30;

  /** The listener refused a snapshot whose checksum is valid. */
  static final class SnapshotRefusedException extends Exception {
    private static final long serialVersionUID = 1;

    SnapshotRefusedException(String file, Exception cause) {
      super("cannot load %s: %s".formatted(file, cause), cause);
    }
  }

  private final RaftNode node;
  private final ListenerFeed feed;
  private final OutboundRpc outbound;
  private final Executor blockingExecutor;
  private final CompletableFuture<Throwable> failure;
  private long lastDataIndex;

  RaftStateMachine(
      RaftNode node,
      ListenerFeed feed,
      OutboundRpc outbound,
      Executor blockingExecutor,
      CompletableFuture<Throwable> failure) {
    this.node = node;
    this.feed = feed;
    this.outbound = outbound;
    this.blockingExecutor = blockingExecutor;
    this.failure = failure;
  }

  @Override
  public void onApply(Iterator entries) {
    outbound.scheduleCommitNotice();
    deliverMembers(entries.getIndex() - 1);
    try {
      for (; entries.hasNext() && !failure.isDone(); entries.next()) {
        ByteBuffer data = entries.getData();
        byte[] entry = new byte[data.remaining()];
        data.get(data.position(), entry);
        feed.deliverEntry(entries.getIndex(), entry);
        lastDataIndex = entries.getIndex();
      }
    } catch (RuntimeException | Error e) {
      failure.complete(e);
    }
    if (failure.isDone()) {
      entries.setErrorAndRollback(1, new Status(RaftError.ESTOP, "the node is stopping"));
    }
  }

  /** JRaft reports neither learners nor every change, so the configuration is read from its log. */
  void deliverMembers(long appliedIndex) {
    if (appliedIndex == lastDataIndex || failure.isDone()) {
      return;
    }
    ConfigurationEntry configuration = node.getLogManager().getConfiguration(appliedIndex);
    if (configuration.isStable() && !configuration.isEmpty()) {
      feed.deliverMembers(RaftMembers.toMembers(configuration.getConf()), appliedIndex);
    }
  }

  /**
   * JRaft resumes the same term after a failed transfer, when entries that were proposed before the
   * loss may still commit. A new election gives the listener a clean start.
   */
  @Override
  public void onLeaderStart(long term) {
    if (failure.isDone()) {
      return;
    }
    if (!feed.grantLeadership(term)) {
      blockingExecutor.execute(() -> {
        node.advanceTerm(term + 1);
        node.startElection();
      });
    }
  }

  @Override
  public void onLeaderStop(Status status) {
    feed.revokeLeadership();
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    long index = writer.getCurrentMeta().getLastIncludedIndex();
    CompletableFuture<ReplicatedLog.SnapshotWriter> capture = feed.captureSnapshot(index);
    blockingExecutor.execute(() -> done.run(writeSnapshot(index, capture, writer)));
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    long index = reader.load().getLastIncludedIndex();
    if (feed.needsSnapshot(index)) {
      try (InputStream body = ((SnapshotAdapter.Reader) reader).openBody()) {
        feed.deliverSnapshot(index, body);
      } catch (IOException | RuntimeException e) {
        failure.complete(new SnapshotRefusedException(reader.getPath(), e));
        return false;
      }
    }
    Membership membership = Memberships.fromSnapshotMeta(reader.load()).getMembership();
    if (membership.getOldVotersCount() == 0) {
      feed.deliverMembers(RaftMembers.toMembers(Memberships.toConfiguration(membership)), index);
    }
    return true;
  }

  @Override
  public void onError(RaftException error) {
    failure.complete(error);
  }

  private Status writeSnapshot(
      long index, CompletableFuture<ReplicatedLog.SnapshotWriter> capture, SnapshotWriter writer) {
    try {
      CompletableFuture.anyOf(capture, failure).get(CAPTURE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      ((SnapshotAdapter.Writer) writer).writeFile(capture.resultNow()::writeTo);
      return Status.OK();
    } catch (IOException
        | ExecutionException
        | InterruptedException
        | TimeoutException
        | RuntimeException e) {
      logger.warn("abandoned a snapshot and kept the log: index={}: {}", index, e.toString());
      return new Status(RaftError.ECANCELED, "the snapshot was abandoned");
    }
  }
}
