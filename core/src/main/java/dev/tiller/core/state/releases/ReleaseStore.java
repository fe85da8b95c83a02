package dev.tiller.core.state.releases;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.tiller.core.model.ChangeSetWrite;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.collections.HashTrie;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The records of all releases. Each is charged to the namespace of its release. Immutable.
 *
 * @param jobs by job name, so that a job has at most one owner
 * @param setDigest the share of the digest of {@code sets}, as maintained by apply
 */
public record ReleaseStore(
    RecordTable<Release> releases,
    RecordTable<ReleaseJob> jobs,
    HashTrie<String, ChangeSetState> sets,
    long setDigest,
    long setChargeBytes) {
  /** Receives the hashes of a record before and after a change. An absent record has 0. */
  public interface HashVisitor {
    void replaceHash(long oldHash, long newHash);
  }

  private static final long RELEASE_SEED = 30;
  private static final long JOB_SEED = 31;

  /** Constant, and enough for the longest detail, so that progress needs no further budget. */
  private static final long RELEASE_BYTES = 4096;

  private static final long NAMESPACE_BYTES = 192;
  private static final long JOB_BYTES = 256;

  public static final ReleaseStore EMPTY =
      new ReleaseStore(
          RecordTable.createEmpty(
              RELEASE_SEED,
              Release::getName,
              release ->
                  RELEASE_BYTES + NAMESPACE_BYTES * release.getParameters().getNamespacesCount()),
          RecordTable.createEmpty(
              JOB_SEED, ReleaseJob::getJobName, job -> JOB_BYTES + job.getSerializedSize()),
          HashTrie.createEmpty(ChangeSetState::getId, Digests::hashName),
          0,
          0);

  public @Nullable Release findRelease(String name) {
    return releases.findRecord(name);
  }

  public @Nullable ChangeSetState findChangeSet(String id) {
    return sets.get(id);
  }

  /** Returns the changes of the set {@code id}. A set without changes need not exist. */
  public Iterable<ReleaseChange> getChanges(String id) {
    ChangeSetState set = findChangeSet(id);
    return set == null ? List.of() : set.changes();
  }

  public @Nullable ReleaseChange findChange(String setId, String jobName) {
    ChangeSetState set = findChangeSet(setId);
    return set == null ? null : set.changes().findRecord(jobName);
  }

  /** Returns the release that owns {@code job}, or "". A later run of the job has no owner. */
  public String getOwnerName(@Nullable JobState job) {
    ReleaseJob owned = job == null || !job.isVisible() ? null : jobs.findRecord(job.name());
    return job != null && owned != null && owned.getRunId() == job.record().getRunId()
        ? owned.getReleaseName()
        : "";
  }

  /** Returns a release that is in the namespace {@code name} or has jobs there, or null. */
  public @Nullable Release findReleaseInNamespace(String name) {
    return Streams.stream(releases)
        .filter(release ->
            Namespaces.getNamespace(release.getName()).equals(name)
                || release.getParameters().getNamespacesList().contains(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns a lazy view, which visits the jobs of all releases. */
  public Iterable<ReleaseJob> getJobs(String releaseName) {
    return Iterables.filter(jobs, job -> job.getReleaseName().equals(releaseName));
  }

  /** Returns the share of the digest, as maintained by apply. */
  public long getDigest() {
    return releases.getDigest() + jobs.getDigest() + setDigest;
  }

  public long getChargeBytes() {
    return releases.getChargeBytes() + jobs.getChargeBytes() + setChargeBytes;
  }

  /** Computes from the records what they add to the digest since {@code before}. */
  public long computeDigestChange(ReleaseStore before) {
    long[] sum = {0};
    forEachChangedHash(before, (oldHash, newHash) -> sum[0] += newHash - oldHash);
    return sum[0];
  }

  /** Takes time in proportion to the difference from {@code before}. */
  public void forEachChangedHash(ReleaseStore before, HashVisitor visitor) {
    releases.forEachChangedHash(before.releases, visitor);
    jobs.forEachChangedHash(before.jobs, visitor);
    sets.forEachChange(
        before.sets,
        (old, updated) -> {
          visitor.replaceHash(ChangeSetState.hashHeader(old), ChangeSetState.hashHeader(updated));
          ChangeSetState empty =
              ChangeSetState.createEmpty(
                  Objects.requireNonNull(updated == null ? old : updated).record());
          ChangeSetState first = Objects.requireNonNullElse(old, empty);
          ChangeSetState second = Objects.requireNonNullElse(updated, empty);
          second.changes().forEachChangedHash(first.changes(), visitor);
          second.chunks().forEachChangedHash(first.chunks(), visitor);
        });
  }

  /** Visits the name of the release and the charge of every record. */
  public void forEachCharge(ObjLongConsumer<String> action) {
    releases.forEach(release -> action.accept(release.getName(), releases.computeCharge(release)));
    jobs.forEach(job -> action.accept(job.getReleaseName(), jobs.computeCharge(job)));
    sets.forEach(
        set -> action.accept(set.record().getReleaseName(), ChangeSetState.getChargeBytes(set)));
  }

  /** Returns writes of bounded size that recreate the records, for a snapshot. */
  public Iterable<ReleaseWrite> listWrites() {
    return Iterables.concat(
        Iterables.transform(
            releases,
            release ->
                ReleaseWrite.newBuilder().setName(release.getName()).setRelease(release).build()),
        Iterables.transform(
            Iterables.partition(jobs, 1024),
            group -> ReleaseWrite.newBuilder().addAllPutJobs(group).build()),
        Iterables.concat(Iterables.transform(sets, ReleaseStore::listSetWrites)));
  }

  private static Iterable<ReleaseWrite> listSetWrites(ChangeSetState set) {
    // The first write creates an empty set too. A change can have 256 KiB.
    Iterable<ChangeSetWrite.Builder> writes =
        Iterables.concat(
            List.of(ChangeSetWrite.newBuilder()),
            Iterables.transform(
                Iterables.partition(set.changes(), 16),
                group -> ChangeSetWrite.newBuilder().addAllPutChanges(group)),
            Iterables.transform(
                Iterables.partition(set.chunks(), 64),
                group -> ChangeSetWrite.newBuilder().addAllPutChunks(group)));
    return Iterables.transform(
        writes,
        write -> ReleaseWrite.newBuilder().addSetWrites(write.setSet(set.record())).build());
  }
}
