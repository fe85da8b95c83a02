package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import com.google.common.base.CharMatcher;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.ingress.Route;
import dev.tiller.core.ingress.TraefikTags;
import dev.tiller.core.model.Export;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Parses and formats a job's {@code tags} and {@code export}. */
final class ExportFields {
  /** Exceeds Traefik's default poll interval of 5 s plus its throttle of 2 s. */
  static final long DEFAULT_SHUTDOWN_DELAY_MILLIS = 10 * Units.SECOND;

  private static final int MAX_TAG_COUNT = 128;
  private static final int MAX_TAG_BYTES = 1024;
  private static final int MAX_NAMESPACE_COUNT = 8;
  private static final int MAX_ROUTE_COUNT = 32;

  private ExportFields() {}

  static List<String> parseTags(@Nullable List<String> tags) {
    return Fields.parseSet("tags", tags, MAX_TAG_COUNT, ExportFields::parseTag);
  }

  private static String parseTag(String field, String tag) {
    if (Fields.parseText(field, tag, MAX_TAG_BYTES).isEmpty()
        || CharMatcher.javaIsoControl().matchesAnyOf(tag)) {
      throw new InvalidFieldException(
          field, "expected text without control characters, found " + quoteValue(tag));
    }
    return tag;
  }

  /** {@code spec} has its name, type, task and tags. */
  static void parseExport(JobDefinition.@Nullable Export export, JobSpec.Builder spec) {
    if (export == null) {
      return;
    }
    List<String> portNames = spec.getTask().getResources().getPortNamesList();
    if (spec.getType() == JobType.BATCH || portNames.isEmpty()) {
      throw new InvalidFieldException(
          "export", "requires a service or system job with a port in resources.ports");
    }
    if (export.port() == null && portNames.size() > 1) {
      throw new InvalidFieldException("export.port", "is required to select one of " + portNames);
    }
    String portName = Objects.requireNonNullElse(export.port(), portNames.getFirst());
    checkPort("export.port", portName, portNames);
    List<String> routes =
        Fields.parseSet(
            "export.routes", export.routes(), MAX_ROUTE_COUNT, ExportFields::parseRoute);
    SortedSet<String> claimedRoutes = new TreeSet<>(routes);
    if (TraefikTags.isEnabled(spec.getTagsList())) {
      TraefikTags traefik = parseTraefikTags(spec, routes);
      traefik.listPortNames().forEach(name -> checkPort("tags", name, portNames));
      traefik.listRoutes().forEach(route -> claimedRoutes.add(route.toString()));
    }
    if (claimedRoutes.size() > MAX_ROUTE_COUNT) {
      throw new InvalidFieldException(
          "tags",
          "the job has %d combinations of host and path; the limit is %d"
              .formatted(claimedRoutes.size(), MAX_ROUTE_COUNT));
    }
    spec.setExport(
        Export.newBuilder()
            .addAllNamespaces(
                Fields.parseSet("export.to", export.to(), MAX_NAMESPACE_COUNT, Fields::parseName))
            .setPortName(portName)
            .addAllRoutes(routes)
            .addAllClaimedRoutes(claimedRoutes));
  }

  static JobDefinition.@Nullable Export formatExport(JobSpec spec) {
    Export export = spec.getExport();
    return spec.hasExport()
        ? new JobDefinition.Export(
            export.getNamespacesCount() == 0 ? null : export.getNamespacesList(),
            export.getPortName(),
            export.getRoutesCount() == 0 ? null : export.getRoutesList())
        : null;
  }

  private static TraefikTags parseTraefikTags(JobSpec.Builder spec, List<String> routes) {
    for (String tag : spec.getTagsList()) {
      String error = TraefikTags.findError(tag);
      if (error != null) {
        throw new InvalidFieldException("tags", quoteValue(tag) + ": " + error);
      }
    }
    try {
      return new TraefikTags(spec.getName(), spec.getTagsList(), routes);
    } catch (IllegalArgumentException invalid) {
      throw new InvalidFieldException("tags", String.valueOf(invalid.getMessage()));
    }
  }

  private static String parseRoute(String field, String text) {
    try {
      return Route.parse(text).toString();
    } catch (IllegalArgumentException invalid) {
      throw new InvalidFieldException(field, invalid.getMessage() + "; found " + quoteValue(text));
    }
  }

  private static void checkPort(String field, String name, List<String> portNames) {
    if (!portNames.contains(name)) {
      throw new InvalidFieldException(
          field,
          "expected the name of one of the ports %s, found %s"
              .formatted(portNames, quoteValue(name)));
    }
  }
}
