package dev.tiller.core.state;

import dev.tiller.core.model.JobSpecs;
import io.lacuna.bifurcan.IMap;
import io.lacuna.bifurcan.ISet;
import io.lacuna.bifurcan.Map;
import io.lacuna.bifurcan.Set;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the jobs that refer to a name, without a scan. Derived and immutable. */
public final class JobLinks {
  static final JobLinks EMPTY = new JobLinks(Map.empty());

  /** How one job refers to another. */
  public enum Relation {
    /** It lists the other in {@code depends_on}. */
    DEPENDENT,
    /** It, or a child that it will launch, has yet to read the other's result. */
    WAITER,
    /** It is a child of the other, and has not finished. */
    UNFINISHED_CHILD
  }

  // The name, unlike the enum, hashes alike in every process, which fixes the iteration order.
  private record Link(String relationName, String targetName) {}

  private final IMap<Link, ISet<String>> namesByLink;

  private JobLinks(IMap<Link, ISet<String>> namesByLink) {
    this.namesByLink = namesByLink;
  }

  /** Returns the names of the jobs that have {@code relation} to {@code targetName}. */
  public ISet<String> getNames(Relation relation, String targetName) {
    return getNames(namesByLink, new Link(relation.name(), targetName));
  }

  private static ISet<String> getNames(IMap<Link, ISet<String>> namesByLink, Link link) {
    return namesByLink.get(link, Set.empty());
  }

  /** Returns the links after {@code old} became {@code updated}, which is null if it is deleted. */
  JobLinks replaceJob(JobState old, @Nullable JobState updated) {
    List<Link> oldLinks = getLinks(old);
    List<Link> newLinks = updated == null ? List.of() : getLinks(updated);
    if (oldLinks.equals(newLinks)) {
      return this;
    }
    IMap<Link, ISet<String>> result = namesByLink;
    for (Link link : oldLinks) {
      ISet<String> names = getNames(result, link).remove(old.name());
      result = names.size() == 0 ? result.remove(link) : result.put(link, names);
    }
    for (Link link : newLinks) {
      result = result.put(link, getNames(result, link).add(old.name()));
    }
    return new JobLinks(result);
  }

  private static List<Link> getLinks(JobState job) {
    if (!job.isVisible()) {
      return List.of();
    }
    List<Link> links = new ArrayList<>(0);
    boolean unfinished = job.job().getFinishedAtMs() == 0;
    List<String> dependencyNames = job.getSpec().getDependsOnList();
    addLinks(links, Relation.DEPENDENT, dependencyNames);
    if (unfinished && !job.job().getStopped() && !job.job().getDependenciesMet()) {
      addLinks(links, Relation.WAITER, dependencyNames);
      addLinks(links, Relation.WAITER, job.job().getAwaitedChildrenList());
    }
    String templateName = unfinished ? JobSpecs.findTemplateName(job.name()) : null;
    if (templateName != null) {
      addLinks(links, Relation.UNFINISHED_CHILD, List.of(templateName));
    }
    return links;
  }

  private static void addLinks(List<Link> links, Relation relation, List<String> targetNames) {
    for (String targetName : targetNames) {
      links.add(new Link(relation.name(), targetName));
    }
  }
}
