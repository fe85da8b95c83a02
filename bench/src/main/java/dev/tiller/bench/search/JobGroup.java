package dev.tiller.bench.search;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tiller.client.json.ApiEnums;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.StopReason;
import dev.tiller.server.jobspec.JobSpecParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Jobs with the same random features, named {@code PREFIX-0} and up. They are written as a user
 * would write them, and pass through the API's parser.
 */
final class JobGroup {
  private static final int MAX_TASK_COUNT = 100_000;
  private static final int MAX_JOB_COUNT = 10_000;
  private static final int MAX_GANG_COUNT = 400;
  private static final int MAX_SYSTEM_JOB_COUNT = 10;
  private static final int MAX_TOTAL_SPEC_BYTES = 20 << 20;

  /** Replaced by each job's index, so that the jobs of a group differ. */
  static final String INDEX = "%INDEX%";

  private static final String PREVIOUS_INDEX = "%PREVIOUS%";

  final String prefix;
  final int jobCount;
  TaskBehavior behavior = TaskBehavior.STEADY;

  private final List<String> namespaces;
  private final Draws draws;
  private final String type;
  private final int maxCount;
  private final boolean isGang;
  private final Map<String, Object> fields = new TreeMap<>();
  private JobOptions options;

  JobGroup(String prefix, List<String> namespaces, Draws draws, List<JobGroup> earlierGroups) {
    this.prefix = prefix;
    this.namespaces = namespaces;
    this.draws = draws;
    type = draws.drawElement(List.of("service", "service", "service", "batch", "batch", "system"));
    isGang = !type.equals("system") && draws.drawOneIn(6);
    jobCount =
        type.equals("system")
            ? draws.drawMagnitude(MAX_SYSTEM_JOB_COUNT)
            : draws.drawCount(isGang ? MAX_GANG_COUNT : MAX_JOB_COUNT);
    maxCount = MAX_TASK_COUNT / jobCount;
    fields.put("type", type);
    options = drawOptions();
    drawCount();
    drawResources();
    drawPlacement();
    drawPolicies();
    drawRevision();
    if (type.equals("batch")) {
      drawBatchFields(earlierGroups);
    }
  }

  List<String> listNames() {
    return IntStream.range(0, jobCount)
        .mapToObj(index -> qualifyName(index, prefix + "-" + index))
        .toList();
  }

  private String qualifyName(int jobIndex, String localName) {
    return Namespaces.qualifyName(namespaces.get(jobIndex % namespaces.size()), localName);
  }

  List<JobSpec> createSpecs() {
    if (Stream.of("surge_after", "schedule", "parameters").anyMatch(fields::containsKey)
        || (fields.get("update") instanceof Map<?, ?> update && update.containsKey("max_surge"))) {
      // Neither an extra slot nor a template's child may have a volume.
      fields.remove("volumes");
    }
    String json = ApiJson.MAPPER.writeValueAsString(options.addOptions(fields));
    return IntStream.range(0, jobCount)
        .mapToObj(index -> {
          String own =
              json.replace(INDEX, String.valueOf(index))
                  .replace(
                      prefix + "-" + PREVIOUS_INDEX,
                      index == 0 ? "absent" : prefix + "-" + (index - 1));
          JobSpec spec =
              JobSpecParser.parseJob(
                  prefix + "-" + index,
                  ApiJson.MAPPER.readValue(own.replace("[\"absent\"]", "[]"), JobDefinition.class));
          return spec.toBuilder()
              .setName(qualifyName(index, spec.getName()))
              .clearDependsOn()
              .addAllDependsOn(
                  Lists.transform(spec.getDependsOnList(), name -> qualifyName(index, name)))
              .build();
        })
        .toList();
  }

  /** Changes one aspect of the jobs. */
  void drawChange() {
    draws
        .<Runnable>drawElement(
            List.of(
                this::drawRevision,
                this::drawRevision,
                this::drawCount,
                this::drawResources,
                this::drawPlacement,
                this::drawPolicies,
                () -> options = drawOptions()))
        .run();
  }

  @Override
  public String toString() {
    Map<String, String> abbreviated =
        Maps.transformValues(
            options.addOptions(fields), value -> Ascii.truncate(String.valueOf(value), 140, "..."));
    return "%d jobs %s-* %s %s".formatted(jobCount, prefix, abbreviated, behavior);
  }

  private JobOptions drawOptions() {
    return new JobOptions(prefix, type, MAX_TOTAL_SPEC_BYTES / jobCount, isGang, draws);
  }

  private void drawCount() {
    if (!type.equals("system")) {
      fields.put(
          "count",
          isGang && draws.drawOneIn(2) ? draws.scaleCount(maxCount) : draws.drawCount(maxCount));
    }
  }

  private void drawRevision() {
    fields.put("command", List.of("./task", "--revision=" + draws.drawIndex(1_000_000)));
    if (draws.drawOneIn(5)) {
      int variableCount = draws.drawMagnitude(250);
      String value =
          "v"
              .repeat(
                  draws.drawMagnitude(
                      Math.min(60_000, MAX_TOTAL_SPEC_BYTES / jobCount) / variableCount));
      fields.put(
          "env",
          IntStream.range(0, variableCount)
              .boxed()
              .collect(
                  Collectors.toMap(
                      index -> "V" + index,
                      _ -> value + INDEX,
                      (first, _) -> first,
                      TreeMap::new)));
    }
    drawInputs();
    setSometimes("image", 6, "registry.example.com/team/app:" + INDEX);
    setSometimes("user", 40, "app");
    setSometimes("tags", 6, listValues("tag", draws.drawMagnitude(32)));
    setSometimes("stop_signal", 8, "SIGINT");
    setSometimes("stop_timeout", 8, "1m");
    setSometimes(
        "health_check", 4, new TreeMap<>(Map.of("type", "command", "command", List.of("./check"))));
    setSometimes(
        "artifacts",
        8,
        List.of(
            new JobDefinition.Artifact(
                "https://example.com/" + INDEX, "a".repeat(64), "download")));
    setSometimes("init", 8, List.of(Map.of("name", "migrate", "command", List.of("./migrate"))));
    setSometimes("sidecars", 8, List.of(Map.of("name", "proxy", "command", List.of("./proxy"))));
    setSometimes(
        "volumes",
        4,
        List.of(Map.of(draws.drawOneIn(4) ? "host_volume" : "name", "data", "path", "data")));
    StopReason normalEnd = type.equals("batch") ? StopReason.COMPLETED : StopReason.NONE;
    behavior =
        new TaskBehavior(
            draws.drawOneIn(4)
                ? draws.drawElement(
                    List.of(StopReason.FAILED, StopReason.START_FAILED, StopReason.UNHEALTHY))
                : normalEnd,
            draws.drawMagnitude(20_000),
            draws.drawElement(List.of(0L, 0L, 0L, 50L, 3_000L, TaskBehavior.NEVER)),
            draws.drawElement(List.of(0L, 0L, 0L, 200L, 10_000L)));
  }

  private void drawInputs() {
    int maxBytes = Math.min(100_000, MAX_TOTAL_SPEC_BYTES / jobCount);
    List<String> secretNames =
        listValues("secret", draws.drawMagnitude(Math.min(256, maxBytes / 40)));
    setSometimes("secrets", 5, Maps.uniqueIndex(secretNames, Ascii::toUpperCase));
    List<String> paths = listValues("file", draws.drawMagnitude(Math.min(64, maxBytes / 200)));
    String content = "c".repeat(draws.drawMagnitude(maxBytes / paths.size())) + INDEX;
    String template = "{{secrets.secret0}}{{#services.j1}}{{address}}{{/services.j1}}" + content;
    boolean isTemplate = draws.drawOneIn(2);
    setSometimes(
        "files",
        4,
        Lists.transform(
            paths,
            path ->
                isTemplate
                    ? new JobDefinition.InlineFile(path, null, null, template, null)
                    : new JobDefinition.InlineFile(path, content, null)));
  }

  private void drawResources() {
    List<Object> ports = new ArrayList<>();
    IntStream.range(0, draws.drawOneIn(4) ? draws.drawMagnitude(15) : 0)
        .forEach(index -> ports.add("port" + index));
    if (draws.drawOneIn(10)) {
      ports.add(Map.of("name", "fixed", "static", 9_000 + draws.drawIndex(2)));
    }
    String memory =
        draws.drawOneIn(4)
            ? "1" + INDEX + "MiB"
            : draws.drawMagnitude(draws.drawOneIn(6) ? 200_000 : 2_000) + "MiB";
    Map<String, Object> resources = new TreeMap<>(Map.of("memory", memory, "ports", ports));
    resources.put("cpu", draws.drawMagnitude(draws.drawOneIn(3) ? 40_000 : 200) + "m");
    if (draws.drawOneIn(8)) {
      resources.putAll(Map.of("disk", "1GiB", "processes", 100));
    }
    fields.put("resources", resources);
  }

  private void drawPlacement() {
    List<JobDefinition.Constraint> constraints = new ArrayList<>();
    for (int count = draws.drawOneIn(2) ? 0 : draws.drawMagnitude(draws.drawOneIn(8) ? 32 : 2);
        count > 0;
        count--) {
      constraints.add(drawConstraint());
    }
    fields.put("constraints", constraints.stream().distinct().toList());
    fields.put(
        "datacenters",
        draws.drawElement(
            List.of(
                List.of(),
                List.of(),
                List.of("dc1"),
                List.of("dc2", "dc3"),
                List.of("dc*"),
                List.of("dc" + INDEX),
                listValues("dc", draws.drawMagnitude(jobCount > 1_000 ? 10 : 1_000)))));
    setSometimes(
        "spread",
        type.equals("system") ? 0 : 3,
        draws.drawElement(List.of("datacenter", "meta.zone", "meta.rack", "name")));
  }

  private JobDefinition.Constraint drawConstraint() {
    return switch (draws.drawIndex(type.equals("system") ? 8 : 10)) {
      case 0 -> new JobDefinition.Constraint("meta.class", "=", "ssd", null);
      case 1 -> new JobDefinition.Constraint("meta.rack", "=", "r" + INDEX, null);
      case 2 -> new JobDefinition.Constraint("meta.site", "=", "site-" + INDEX, null);
      case 3 ->
          new JobDefinition.Constraint(
              "meta.rack", "!=", "r" + draws.drawElement(List.of(INDEX, "1", "2")), null);
      case 4 ->
          new JobDefinition.Constraint(
              "meta.rack",
              "in",
              null,
              listValues("r", draws.drawMagnitude(jobCount > 100 ? 20 : 1_000)));
      case 5 ->
          new JobDefinition.Constraint(
              "name", "regexp", "^w-z[0-9]+-r[0-9]+-.*gpu" + INDEX + "$", null);
      case 6 ->
          new JobDefinition.Constraint(
              "name",
              "regexp",
              "(r" + INDEX + "|[a-z0-9]{1," + draws.drawMagnitude(40) + "}-[0-9]*[1-8])$",
              null);
      case 7 -> new JobDefinition.Constraint("meta.zone", "regexp", "^z[4-9]$", null);
      default -> new JobDefinition.Constraint(null, "distinct_hosts", null, null);
    };
  }

  private void drawPolicies() {
    fields.put("priority", draws.drawElement(List.of(0, 20, 50, 50, 80, 100, 1_000)));
    setSometimes("lease", 4, draws.drawElement(List.of("5s", "7s", "1m", "5m")));
    setSometimes(
        "restart",
        2,
        new JobDefinition.Restart(
            draws.drawElement(List.of(JobDefinition.Restart.UNLIMITED_ATTEMPTS, 1, 2, 3)),
            "10ms",
            draws.drawElement(List.of("10ms", "1s", "1m")),
            1 + draws.drawIndex(3)));
    if (type.equals("batch")) {
      return;
    }
    boolean service = type.equals("service");
    Map<String, Object> update = new TreeMap<>();
    update.put("max_parallel", draws.drawOneIn(3) ? 0 : draws.drawMagnitude(10_000));
    update.put("auto_revert", !draws.drawOneIn(3));
    update.put("progress_deadline", draws.drawElement(List.of("5s", "10m")));
    if (draws.drawOneIn(4)) {
      update.put("canary", draws.drawMagnitude(1_000));
      update.put("auto_promote", draws.drawOneIn(2));
    }
    if (service && draws.drawOneIn(3)) {
      update.put("max_surge", draws.drawMagnitude(1_000));
    }
    fields.put("update", update);
    setSometimes("max_unavailable", service ? 3 : 0, draws.drawMagnitude(10_000));
    setSometimes("surge_after", service && !fields.containsKey("lease") ? 4 : 0, "10s");
    setSometimes("shutdown_delay", 5, draws.drawElement(List.of("100ms", "5s")));
  }

  private void drawBatchFields(List<JobGroup> earlierGroups) {
    setSometimes(
        "schedule",
        4,
        new JobDefinition.Schedule(
            draws.drawElement(List.of("* * * * *", "30 1 * * *", "0 0 29 2 *")),
            draws.drawElement(List.of("UTC", "America/New_York")),
            draws.drawElement(ApiEnums.listKnownConstants(JobDefinition.Overlap.class))));
    setSometimes("timeout", 6, "1m");
    setSometimes(
        "parameters",
        6,
        new JobDefinition.Parameters(
            !fields.containsKey("schedule") && draws.drawOneIn(4) ? List.of("INPUT") : null,
            List.of("REGION")));
    String other = earlierGroups.isEmpty() ? "missing" : draws.drawElement(earlierGroups).prefix;
    setSometimes(
        "depends_on",
        2,
        draws.drawElement(
            List.of(
                List.of(prefix + "-" + PREVIOUS_INDEX),
                List.of(other + "-0"),
                List.of(other + "-" + INDEX),
                listValues(other + "-", draws.drawMagnitude(64)))));
  }

  /** Sets the field once in {@code oneIn} calls, or never for 0, and otherwise removes it. */
  private void setSometimes(String field, int oneIn, Object value) {
    if (oneIn > 0 && draws.drawOneIn(oneIn)) {
      fields.put(field, value);
    } else {
      fields.remove(field);
    }
  }

  static List<String> listValues(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }
}
