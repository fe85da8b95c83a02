package dev.tiller.cli.nomad;

import com.google.common.base.Splitter;
import dev.tiller.cli.nomad.syntax.Block;
import dev.tiller.server.jobspec.Units;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Adds up the resources of a group's tasks, which share one limit in Tiller. */
final class ResourceConverter {
  /** Nomad reserves MHz, and Tiller cores. */
  private static final int MHZ_PER_CORE = 2500;

  private ResourceConverter() {}

  static int getCpuMhz(Block task) {
    Block resources = task.getBlock("resources");
    int coreCount = resources.getInteger("cores", 0);
    int cpuMhz = resources.getInteger("cpu", 0);
    return coreCount > 0 ? coreCount * MHZ_PER_CORE : cpuMhz > 0 ? cpuMhz : 100;
  }

  static int getMemoryMib(Block task) {
    int memoryMib = task.getBlock("resources").getInteger("memory", 0);
    return memoryMib > 0 ? memoryMib : 300;
  }

  /** A device is named TYPE, VENDOR/TYPE or VENDOR/TYPE/MODEL. */
  private static void addDevice(Block device, ObjectNode output, Findings findings) {
    List<String> parts = Splitter.on('/').splitToList(device.getText("name", device.getLabel()));
    String kind = parts.get(Math.min(1, parts.size() - 1));
    ObjectNode devices = output.withObjectProperty("devices");
    devices.put(kind, devices.path(kind).asInt(0) + device.getInteger("count", 1));
    if (parts.size() > 2) {
      findings.addUnsupported(
          device.getLine(), "the device's model %s: add a constraint on the workers", parts.get(2));
    }
  }

  static void convertResources(NomadGroup group, ObjectNode output, Findings findings) {
    long cpuMhz = 0;
    long memoryMib = 0;
    long memoryLimitMib = 0;
    boolean limitsCpu = true;
    for (Block task : group.tasks()) {
      Block resources = task.getBlock("resources");
      Block config = task.getBlock("config");
      resources.listBlocks("device").forEach(device -> addDevice(device, output, findings));
      if (resources.getInteger("memory_max", 0) < 0) {
        findings.addUnsupported(
            resources.getLine("memory_max"), "unlimited memory: set resources.memory_limit");
      }
      cpuMhz += getCpuMhz(task);
      memoryMib += getMemoryMib(task);
      memoryLimitMib +=
          Math.max(
              getMemoryMib(task),
              Math.max(
                  resources.getInteger("memory_max", 0),
                  config.getInteger("memory_hard_limit", 0)));
      limitsCpu &= config.isTrue("cpu_hard_limit") || resources.getInteger("cores", 0) > 0;
    }
    output.put("cpu", Units.formatCpu(Math.ceilDiv(cpuMhz * 1000, MHZ_PER_CORE)));
    if (!limitsCpu) {
      output.put("cpu_limit", "unlimited");
    }
    output.put("memory", Units.formatMemory(memoryMib));
    if (memoryLimitMib > memoryMib) {
      output.put("memory_limit", Units.formatMemory(memoryLimitMib));
    }
    int processCount = group.getMainTask().getBlock("config").getInteger("pids_limit", 0);
    if (processCount > 0) {
      output.put("processes", processCount);
    }
  }
}
