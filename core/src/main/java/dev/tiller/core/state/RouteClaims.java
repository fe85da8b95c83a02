package dev.tiller.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.tiller.core.ingress.Route;
import dev.tiller.core.ingress.TraefikTags;
import dev.tiller.core.model.Export;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.collections.PrefixMultiset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What exported jobs reserve in the namespaces that import them: routes, and the TLS options of
 * their hosts. Claims of different namespaces never conflict, so no proxy has to choose between two
 * teams. Derived and immutable.
 *
 * @param keys has each claim twice: under {@link #ALL_NAMESPACES}, and under its job's namespace
 */
public record RouteClaims(PrefixMultiset keys) {
  static final RouteClaims EMPTY = new RouteClaims(PrefixMultiset.EMPTY);

  private static final String ALL_NAMESPACES = "";

  /**
   * Stands for every host whose first label has one character. Traefik takes the TLS options of the
   * longest matching name, so it chooses at random between such a host and a wildcard.
   */
  private static final String SHORT_HOSTS = "?";

  private sealed interface Claim {
    String formatKey();
  }

  /** {@code route} is an element of {@code Export.claimed_routes}. */
  private record RouteClaim(String importer, String route) implements Claim {
    @Override
    public String formatKey() {
      return importer + " " + route;
    }
  }

  /** Traefik uses its default options for a host whose routers name different ones. */
  private record TlsClaim(String importer, String host, String optionsHash) implements Claim {
    String formatHostKey() {
      return importer + " " + host + " ";
    }

    @Override
    public String formatKey() {
      return formatHostKey() + optionsHash;
    }
  }

  /** Returns the namespaces to which {@code spec}, which has an export, is exported. */
  public static List<String> listImporters(JobSpec spec) {
    return spec.getExport().getNamespacesCount() == 0
        ? List.of(Namespaces.getNamespace(spec.getName()))
        : spec.getExport().getNamespacesList();
  }

  /** Returns the strings of {@code export} and its claims, in the units of {@link StateBudget}. */
  static long countElements(Export export) {
    long importerElementCount = 8;
    for (String route : export.getClaimedRoutesList()) {
      // Two keys for the route and two for its host's options, each with up to two nodes.
      importerElementCount += 14 + route.length() / 24;
    }
    return export.getRoutesCount()
        + export.getClaimedRoutesCount()
        + Math.max(1, export.getNamespacesCount()) * importerElementCount;
  }

  /**
   * Returns why {@code spec} cannot become its job's next version, or null. It reads the index only
   * for a new claim, so other changes stay within their partition.
   */
  public static @Nullable String findConflict(ClusterState state, JobSpec spec) {
    if (!spec.hasExport()) {
      return null;
    }
    JobState job = state.findVisibleJob(spec.getName());
    Set<Claim> heldClaims = listClaims(job);
    String namespace = Namespaces.getNamespace(spec.getName());
    for (Claim claim : Sets.difference(listClaims(job, spec), heldClaims)) {
      String conflict = state.getJobLinks().getRouteClaims().findConflict(claim, namespace);
      if (conflict != null) {
        return conflict;
      }
    }
    return null;
  }

  private @Nullable String findConflict(Claim claim, String namespace) {
    return switch (claim) {
      case RouteClaim(String importer, String route) ->
          countOtherOverlaps(claim.formatKey(), namespace) == 0
              ? null
              : ("route=%s overlaps one that a job of another namespace exports to namespace=%s;"
                      + " use another host or path, or ask that namespace's operators who has it")
                  .formatted(route, importer);
      case TlsClaim tls -> findTlsConflict(tls, namespace);
    };
  }

  private @Nullable String findTlsConflict(TlsClaim claim, String namespace) {
    List<String> rivalHosts =
        switch (claim.host()) {
          case Route.ANY_HOST -> List.of(Route.ANY_HOST, SHORT_HOSTS);
          case SHORT_HOSTS -> List.of(Route.ANY_HOST);
          default -> List.of(claim.host());
        };
    for (String host : rivalHosts) {
      var equalClaim = new TlsClaim(claim.importer(), host, claim.optionsHash());
      if (countOtherOverlaps(equalClaim.formatKey(), namespace)
          != countOtherOverlaps(equalClaim.formatHostKey(), namespace)) {
        return ("%s has other tls.options in a job that another namespace exports to namespace=%s,"
                + " and Traefik may drop them; use another host, or the same options and, for"
                + " routers without tls, the same entrypoints")
            .formatted(describeHost(host), claim.importer());
      }
    }
    return null;
  }

  private static String describeHost(String host) {
    return switch (host) {
      case Route.ANY_HOST -> "a wildcard host";
      case SHORT_HOSTS -> "a host whose first label has one character, like that of a wildcard,";
      default -> "host=" + host;
    };
  }

  private int countOtherOverlaps(String key, String namespace) {
    return keys.countOverlaps(ALL_NAMESPACES + " " + key)
        - keys.countOverlaps(namespace + " " + key);
  }

  /** Returns the claims after {@code old} became {@code updated}. Null is an absent job. */
  RouteClaims replaceJob(String name, @Nullable JobState old, @Nullable JobState updated) {
    if (hasSameClaims(old, updated)) {
      return this;
    }
    Set<Claim> oldClaims = listClaims(old);
    Set<Claim> newClaims = listClaims(updated);
    PrefixMultiset result = keys;
    for (Claim claim : Sets.symmetricDifference(oldClaims, newClaims)) {
      for (String owner : List.of(ALL_NAMESPACES, Namespaces.getNamespace(name))) {
        result =
            result.addCount(owner + " " + claim.formatKey(), newClaims.contains(claim) ? 1 : -1);
      }
    }
    return oldClaims.equals(newClaims) ? this : new RouteClaims(result);
  }

  RouteClaims addAll(RouteClaims other) {
    return new RouteClaims(keys.addAll(other.keys));
  }

  /** May return false for equal claims. It spares most writes of a job the parsing of its tags. */
  private static boolean hasSameClaims(@Nullable JobState old, @Nullable JobState updated) {
    if (!isExported(old) && !isExported(updated)) {
      return true;
    }
    return old != null
        && updated != null
        && old.isVisible() == updated.isVisible()
        && old.record().getVersion() == updated.record().getVersion()
        && old.record().getStableVersion() == updated.record().getStableVersion()
        && old.versions().equals(updated.versions());
  }

  private static boolean isExported(@Nullable JobState job) {
    return job != null && job.isVisible() && job.getSpec().hasExport();
  }

  private static Set<Claim> listClaims(@Nullable JobState job) {
    return job != null && isExported(job) ? listClaims(job, job.getSpec()) : Set.of();
  }

  /**
   * Returns the claims of {@code job} if its current spec is {@code spec}. They include those that
   * an automatic revert can restore, because nothing refuses that revert.
   */
  private static Set<Claim> listClaims(@Nullable JobState job, JobSpec spec) {
    Set<Claim> claims = new LinkedHashSet<>();
    List<String> importers = listImporters(spec);
    addClaims(claims, importers, spec);
    if (job != null && job.record().getStableVersion() != 0) {
      for (JobVersion version : job.versions()) {
        if (version.getVersion() >= job.record().getStableVersion()
            && version.getSpec().hasExport()) {
          addClaims(claims, importers, version.getSpec());
        }
      }
    }
    return claims;
  }

  private static void addClaims(Set<Claim> claims, List<String> importers, JobSpec spec) {
    for (String route : spec.getExport().getClaimedRoutesList()) {
      importers.forEach(importer -> claims.add(new RouteClaim(importer, route)));
    }
    TraefikTags traefik = TraefikTags.findUsableTags(spec);
    if (traefik != null) {
      traefik
          .listTlsOptionsByHost()
          .forEach((host, options) -> {
            String hash = Hashing.sha256().hashString(options.toString(), UTF_8).toString();
            for (String importer : importers) {
              claims.add(new TlsClaim(importer, host, hash));
              if (host.indexOf('.') == 1) {
                claims.add(new TlsClaim(importer, SHORT_HOSTS, hash));
              }
            }
          });
    }
  }
}
