package dev.tiller.core.state;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.JobUsage.Request;
import dev.tiller.core.state.collections.StringMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The records of namespaces, and their derived usage. Immutable. */
public final class NamespaceTable {
  public static final NamespaceTable EMPTY =
      new NamespaceTable(
          StringMap.createEmpty(),
          StringMap.createEmpty(),
          StringMap.createEmpty(),
          CountTotals.NONE);

  private static final Namespace UNLIMITED_DEFAULT =
      Namespace.newBuilder().setName(Namespaces.DEFAULT).build();

  public final StringMap<Namespace> records;
  private final StringMap<NamespaceUsage> usages;
  // Only the jobs that have an excess.
  private final StringMap<ExcessUsage> excessesByJob;
  private final CountTotals heldClusterResources;

  private NamespaceTable(
      StringMap<Namespace> records,
      StringMap<NamespaceUsage> usages,
      StringMap<ExcessUsage> excessesByJob,
      CountTotals heldClusterResources) {
    this.heldClusterResources = heldClusterResources;
    this.excessesByJob = excessesByJob;
    this.records = records;
    this.usages = usages;
  }

  public @Nullable Namespace findNamespace(String name) {
    return name.equals(Namespaces.DEFAULT)
        ? records.getOrDefault(name, UNLIMITED_DEFAULT)
        : records.get(name);
  }

  /** Returns the creation id of the namespace of {@code qualifiedName}, or 0 if there is none. */
  public long getCreationId(String qualifiedName) {
    return records
        .getOrDefault(Namespaces.getNamespace(qualifiedName), UNLIMITED_DEFAULT)
        .getCreationId();
  }

  /** Returns the highest priority that the namespace of {@code qualifiedName} permits. */
  public int getMaxPriority(String qualifiedName) {
    Namespace namespace =
        records.getOrDefault(Namespaces.getNamespace(qualifiedName), UNLIMITED_DEFAULT);
    return namespace.hasMaxPriority() ? namespace.getMaxPriority() : Integer.MAX_VALUE;
  }

  /** Returns every namespace, the default one included, in no particular order. */
  public List<Namespace> listNamespaces() {
    List<Namespace> namespaces = Lists.newArrayList(records.getValues());
    if (records.get(Namespaces.DEFAULT) == null) {
      namespaces.add(UNLIMITED_DEFAULT);
    }
    return namespaces;
  }

  boolean hasSeveralNamespaces() {
    return records.size() > (records.get(Namespaces.DEFAULT) != null ? 1 : 0);
  }

  /** Returns whether the task ran in an earlier namespace of that name, or in a deleted one. */
  public boolean isFormerTask(String qualifiedJobName, long taskId) {
    Namespace namespace = findNamespace(Namespaces.getNamespace(qualifiedJobName));
    return namespace == null || taskId <= namespace.getPrecedingTaskId();
  }

  /** Returns whether the job is older than the namespace that now has the name of its own. */
  public boolean isFormerJob(JobState job) {
    Namespace namespace = findNamespace(Namespaces.getNamespace(job.name()));
    // A run id is the sum of the sequence and the last task id, and neither decreases.
    return namespace != null
        && job.record().getRunId() < namespace.getCreationId() + namespace.getPrecedingTaskId();
  }

  public long getRecordCount() {
    return records.size();
  }

  /** An unknown namespace has the default weight, 1. */
  public int getWeight(String name) {
    return Math.max(1, records.getOrDefault(name, UNLIMITED_DEFAULT).getWeight());
  }

  public NamespaceUsage getUsage(String name) {
    return usages.getOrDefault(name, NamespaceUsage.EMPTY);
  }

  /** Returns what the live tasks of all namespaces hold of the cluster's counted resources. */
  public CountTotals getHeldClusterResources() {
    return heldClusterResources;
  }

  public NamespaceTable withRecord(String name, @Nullable Namespace record) {
    return new NamespaceTable(
        records.with(name, record), usages, excessesByJob, heldClusterResources);
  }

  NamespaceTable withUsage(String name, NamespaceUsage usage) {
    return new NamespaceTable(
        records,
        usages.with(name, usage.equals(NamespaceUsage.EMPTY) ? null : usage),
        excessesByJob,
        heldClusterResources);
  }

  public NamespaceTable replaceJob(
      String jobName, @Nullable JobState oldJob, @Nullable JobState newJob) {
    ExcessUsage oldExcess = excessesByJob.getOrDefault(jobName, ExcessUsage.NONE);
    Request oldRequest = Request.ofJob(oldJob);
    Request request = hasSameDefinition(oldJob, newJob) ? oldRequest : Request.ofJob(newJob);
    ExcessUsage excess =
        oldExcess.update(oldJob, oldRequest.allowance(), newJob, request.allowance());
    NamespaceTable table = excess.equals(oldExcess) ? this : withExcess(jobName, excess);
    JobUsage removed = JobUsage.ofJob(oldJob, oldRequest, oldExcess);
    JobUsage added = JobUsage.ofJob(newJob, request, excess);
    if (removed.equals(added)) {
      return table;
    }
    String name = Namespaces.getNamespace(jobName);
    return table
        .withUsage(name, getUsage(name).replaceJob(removed, added))
        .withClusterResources(
            heldClusterResources.replaceCounts(
                removed.heldClusterResources(), added.heldClusterResources()));
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean hasSameDefinition(@Nullable JobState left, @Nullable JobState right) {
    return left != null
        && right != null
        && left.record() == right.record()
        && left.versions() == right.versions();
  }

  @SuppressWarnings("ReferenceEquality")
  private NamespaceTable withClusterResources(CountTotals held) {
    return held == heldClusterResources
        ? this
        : new NamespaceTable(records, usages, excessesByJob, held);
  }

  private NamespaceTable withExcess(String jobName, ExcessUsage excess) {
    return new NamespaceTable(
        records,
        usages,
        excessesByJob.with(jobName, excess.equals(ExcessUsage.NONE) ? null : excess),
        heldClusterResources);
  }

  /** Adds the changes from {@code before} to {@code after}, of jobs that have no others here. */
  NamespaceTable addUsageChanges(NamespaceTable before, NamespaceTable after) {
    NamespaceTable[] table = {this};
    after.excessesByJob.forEachChange(
        before.excessesByJob,
        (jobName, _, excess) ->
            table[0] =
                table[0].withExcess(jobName, Objects.requireNonNullElse(excess, ExcessUsage.NONE)));
    after.usages.forEachChange(
        before.usages,
        (name, _, _) ->
            table[0] =
                table[0].withUsage(
                    name, getUsage(name).addChanges(before.getUsage(name), after.getUsage(name))));
    return table[0].withClusterResources(
        heldClusterResources.addChanges(before.heldClusterResources, after.heldClusterResources));
  }

  public NamespaceTable recountUsages(Iterable<JobState> jobs) {
    NamespaceTable table =
        new NamespaceTable(
            records, StringMap.createEmpty(), StringMap.createEmpty(), CountTotals.NONE);
    for (JobState job : jobs) {
      table = table.replaceJob(job.name(), null, job);
    }
    return table;
  }

  /**
   * Returns the namespaces whose usage differs from that in {@code other}. The cluster's counted
   * resources count as the default namespace's.
   */
  public List<String> listDifferentUsages(NamespaceTable other) {
    boolean hasSameResources = heldClusterResources.equals(other.heldClusterResources);
    return Streams.concat(
            Streams.concat(usages.getKeys().stream(), other.usages.getKeys().stream())
                .filter(name -> !getUsage(name).equals(other.getUsage(name))),
            Stream.ofNullable(hasSameResources ? null : Namespaces.DEFAULT))
        .distinct()
        .sorted()
        .toList();
  }
}
