package dev.tiller.cli.nomad;

import com.google.common.base.Splitter;
import dev.tiller.cli.nomad.syntax.Block;
import dev.tiller.core.ingress.TraefikTags;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts a group's services to tags, an export and a health check. */
record ServiceConverter(
    NomadGroup group,
    GroupPorts ports,
    TaskVariables variables,
    ObjectNode output,
    Findings findings) {
  private static final String TRAEFIK_PREFIX = "traefik.";

  /** Returns the name under which Nomad registers {@code service}. */
  static String getServiceName(NomadGroup group, Block service, TaskVariables variables) {
    String defaultName = group.job().getLabel() + "-" + group.group().getLabel();
    return variables.translate(
        service.getText("name", defaultName).replace("${BASE}", defaultName), service.getLine());
  }

  void convertServices() {
    Set<String> tags = new LinkedHashSet<>();
    for (Block service : group.listBlocks("service")) {
      String name = getServiceName(group, service, variables);
      if (!name.equals(group.name())) {
        findings.addNote(
            service.getLine(), "discovery lists the service %s as the job %s", name, group.name());
      }
      String port = ports.findName(service.getText("port", ""));
      tags.addAll(convertTags(service, port));
      for (Block check : service.listBlocks("check")) {
        convertCheck(check, service);
      }
    }
    tags.forEach(tag -> output.withArrayProperty("tags").add(tag));
  }

  private List<String> convertTags(Block service, @Nullable String port) {
    int line = service.getLine("tags");
    List<String> tags = new ArrayList<>();
    for (String tag : service.listTexts("tags")) {
      tags.add(variables.translateConstant(tag, line).replaceAll("\\s*\\R\\s*", " ").strip());
    }
    tags.removeIf(String::isEmpty);
    if (!tags.contains("traefik.enable=true") || group.isBatch()) {
      return tags;
    } else if (port == null) {
      findings.addUnsupported(line, "Traefik needs the service's port in a network block");
      return tags;
    }
    if (!output.has("export")) {
      output.withObjectProperty("export").put("port", port);
      findings.addNote(line, "if Traefik runs in another namespace, name that in export.to");
    }
    tags.replaceAll(this::convertTraefikTag);
    String allTags = String.join("\n", tags);
    tags.replaceAll(tag -> qualifyMiddlewares(tag, allTags, line));
    tags.removeIf(tag -> {
      String error = tag.startsWith(TRAEFIK_PREFIX) ? TraefikTags.findError(tag) : null;
      if (error != null) {
        findings.addUnsupported(line, "the tag %s: %s", tag, error);
      }
      return error != null;
    });
    if (!output.at("/export/port").asString().equals(port)) {
      routeToPort(tags, port);
    }
    return tags;
  }

  private String convertTraefikTag(String tag) {
    String converted = tag.replaceAll("(?<=\\w)@(nomad|consulcatalog)\\b", "");
    String key = converted.substring(0, converted.indexOf('=') + 1);
    String port = ports.findName(converted.substring(key.length()));
    return key.endsWith(".server.port=") && port != null ? key + port : converted;
  }

  /** A job can use only its own middlewares, and those of Traefik's files. */
  private String qualifyMiddlewares(String tag, String allTags, int line) {
    String key = tag.substring(0, tag.indexOf('=') + 1);
    if (!key.startsWith(TRAEFIK_PREFIX) || !key.endsWith(".middlewares=")) {
      return tag;
    }
    List<String> names = new ArrayList<>();
    for (String name :
        Splitter.on(',').trimResults().omitEmptyStrings().split(tag.substring(key.length()))) {
      if (name.endsWith("@file") || allTags.contains("traefik.http.middlewares." + name + ".")) {
        names.add(name);
      } else {
        String localName = StringUtils.substringBefore(name, '@');
        findings.addNote(
            line, "define the middleware %s in a configuration file of Traefik", localName);
        names.add(localName + "@file");
      }
    }
    return key + String.join(",", names);
  }

  /** The routers of a second service name a Traefik service for its port. */
  private static void routeToPort(List<String> tags, String port) {
    for (String tag : List.copyOf(tags)) {
      String router = tag.replaceFirst("(?s)^(traefik\\.http\\.routers\\.[^.]+)\\.rule=.*", "$1");
      if (!router.equals(tag)
          && tags.stream().noneMatch(other -> other.startsWith(router + ".service="))) {
        tags.add(router + ".service=" + port);
        tags.add("traefik.http.services.%1$s.loadbalancer.server.port=%1$s".formatted(port));
      }
    }
  }

  private void convertCheck(Block check, Block service) {
    String type = check.getText("type", "");
    String port = ports.findName(check.getText("port", service.getText("port", "")));
    if (output.has("health_check")) {
      check.markRead();
      findings.addNote(check.getLine(), "this check is omitted: a job has one, which is the first");
      return;
    } else if (port == null && !type.equals("script")) {
      findings.skipBlock(check, "this check needs its port in a network block");
      return;
    } else if (!isInMainTask(check, service) && type.equals("script")) {
      findings.skipBlock(check, "a script check of another task: it would run in the main task");
      return;
    }
    var _ = check.findText("name");
    ObjectNode result = output.withObjectProperty("health_check");
    if (type.equals("script")) {
      ArrayNode command = result.put("type", "command").withArrayProperty("command");
      command.add(variables.translate(check.getText("command", ""), check.getLine()));
      check
          .listTexts("args")
          .forEach(argument -> command.add(variables.translate(argument, check.getLine())));
    } else if (type.equals("http") && isPlainGet(check)) {
      String path = variables.translateConstant(check.getText("path", "/"), check.getLine("path"));
      result
          .put("type", "http")
          .put("port", port)
          .put("path", path.startsWith("/") ? path : "/" + path);
    } else {
      result.put("type", "tcp").put("port", port);
      if (!type.equals("tcp")) {
        findings.addNote(
            check.getLine(), "this check became a tcp check: an http check is a plain GET");
      }
      check.markRead();
    }
    PolicyConverter.copyDuration(check, "interval", result, "interval");
    PolicyConverter.copyDuration(check, "timeout", result, "timeout");
    int failureCount = check.getInteger("failures_before_critical", 0);
    for (Block restart :
        List.of(service.getBlock("check_restart"), check.getBlock("check_restart"))) {
      PolicyConverter.copyDuration(restart, "grace", result, "start_period");
      failureCount = Math.max(failureCount, restart.getInteger("limit", 0));
    }
    if (failureCount > 0) {
      result.put("failure_threshold", failureCount);
    }
  }

  private boolean isInMainTask(Block check, Block service) {
    String owner =
        group.tasks().stream()
            .filter(task -> task.listBlocks("service").contains(service))
            .findAny()
            .orElse(group.getMainTask())
            .getLabel();
    return check
        .getText("task", service.getText("task", owner))
        .equals(group.getMainTask().getLabel());
  }

  private static boolean isPlainGet(Block check) {
    return check.getText("protocol", "http").equals("http")
        && List.of("GET", "HEAD").contains(check.getText("method", "GET"))
        && check.listBlocks("header").isEmpty()
        && (check.findBoolean("tls_skip_verify") != null || check.findText("body") == null);
  }
}
