package dev.tiller.core.state.releases;

import dev.tiller.core.model.ChangeSet;
import dev.tiller.core.model.ChangeSetChunk;
import dev.tiller.core.model.ChangeSetWrite;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.collections.HashTrie;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies one write of a release to a private copy of the state. */
public final class ReleaseWriter {
  private final Map<String, Long> addedBytesByRelease = new LinkedHashMap<>();
  private RecordTable<Release> releases;
  private RecordTable<ReleaseJob> jobs;
  private HashTrie<String, ChangeSetState> sets;
  private long setDigest;
  private long setChargeBytes;

  private ReleaseWriter(ReleaseStore store) {
    releases = store.releases();
    jobs = store.jobs();
    sets = store.sets();
    setDigest = store.setDigest();
    setChargeBytes = store.setChargeBytes();
  }

  public static void applyWrite(ClusterState state, ReleaseWrite write) {
    ReleaseStore old = state.releases;
    var writer = new ReleaseWriter(old);
    writer.applyEffects(write);
    state.releases =
        new ReleaseStore(
            writer.releases, writer.jobs, writer.sets, writer.setDigest, writer.setChargeBytes);
    state.digest += state.releases.getDigest() - old.getDigest();
    writer.addedBytesByRelease.forEach(
        (name, addedBytes) -> StateBudget.chargeNamespace(state, name, addedBytes, 0));
  }

  private void applyEffects(ReleaseWrite write) {
    if (write.hasRelease()) {
      replaceRelease(write.getRelease().getName(), write.getRelease());
    }
    write.getDeletedSetIdsList().forEach(id -> replaceSet(id, null));
    write.getSetWritesList().forEach(this::writeSet);
    write.getPutJobsList().forEach(job -> replaceJob(job.getJobName(), job));
    write.getDeletedJobNamesList().forEach(name -> replaceJob(name, null));
    if (write.getDeleteRelease()) {
      replaceRelease(write.getName(), null);
    }
  }

  private void replaceRelease(String name, @Nullable Release release) {
    addCharge(
        name, releases.computeCharge(release) - releases.computeCharge(releases.findRecord(name)));
    releases = releases.withRecord(name, release);
  }

  private void replaceJob(String name, @Nullable ReleaseJob job) {
    ReleaseJob old = jobs.findRecord(name);
    if (old != null) {
      addCharge(old.getReleaseName(), -jobs.computeCharge(old));
    }
    if (job != null) {
      addCharge(job.getReleaseName(), jobs.computeCharge(job));
    }
    jobs = jobs.withRecord(name, job);
  }

  private void writeSet(ChangeSetWrite write) {
    ChangeSet record = write.getSet();
    ChangeSetState old = sets.get(record.getId());
    ChangeSetState base = old == null ? ChangeSetState.createEmpty(record) : old;
    RecordTable<ReleaseChange> changes = base.changes();
    for (ReleaseChange change : write.getPutChangesList()) {
      changes = changes.withRecord(change.getJobName(), change);
    }
    RecordTable<ChangeSetChunk> chunks = base.chunks();
    for (ChangeSetChunk chunk : write.getPutChunksList()) {
      chunks = chunks.withRecord(chunk.getId(), chunk);
    }
    replaceSet(record.getId(), new ChangeSetState(record, changes, chunks));
  }

  private void replaceSet(String id, @Nullable ChangeSetState set) {
    ChangeSetState old = sets.get(id);
    if (old != null) {
      addCharge(old.record().getReleaseName(), -ChangeSetState.getChargeBytes(old));
    }
    if (set != null) {
      addCharge(set.record().getReleaseName(), ChangeSetState.getChargeBytes(set));
    }
    setDigest += ChangeSetState.getDigest(set) - ChangeSetState.getDigest(old);
    setChargeBytes += ChangeSetState.getChargeBytes(set) - ChangeSetState.getChargeBytes(old);
    sets = sets.with(id, set);
  }

  private void addCharge(String releaseName, long addedBytes) {
    addedBytesByRelease.merge(releaseName, addedBytes, Long::sum);
  }
}
