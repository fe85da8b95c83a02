package dev.tiller.core.state;

import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.collections.StringMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the jobs that refer to a name, without a scan. Derived and immutable. */
public final class JobLinks {
  public static final JobLinks EMPTY = new JobLinks(StringMap.createEmpty(), RouteClaims.EMPTY);

  /** How one job refers to another. */
  public enum Relation {
    /** It lists the other in {@code depends_on}. */
    DEPENDENT,
    /** It, or a child that it will launch, has yet to read the other's result. */
    WAITER,
    /** It is a child of the other, and has not finished. */
    UNFINISHED_CHILD,
    /** It is visible, and in the namespace of that name, which is not the default. */
    MEMBER,
    /** It has volumes, purged or not, in the namespace of that name, which is not the default. */
    VOLUME_OWNER,
    /** It is visible, and exported to the namespace of that name. */
    EXPORT
  }

  private record Link(Relation relation, String targetName) {
    String toKey() {
      return relation.name() + ":" + targetName;
    }
  }

  // Each inner map is a set of job names, and is not empty.
  private final StringMap<StringMap<Boolean>> namesByLink;
  private final RouteClaims routeClaims;

  private JobLinks(StringMap<StringMap<Boolean>> namesByLink, RouteClaims routeClaims) {
    this.namesByLink = namesByLink;
    this.routeClaims = routeClaims;
  }

  RouteClaims getRouteClaims() {
    return routeClaims;
  }

  /** Returns the names of the jobs that have {@code relation} to {@code targetName}. */
  public Set<String> getNames(Relation relation, String targetName) {
    return namesByLink
        .getOrDefault(new Link(relation, targetName).toKey(), StringMap.createEmpty())
        .getKeys();
  }

  /** Each of {@code partitions} has the links of the jobs in the partition of its index. */
  public static JobLinks joinPartitions(List<JobLinks> partitions) {
    StringMap<StringMap<Boolean>> joined = StringMap.createEmpty();
    RouteClaims joinedClaims = RouteClaims.EMPTY;
    for (JobLinks partition : partitions) {
      joinedClaims = joinedClaims.addAll(partition.routeClaims);
      for (String key : partition.namesByLink.getKeys()) {
        if (joined.get(key) == null) {
          List<StringMap<Boolean>> names =
              partitions.stream()
                  .map(links -> links.namesByLink.getOrDefault(key, StringMap.createEmpty()))
                  .toList();
          joined = joined.with(key, StringMap.joinPartitions(names));
        }
      }
    }
    return new JobLinks(joined, joinedClaims);
  }

  public boolean hasSameLinks(JobLinks other) {
    return namesByLink.equals(other.namesByLink) && routeClaims.equals(other.routeClaims);
  }

  /** Returns the links after {@code old} became {@code updated}. Null is an absent job. */
  @SuppressWarnings("ReferenceEquality")
  public JobLinks replaceJob(String name, @Nullable JobState old, @Nullable JobState updated) {
    List<Link> oldLinks = old == null ? List.of() : getLinks(old);
    List<Link> newLinks = updated == null ? List.of() : getLinks(updated);
    JobLinks links = replaceLinks(name, oldLinks, newLinks);
    RouteClaims claims = routeClaims.replaceJob(name, old, updated);
    if (claims != routeClaims) {
      links = new JobLinks(links.namesByLink, claims);
    }
    String namespace = Namespaces.getNamespace(name);
    if (namespace.equals(Namespaces.DEFAULT)) {
      return links;
    }
    boolean isVisible = updated != null && updated.isVisible();
    // A search of a namespace's members misses the cache, and most writes change none.
    if (!isVisible || old == null || !old.isVisible()) {
      links = links.setLink(name, Relation.MEMBER, namespace, isVisible);
    }
    return links.setLink(
        name, Relation.VOLUME_OWNER, namespace, updated != null && updated.hasVolumes());
  }

  /** It reads the index, not the old job, so that damage to that job leaves no link behind. */
  private JobLinks setLink(String name, Relation relation, String targetName, boolean isLinked) {
    return getNames(relation, targetName).contains(name) == isLinked
        ? this
        : withLink(name, new Link(relation, targetName), isLinked);
  }

  private JobLinks replaceLinks(String name, List<Link> oldLinks, List<Link> newLinks) {
    if (oldLinks.equals(newLinks)) {
      return this;
    }
    JobLinks links = this;
    for (Link link : oldLinks) {
      links = links.withLink(name, link, false);
    }
    for (Link link : newLinks) {
      links = links.withLink(name, link, true);
    }
    return links;
  }

  private JobLinks withLink(String name, Link link, boolean isLinked) {
    String key = link.toKey();
    StringMap<Boolean> names =
        namesByLink.getOrDefault(key, StringMap.createEmpty()).with(name, isLinked ? true : null);
    return new JobLinks(namesByLink.with(key, names.size() == 0 ? null : names), routeClaims);
  }

  /** Returns whether {@code job} is purged, and still has a live task. */
  public static boolean isBeingPurged(JobState job) {
    return job.record().getPurged() && job.getSummary().getLiveSlotCount() > 0;
  }

  private static List<Link> getLinks(JobState job) {
    if (!job.isVisible()) {
      String parentName = isBeingPurged(job) ? JobSpecs.findTemplateName(job.name()) : null;
      return parentName == null
          ? List.of()
          : List.of(new Link(Relation.UNFINISHED_CHILD, parentName));
    }
    // Only a batch job has the other links, and it has no export.
    if (job.getSpec().hasExport()) {
      return getExportLinks(job);
    }
    if (job.getSpec().getDependsOnCount() + job.record().getAwaitedChildrenCount() == 0
        && JobSpecs.findTemplateName(job.name()) == null) {
      return List.of();
    }
    List<Link> links = new ArrayList<>(0);
    boolean unfinished = job.record().getFinishedAtMs() == 0;
    List<String> dependencyNames = job.getSpec().getDependsOnList();
    addLinks(links, Relation.DEPENDENT, dependencyNames);
    if (JobSpecs.isTemplate(job.getSpec())) {
      addLinks(links, Relation.WAITER, dependencyNames);
    } else if (unfinished && !job.record().getStopped() && !job.record().getDependenciesMet()) {
      addLinks(links, Relation.WAITER, dependencyNames);
      addLinks(links, Relation.WAITER, job.record().getAwaitedChildrenList());
    }
    String templateName = unfinished ? JobSpecs.findTemplateName(job.name()) : null;
    if (templateName != null) {
      addLinks(links, Relation.UNFINISHED_CHILD, List.of(templateName));
    }
    return links;
  }

  private static List<Link> getExportLinks(JobState job) {
    List<Link> links = new ArrayList<>();
    addLinks(links, Relation.EXPORT, RouteClaims.listImporters(job.getSpec()));
    return links;
  }

  private static void addLinks(List<Link> links, Relation relation, List<String> targetNames) {
    for (String targetName : targetNames) {
      links.add(new Link(relation, targetName));
    }
  }
}
