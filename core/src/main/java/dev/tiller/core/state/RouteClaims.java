package dev.tiller.core.state;

import dev.tiller.core.model.Export;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The routes that an exported job reserves in the namespaces that import it. Claims of different
 * namespaces never overlap, so no proxy has to choose between two teams.
 */
public final class RouteClaims {
  /** {@code route} is an element of {@code Export.claimed_routes}. */
  record Claim(String importer, String route) {
    /** Equal for all claims that can overlap. */
    String getIndexKey() {
      return importer + " " + route.substring(0, route.indexOf('/') + 1);
    }

    boolean overlapsClaim(Claim other) {
      return importer.equals(other.importer)
          && (route.startsWith(other.route) || other.route.startsWith(route));
    }
  }

  private RouteClaims() {}

  /** Returns the namespaces to which {@code spec}, which has an export, is exported. */
  public static List<String> listImporters(JobSpec spec) {
    return spec.getExport().getNamespacesCount() == 0
        ? List.of(Namespaces.getNamespace(spec.getName()))
        : spec.getExport().getNamespacesList();
  }

  /** Returns the strings of {@code export} and its links, in the units of {@link StateBudget}. */
  static long countElements(Export export) {
    long linkCount =
        Math.max(1L, export.getNamespacesCount()) * (1 + export.getClaimedRoutesCount());
    return export.getRoutesCount() + export.getClaimedRoutesCount() + 8 * linkCount;
  }

  /**
   * Returns the claims of {@code job} if its current spec is {@code spec}. They include the routes
   * that an automatic revert can restore, because nothing refuses that revert.
   */
  static Set<Claim> listClaims(@Nullable JobState job, JobSpec spec) {
    if (!spec.hasExport()) {
      return Set.of();
    }
    Set<String> routes = new LinkedHashSet<>(spec.getExport().getClaimedRoutesList());
    if (job != null && job.record().getStableVersion() != 0) {
      for (JobVersion version : job.versions()) {
        if (version.getVersion() >= job.record().getStableVersion()) {
          routes.addAll(version.getSpec().getExport().getClaimedRoutesList());
        }
      }
    }
    Set<Claim> claims = new LinkedHashSet<>();
    for (String importer : listImporters(spec)) {
      routes.forEach(route -> claims.add(new Claim(importer, route)));
    }
    return claims;
  }

  /**
   * Returns why {@code spec} cannot become its job's next version, or null. It reads other jobs
   * only for a new claim, so other changes stay within their partition.
   */
  public static @Nullable String findConflict(ClusterState state, JobSpec spec) {
    if (!spec.hasExport()) {
      return null;
    }
    JobState job = state.findVisibleJob(spec.getName());
    Set<Claim> heldClaims = job == null ? Set.of() : listClaims(job, job.getSpec());
    String namespace = Namespaces.getNamespace(spec.getName());
    for (Claim claim : listClaims(job, spec)) {
      if (!heldClaims.contains(claim) && isClaimedByOther(state, claim, namespace)) {
        return ("route=%s overlaps one that a job of another namespace exports to namespace=%s;"
                + " use another host or path, or ask that namespace's operators who has it")
            .formatted(claim.route(), claim.importer());
      }
    }
    return null;
  }

  private static boolean isClaimedByOther(ClusterState state, Claim claim, String namespace) {
    for (String name : state.getJobLinks().getNames(JobLinks.Relation.HOST, claim.getIndexKey())) {
      JobState other =
          Namespaces.getNamespace(name).equals(namespace) ? null : state.findVisibleJob(name);
      if (other != null
          && listClaims(other, other.getSpec()).stream().anyMatch(claim::overlapsClaim)) {
        return true;
      }
    }
    return false;
  }
}
