package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The ports of a group and of its tasks. */
final class GroupPorts {
  private static final int FIRST_UNPRIVILEGED_PORT = 1024;

  /** 0 stands for an absent number. */
  private record Port(int staticPort, int taskPort) {}

  private final Map<String, Port> portsByName = new LinkedHashMap<>();

  GroupPorts(NomadGroup group, Findings findings) {
    List<Block> networks = new ArrayList<>(group.group().listBlocks("network"));
    Map<String, Integer> mappedPorts = new LinkedHashMap<>();
    boolean usesHostNetwork = !NomadGroup.isContainer(group.getMainTask());
    boolean isPrivateInNomad = false;
    for (Block task : group.tasks()) {
      networks.addAll(task.getBlock("resources").listBlocks("network"));
      Block config = task.getBlock("config");
      var _ = config.listTexts("ports");
      Block portMap = config.getBlock("port_map");
      portMap
          .getTexts()
          .keySet()
          .forEach(label -> mappedPorts.put(label, portMap.getInteger(label, 0)));
      String mode = config.getText("network_mode", "bridge");
      usesHostNetwork |= mode.equals("host");
      isPrivateInNomad |= NomadGroup.isContainer(task) && !mode.equals("host");
      if (!List.of("host", "bridge").contains(mode)) {
        findings.addUnsupported(
            config.getLine("network_mode"),
            "network_mode %s: Tiller has no container networks",
            mode);
      }
    }
    boolean mapsPorts = !usesHostNetwork;
    for (Block network : networks) {
      String mode = network.getText("mode", "host");
      isPrivateInNomad |= !mode.equals("host");
      if (!List.of("host", "bridge").contains(mode)) {
        findings.addUnsupported(
            network.getLine("mode"), "network mode %s: Tiller has no CNI", mode);
      }
      for (Block port : network.listBlocks("port")) {
        int staticPort = port.getInteger("static", 0);
        int taskPort =
            Math.max(0, port.getInteger("to", mappedPorts.getOrDefault(port.getLabel(), 0)));
        if (!mapsPorts && taskPort != 0 && taskPort != staticPort) {
          if (mode.equals("bridge")) {
            findings.addUnsupported(
                port.getLine("to"), "port.to requires a container's own network");
          } else {
            findings.addNote(port.getLine("to"), "port.to has no effect on the worker's network");
          }
        }
        // A container on the worker's network cannot listen on a privileged port.
        if (taskPort == 0 && staticPort < FIRST_UNPRIVILEGED_PORT) {
          taskPort = staticPort;
        }
        if (!mapsPorts
            && NomadGroup.isContainer(group.getMainTask())
            && staticPort > 0
            && staticPort < FIRST_UNPRIVILEGED_PORT) {
          findings.addUnsupported(
              port.getLine("static"),
              "a container on the worker's network cannot listen on port %d",
              staticPort);
        }
        String name = toName(port.getLabel());
        findings.checkUniqueName(
            port.getLine(), "port %s of %s".formatted(name, group.name()), port.getLabel());
        portsByName.put(name, new Port(staticPort, mapsPorts ? taskPort : 0));
      }
    }
    if (isPrivateInNomad && portsByName.values().stream().allMatch(port -> port.taskPort == 0)) {
      findings.addNote(
          group.getMainTask().getLine(),
          "the task has the worker's network, so each port on which it listens is reachable and may conflict; only a container with a port that has `to` gets a private network");
    }
  }

  /** Returns the Tiller name of the port with Nomad's {@code label}. */
  static String toName(String label) {
    String name = label.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9_]", "_");
    return name.matches("[a-z].*") ? name : "p" + name;
  }

  /** Returns the name of the port that has this label or number, or null. */
  @Nullable String findName(String labelOrNumber) {
    if (portsByName.containsKey(toName(labelOrNumber))) {
      return toName(labelOrNumber);
    }
    return portsByName.keySet().stream()
        .filter(name -> labelOrNumber.equals(findFixedNumber(name)))
        .findFirst()
        .orElse(null);
  }

  /** Returns the port's number in the task, or null if Tiller chooses it. */
  private @Nullable String findFixedNumber(String name) {
    Port port = portsByName.getOrDefault(name, new Port(0, 0));
    int number = port.taskPort != 0 ? port.taskPort : port.staticPort;
    return number == 0 ? null : Integer.toString(number);
  }

  void writePorts(ObjectNode resources) {
    portsByName.forEach((name, port) -> {
      if (port.staticPort == 0 && port.taskPort == 0) {
        resources.withArrayProperty("ports").add(name);
        return;
      }
      ObjectNode output = resources.withArrayProperty("ports").addObject().put("name", name);
      if (port.staticPort != 0) {
        output.put("static", port.staticPort);
      }
      if (port.taskPort != 0) {
        output.put("to", port.taskPort);
      }
    });
  }
}
