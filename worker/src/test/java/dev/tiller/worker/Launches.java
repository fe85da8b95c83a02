package dev.tiller.worker;

import dev.tiller.core.model.AuxiliaryCommand;
import dev.tiller.core.model.PortMapping;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import dev.tiller.protocol.wire.TaskLaunch;
import java.util.List;

/** Builds task launches for tests. */
public final class Launches {
  private Launches() {}

  /** Returns a launch in the slot with the index {@code taskId}, with a lease of 20 s. */
  public static TaskLaunch.Builder createLaunch(long taskId, String... command) {
    return TaskLaunch.newBuilder()
        .setTaskId(taskId)
        .setJobName("job")
        .setSlotIndex((int) taskId)
        .setJobVersion(1)
        .setTemplate(
            TaskTemplate.newBuilder()
                .addAllCommand(List.of(command))
                .setResources(Resources.newBuilder().setCpuMillis(1000).setMemoryMib(256))
                .setLeaseMs(20_000)
                .setStopSignal("SIGTERM")
                .setStopTimeoutMs(10_000));
  }

  public static TaskLaunch.Builder addVariable(
      TaskLaunch.Builder launch, String name, Object value) {
    launch.getTemplateBuilder().addEnv(Variable.newBuilder().setName(name).setValue("" + value));
    return launch;
  }

  /** Adds the port "http", which forwards {@code workerPort} to {@code taskPort}. */
  public static TaskLaunch.Builder addMappedPort(
      TaskLaunch.Builder launch, int workerPort, int taskPort) {
    launch
        .getTemplateBuilder()
        .getResourcesBuilder()
        .addPortNames("http")
        .addPortMappings(PortMapping.newBuilder().setName("http").setTaskPort(taskPort));
    return launch.addPorts(workerPort);
  }

  public static TaskLaunch.Builder setLease(TaskLaunch.Builder launch, int leaseMs) {
    launch.getTemplateBuilder().setLeaseMs(leaseMs);
    return launch;
  }

  public static AuxiliaryCommand.Builder createAuxiliaryCommand(String name, String script) {
    return AuxiliaryCommand.newBuilder().setName(name).addAllCommand(List.of("sh", "-c", script));
  }
}
