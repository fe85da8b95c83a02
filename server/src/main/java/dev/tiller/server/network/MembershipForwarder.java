package dev.tiller.server.network;

import dev.tiller.core.model.Member;
import dev.tiller.server.consensus.ReplicatedLog;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Passes the log's events to {@code delegate}, and its membership also to {@code network}. */
public record MembershipForwarder(ReplicatedLog.Listener delegate, ServerNetwork network)
    implements ReplicatedLog.Listener {
  @Override
  public void onMembersChanged(List<Member> members) {
    delegate.onMembersChanged(members);
    network.updateMembers(members);
  }

  @Override
  public void onCommitted(long index, byte[] entry) {
    delegate.onCommitted(index, entry);
  }

  @Override
  public void onLeadershipAcquired(long term) {
    delegate.onLeadershipAcquired(term);
  }

  @Override
  public void onLeadershipLost(long term) {
    delegate.onLeadershipLost(term);
  }

  @Override
  public CompletableFuture<ReplicatedLog.SnapshotWriter> captureSnapshot(long index) {
    return delegate.captureSnapshot(index);
  }

  @Override
  public void loadSnapshot(InputStream input) throws IOException {
    delegate.loadSnapshot(input);
  }
}
