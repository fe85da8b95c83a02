package dev.tiller.core.model;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts of a task's spec that not every worker supports. A worker reports each capability as an
 * attribute, and a job's placement holds an implied constraint for each that it requires.
 */
public final class Capabilities {
  public static final String ATTRIBUTE_PREFIX = "capability.";
  public static final String ATTRIBUTE_VALUE = "true";

  /** The attribute of a worker that takes no tasks because its disk is nearly full or stalled. */
  public static final String DISK_PRESSURE_ATTRIBUTE = "disk_pressure";

  /** The attribute of a worker that takes no tasks because it is stopping them all to exit. */
  public static final String EXITING_ATTRIBUTE = "exiting";

  public static final String ARTIFACTS = "artifacts";
  public static final String AUXILIARY_COMMANDS = "init_and_sidecars";
  public static final String CONTAINERS = "containers";
  public static final String DEVICES = "devices";
  public static final String DISK_LIMIT = "disk_limit";
  public static final String EXEC = "exec";
  public static final String INPUTS = "inputs";
  public static final String PORT_MAPPING = "port_mapping";
  public static final String PROCESS_LIMIT = "process_limit";
  public static final String REGISTRY_SECRET = "registry_secret";
  public static final String SLOT_VOLUMES = "slot_volumes";

  /**
   * {@code args}, limits, {@code cap_add} and {@code cap_drop}, a user's group, files and artifacts
   * at absolute paths, {@code sub_path}, env files, and references and dots in variables.
   */
  public static final String TASK_CONFIGURATION = "task_configuration";

  /** The worker downloads what a slot's next task needs in advance. No job requires it. */
  public static final String PREFETCH = "prefetch";

  /** The supervisor reports what its tasks use. No job requires it. */
  public static final String USAGE = "usage";

  /** The supervisor can give an exec command a terminal. No job requires it. */
  public static final String TERMINAL = "terminal";

  /** The supervisor measures leases on a clock that NTP does not slew. No job requires it. */
  public static final String RAW_CLOCK = "raw_clock";

  /**
   * The supervisor counts the voters' promises, and the agent obeys deferred leases. No job
   * requires it.
   */
  public static final String PROMISES = "promises";

  // In a capability, each of these is followed by a dot and a name.
  public static final String HOST_VOLUME = "host_volume";
  public static final String USER = "user";
  public static final String CONTAINER_USER = "container_user";
  public static final String CAP_ADD = "cap_add";

  /** What the code of this release understands. */
  public static final List<String> FEATURES =
      List.of(
          ARTIFACTS,
          AUXILIARY_COMMANDS,
          CONTAINERS,
          DEVICES,
          DISK_LIMIT,
          EXEC,
          HOST_VOLUME,
          INPUTS,
          PORT_MAPPING,
          PREFETCH,
          PROCESS_LIMIT,
          PROMISES,
          RAW_CLOCK,
          REGISTRY_SECRET,
          SLOT_VOLUMES,
          TASK_CONFIGURATION,
          TERMINAL,
          USAGE,
          USER);

  private Capabilities() {}

  /** Returns the constraints that keep {@code task} away from workers that cannot run it. */
  public static List<Constraint> listImpliedConstraints(TaskTemplate task) {
    List<String> required = new ArrayList<>();
    if (task.getResources().getProcessCount() > 0) {
      required.add(PROCESS_LIMIT);
    }
    if (task.getResources().getDevicesCount() > 0) {
      required.add(DEVICES);
    }
    if (task.getResources().getDiskMib() > 0) {
      required.add(DISK_LIMIT);
    }
    if (task.getResources().getPortMappingsCount() > 0) {
      required.add(PORT_MAPPING);
    }
    if (JobSpecs.hasInputs(task)) {
      required.add(INPUTS);
    }
    if (!task.getRegistrySecret().isEmpty()) {
      required.add(REGISTRY_SECRET);
    }
    if (task.getArtifactsCount() > 0) {
      required.add(ARTIFACTS);
    }
    if (!task.getImage().isEmpty()) {
      required.add(CONTAINERS);
    }
    for (AuxiliaryCommand command :
        Iterables.concat(task.getInitCommandsList(), task.getSidecarsList())) {
      required.add(AUXILIARY_COMMANDS);
      if (!command.getImage().isEmpty()) {
        required.add(CONTAINERS);
      }
    }
    if (!task.getUser().isEmpty()) {
      required.add(
          task.getImage().isEmpty()
              ? USER + "." + task.getUser()
              : CONTAINER_USER + "." + removeGroup(task.getUser()));
    }
    if (ContainerFeatures.isUsedBy(task)) {
      required.add(TASK_CONFIGURATION);
      LinuxCapabilities.listRestricted(task).forEach(name -> required.add(CAP_ADD + "." + name));
    }
    for (VolumeMount volume : task.getVolumesList()) {
      required.add(volume.hasName() ? SLOT_VOLUMES : HOST_VOLUME + "." + volume.getHostVolume());
    }
    return required.stream().distinct().map(Capabilities::createConstraint).toList();
  }

  /** A container's groups are its own, so a worker allows only the USER of "USER:GROUP". */
  public static String removeGroup(String user) {
    return user.replaceFirst(":.*", "");
  }

  public static boolean isRequired(JobSpec spec, String capability) {
    return spec.getPlacement().getConstraintsList().contains(createConstraint(capability));
  }

  public static Variable createAttribute(String capability) {
    return Variable.newBuilder()
        .setName(ATTRIBUTE_PREFIX + capability)
        .setValue(ATTRIBUTE_VALUE)
        .build();
  }

  public static boolean isImplied(Constraint constraint) {
    return constraint.getAttribute().startsWith(ATTRIBUTE_PREFIX);
  }

  private static Constraint createConstraint(String capability) {
    return Constraint.newBuilder()
        .setAttribute(ATTRIBUTE_PREFIX + capability)
        .addValues(ATTRIBUTE_VALUE)
        .build();
  }
}
