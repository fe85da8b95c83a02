package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Converts one task's templates and artifacts. */
record FileConverter(
    NomadGroup group,
    Block task,
    TaskVariables variables,
    MountConverter mounts,
    List<ServiceAddress> services,
    ObjectNode output,
    EnvConflicts envConflicts,
    Findings findings) {
  void convertFiles() {
    task.listBlocks("artifact")
        .forEach(new ArtifactConverter(variables, mounts, output, findings)::convertArtifact);
    task.listBlocks("template").forEach(this::convertTemplate);
    task.listBlocks("identity").forEach(this::convertIdentity);
    mounts.reportUnusedBindings();
  }

  private void convertIdentity(Block identity) {
    List<String> audiences = identity.listTexts("aud");
    String name = identity.getText("name", "default");
    if (!identity.isTrue("file") && !identity.isTrue("env")) {
      // The task does not get it.
      identity.markRead();
    } else if (audiences.size() != 1 || name.equals("default") || identity.isTrue("env")) {
      findings.skipBlock(
          identity,
          "this identity: a task gets a JWT in a file, for one audience, and none for an API");
    } else {
      String path = identity.getText("filepath", "secrets/nomad_%s.jwt".formatted(name));
      ObjectNode file =
          output.objectNode().put("path", mounts.locateFile(path, identity.getLine()));
      file.withObjectProperty("identity").put("audience", audiences.getFirst());
      addFile(file, identity.getLine());
      identity.markRead();
      findings.addNote(
          identity.getLine(),
          "the JWT has Tiller's issuer and claims, lasts an hour, and sends no signal");
    }
  }

  private void convertTemplate(Block template) {
    String path = mounts.locateFile(template.getText("destination", ""), template.getLine());
    String data = template.getText("data", "");
    if (template.findText("source") != null) {
      findings.skipBlock(template, "a template with a source: write it as data = file(\"...\")");
      return;
    }
    boolean isEnv = template.isTrue("env");
    ObjectNode file = output.objectNode().put("path", path);
    var converter = new TemplateConverter(template, variables, services, findings);
    String text = converter.convertText(data);
    TaskDirectories.reportLiteralPaths(
        task, converter.getLiteralText(), template.getLine("data"), findings);
    if (text == null) {
      file.put("content", data);
    } else {
      variables.noteScript(text, template.getLine("data"));
      file.put(converter.hasTags() ? "template" : "content", text);
    }
    convertChangeMode(template, file);
    convertPermissions(template, file);
    if (isEnv && text != null) {
      file.put("env", true);
      envConflicts.addFile(task, text, template.getLine());
    }
    addFile(file, template.getLine());
  }

  private void convertPermissions(Block template, ObjectNode file) {
    String permissions = template.getText("perms", "644");
    boolean isExecutable = permissions.matches("\\d*[1357]\\d\\d");
    String mode = isExecutable ? "755" : "644";
    if (isExecutable) {
      file.put("executable", true);
    }
    int line = template.getLine("perms");
    if (!permissions.matches("0*[0-7]{2}[4-7]")) {
      findings.addUnsupported(line, "perms = %s: the file has the mode %s", permissions, mode);
    } else if (!permissions.matches("0*" + mode)) {
      findings.addNote(line, "perms = %s became the mode %s", permissions, mode);
    }
  }

  private void addFile(ObjectNode file, int line) {
    var samePath =
        output
            .path("files")
            .valueStream()
            .filter(other -> other.get("path").equals(file.get("path")))
            .findAny();
    if (samePath.isEmpty()) {
      output.withArrayProperty("files").add(file);
    } else if (!samePath.get().equals(file)) {
      findings.addUnsupported(
          line,
          "a second file at %s: a task's commands share their files",
          file.get("path").asString());
    }
  }

  private void convertChangeMode(Block template, ObjectNode file) {
    String mode = template.getText("change_mode", "restart");
    String signal = template.getText("change_signal", "SIGHUP");
    if (!file.has("template")) {
      template.listBlocks("change_script").forEach(Block::markRead);
    } else if (mode.equals("signal") && task.equals(group.getMainTask())) {
      file.put("on_change", signal);
    } else if (mode.equals("noop")) {
      file.put("on_change", "none");
    } else if (!mode.equals("restart")) {
      findings.addNote(template.getLine("change_mode"), "a change of this file restarts the job");
    }
  }
}
