package dev.tiller.server.ingress;

import com.google.common.base.Splitter;
import dev.tiller.client.json.ApiJson;
import dev.tiller.core.ingress.TraefikTags;
import dev.tiller.server.ingress.TraefikRouters.Rank;
import dev.tiller.server.ingress.TraefikRouters.Router;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the response to Traefik's HTTP provider, one element at a time. Each job's names get that
 * job's id as a prefix.
 */
public final class TraefikConfiguration {
  /**
   * An exported job.
   *
   * @param listUrls gives the URL of each task of the service with a name
   */
  public record Job(
      String id, TraefikTags tags, boolean isStopped, Function<String, Stream<String>> listUrls) {
    List<Router> listRouters() {
      return TraefikRouters.listRouters(tags, isStopped);
    }

    boolean hasTasks(Router router) {
      return listUrls.apply(router.serviceName()).findAny().isPresent();
    }
  }

  private final JsonGenerator generator;
  private String openKind = "";

  private TraefikConfiguration(JsonGenerator generator) {
    this.generator = generator;
  }

  /** Equal jobs in the same order give equal bytes, by which Traefik sees that nothing changed. */
  public static void writeJobs(Supplier<Stream<Job>> jobs, OutputStream output) {
    JsonGenerator generator =
        ApiJson.MAPPER
            .writer()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .createGenerator(output);
    generator.writeStartObject();
    var configuration = new TraefikConfiguration(generator);
    Set<Rank> servedRanks = new HashSet<>();
    jobs.get()
        .forEach(job ->
            job.listRouters().stream()
                .filter(job::hasTasks)
                .forEach(router -> servedRanks.add(router.rank())));
    jobs.get().forEachOrdered(job -> configuration.writeRouters(job, servedRanks));
    jobs.get().forEachOrdered(configuration::writeMiddlewares);
    jobs.get().forEachOrdered(configuration::writeServices);
    if (!configuration.openKind.isEmpty()) {
      generator.writeEndObject().writeEndObject();
    }
    generator.writeEndObject().close();
  }

  /** Of two routers of equal rank, the one with tasks gets the requests. */
  private void writeRouters(Job job, Set<Rank> servedRanks) {
    for (Router router : job.listRouters()) {
      Rank rank = router.rank();
      Map<String, Object> options = router.options();
      options.put("service", qualifyName(job.id(), router.serviceName()));
      options.put(
          "priority",
          servedRanks.contains(rank) && !job.hasTasks(router)
              ? rank.getLowerPriority()
              : rank.priority());
      writeElement("routers", job.id(), router.name(), options);
    }
  }

  private void writeMiddlewares(Job job) {
    job.tags()
        .getMiddlewares()
        .forEach((name, options) -> writeElement("middlewares", job.id(), name, options));
  }

  private void writeServices(Job job) {
    job.tags()
        .getServices()
        .forEach((name, service) -> {
          Map<String, Object> options = new TreeMap<>(service);
          options.remove(TraefikTags.PORT_OPTION);
          options.remove(TraefikTags.SCHEME_OPTION);
          // Traefik refuses an empty object or list. A service without servers answers 503.
          options.putIfAbsent("loadbalancer.passhostheader", true);
          List<?> servers = job.listUrls().apply(name).map(url -> Map.of("url", url)).toList();
          if (!servers.isEmpty()) {
            options.put("loadbalancer.servers", servers);
          }
          writeElement("services", job.id(), name, options);
        });
  }

  /** {@code options} is sorted, so a section precedes its options. */
  private void writeElement(String kind, String id, String name, Map<String, Object> options) {
    ObjectNode element = ApiJson.MAPPER.createObjectNode();
    options.forEach((option, value) -> {
      ObjectNode parent = element;
      List<String> keys = Splitter.on('.').splitToList(option);
      for (String key : keys.subList(0, keys.size() - 1)) {
        parent = getChild(parent, key, hasEarlierOption(options, option));
      }
      if (value instanceof Map<?, ?>) {
        parent.putObject(keys.getLast());
      } else {
        parent.putPOJO(
            keys.getLast(),
            TraefikTags.MIDDLEWARE_OPTIONS.contains(option)
                ? qualifyMiddlewares(id, (List<?>) value)
                : value);
      }
    });
    openSection(kind);
    generator.writePOJOProperty(qualifyName(id, name), element);
  }

  private void openSection(String kind) {
    if (kind.equals(openKind)) {
      return;
    } else if (openKind.isEmpty()) {
      generator.writeObjectPropertyStart("http");
    } else {
      generator.writeEndObject();
    }
    generator.writeObjectPropertyStart(kind);
    openKind = kind;
  }

  /** A key such as "domains[3]" continues the array's last element, or appends one. */
  private static ObjectNode getChild(ObjectNode parent, String key, boolean continuesElement) {
    int bracketIndex = key.indexOf('[');
    if (bracketIndex < 0) {
      return parent.withObjectProperty(key);
    }
    ArrayNode array = parent.withArrayProperty(key.substring(0, bracketIndex));
    return continuesElement ? (ObjectNode) array.get(array.size() - 1) : array.addObject();
  }

  /** A domain's only options are "main" and, after it, "sans". */
  private static boolean hasEarlierOption(Map<String, Object> options, String option) {
    return option.endsWith("].sans") && options.containsKey(option.replace("].sans", "].main"));
  }

  private static List<String> qualifyMiddlewares(String id, List<?> names) {
    return names.stream()
        .map(name ->
            TraefikTags.isOperatorReference(name)
                ? name.toString()
                : qualifyName(id, TraefikTags.normalizeName(name)))
        .toList();
  }

  private static String qualifyName(String id, String name) {
    return name.equals(TraefikTags.DEFAULT_NAME) ? id : id + ":" + name;
  }
}
