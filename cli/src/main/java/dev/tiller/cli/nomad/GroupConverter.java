package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import dev.tiller.server.jobspec.Labels;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Converts one task group to a job. Its further tasks become init commands and sidecars. */
final class GroupConverter {
  private final NomadGroup group;
  private final Findings findings;
  private final GroupPorts ports;
  private final TaskVariables mainVariables;
  private final EnvConflicts envConflicts = new EnvConflicts();
  private final List<CommandConverter> commands = new ArrayList<>();
  private final ObjectNode output = JsonNodeFactory.instance.objectNode();

  GroupConverter(NomadGroup group, Findings findings) {
    this.group = group;
    this.findings = findings;
    this.ports = new GroupPorts(group, findings);
    this.mainVariables = new TaskVariables(group, group.getMainTask(), ports, findings);
  }

  int getLine() {
    return group.group().getLine();
  }

  /** Adds the services that the group registers to {@code services}. */
  void addServices(List<ServiceAddress> services) {
    for (Block service : group.listBlocks("service")) {
      String port = ports.findName(service.getText("port", ""));
      if (port != null) {
        String name = ServiceConverter.getServiceName(group, service, mainVariables);
        services.add(new ServiceAddress(name, service.listTexts("tags"), group.name(), port));
      }
    }
  }

  ObjectNode convertGroup(List<ServiceAddress> services) {
    convertIdentity();
    for (Block task : group.tasks()) {
      convertTask(task, services);
    }
    commands.forEach(command -> command.resolveProgram(output));
    checkStartOrder();
    envConflicts.reportConflicts(findings);
    TaskDirectories.addPlaceholderFiles(output);
    convertEphemeralDisk();
    ObjectNode resources = output.withObjectProperty("resources");
    ResourceConverter.convertResources(group, resources, findings);
    ports.writePorts(resources);
    new PlacementConverter(group, output, findings).convertPlacement();
    new ServiceConverter(group, ports, mainVariables, output, findings).convertServices();
    new PolicyConverter(group, output, findings).convertPolicies();
    convertMeta();
    output
        .properties()
        .removeIf(field ->
            field.getValue().isContainer()
                && field.getValue().isEmpty()
                && !field.getKey().equals("parameters"));
    return output;
  }

  private void convertIdentity() {
    Block job = group.job();
    output.put("name", group.name());
    if (!job.getText("namespace", "default").equals("default")) {
      output.put("namespace", job.getText("namespace", ""));
    }
    if (group.getNomadType().equals("sysbatch")) {
      findings.addUnsupported(
          job.getLine("type"), "sysbatch became batch, which runs on count workers");
    }
    if (!group.getNomadType().equals("service")) {
      output.put("type", group.isBatch() ? "batch" : group.getNomadType());
    }
    Integer count = group.group().findInteger("count");
    if (count != null && !group.getNomadType().equals("system")) {
      output.put("count", count);
    }
    if (job.getInteger("priority", 0) > 0) {
      output.put("priority", job.getInteger("priority", 0));
    }
  }

  private void convertTask(Block task, List<ServiceAddress> services) {
    boolean isMain = task.equals(group.getMainTask());
    ObjectNode command = isMain ? output : addCommand(task);
    if (command == null) {
      return;
    }
    TaskVariables variables =
        isMain ? mainVariables : new TaskVariables(group, task, ports, findings);
    var commandConverter = new CommandConverter(task, variables, command, findings);
    commandConverter.convertCommand();
    commands.add(commandConverter);
    if (isMain) {
      commandConverter.convertSharedSettings();
    } else {
      checkSharedSettings(task);
    }
    var mounts = new MountConverter(group, task, variables, output, findings);
    mounts.convertMounts();
    new FileConverter(group, task, variables, mounts, services, output, envConflicts, findings)
        .convertFiles();
    variables.getScriptVariables().forEach(command.withObjectProperty("env")::put);
    envConflicts.addEnv(task, command.get("env"));
    if (command.get("env").isEmpty()) {
      command.remove("env");
    }
  }

  /** Returns null for a task that Tiller cannot run. */
  private @Nullable ObjectNode addCommand(Block task) {
    Block lifecycle = task.getBlock("lifecycle");
    String hook = lifecycle.getText("hook", "");
    boolean isSidecar = lifecycle.isTrue("sidecar") || hook.isEmpty();
    if (hook.equals("poststop") || (!isSidecar && !hook.equals("prestart"))) {
      findings.skipBlock(
          task, "the %s task %s: Tiller has init commands and sidecars", hook, task.getLabel());
      return null;
    } else if (!NomadGroup.isContainer(task) && output.has("image")) {
      findings.addUnsupported(
          task.getLine(),
          "the task %s runs in the job's image, and not on the worker",
          task.getLabel());
    } else if (hook.isEmpty() && group.isBatch()) {
      findings.addUnsupported(
          task.getLine(),
          "the task %s became a sidecar, so the job does not wait for it",
          task.getLabel());
    }
    return output
        .withArrayProperty(isSidecar ? "sidecars" : "init")
        .addObject()
        .put("name", NomadGroup.toName(task.getLabel()));
  }

  /** Nomad starts all tasks of a hook together. Tiller runs each init command, then sidecars. */
  private void checkStartOrder() {
    int initCount = output.path("init").size();
    for (Block task : group.tasks().subList(1, group.tasks().size())) {
      Block lifecycle = task.getBlock("lifecycle");
      String hook = lifecycle.getText("hook", "");
      boolean isSidecar = lifecycle.isTrue("sidecar");
      if (hook.equals("prestart") && isSidecar && initCount > 0) {
        findings.addUnsupported(
            task.getLine(),
            "the prestart sidecar %s starts only after the init commands have ended",
            task.getLabel());
      } else if (hook.equals("prestart") && !isSidecar && initCount > 1) {
        findings.addNote(task.getLine(), "the prestart tasks run one at a time, and not together");
      } else if (hook.equals("poststart") && isSidecar) {
        findings.addUnsupported(
            task.getLine(),
            "the poststart sidecar %s starts before the main command",
            task.getLabel());
      }
    }
  }

  /** A setting that equals the main task's needs no finding. */
  private void checkSharedSettings(Block task) {
    Block main = group.getMainTask();
    for (String name : List.of("user", "kill_signal")) {
      if (task.findText(name) != null && !task.getText(name, "").equals(main.getText(name, ""))) {
        findings.addUnsupported(
            task.getLine(name), "%s: all commands have that of the main task", name);
      } else if (name.equals("user")
          && task.findText(name) == null
          && main.findText(name) != null) {
        findings.addNote(task.getLine(), "%s: all commands have that of the main task", name);
      }
    }
    if (output.has("registry_secret")) {
      task.getBlock("config").getBlock("auth").markRead();
    }
  }

  private void convertEphemeralDisk() {
    for (Block disk : group.group().listBlocks("ephemeral_disk")) {
      disk.markRead();
      findings.addNote(
          disk.getLine(),
          disk.isTrue("sticky") || disk.isTrue("migrate")
              ? "ephemeral_disk is omitted: to keep a slot's data across updates, add a volume"
              : "ephemeral_disk is omitted: Tiller reserves no disk space");
    }
  }

  private void convertMeta() {
    mainVariables
        .getMeta()
        .forEach((key, value) -> {
          String parameter = TaskVariables.toParameterName(key);
          if (output
              .at("/parameters/optional")
              .valueStream()
              .anyMatch(name -> name.asString().equals(parameter))) {
            // A dispatch overrides the variable.
            output
                .withObjectProperty("env")
                .put(parameter, mainVariables.translate(value, getLine()));
          } else if (Labels.isValid(key, value)) {
            output.withObjectProperty("labels").put(key, value);
          } else if (!value.isEmpty()) {
            findings.addNote(
                group.job().getBlock("meta").getLine(key), "meta.%s is no valid label", key);
          }
        });
  }
}
