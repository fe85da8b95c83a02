package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.appendIndex;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDefinition.Port;
import dev.tiller.client.model.JobType;
import dev.tiller.core.decision.ClusterResources;
import dev.tiller.core.model.DeviceLimits;
import dev.tiller.core.model.PortMapping;
import dev.tiller.core.model.ResourceLimits;
import dev.tiller.core.model.Resources;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.regex.Pattern;

/** Parses and formats a job's {@code resources}. */
final class ResourceFields {
  private static final Pattern PORT_NAME = Pattern.compile("[a-z][a-z0-9_]{0,31}");
  private static final String UNLIMITED = "unlimited";
  private static final int MAX_PORT_COUNT = 16;
  private static final int MAX_PORT = 65_535;
  private static final int MAX_PROCESS_COUNT = 1 << 22;

  private ResourceFields() {}

  static Resources parseResources(JobDefinition job) {
    JobDefinition.Resources resources =
        job.resources() == null ? new JobDefinition.Resources(null, null, null) : job.resources();
    Resources.Builder builder =
        Resources.newBuilder()
            .setCpuMillis(
                resources.cpu() == null ? 100 : Units.parseCpu("resources.cpu", resources.cpu()))
            .setMemoryMib(
                resources.memory() == null
                    ? 256
                    : Units.parseMemory("resources.memory", resources.memory()))
            .setDiskMib(
                resources.disk() == null
                    ? 0
                    : Units.parseMemory("resources.disk", resources.disk()))
            .setProcessCount(
                Fields.parseInteger(
                    "resources.processes", resources.processes(), 0, 1, MAX_PROCESS_COUNT));
    parseLimits(resources, builder);
    builder.addAllDevices(
        CountFields.parseCounts(
            "resources.devices", resources.devices(), DeviceLimits.MAX_DEVICE_COUNT));
    builder.addAllClusterResources(
        CountFields.parseCounts(
            "resources.cluster", resources.cluster(), ClusterResources.MAX_UNIT_COUNT));
    if (builder.getClusterResourcesCount() > 0 && job.type() == JobType.SYSTEM) {
      throw new InvalidFieldException(
          "resources.cluster", "does not apply to a system job, which runs on every worker");
    }
    List<Port> ports =
        Fields.parseList("resources.ports", resources.ports(), MAX_PORT_COUNT, (_, port) -> port);
    if (!ports.isEmpty()) {
      addPorts(ports, job.image() != null, builder);
    }
    return builder.build();
  }

  static JobDefinition.Resources formatResources(Resources resources) {
    Map<String, Integer> taskPorts = new HashMap<>();
    resources
        .getPortMappingsList()
        .forEach(port -> taskPorts.put(port.getName(), port.getTaskPort()));
    List<Port> ports = new ArrayList<>();
    for (String name : resources.getPortNamesList()) {
      int port = resources.getStaticPortsCount() == 0 ? 0 : resources.getStaticPorts(ports.size());
      ports.add(new Port(name, port == 0 ? null : port, taskPorts.get(name)));
    }
    return new JobDefinition.Resources(
        Units.formatCpu(resources.getCpuMillis()),
        Units.formatMemory(resources.getMemoryMib()),
        JobSpecFormatter.omitEmpty(ports),
        resources.getProcessCount() == 0 ? null : resources.getProcessCount(),
        resources.getDiskMib() == 0 ? null : Units.formatMemory(resources.getDiskMib()),
        switch (resources.getCpuLimitMillis()) {
          case 0 -> null;
          case ResourceLimits.UNLIMITED_CPU -> UNLIMITED;
          default -> Units.formatCpu(resources.getCpuLimitMillis());
        },
        resources.getMemoryLimitMib() == 0
            ? null
            : Units.formatMemory(resources.getMemoryLimitMib()),
        CountFields.formatCounts(resources.getDevicesList()),
        CountFields.formatCounts(resources.getClusterResourcesList()));
  }

  private static void parseLimits(JobDefinition.Resources resources, Resources.Builder builder) {
    if (UNLIMITED.equals(resources.cpuLimit())) {
      builder.setCpuLimitMillis(ResourceLimits.UNLIMITED_CPU);
    } else if (resources.cpuLimit() != null) {
      int limit = Units.parseCpu("resources.cpu_limit", resources.cpuLimit());
      builder.setCpuLimitMillis(checkLimit("cpu", limit, builder.getCpuMillis(), Units::formatCpu));
    }
    if (resources.memoryLimit() != null) {
      int limit = Units.parseMemory("resources.memory_limit", resources.memoryLimit());
      builder.setMemoryLimitMib(
          checkLimit("memory", limit, builder.getMemoryMib(), Units::formatMemory));
    }
  }

  /** Returns the stored form of {@code limit}, which is 0 for the default. */
  private static int checkLimit(
      String name, int limit, int reservation, IntFunction<String> formatter) {
    if (limit < reservation) {
      throw new InvalidFieldException(
          "resources." + name + "_limit",
          "must be at least resources.%s (%s), found %s"
              .formatted(name, formatter.apply(reservation), formatter.apply(limit)));
    }
    return limit == reservation ? 0 : limit;
  }

  private static void addPorts(List<Port> ports, boolean hasImage, Resources.Builder builder) {
    Map<String, Port> portsByName = new TreeMap<>();
    Set<Integer> taskPorts = new HashSet<>();
    Set<Integer> staticPorts = new HashSet<>();
    for (int index = 0; index < ports.size(); index++) {
      String field = appendIndex("resources.ports", index);
      Port port = ports.get(index);
      String name =
          Fields.requireMatch(
              field,
              Fields.requirePresent(field + ".name", port.name()),
              PORT_NAME,
              "a port name of lower-case letters, digits and '_', such as http");
      Port earlier = portsByName.put(name, port);
      if (earlier != null && !earlier.equals(port)) {
        throw new InvalidFieldException(field, "repeats the name " + quoteValue(name));
      }
      if (earlier == null && port.staticPort() != null) {
        addNumber(field + ".static", port.staticPort(), staticPorts);
      }
      if (earlier == null && port.to() != null) {
        if (!hasImage) {
          throw new InvalidFieldException(field + ".to", "requires an image");
        }
        addNumber(field + ".to", port.to(), taskPorts);
      }
    }
    portsByName.forEach((name, port) -> {
      builder.addPortNames(name);
      if (!staticPorts.isEmpty()) {
        builder.addStaticPorts(port.staticPort() == null ? 0 : port.staticPort());
      }
      if (port.to() != null) {
        builder.addPortMappings(PortMapping.newBuilder().setName(name).setTaskPort(port.to()));
      }
    });
  }

  private static void addNumber(String field, int port, Set<Integer> earlierPorts) {
    if (!earlierPorts.add(Fields.requireRange(field, port, 1, MAX_PORT))) {
      throw new InvalidFieldException(field, "repeats the port " + port);
    }
  }
}
