package dev.tiller.bench.search;

import static dev.tiller.bench.search.JobGroup.INDEX;
import static dev.tiller.bench.search.JobGroup.listValues;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.JobSpecs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The features of a {@link JobGroup} that depend on other fields, or exclude them. Each option is
 * an edit of the group's fields that leaves them valid.
 */
final class JobOptions {
  static final String SEAT_PREFIX = "seat";

  private static final int MAX_TAG_BYTES = 60_000;
  private static final String IMAGE = "registry.example.com/team/app:1";

  private final String prefix;
  private final int maxSpecBytes;
  private final Draws draws;
  private final List<Consumer<Map<String, Object>>> edits = new ArrayList<>();

  JobOptions(String prefix, String type, int maxSpecBytes, boolean isGang, Draws draws) {
    this.prefix = prefix;
    this.maxSpecBytes = maxSpecBytes;
    this.draws = draws;
    drawSometimes(4, this::drawLabels);
    drawSometimes(4, this::drawTags);
    drawSometimes(6, this::drawDevices);
    drawSometimes(6, this::drawFiles);
    drawSometimes(6, this::drawContainer);
    if (!type.equals("system")) {
      drawSometimes(4, this::drawSeats);
      drawSometimes(4, this::drawAffinities);
    }
    if (isGang) {
      drawGang();
    } else if (type.equals("batch")) {
      drawSometimes(3, this::drawArray);
    }
    if (!type.equals("batch")) {
      drawSometimes(3, this::drawExport);
    }
  }

  /** Returns a copy of {@code fields} with the options. */
  Map<String, Object> addOptions(Map<String, Object> fields) {
    Map<String, Object> edited = new TreeMap<>(fields);
    edits.forEach(edit -> edit.accept(edited));
    return edited;
  }

  private void drawSometimes(int oneIn, Runnable drawOption) {
    if (draws.drawOneIn(oneIn)) {
      drawOption.run();
    }
  }

  private void drawLabels() {
    int count = draws.drawMagnitude(Math.min(32, maxSpecBytes / 128));
    String value = "v".repeat(draws.drawMagnitude(100)) + INDEX;
    setField("labels", Maps.toMap(listValues("label", count), _ -> value));
  }

  private void drawTags() {
    int byteCount = Math.min(MAX_TAG_BYTES, maxSpecBytes) / draws.drawMagnitude(8);
    int count = Math.clamp(draws.drawMagnitude(byteCount / 16), byteCount / 1_000 + 1, 128);
    setField("tags", listValues("t".repeat(byteCount / count) + INDEX + "-", count));
  }

  /** The kinds may be the job's own, which no worker has. */
  private void drawDevices() {
    List<String> kinds =
        draws.drawOneIn(2)
            ? List.of(WorkerModel.DEVICE_KIND)
            : listValues(prefix + "_" + INDEX + "_", draws.drawMagnitude(16));
    int count = draws.drawMagnitude(4);
    setResource("devices", Maps.toMap(kinds, _ -> count));
  }

  private void drawSeats() {
    int count = draws.drawMagnitude(3);
    int nameCount = draws.drawOneIn(2) ? 1 : draws.drawMagnitude(16);
    setResource("cluster", Maps.toMap(listValues(SEAT_PREFIX, nameCount), _ -> count));
  }

  private void drawFiles() {
    var identity = new JobDefinition.Identity("https://example.com/" + INDEX, "10m");
    setField(
        "files",
        List.of(
            new JobDefinition.InlineFile("token", null, null, null, null, null, identity),
            new JobDefinition.InlineFile("variables", "A=" + INDEX, null, null, null, true),
            new JobDefinition.InlineFile("run", null, true, "{{env.TILLER_SLOT}}", "SIGHUP")));
  }

  private void drawContainer() {
    setField("image", IMAGE);
    setField("registry_secret", "secret0");
    setField("args", List.of("--index=" + INDEX));
    setField("env", Map.of("SLOT", "${TILLER_SLOT}"));
    setField("cap_drop", List.of("ALL"));
    if (draws.drawOneIn(4)) {
      setField("cap_add", List.of("NET_ADMIN"));
    }
    var command =
        new JobDefinition.Command(
            "helper", IMAGE, List.of("./helper"), Map.of("A", "b"), List.of("--verbose"));
    setField(draws.drawOneIn(2) ? "init" : "sidecars", List.of(command));
    setField("volumes", List.of(new JobDefinition.Volume(null, "data", "/data", true, "part")));
    setResource("ports", List.of(new JobDefinition.Port("port0", null, 80)));
    setResource("cpu_limit", "64");
    setResource("memory_limit", "1TiB");
    setField("health_check", draws.drawOneIn(2) ? Map.of("type", "tcp") : Map.of("type", "http"));
    if (draws.drawOneIn(2)) {
      edits.add(fields -> fields.keySet().removeAll(List.of("command", "stop_signal")));
      drawSometimes(2, () -> setField("stop_signal", "SIGTERM"));
    }
  }

  private void drawAffinities() {
    List<JobDefinition.Affinity> affinities = new ArrayList<>();
    for (int index = draws.drawMagnitude(8); index > 0; index--) {
      int weight = draws.drawElement(List.of(-100, -10, 1, 50));
      String attribute = draws.drawElement(List.of("name", "meta.rack", "datacenter"));
      String jobName = draws.drawElement(List.of("j" + index, "j" + INDEX));
      affinities.add(
          switch (draws.drawIndex(3)) {
            case 0 -> new JobDefinition.Affinity(jobName, attribute, null, null, null, weight);
            case 1 -> new JobDefinition.Affinity(null, attribute, "regexp", INDEX, null, weight);
            default ->
                new JobDefinition.Affinity(null, "meta.rack", "=", "r" + index, null, weight);
          });
    }
    setField("affinities", affinities);
  }

  private void drawArray() {
    setField("parallelism", draws.drawMagnitude(10_000));
    drawSometimes(
        4, () -> setField("restart", new JobDefinition.Restart(null, null, null, null, true)));
  }

  private void drawGang() {
    List<String> ports = listValues("port", draws.drawOneIn(2) ? 16 : 1);
    setField("gang", true);
    setResource("ports", ports);
    edits.add(fields -> {
      fields
          .keySet()
          .removeAll(
              List.of("update", "surge_after", "max_unavailable", "volumes", "health_check"));
      fields.computeIfPresent("count", (_, count) -> Math.min((int) count, JobSpecs.MAX_GANG_SIZE));
    });
  }

  /** The routes of all groups may share a host, and overlap only if they have no path. */
  private void drawExport() {
    String host = draws.drawOneIn(4) ? "host" + INDEX + ".example.com" : "example.com";
    List<String> routes =
        draws.drawOneIn(8)
            ? List.of(host)
            : Lists.transform(
                IntStream.range(0, draws.drawMagnitude(32)).boxed().toList(),
                index -> "%s/%s/%s/%d/".formatted(host, prefix, INDEX, index));
    List<String> namespaces = listValues("team", draws.drawMagnitude(8));
    setField("export", new JobDefinition.Export(namespaces, "port0", routes));
    edits.add(fields -> {
      if (getResources(fields).get("ports") instanceof List<?> ports
          && !ports.toString().contains("port0")) {
        putResource(fields, "ports", List.of("port0"));
      }
    });
  }

  private void setField(String name, Object value) {
    edits.add(fields -> fields.put(name, value));
  }

  private void setResource(String name, Object value) {
    edits.add(fields -> putResource(fields, name, value));
  }

  private static void putResource(Map<String, Object> fields, String name, Object value) {
    Map<Object, Object> resources = new TreeMap<>(getResources(fields));
    resources.put(name, value);
    fields.put("resources", resources);
  }

  private static Map<?, ?> getResources(Map<String, Object> fields) {
    return (Map<?, ?>) fields.getOrDefault("resources", Map.of());
  }
}
