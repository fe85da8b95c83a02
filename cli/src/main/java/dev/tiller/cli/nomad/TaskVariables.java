package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expresses the variables that Nomad gives one task, as constants or as Tiller's variables. */
final class TaskVariables {
  private static final Pattern REFERENCE = Pattern.compile("\\$\\{\\s*([\\w.\\[\\]\"/-]+)\\s*}");
  private static final Pattern NOMAD_NAME =
      Pattern.compile("(NOMAD_|attr\\.|meta\\.|node[.\\[]).*");
  private static final Pattern PORT_VARIABLE =
      Pattern.compile("NOMAD_(HOST_|ALLOC_)?(PORT|IP|ADDR)_(.+)");
  private static final Pattern SCRIPT_VARIABLE = Pattern.compile("\\$\\{?(NOMAD_\\w+)");
  private static final String ADDRESS = "${TILLER_WORKER_ADDRESS}";

  private final NomadGroup group;
  private final Block task;
  private final GroupPorts ports;
  private final Findings findings;

  /** The variables that the task's scripts read under Nomad's names. */
  private final Map<String, String> scriptVariables = new LinkedHashMap<>();

  TaskVariables(NomadGroup group, Block task, GroupPorts ports, Findings findings) {
    this.group = group;
    this.task = task;
    this.ports = ports;
    this.findings = findings;
  }

  /**
   * Returns the directory that stands for the task's "local" or "secrets", or the group's "alloc".
   */
  String getDirectory(String name) {
    if (name.equals("alloc")) {
      return "${TILLER_TASK_DIR}/alloc";
    }
    return NomadGroup.isContainer(task) ? "/" + name : "${TILLER_TASK_DIR}/" + name;
  }

  /** Replaces Nomad's references in {@code text}, which Tiller expands when the task starts. */
  String translate(String text, int line) {
    String translated =
        REFERENCE
            .matcher(text)
            .replaceAll(match -> {
              String value = findValue(match.group(1));
              if (value == null && NOMAD_NAME.matcher(match.group(1)).matches()) {
                findings.addUnsupported(line, "%s has no value in Tiller", match.group());
              }
              return Matcher.quoteReplacement(value == null ? match.group() : value);
            });
    noteScript(translated, line);
    return translated;
  }

  /** The same for a field in which Tiller expands nothing. */
  String translateConstant(String text, int line) {
    String translated =
        REFERENCE
            .matcher(translate(text, line))
            .replaceAll(match ->
                Matcher.quoteReplacement(getEnv().getOrDefault(match.group(1), match.group())));
    if (translated.contains("${TILLER_")) {
      findings.addUnsupported(line, "%s is known only when the task starts", text);
    }
    return translated;
  }

  /** Defines the variables of Nomad that {@code text} may read, if it is a script. */
  void noteScript(String text, int line) {
    SCRIPT_VARIABLE
        .matcher(text)
        .results()
        .forEach(match -> {
          String value = findValue(match.group(1));
          if (value != null) {
            scriptVariables.put(match.group(1), value);
          } else if (!getEnv().containsKey(match.group(1))) {
            findings.addUnsupported(line, "${%s} has no value in Tiller", match.group(1));
          }
        });
    if (text.contains(".service.consul")) {
      findings.addUnsupported(line, "a name in .service.consul: Tiller has no DNS; use a template");
    }
  }

  Map<String, String> getScriptVariables() {
    return scriptVariables;
  }

  Map<String, String> getEnv() {
    return task.getBlock("env").getTexts();
  }

  /** Returns the metadata of the job, the group and the task. */
  Map<String, String> getMeta() {
    Map<String, String> meta = new LinkedHashMap<>();
    Stream.of(group.job(), group.group(), task)
        .forEach(block -> meta.putAll(block.getBlock("meta").getTexts()));
    return meta;
  }

  /** Returns the name of the variable in which Tiller passes the dispatch parameter {@code key}. */
  static String toParameterName(String key) {
    return key.replaceAll("\\W", "_");
  }

  /**
   * Returns what a template gets for {@code name}, with each variable that only the worker knows as
   * {@code formatReference} writes it. Returns null if that has no equivalent.
   */
  @Nullable String findTemplateValue(String name, UnaryOperator<String> formatReference) {
    String own = getEnv().get(name);
    String value = own == null ? findValue(name) : translate(own, task.getLine());
    if (value == null) {
      return null;
    }
    // A template gets the main command's directory, which may be no container.
    value = NomadGroup.isContainer(task) ? value.replace("${TILLER_TASK_DIR}", "/task") : value;
    boolean isDefined =
        REFERENCE
            .matcher(value)
            .results()
            .map(match -> match.group(1))
            .allMatch(other -> other.startsWith("TILLER_") || findParameter(other) != null);
    return isDefined
        ? REFERENCE
            .matcher(value)
            .replaceAll(match -> Matcher.quoteReplacement(formatReference.apply(match.group(1))))
        : null;
  }

  /** Returns null for a name that is not Nomad's, or has no equivalent. */
  @Nullable String findValue(String name) {
    Matcher port = PORT_VARIABLE.matcher(name);
    if (port.matches()) {
      return findPortValue(port.group(2), "HOST_".equals(port.group(1)), port.group(3));
    } else if (name.startsWith("NOMAD_META_")) {
      return findMetaValue(name.substring("NOMAD_META_".length()));
    }
    List<String> datacenters = group.job().listTexts("datacenters");
    String jobId = group.job().getText("id", group.job().getLabel());
    String jobName = group.job().getText("name", group.job().getLabel());
    // Each launch is a job of its own in Nomad, with another ID and name.
    boolean launchesChildren =
        Stream.of("periodic", "parameterized")
            .anyMatch(type -> !group.job().listBlocks(type).isEmpty());
    return switch (name) {
      case "NOMAD_TASK_DIR" -> getDirectory("local");
      case "NOMAD_SECRETS_DIR" -> getDirectory("secrets");
      case "NOMAD_ALLOC_DIR" -> getDirectory("alloc");
      case "NOMAD_ALLOC_INDEX" -> "${TILLER_SLOT}";
      case "NOMAD_ALLOC_ID", "NOMAD_SHORT_ALLOC_ID" -> {
        findings.addNote(
            task.getLine(), "%s became TILLER_FENCING_TOKEN, which is a number and no UUID", name);
        yield "${TILLER_FENCING_TOKEN}";
      }
      case "NOMAD_ALLOC_NAME" ->
          launchesChildren
              ? null
              : "%s.%s[${TILLER_SLOT}]".formatted(jobId, group.group().getLabel());
      case "NOMAD_JOB_ID" -> launchesChildren ? null : jobId;
      case "NOMAD_JOB_NAME" -> launchesChildren ? null : jobName;
      case "NOMAD_JOB_PARENT_ID" -> launchesChildren ? jobId : null;
      case "JOB" -> jobName;
      case "NOMAD_GROUP_NAME", "TASKGROUP", "GROUP" -> group.group().getLabel();
      case "NOMAD_TASK_NAME", "TASK" -> task.getLabel();
      case "NOMAD_NAMESPACE" -> group.job().getText("namespace", "${TILLER_NAMESPACE}");
      case "NOMAD_REGION", "node.region" -> group.job().getText("region", "global");
      case "NOMAD_MEMORY_LIMIT" -> Integer.toString(ResourceConverter.getMemoryMib(task));
      case "NOMAD_CPU_LIMIT" -> Integer.toString(ResourceConverter.getCpuMhz(task));
      case "NOMAD_DC", "node.datacenter" ->
          datacenters.size() == 1 && !datacenters.getFirst().contains("*")
              ? datacenters.getFirst()
              : "${TILLER_DATACENTER}";
      case "attr.unique.network.ip-address", "attr.unique.platform.aws.local-ipv4" -> ADDRESS;
      case "attr.unique.hostname", "node.unique.name", "node.unique.id" -> "${TILLER_WORKER}";
      case "attr.kernel.name" -> "linux";
      default -> null;
    };
  }

  private @Nullable String findPortValue(String kind, boolean isOnHost, String label) {
    String name = ports.findName(label);
    // Before group networks, a task read another's port as TASK_LABEL.
    name = name != null ? name : ports.findName(label.substring(label.lastIndexOf('_') + 1));
    if (name == null) {
      return null;
    }
    String suffix = "PORT_" + name.toUpperCase(Locale.ROOT) + "}";
    return switch (kind) {
      case "IP" -> ADDRESS;
      case "ADDR" -> ADDRESS + ":${TILLER_HOST_" + suffix;
      default -> (isOnHost ? "${TILLER_HOST_" : "${TILLER_") + suffix;
    };
  }

  private @Nullable String findParameter(String name) {
    Block parameters = group.job().getBlock("parameterized");
    return Stream.of("meta_required", "meta_optional")
        .flatMap(field -> parameters.listTexts(field).stream())
        .map(TaskVariables::toParameterName)
        .filter(toParameterName(name)::equalsIgnoreCase)
        .findFirst()
        .orElse(null);
  }

  private @Nullable String findMetaValue(String suffix) {
    String parameter = findParameter(suffix);
    if (parameter != null) {
      return "${" + parameter + "}";
    }
    return getMeta().entrySet().stream()
        .filter(entry -> toParameterName(entry.getKey()).equalsIgnoreCase(toParameterName(suffix)))
        .map(Map.Entry::getValue)
        .findFirst()
        // Nomad replaces references among the metadata in no defined order.
        .filter(value -> !value.contains("NOMAD_META_"))
        .map(value -> translate(value, task.getLine()))
        .orElse(null);
  }
}
