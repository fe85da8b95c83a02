package dev.tiller.server.templates;

import com.google.common.collect.Lists;
import dev.tiller.client.model.ExportedService;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a template sees of other namespaces' jobs. Every value is a number, a validated name or a
 * route, and every job has all of them. So no job can inject text into the file or fail its
 * rendering.
 */
public final class ExportValues {
  static final String TAGGED_PREFIX = "tagged.";
  static final Set<String> FIELDS =
      Set.of("namespace", "job", "id", "host", "path", "tasks", "port");

  private static final String EXPORTS = "exports";
  private static final String ROUTES = "routes";

  private record ServiceRoute(ExportedService service, String route) {}

  private ExportValues() {}

  static boolean isSection(String name) {
    return Stream.of(EXPORTS, ROUTES)
        .anyMatch(kind -> name.equals(kind) || name.startsWith(kind + "."));
  }

  /** Returns the value of each {@code exports} and {@code routes} section, by its name. */
  public static Map<String, Object> createValues(
      FileTemplate template, List<ExportedService> services) {
    Map<String, Object> values = new HashMap<>();
    for (String section : template.getExportSections()) {
      int tagIndex = section.indexOf('.') + 1;
      String tag = section.substring(tagIndex);
      List<ExportedService> selected =
          removeShadowingRoutes(
              services.stream()
                  .filter(service -> tagIndex == 0 || service.tags().contains(tag))
                  .toList());
      values.put(
          section,
          section.startsWith(ROUTES)
              ? listRoutes(template, selected)
              : Lists.transform(selected, service -> toValues(template, service)));
    }
    return values;
  }

  /** A job without tasks leaves each of its routes to another job that has it, and has tasks. */
  private static List<ExportedService> removeShadowingRoutes(List<ExportedService> services) {
    Set<String> servedRoutes =
        services.stream()
            .filter(service -> !service.tasks().isEmpty())
            .flatMap(service -> service.routes().stream())
            .collect(Collectors.toSet());
    return Lists.transform(
        services,
        service ->
            service.tasks().isEmpty()
                ? new ExportedService(
                    service.namespace(),
                    service.job(),
                    service.tags(),
                    service.routes().stream()
                        .filter(route -> !servedRoutes.contains(route))
                        .toList(),
                    service.claimedRoutes(),
                    service.tasks())
                : service);
  }

  /** A route precedes its prefixes, for a proxy that takes the first match. */
  private static List<?> listRoutes(FileTemplate template, List<ExportedService> services) {
    return Lists.transform(
        services.stream()
            .flatMap(
                service -> service.routes().stream().map(route -> new ServiceRoute(service, route)))
            .sorted(Comparator.comparing(ServiceRoute::route).reversed())
            .toList(),
        entry -> {
          Map<String, Object> values = toValues(template, entry.service());
          values.putAll(toValues(entry.route()));
          return values;
        });
  }

  private static Map<String, Object> toValues(FileTemplate template, ExportedService service) {
    Map<String, Object> values = new HashMap<>();
    values.put("namespace", service.namespace());
    values.put("job", service.job());
    values.put("id", service.formatId());
    values.put(ROUTES, Lists.transform(service.routes(), ExportValues::toValues));
    values.put("tasks", Lists.transform(service.tasks(), ExportValues::toValues));
    for (String tag : template.getTestedTags()) {
      values.put(TAGGED_PREFIX + tag, service.tags().contains(tag));
    }
    return values;
  }

  private static Map<String, Object> toValues(String route) {
    int pathIndex = route.indexOf('/');
    return Map.of("host", route.substring(0, pathIndex), "path", route.substring(pathIndex));
  }

  private static Map<String, Object> toValues(ExportedService.Endpoint task) {
    return Map.of(
        "address", task.address(),
        "port", task.port(),
        "task_id", task.taskId(),
        "slot", task.slot(),
        "worker", task.worker(),
        "datacenter", task.datacenter());
  }
}
