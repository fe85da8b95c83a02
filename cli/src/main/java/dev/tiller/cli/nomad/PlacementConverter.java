package dev.tiller.cli.nomad;

import com.google.common.base.Splitter;
import com.google.re2j.Pattern;
import dev.tiller.cli.nomad.syntax.Block;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Converts datacenters, node pools, constraints, affinities and spreads. */
record PlacementConverter(NomadGroup group, ObjectNode output, Findings findings) {
  /** A constraint may name one of these as an attribute whose value is the operand. */
  private static final List<String> SHORTHAND_OPERATORS =
      List.of("regexp", "set_contains", "set_contains_any", "version", "semver");

  void convertPlacement() {
    List<String> datacenters = group.job().listTexts("datacenters");
    if (!datacenters.isEmpty() && !datacenters.contains("*")) {
      datacenters.forEach(output.withArrayProperty("datacenters")::add);
    }
    String pool = group.job().getText("node_pool", "default");
    if (pool.equals("default")) {
      findings.addNote(
          group.job().getLine("node_pool"),
          "the job may run on any worker; if you use node pools, add a constraint on meta.pool");
    } else if (!pool.equals("all")) {
      output
          .withArrayProperty("constraints")
          .addObject()
          .put("attribute", "meta.pool")
          .put("value", pool);
      findings.addNote(
          group.job().getLine("node_pool"), "start the pool's workers with --meta pool=%s", pool);
    }
    group.listBlocks("constraint").forEach(this::convertConstraint);
    for (Block affinity : group.listBlocks("affinity")) {
      int weight = affinity.getInteger("weight", 50);
      ObjectNode condition = convertCondition(affinity);
      if (condition != null) {
        output.withArrayProperty("affinities").add(condition.put("weight", weight));
      }
    }
    for (Block spread : group.listBlocks("spread").reversed()) {
      addSpread(spread, spread.getText("attribute", ""));
    }
  }

  private void addSpread(Block block, String attribute) {
    String name = toAttribute(attribute, block.getLine());
    if (output.has("spread") && !output.get("spread").asString().equals(name)) {
      findings.skipBlock(block, "a second spread: a job spreads over one attribute");
    } else {
      output.put("spread", name);
    }
  }

  private void convertConstraint(Block constraint) {
    String operator = constraint.getText("operator", "=");
    if (constraint.findBoolean("distinct_hosts") != null || operator.equals("distinct_hosts")) {
      if (!constraint
          .getText("distinct_hosts", constraint.getText("value", "true"))
          .equals("false")) {
        addDistinctHosts(constraint);
      }
      constraint.markRead();
    } else if (constraint.findText("distinct_property") != null
        || operator.equals("distinct_property")) {
      addSpread(
          constraint, constraint.getText("distinct_property", constraint.getText("attribute", "")));
      findings.skipBlock(constraint, "distinct_property became a spread, which is no guarantee");
    } else {
      ObjectNode condition = convertCondition(constraint);
      if (condition != null) {
        output.withArrayProperty("constraints").add(condition);
      }
    }
  }

  private void addDistinctHosts(Block constraint) {
    output.withArrayProperty("constraints").addObject().put("operator", "distinct_hosts");
    Block job = group.job();
    if (job.listBlocks("constraint").contains(constraint)
        && job.listBlocks("group").size() + job.listBlocks("task").size() > 1) {
      findings.addUnsupported(
          constraint.getLine(),
          "distinct_hosts separates only the tasks of one group, since each group became a job");
    }
  }

  /** Converts the attribute, operator and value of {@code block}. Returns null if it cannot. */
  private @Nullable ObjectNode convertCondition(Block block) {
    String operator = block.getText("operator", "=");
    String value = block.getText("value", "");
    for (String shorthand : SHORTHAND_OPERATORS) {
      if (block.findText(shorthand) != null) {
        operator = shorthand;
        value = block.getText(shorthand, "");
      }
    }
    String attribute = block.getText("attribute", "");
    if (attribute.matches("\\$\\{attr\\.(nomad|consul|vault|driver)\\..*")) {
      block.markRead();
      findings.addNote(
          block.getLine(), "the condition on %s is omitted: it concerns Nomad's client", attribute);
      return null;
    }
    ObjectNode condition =
        output.objectNode().put("attribute", toAttribute(attribute, block.getLine()));
    if (attribute.equals("${attr.cpu.arch}")) {
      value = value.replace("arm64", "aarch64");
    }
    List<String> elements = Splitter.on(',').trimResults().splitToList(value);
    String alternatives = String.join("|", elements.stream().map(Pattern::quote).toList());
    switch (value.contains("${") ? "" : operator) {
      case "=", "==", "is" -> condition.put("value", value);
      case "!=", "not" -> condition.put("operator", "!=").put("value", value);
      case "regexp" -> condition.put("operator", "regexp").put("value", value);
      case "is_set" -> condition.put("operator", "regexp").put("value", "^");
      case String name
          when name.equals("set_contains_any")
              || (name.startsWith("set_contains") && elements.size() == 1) ->
          condition.put("operator", "regexp").put("value", "(^|,) *(" + alternatives + ") *(,|$)");
      default -> {
        findings.skipBlock(
            block, "the condition %s %s %s has no equivalent", attribute, operator, value);
        return null;
      }
    }
    return condition;
  }

  private String toAttribute(String reference, int line) {
    String name = reference.replaceAll("^\\$\\{|}$", "");
    return switch (name) {
      case "node.unique.name", "attr.unique.hostname" -> "name";
      case "node.datacenter" -> "datacenter";
      case "attr.kernel.name" -> "os";
      case "attr.cpu.arch" -> "arch";
      case String other when other.startsWith("meta.") -> other;
      default -> {
        String key = NomadGroup.toName(name.replaceFirst("^(node|attr)\\.(meta\\.)?", ""));
        findings.addNote(
            line, "%s became meta.%s; set it with the workers' --meta", reference, key);
        yield "meta." + key;
      }
    };
  }
}
