package dev.tiller.worker;

import dev.tiller.core.model.Capabilities;
import dev.tiller.worker.exec.ExecDriver;
import dev.tiller.worker.wire.ExecSettings;
import java.util.Set;
import java.util.TreeSet;

/** Finds the capabilities that the agent, its supervisor and the machine all support. */
final class CapabilityDetector {
  private CapabilityDetector() {}

  static Set<String> listCapabilities(ExecDriver driver) {
    ExecSettings settings = driver.getSettings();
    Set<String> capabilities = new TreeSet<>(Capabilities.FEATURES);
    capabilities.retainAll(driver.getSupervisorFeatures());
    if (settings.getCgroups().getPidsPrefix().isEmpty() && !settings.getRootless()) {
      capabilities.remove(Capabilities.PROCESS_LIMIT);
    }
    return capabilities;
  }
}
