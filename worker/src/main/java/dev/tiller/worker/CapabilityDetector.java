package dev.tiller.worker;

import dev.tiller.core.model.Capabilities;
import dev.tiller.worker.exec.ExecDriver;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.sandbox.MappedPortAddress;
import dev.tiller.worker.supervisor.sandbox.TaskNetwork;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds the capabilities that the agent, its supervisor and the machine all support. */
final class CapabilityDetector {
  private CapabilityDetector() {}

  static Set<String> listCapabilities(ExecDriver driver, DetectionCache cache) {
    ExecSettings settings = driver.getSettings();
    Set<String> capabilities = new TreeSet<>(Capabilities.FEATURES);
    capabilities.retainAll(driver.getSupervisorFeatures());
    if (settings.getCgroups().getPidsPrefix().isEmpty() && !settings.getRootless()) {
      capabilities.remove(Capabilities.PROCESS_LIMIT);
    }
    if (!hasPrograms(settings, "runc", "skopeo", "umoci")) {
      capabilities.remove(Capabilities.CONTAINERS);
    }
    if (!hasPrograms(settings, TaskNetwork.PROGRAMS.toArray(String[]::new))
        || !Files.isWritable(Path.of("/dev/net/tun"))
        || !MappedPortAddress.canBeIpv4(settings.getWorkerAddress())) {
      capabilities.remove(Capabilities.PORT_MAPPING);
    }
    if (!hasPrograms(settings, "curl")) {
      capabilities.remove(Capabilities.ARTIFACTS);
    }
    if (capabilities.remove(Capabilities.HOST_VOLUME)) {
      for (String name : settings.getHostVolumesMap().keySet()) {
        capabilities.add(Capabilities.HOST_VOLUME + "." + name);
      }
    }
    if (capabilities.remove(Capabilities.USER)) {
      for (String name : settings.getAllowedUsersList()) {
        if (isHostUser(name, cache)) {
          capabilities.add(Capabilities.USER + "." + name);
        }
        if (capabilities.contains(Capabilities.CONTAINERS) && !settings.getRootless()) {
          capabilities.add(Capabilities.CONTAINER_USER + "." + Capabilities.removeGroup(name));
        }
      }
    }
    if (capabilities.contains(Capabilities.TASK_CONFIGURATION)) {
      for (String name : settings.getAllowedCapabilitiesList()) {
        capabilities.add(Capabilities.CAP_ADD + "." + name);
      }
    }
    return capabilities;
  }

  private static boolean hasPrograms(ExecSettings settings, String... names) {
    return Stream.of(names).allMatch(name -> Programs.findProgram(settings, name).isPresent());
  }

  private static boolean isHostUser(String name, DetectionCache cache) {
    try {
      var _ = MachineDetector.lookUpUser(name, cache);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
